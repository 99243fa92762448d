package blackbox

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/tessellate/peersample/audit/record"
)

// pacedTrial has every daemon take so many rounds a second and follow its neighbours. First single daemons
// fail in every way, then each loses 9 of its 40 peers, and last the network is split in halves.
func pacedTrial(port, pace int) *trial {
	const (
		all, floor, left = 41, 32, 32
		loss, back       = 260, 380
	)
	t := newTrial(port, all, floor)
	t.duration = 565
	t.mark(between(3, 7)...)
	for i := range all {
		ask := []app{
			as("", "Sample", atPace(pace, 1, (*client).sampleByName)), as("", "Poll", atPace(pace, mostOpen, pollOnce(0))),
			as("", "Sample", atPace(pace, 1, (*client).sampleByName)), as("", "Poll with a quorum", atPace(pace, mostOpen, pollOnce(15))),
		}[i%4]
		t.members[i].apps = []app{ask, (*client).sayColours, (*client).followNeighbours}
	}
	t.launch(0, between(0, all)...)
	t.add(5, tell(record.Event{Kind: record.Begin, Reason: record.Paced, Rate: float64(pace)}), between(0, all)...)
	t.add(60, keepMemory, between(0, all)...)
	disks := []string{"old", "empty", "good"}
	for i := range 12 {
		t.restart(100+8*float64(i), syscall.SIGKILL, disks[i%3], 7+i)
	}
	t.freeze(100, 103, 19, 20)
	t.freeze(110, 122, 21, 22)
	t.freeze(150, 190, 23, 24)
	t.cut(105, 145, map[int][]int{27: append(between(0, 27), between(29, all)...), 28: append(between(0, 27), between(29, all)...)})

	t.add(loss, stop(syscall.SIGKILL), between(left, all)...)
	t.during(loss, back, record.Outage, between(0, left)...)
	for i := left; i < all; i++ {
		t.add(back, start(disks[i%3]), i)
	}

	halves := map[int][]int{}
	for i := range all / 2 {
		halves[i] = between(all/2, all)
	}
	t.cut(450, 490, halves)
	for turn, disk := range disks {
		t.restart(465, syscall.SIGKILL, disk, 10+turn)
	}
	return t
}

// atPace makes so many calls a second, of which some may be open at once. A tick that it misses is lost.
func atPace(pace, atOnce int, call app) app {
	return func(c *client, ctx context.Context) {
		var open sync.WaitGroup
		defer open.Wait()
		places := make(chan struct{}, atOnce)
		for ticks := time.Tick(time.Second / time.Duration(pace)); ctx.Err() == nil; <-ticks {
			places <- struct{}{} // each call ends with ctx
			open.Go(func() {
				call(c, ctx)
				<-places
			})
		}
	}
}

func (c *client) sampleByName(ctx context.Context) {
	c.recordCall(ctx, record.Event{Kind: record.Reply, ID: c.name}, "Sample", sampleRequest)
}

// pollOnce makes a poll with a query of its own. A quorum of zero is none.
func pollOnce(quorum int) app {
	return func(c *client, ctx context.Context) {
		query := c.newQuery()
		request := fmt.Sprintf(`{"count":20,"quorum":%d,"query":%s}`, quorum, asJSON([]byte(query)))
		c.recordCall(ctx, record.Event{Kind: record.Poll, Query: query, Quorum: quorum, ID: c.name}, "Poll", request)
	}
}

// sayColours gives a new reply every 2 s, as all daemons do at once. From 60% to all of them
// say the same, so that some polls meet a quorum of 15, some just miss it, and some are far from it.
func (c *client) sayColours(ctx context.Context) {
	const turn = 2.0
	for ctx.Err() == nil {
		number, colour := math.Floor(c.trace.Now()/turn), "red"
		if rand.Float64() < math.Mod(number, 5)/10 {
			colour = "blue"
		}
		reply := fmt.Sprintf("%s in turn %.0f", colour, number)
		c.setReply(ctx, reply)
		sleep(ctx, time.Millisecond+time.Duration(((number+1)*turn-c.trace.Now())*float64(time.Second)))
	}
}

// followNeighbours reads one stream of neighbours for the process's whole life.
func (c *client) followNeighbours(ctx context.Context) {
	const method = "StreamNeighbours"
	asked := c.trace.Now()
	response, err := c.post(ctx, method, "application/connect+json", envelope(fmt.Sprintf(`{"count":%d}`, record.Slots)))
	if err != nil {
		c.broken(ctx, method, err)
		return
	}
	defer response.Body.Close()
	for {
		body, err := readMessage(response.Body)
		if err != nil {
			c.broken(ctx, method, err)
			return
		}
		c.trace.Write(record.Event{Kind: record.Neighbours, Node: c.node, Call: &record.Call{Asked: asked, Status: response.StatusCode, Body: string(body)}})
	}
}
