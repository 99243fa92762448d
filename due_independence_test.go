package peersample

import (
	"fmt"
	"math"
	"net/netip"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

func TestSlowReaderOfWhenDueMeetsAsManyPeersAsIndependentRoundsDo(t *testing.T) {
	const peers, window, rounds = 1000, 20, 800
	want := peers * (1 - math.Pow(1-20.0/peers, window))
	for _, c := range []struct {
		ahead, busy time.Duration
		every       int
	}{{0, 510 * time.Millisecond, 1}, {time.Second, 350 * time.Millisecond, 1}, {MaxAhead, 510 * time.Millisecond, 1}, {time.Second, 2 * time.Second, 10}} {
		t.Run(fmt.Sprint(c.ahead, " ahead, ", c.busy, " for one round in ", c.every), func(t *testing.T) {
			amongPuppets(t, peers, func(t *testing.T, p *puppets) {
				met, made, seen := 0, 0, map[netip.AddrPort]bool{}
				for event, err := range WhenDue(t.Context(), p, StreamRequest{Request: Request{Count: 20}, Ahead: c.ahead}, nil) {
					if err != nil || event.Refusal != nil {
						t.Fatal(err, event.Refusal)
					}
					for _, peer := range event.Peers {
						seen[peer.Addr] = true
					}
					if made++; made%window == 0 {
						met += len(seen)
						clear(seen)
					}
					if made == rounds {
						break
					}
					if made%c.every == 0 {
						time.Sleep(c.busy)
					}
				}
				got := float64(met) / (rounds / window)
				t.Logf("%d rounds meet %.1f peers, and independent ones %.1f", window, got, want)
				if apart := math.Abs(got/want-1) > 0.02; c.ahead == MaxAhead {
					knownbug.Shows(t, "slow-whendue-repeats", apart, "%.1f peers", got)
				} else if apart {
					t.Error("that is over 2% apart")
				}
			})
		})
	}
}
