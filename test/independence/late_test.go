package independence

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/test/harness"
)

// impatient is a caller that starts a poll of count at each gap, and has only so much patience.
type impatient struct {
	count         int
	gap, patience time.Duration
}

func (c impatient) request() peersample.PollRequest {
	return peersample.PollRequest{Request: peersample.Request{Count: c.count}}
}

// waysToGiveUp each poll until ctx ends.
var waysToGiveUp = map[string]func(ctx context.Context, p *harness.Puppets, c impatient){
	"calls": func(ctx context.Context, p *harness.Puppets, c impatient) {
		var calls sync.WaitGroup
		defer calls.Wait()
		for ; ctx.Err() == nil; time.Sleep(c.gap) {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, c.patience)
				defer cancel()
				_, _ = p.Poll(ctx, c.request())
			})
		}
	},
	"schedules":          briefSchedules(false),
	"schedules of votes": briefSchedules(true),
	"loops over votes that break at a result": func(ctx context.Context, p *harness.Puppets, c impatient) {
		for ctx.Err() == nil {
			for event := range p.Polls(ctx, peersample.PollSchedule{PollRequest: c.request(), Interval: c.gap, EachVote: true}) { //nolint:errcheck // it only takes rounds
				if event.Votes != nil {
					break
				}
			}
		}
	},
	"a reader of votes that stalls": func(ctx context.Context, p *harness.Puppets, c impatient) {
		stalled := time.Now()
		for range p.Polls(ctx, peersample.PollSchedule{PollRequest: c.request(), Interval: c.gap, EachVote: true}) { //nolint:errcheck // it only takes rounds
			if time.Since(stalled) > c.patience {
				time.Sleep(2 * time.Second)
				stalled = time.Now()
			}
		}
	},
}

func briefSchedules(eachVote bool) func(context.Context, *harness.Puppets, impatient) {
	return func(ctx context.Context, p *harness.Puppets, c impatient) {
		for ctx.Err() == nil {
			ctx, cancel := context.WithTimeout(ctx, c.patience)
			for range p.Polls(ctx, peersample.PollSchedule{PollRequest: c.request(), Interval: c.gap, EachVote: eachVote}) { //nolint:errcheck,revive // it only takes rounds
			}
			cancel()
		}
	}
}

// lateShare has a tenth of the puppets vote too late for any poll, and returns their share of so many queries.
func lateShare(p *harness.Puppets, queries int, poll func(context.Context)) float64 {
	type query struct {
		at    prefix.Host
		nonce wire.Nonce
	}
	ctx, enough := context.WithCancel(p.T.Context())
	defer enough()
	asked, late := map[query]bool{}, 0
	p.Locked(func() {
		p.VoteLag = func(at prefix.Host, nonce wire.Nonce) time.Duration {
			isLate := slices.Index(p.Hosts, at)%10 == 9
			if q := (query{at, nonce}); len(asked) == queries {
				enough()
			} else if !asked[q] {
				if asked[q] = true; isLate {
					late++
				}
			}
			if isLate {
				return time.Second
			}
			return 0
		}
	})
	poll(ctx)
	p.Locked(func() { p.VoteLag = nil })
	return float64(late) / float64(queries)
}

// Chance moves the share by about half a point.
func TestPeersWhoMakeACallerGiveUpAreAskedAsOftenAsOthers(t *testing.T) {
	const ms = time.Millisecond
	for way, poll := range waysToGiveUp {
		for _, c := range []struct {
			peers int
			impatient
		}{
			{40, impatient{1, 25 * ms, 350 * ms}},
			{40, impatient{8, 100 * ms, 600 * ms}},
			{150, impatient{5, 250 * ms, 450 * ms}},
			{150, impatient{1, 50 * ms, 150 * ms}},
			{600, impatient{3, 100 * ms, 400 * ms}},
			{600, impatient{20, 250 * ms, 650 * ms}},
		} {
			t.Run(fmt.Sprintf("%s, %d of %d every %v for %v", way, c.count, c.peers, c.gap, c.patience), func(t *testing.T) {
				harness.AmongPuppets(t, c.peers, func(t *testing.T, p *harness.Puppets) {
					share := lateShare(p, 16000, func(ctx context.Context) { poll(ctx, p, c.impatient) })
					if t.Logf("the late tenth gets %.1f%% of the queries", 100*share); share < 0.075 || share > 0.125 {
						t.Error("that is over a quarter off its share")
					}
				})
			})
		}
	}
}

func TestACallerThatGivesUpHalfOfItsPollsHasIndependentResults(t *testing.T) {
	const peers = 1000
	harness.AmongPuppets(t, peers, func(t *testing.T, p *harness.Puppets) {
		var rounds [][]netip.AddrPort
		for range 300 {
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			_, _ = p.Poll(ctx, harness.AskTwenty)
			cancel()
			result, err := p.Poll(t.Context(), harness.AskTwenty)
			if err != nil {
				t.Fatal(err)
			}
			var round []netip.AddrPort
			for _, vote := range result.Votes {
				round = append(round, vote.Peer.Addr)
			}
			rounds = append(rounds, round)
		}
		share := shareMet(rounds, peers)
		if t.Logf("its results meet %.3f of the peers of independent ones", share); share < 0.98 {
			t.Error("that is over 2% fewer")
		}
	})
}
