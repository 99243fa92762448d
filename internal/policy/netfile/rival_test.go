package netfile

import (
	"fmt"
	"testing"
)

// sides returns the chains of two sides of a split, and of a node that was off, once they have met.
func sides(t *testing.T, local string, east, west []string) []*Chain {
	chains := []*Chain{chainOf(t, local, east...), chainOf(t, local, west...), chainOf(t, local)}
	for _, behind := range chains {
		for _, ahead := range chains {
			catchUp(behind, ahead)
		}
	}
	return chains
}

func TestKeysThatStaySettleRivalChanges(t *testing.T) {
	first := plain(1, 100, 2, alice, bob, carol)
	for _, said := range []string{"", "publishers-at = 2\n"} {
		file := func(serial int, third key) string { return said + plain(serial, 100, 2, alice, bob, third) }
		signed := func(serial int, third key) string { return signedBy(t, file(serial, third), alice, bob) }
		for name, c := range map[string]struct{ east, west []string }{
			"one file each":       {[]string{signed(2, dave)}, []string{signed(2, erin)}},
			"the east goes on":    {[]string{signed(2, dave), signed(3, dave)}, []string{signed(2, erin)}},
			"the west goes on":    {[]string{signed(2, dave)}, []string{signed(2, erin), signed(3, erin)}},
			"both go on":          {[]string{signed(2, dave), signed(3, dave)}, []string{signed(2, erin), signed(3, erin)}},
			"both go on unevenly": {[]string{signed(2, dave), signed(5, dave)}, []string{signed(2, erin), signed(3, erin)}},
		} {
			t.Run(said+name, func(t *testing.T) {
				chains := sides(t, first, c.east, c.west)
				for i, chain := range chains {
					restarted := NewChain(parsed(t, first), false, chain.Signed())
					if chain.Edition() != chains[0].Edition() || restarted.Edition() != chain.Edition() {
						t.Errorf("chain %d has %v, and %v after a restart; the first has %v", i, chain.Edition(), restarted.Edition(), chains[0].Edition())
					}
					if chain.Take([]byte(signedBy(t, file(9, carol), alice, bob))) == nil {
						t.Errorf("chain %d takes an old draft", i)
					}
				}
			})
		}
	}
}

func TestNoRivalTakesBackWhatAChangeHasDropped(t *testing.T) {
	first := plain(1, 100, 1, alice, bob, carol)
	for _, said := range []string{"", "publishers-at = 2\n"} {
		change := signedBy(t, said+plain(2, 100, 2, alice, bob, dave), alice)
		for name, c := range map[string]struct {
			needed int
			list   []key
		}{"the key": {2, []key{alice, bob, carol, erin}}, "the list": {1, []key{alice, bob, carol}}, "the signatures": {1, []key{alice, bob, erin}}} {
			t.Run(said+name, func(t *testing.T) {
				rival := signedBy(t, string(outranking(t, change, said+plain(2, 100, c.needed, c.list...), alice)), bob)
				wantArrival(t, false, first, []string{change}, rival)
				wantArrival(t, false, change, nil, rival)
				if said != "" {
					wantArrival(t, false, first, []string{change}, signedBy(t, said+plain(3, 100, c.needed, c.list...), alice, bob))
				}
			})
		}
	}
}

// The winner drops a second key, which stays dropped. The key that only the loser added was never replaced.
func TestWhatTheWinningRivalDropsStaysDropped(t *testing.T) {
	first, loser := plain(1, 100, 1, alice, bob, carol), signedBy(t, meant(2, 100, 1, alice, bob, dave), alice)
	taken := []string{loser, string(outranking(t, loser, meant(2, 100, 1, alice, erin), alice))}
	for want, list := range map[bool][]key{false: {alice, bob, dave}, true: {alice, dave}} {
		t.Run(fmt.Sprint(want), func(t *testing.T) {
			wantArrival(t, want, first, taken, signedBy(t, "publishers-at = 2\n"+plain(3, 100, 1, list...), alice))
		})
	}
}
