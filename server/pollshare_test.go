package server

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/node/protocol/poll"
)

// silentNetwork gives no replies, so each poll keeps its places for a round trip, as in a node.
type silentNetwork struct {
	mu     sync.Mutex
	lapses []time.Time
}

func (n *silentNetwork) poll(request peersample.PollRequest) ([]peersample.Vote, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for len(n.lapses) > 0 && !n.lapses[0].After(time.Now()) {
		n.lapses = n.lapses[1:]
	}
	if len(n.lapses)+request.Count > maxPolled {
		return nil, peersample.ErrTooManyPolls
	}
	n.lapses = append(n.lapses, slices.Repeat([]time.Time{time.Now().Add(poll.AbandonedTime)}, request.Count)...)
	return slices.Repeat([]peersample.Vote{{Err: peersample.ErrNoReply}}, request.Count), nil
}

func TestManyHastyProcessesLeaveRoomForAVoterWhoseLastPollHadNoReplies(t *testing.T) {
	const ms = time.Millisecond
	for _, crowd := range []struct {
		processes, count int
		gap              time.Duration
	}{{1, 20, ms / 4}, {40, 20, 5 * ms}, {10, 20, 5 * ms}, {80, 20, 50 * ms}, {20, 1000, 100 * ms}} {
		t.Run(fmt.Sprint(crowd), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, network := &service{rooms: newRooms()}, new(silentNetwork)
				ask := func(process string, count int) error {
					c := &call{rooms: &s.rooms, multiplexed: true, occupant: occupant{conn: &conn{process: process}}}
					return s.withPollPlace(context.WithValue(t.Context(), callKey{}, c), new(caller), &pb.PollRequest{Count: int32(count)}, network.poll)
				}
				var calls sync.WaitGroup
				defer calls.Wait()
				for i, next, end := 0, time.Now().Add(time.Second), time.Now().Add(4*time.Second); time.Now().Before(end); i++ {
					calls.Go(func() { _ = ask(strconv.Itoa(i%crowd.processes), crowd.count) })
					if synctest.Wait(); time.Now().After(next) {
						if next = next.Add(peersample.DefaultInterval); ask("voter", 20) != nil {
							t.Fatal("the voter is refused")
						}
					}
					time.Sleep(crowd.gap / time.Duration(crowd.processes))
				}
				if s.refusedPolls.Load() == 0 {
					t.Error("nothing holds the crowd back")
				}
			})
		})
	}
}
