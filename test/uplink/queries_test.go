package uplink

import (
	"context"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/protocol/poll"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/test/harness"
)

// pollAtLength has the node's own queries take 0.7 Mbit/s.
func pollAtLength(p *harness.Puppets) {
	next := func() []byte { return append(p.BetweenSteps(), make([]byte, 1024)...) }
	p.Background(func(ctx context.Context) {
		for _, err := range p.Polls(ctx, peersample.PollSchedule{PollRequest: harness.AskTwenty, NextQuery: next}) {
			if err != nil {
				return // the test has ended
			}
		}
	})
}

func TestALinkThatGainsRoomIsUsedThoughOwnQueriesExceedItsLimit(t *testing.T) {
	harness.AmongPuppets(t, 300, func(t *testing.T, p *harness.Puppets) {
		link := &modem{bitsPerSecond: 0.65e6, queue: time.Second}
		behind(p, link)
		time.Sleep(20 * time.Second)
		p.Locked(func() { link.bitsPerSecond = 1e9 })
		pollAtLength(p)
		time.Sleep(30 * time.Second)
		wantVotes(p, 10*time.Second)
	})
}

func TestLongQueriesCallForNoTrialsOfALinkWithRoom(t *testing.T) {
	harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
		harness.SetReply(t, p.Node, replyOf(0), time.Hour)
		p.Ask(50, 20)
		time.Sleep(10 * time.Second)
		pollAtLength(p)
		p.Locked(func() { p.Distance = 200 * time.Millisecond })
		time.Sleep(5 * time.Second)
		p.Locked(func() { p.Distance = 0 })
		time.Sleep(5 * time.Second)
		pings := 0
		p.Locked(func() { p.PingLag = func(prefix.Host) time.Duration { pings++; return 0 } })
		time.Sleep(40 * time.Second)
		// Ten are readings, and a trial has three.
		if p.Locked(func() { p.PingLag = nil }); pings/poll.Witnesses > 25 {
			t.Errorf("it sends %d volleys", pings/poll.Witnesses)
		}
	})
}
