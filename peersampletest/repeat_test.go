package peersampletest_test

import (
	"context"
	"crypto/sha256"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/peersampletest"
)

var seeds = flag.Int("seeds", 1, "how many seeds to repeat")

// busyRun has each node wait in every way that it can, on goroutines that share variables without a lock.
// It returns the history, with a hash of all that they saw in the order in which they saw it.
func busyRun(t *testing.T, seed uint64) string {
	seen, served, turn := sha256.New(), map[string]int{}, 0
	history := peersampletest.Run(t, peersampletest.Network{
		Scenario: "testdata/everything.toml", Seed: seed,
		Lie: func(_ *peersampletest.Node, query []byte) []byte { return fmt.Append(query, turn) },
		Rule: func(ctx context.Context, n *peersampletest.Node) {
			see := func(way string, ok bool, what ...any) {
				if turn++; ok {
					served[way]++
				}
				if ctx.Err() == nil {
					fmt.Fprintln(seen, n.Index, n.Elapsed(), way, what)
				}
			}
			useEveryWay(ctx, n, see, func() []byte { return fmt.Append(nil, turn) })
		},
	})
	if ways := slices.Sorted(maps.Keys(served)); len(ways) != 10 {
		t.Errorf("only these were served: %v", ways)
	}
	return fmt.Sprintf("%v %x", history, seen.Sum(nil)[:8])
}

func useEveryWay(ctx context.Context, n *peersampletest.Node, see func(way string, ok bool, what ...any), word func() []byte) {
	request, nudges := peersample.Request{Count: 3}, make(chan int, 1)
	n.Go(func() {
		_ = peersample.AnswerQueries(ctx, n, func(q peersample.Query) ([]byte, bool) {
			see("answers", true, q)
			select {
			case nudges <- n.Rand.Int():
			default:
			}
			return word(), true
		})
	})
	n.Go(func() {
		for nudge := 0; ctx.Err() == nil; see("channel", nudge != 0, nudge) {
			n.Wait(func() {
				select {
				case nudge = <-nudges:
				case <-ctx.Done():
				}
			})
		}
	})
	for range 2 { // these wake at the same instants
		n.Go(func() {
			for e, err := range n.NewClient().Polls(ctx, peersample.PollSchedule{PollRequest: peersample.PollRequest{Request: request}, NextQuery: word, Interval: time.Second}) {
				see("polls", len(e.Votes) > 0, e.Votes, e.Refusal, err)
			}
		})
	}
	stream := peersample.StreamRequest{Request: request, Interval: time.Second, Ahead: time.Second}
	n.Go(func() {
		for e, err := range n.Stream(ctx, stream) {
			see("stream", len(e.Peers) > 0, e.Peers, err)
		}
	})
	n.Go(func() {
		for e, err := range peersample.WhenDue(ctx, n, stream, func(r peersample.Round) { see("due", false, r.Peers) }) {
			see("due", len(e.Peers) > 0, e.Peers, err)
		}
	})
	n.Go(func() {
		for hood, err := range n.Neighbours(ctx, peersample.NeighboursRequest{Count: 4}) {
			see("neighbours", len(hood.Peers) > 0, hood.Peers, err)
		}
	})
	n.Go(func() {
		_ = peersample.Follow(ctx, n, peersample.Follower{
			Count: 4, Logger: slog.New(slog.DiscardHandler),
			Dial:   func(_ context.Context, p peersample.Peer) { see("follow", true, "dial", p) },
			HangUp: func(p peersample.Peer) { see("follow", false, "hang up", p) },
		})
	})
	see("ready", n.WaitReady(ctx) == nil, n.ID())
	for n.Sleep(time.Second) == nil {
		peers, err := n.Sample(3)
		see("sample", err == nil, peers, n.Status().Counters)
		result, err := n.Poll(ctx, peersample.PollRequest{Request: request, Quorum: 2})
		see("quorum", err == nil, result.Votes)
		if n.Index == 9 && n.Elapsed() > 25*time.Second {
			see("ready", false, n.Close())
		}
	}
}

// The deadlines fall on the instants at which the calls would go on.
func TestDeadlinesLeaveOneHistory(t *testing.T) {
	t.Parallel()
	request := peersample.StreamRequest{Request: peersample.Request{Count: 8}, Ahead: time.Second}
	file, outcomes := scenario(t, "attack.flood = 0"), map[string]bool{}
	for range 3 {
		events := 0
		count := func(err error) {
			if err == nil {
				events++
			}
		}
		history := peersampletest.Run(t, peersampletest.Network{Scenario: file, Duration: 45 * time.Second, Rule: func(ctx context.Context, n *peersampletest.Node) {
			again := func(term time.Duration, call func(context.Context)) {
				n.Go(func() {
					for ctx.Err() == nil {
						limited, cancel := context.WithTimeout(ctx, term)
						call(limited)
						cancel()
					}
				})
			}
			again(2*time.Second, func(ctx context.Context) {
				for _, err := range n.Stream(ctx, request) {
					count(err)
				}
			})
			again(3*time.Second, func(ctx context.Context) {
				for _, err := range peersample.WhenDue(ctx, n, request, nil) {
					count(err)
				}
			})
			again(time.Second, func(ctx context.Context) {
				for _, err := range n.Neighbours(ctx, peersample.NeighboursRequest{Count: 2}) {
					count(err)
				}
			})
			if n.Sleep(14*time.Second) == nil && n.Index > 10 {
				again(peersample.LeaveTime, func(ctx context.Context) {
					count(n.Leave(ctx))
				})
			}
		}})
		outcomes[fmt.Sprint(history, events)] = true
	}
	if len(outcomes) > 1 {
		t.Errorf("one seed gave %v", outcomes)
	}
}

func TestOneSeedGivesOneHistory(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	histories := map[string]bool{}
	for seed := range uint64(*seeds) {
		runtime.GOMAXPROCS(1)
		first := busyRun(t, seed+1)
		t.Logf("seed %d: %s", seed+1, first)
		runtime.GOMAXPROCS(8)
		if again := busyRun(t, seed+1); again != first {
			t.Errorf("seed %d gave %s, and then %s", seed+1, first, again)
		}
		histories[first] = true
	}
	if !testing.Short() && histories[busyRun(t, uint64(*seeds)+1)] {
		t.Error("another seed gave the same history")
	}
}
