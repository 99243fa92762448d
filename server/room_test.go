package server

import (
	"context"
	"net"
	"strconv"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/api/rawconn"
)

// occupantOf returns an occupant for which the server has waited so long, or does not wait if that is zero.
func occupantOf(t *testing.T, process string, waited time.Duration) *occupant {
	listener, err := net.Listen("unix", socketPath(t))
	check(t, err)
	defer listener.Close()
	socket, err := net.Dial("unix", listener.Addr().String())
	check(t, err)
	c := &conn{Conn: rawconn.New(socket), room: newRoom(1, 1, 0), process: process}
	t.Cleanup(func() { c.Close() })
	g := &occupant{conn: c}
	if waited > 0 {
		g.waitingSince.Store(int64(time.Since(epoch) - waited))
	}
	return g
}

func TestFullRoomHangsUpOnWhoeverHasStalledLongest(t *testing.T) {
	r := newRoom(3, 3, time.Millisecond)
	busy, slow, stalled := occupantOf(t, "a", 0), occupantOf(t, "b", 100*time.Millisecond), occupantOf(t, "c", 900*time.Millisecond)
	if !r.enter(stalled) || !r.enter(busy) || !r.enter(slow) || stalled.conn.closed.Load() {
		t.Fatal("a room with space turned an occupant away, or hung up")
	}
	if !r.enter(occupantOf(t, "d", 0)) || !stalled.conn.closed.Load() || slow.conn.closed.Load() {
		t.Error("the first newcomer did not take the place of the longest stall")
	}
	if !r.enter(occupantOf(t, "e", 0)) || r.enter(occupantOf(t, "f", 0)) || busy.conn.closed.Load() {
		t.Error("an occupant that keeps nobody waiting lost its place")
	}
}

func TestRoomHasPatience(t *testing.T) {
	r := newRoom(1, 1, time.Hour)
	if !r.enter(occupantOf(t, "a", 900*time.Millisecond)) || r.enter(occupantOf(t, "b", 0)) {
		t.Error("a short wait cost an occupant its place")
	}
}

func TestOneProcessTakesOnlyItsShare(t *testing.T) {
	r := newRoom(3, 1, time.Millisecond)
	first, other := occupantOf(t, "greedy", 0), occupantOf(t, "other", 900*time.Millisecond)
	if !r.enter(first) || !r.enter(other) || r.enter(occupantOf(t, "greedy", 0)) || other.conn.closed.Load() {
		t.Error("a process got more than its share, or hung up on another")
	}
	r.leave(first)
	if !r.enter(occupantOf(t, "greedy", 0)) {
		t.Error("its place was not freed")
	}
}

func TestCrowdOfOneProcessLeavesOthersTheirIdleConnections(t *testing.T) {
	r := newRoom(3, 3, time.Millisecond)
	idle := occupantOf(t, "bystander", 900*time.Millisecond)
	if !r.enter(idle) || !r.enter(occupantOf(t, "crowd", 0)) || !r.enter(occupantOf(t, "crowd", 0)) {
		t.Fatal("a room with space turned an occupant away")
	}
	if r.enter(occupantOf(t, "crowd", 0)) || idle.conn.closed.Load() {
		t.Error("the crowd took the bystander's place")
	}
}

func TestCrowdLeavesTheReserveToOthers(t *testing.T) {
	r := newRoom(4, 4, time.Hour)
	r.reserve = 1
	for range 3 {
		r.enter(occupantOf(t, "crowd", 0))
	}
	if r.enter(occupantOf(t, "crowd", 0)) || !r.crowdedBy("crowd") || !r.enter(occupantOf(t, "other", 0)) {
		t.Error("the reserve went to the crowd, or not to the other process")
	}
}

func TestCallDoesNotDisplaceItsOwnConnection(t *testing.T) {
	r := newRoom(1, 1, time.Millisecond)
	stalled := occupantOf(t, "a", 900*time.Millisecond)
	if !r.enter(stalled) || r.enter(&occupant{conn: stalled.conn}) || stalled.conn.closed.Load() {
		t.Error("a call had its own connection closed")
	}
	if !r.enter(occupantOf(t, "a", 0)) {
		t.Error("a call on another connection did not displace it")
	}
}

func TestStreamsThatCameLaterLeaveACallItsTurn(t *testing.T) {
	r, holder := newRoom(2, 2, time.Hour), occupantOf(t, "a", 0)
	r.enter(holder)
	call, stream, admitted := occupantOf(t, "a", 0), occupantOf(t, "a", 0), make(chan bool)
	go func() { admitted <- r.await(t.Context(), call, 2) }()
	await(t, "the call waits", func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.freed != nil
	})
	stream.grace.Store(1)
	soon, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if r.await(soon, stream, 1) {
		t.Error("the stream went first")
		r.leave(stream)
	}
	if r.leave(holder); !<-admitted {
		t.Error("the call got no places")
	}
}

func TestGreedyProcessesLeavePlacesForAnothersPolls(t *testing.T) {
	enter := func(r *room, process, places int) bool {
		return r.take(&occupant{conn: &conn{process: strconv.Itoa(process)}}, places)
	}
	for _, size := range []int{1, 20, 128, 512, 1000} {
		for greedy := 1; greedy <= 2; greedy++ {
			polled := newRooms().polled
			for process := range greedy {
				for enter(polled, process, size) {
					continue
				}
			}
			for range 3 {
				if !enter(polled, -1, 20) {
					t.Errorf("%d processes with polls of %d leave no place for a usual one", greedy, size)
				}
			}
		}
	}
}

func TestStreamThatIsQueuedBehindUnreadRepliesGivesWay(t *testing.T) {
	for _, endless := range []bool{false, true} {
		r, queued := newRoom(1, 1, time.Millisecond), occupantOf(t, "a", 0)
		r.endless = endless
		r.enter(queued)
		queued.queued(-1, int64(time.Since(epoch)-900*time.Millisecond))
		if admitted := r.enter(occupantOf(t, "a", 0)); admitted != endless || queued.conn.closed.Load() != endless {
			t.Errorf("where occupants never leave is %v, a newcomer got the place: %v", endless, admitted)
		}
	}
}
