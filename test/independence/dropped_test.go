package independence

import (
	"context"
	"math/rand/v2"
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

// withOverlappingPolls has every poll last until its timeout.
func withOverlappingPolls(t *testing.T, test func(t *testing.T, p *harness.Puppets)) {
	harness.AmongPuppets(t, 3000, func(t *testing.T, p *harness.Puppets) {
		p.Locked(func() { p.VoteLag = func(prefix.Host, wire.Nonce) time.Duration { return 3 * time.Second } })
		test(t, p)
	})
}

// wantRested fails if a seat comes again within 20 of the rounds that were used, or if over a few are marked from a round on. Two seats of one host that are
// drawn in one step can look alike, and meet at any distance. A seat whose rest was counted wrongly comes again just under 20.
func wantRested(t *testing.T, p *harness.Puppets, used []peersample.Round, settled int) {
	t.Helper()
	type seat struct {
		addr          netip.AddrPort
		expires, ends int64
	}
	last, early, twins, marked := map[seat]int{}, 0, 0, 0
	for i, r := range used {
		if i >= settled {
			marked += min(r.TooSoon, 1)
		}
		for _, peer := range r.Peers {
			s := seat{peer.Addr, peer.ExpiresAt.UnixMilli(), peer.KeepUntil.UnixMilli()}
			if before, met := last[s]; met && r.TooSoon == 0 && i-before < 20 {
				if i-before >= 15 {
					early++
				} else {
					twins++
				}
			}
			last[s] = i
		}
	}
	t.Logf("%d rounds, %d marked; %d unmarked seats after 15 to 19 rounds, and %d sooner; %d draws a second", len(used), marked, early, twins, p.Status().DrawsPerSecond)
	if early > 5+twins || marked > len(used)/50 {
		t.Fail()
	}
}

// Four calls begin each second. A tenth are given up after later ones have had their results.
func TestCallsThatOvertakeOnesWhichAreThenGivenUpRepeatNoSeatEarly(t *testing.T) {
	withOverlappingPolls(t, func(t *testing.T, p *harness.Puppets) {
		rounds, random := make([]peersample.Round, 1200), rand.New(rand.NewPCG(1, 2))
		var calls sync.WaitGroup
		for i := range rounds {
			request := harness.AskTwenty
			if random.IntN(10) == 0 {
				request.Timeout = 2 * time.Second
			}
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 1400*time.Millisecond)
				defer cancel()
				result, _ := p.Poll(ctx, request)
				rounds[i] = result.Round()
			})
			time.Sleep(peersample.DefaultInterval)
		}
		calls.Wait()
		wantRested(t, p, slices.DeleteFunc(rounds, func(r peersample.Round) bool { return len(r.Peers) == 0 }), 0)
	})
}

// stallNowAndThen is busy after every twentieth round, for long enough to lose some, and reports whether to go on.
func stallNowAndThen(used int) (more bool) {
	if used%20 == 0 {
		time.Sleep(1260*time.Millisecond + time.Duration(used*7919%400)*time.Millisecond)
	}
	return used < 1200
}

func TestAScheduleThatDropsResultsRepeatsNoSeatEarly(t *testing.T) {
	withOverlappingPolls(t, func(t *testing.T, p *harness.Puppets) {
		var used []peersample.Round
		for event, err := range p.Polls(t.Context(), peersample.PollSchedule{PollRequest: harness.AskTwenty}) {
			if err != nil || event.Refusal != nil {
				t.Fatal(err, event.Refusal)
			}
			if used = append(used, event.Round()); !stallNowAndThen(len(used)) {
				break
			}
		}
		wantRested(t, p, used, 0)
	})
}

func TestAReaderOfWhenDueThatStallsMeetsNoSeatEarly(t *testing.T) {
	harness.AmongPuppets(t, 3000, func(t *testing.T, p *harness.Puppets) {
		var used []peersample.Round
		for event, err := range peersample.WhenDue(t.Context(), p, peersample.StreamRequest{Request: harness.AskTwenty.Request, Ahead: 2 * time.Second}, nil) {
			if err != nil || event.Refusal != nil {
				t.Fatal(err, event.Refusal)
			}
			if used = append(used, event.Round); !stallNowAndThen(len(used)) {
				break
			}
		}
		// The node draws for the rounds that are held only after the second stall.
		wantRested(t, p, used, 80)
		marked := slices.DeleteFunc(used[:80], func(r peersample.Round) bool { return r.TooSoon == 0 })
		if t.Logf("%d are marked until then", len(marked)); len(marked) > 48 {
			t.Fail()
		}
	})
}

// Its stalls are too far apart for the node to go on drawing for the rounds that are held.
func TestAReaderOfWhenDueThatSeldomStallsIsToldOfEachEarlySeatAndCostsNoMoreDraws(t *testing.T) {
	for _, stall := range []time.Duration{510 * time.Millisecond, 1300 * time.Millisecond, 4 * time.Second} {
		t.Run(stall.String(), func(t *testing.T) {
			harness.AmongPuppets(t, 3000, func(t *testing.T, p *harness.Puppets) {
				const apart = 600
				var used []peersample.Round
				for event, err := range peersample.WhenDue(t.Context(), p, peersample.StreamRequest{Request: harness.AskTwenty.Request, Ahead: 2 * time.Second}, nil) {
					if err != nil || event.Refusal != nil {
						t.Fatal(err, event.Refusal)
					}
					if used = append(used, event.Round); len(used) == 100+2*apart {
						break
					}
					if len(used)%apart == 100 {
						time.Sleep(stall)
					}
				}
				if wantRested(t, p, used, 200+apart); p.Status().DrawsPerSecond > 23 {
					t.Errorf("long after a stall of %v, the node draws %d a second", stall, p.Status().DrawsPerSecond)
				}
			})
		})
	}
}

// It keeps eight rounds in hand, and uses or drops the oldest.
func TestACallerThatSaysHowManyRoundsItHoldsMeetsNoSeatEarly(t *testing.T) {
	harness.AmongPuppets(t, 3000, func(t *testing.T, p *harness.Puppets) {
		var held, used []peersample.Round
		random, missed := rand.New(rand.NewPCG(1, 2)), 0
		everyInterval(1200, func() {
			round, err := p.SampleRound(peersample.Request{Count: 20, Missed: missed, Open: len(held)})
			harness.WantNoError(t, err)
			if held, missed = append(held, round), 0; len(held) <= 8 {
				return
			}
			if random.IntN(8) == 0 {
				missed = 1
			} else {
				used = append(used, held[0])
			}
			held = held[1:]
		})
		wantRested(t, p, used, 0)
	})
}
