package blackbox

import (
	"context"
	"sync"
	"syscall"
	"time"
)

const (
	fastInterval = 50 * time.Millisecond
	// mostOpen is four times what the pace needs. More would only fill a frozen daemon's queue of connections.
	mostOpen = 64
)

// fastTrial has a third of the daemons take 20 rounds a second, as a consensus engine does, while up to three at a time are down.
// Half of those ask from their first moment, and the others jump to that pace. Among 40 prefixes many picks repeat one.
func fastTrial() *trial {
	const all, jump = 41, 80
	t := newTrial(18978, all, 32)
	t.duration = 380
	t.mark(between(37, all)...)
	ways := []app{as("", "Sample", (*client).sampleFast), as("", "Poll with a quorum", pollFast(15))}
	for i := range all {
		t.members[i].apps = []app{(*client).sayYes}
		if i%3 == 0 {
			t.members[i].apps = append(t.members[i].apps, only(float64(i/6%2*jump), float64(t.duration), ways[i%2]))
		}
	}
	t.launch(0, between(0, all)...)
	for i := range 28 {
		at, who := 70+10*float64(i), seeds+i
		t.add(at, stop(syscall.SIGKILL), who)
		t.add(at+5+float64(i%4*7), start([]string{"good", "good", "empty"}[i%3]), who)
	}
	return t
}

func (c *client) sampleFast(ctx context.Context) {
	everyFastInterval(ctx, func() { c.sampleByName(ctx) })
}

// pollFast keeps several polls open, since each takes a round trip. A quorum of zero is none.
func pollFast(quorum int) app {
	return func(c *client, ctx context.Context) {
		var open sync.WaitGroup
		defer open.Wait()
		places := make(chan struct{}, mostOpen)
		everyFastInterval(ctx, func() {
			places <- struct{}{} // each call ends with ctx
			open.Go(func() {
				defer func() { <-places }()
				pollOnce(quorum)(c, ctx)
			})
		})
	}
}

// sayYes gives the reply that every other daemon gives, so that polls meet their quorum.
func (c *client) sayYes(ctx context.Context) {
	for ; ctx.Err() == nil; sleep(ctx, time.Second) {
		c.mustCall(ctx, "SetReply", asJSON(map[string][]byte{"reply": []byte("yes")}))
	}
}

func everyFastInterval(ctx context.Context, do func()) {
	for ctx.Err() == nil {
		began := time.Now()
		do()
		sleep(ctx, fastInterval-time.Since(began))
	}
}
