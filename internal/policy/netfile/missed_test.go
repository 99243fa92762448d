package netfile

import (
	"strings"
	"testing"
)

// lookBack gives a chain the files of another that it has leaped over, as nodes do.
func lookBack(apart, peer *Chain) {
	held := apart.Edition()
	for after, ok := apart.LeapedFrom(); ok && apart.Edition() == held; {
		var err error
		after, err = apart.TakeMissed(peer.Next(after))
		ok = err == nil
	}
}

func TestAChainLeavesAnOldDraftForTheChangeThatItMissed(t *testing.T) {
	first, everyday := plain(1, 100, 1, alice, bob), signedBy(t, plain(2, 100, 1, alice, bob), alice)
	for name, change := range map[string]string{
		"replaced": meant(3, 100, 1, alice, carol), "all replaced": meant(3, 100, 1, carol), "removed": meant(3, 100, 1, alice),
		"more must sign": meant(3, 100, 2, alice, bob), "without publishers-at": plain(3, 100, 1, alice, carol),
	} {
		t.Run(name, func(t *testing.T) {
			change := signedBy(t, change, alice)
			stale := plain(4, 100, 1, alice, bob)
			for _, draft := range []string{signedBy(t, stale, alice), unsealed(t, stale, alice), string(outranking(t, change, plain(3, 100, 1, alice, bob), alice))} {
				late, ahead := chainOf(t, first, draft), chainOf(t, signedBy(t, first, alice), everyday, change)
				lookBack(late, ahead)
				for _, chain := range []*Chain{late, NewChain(parsed(t, first), false, late.Signed())} {
					if chain.Take([]byte(draft)) == nil || chain.Edition() != ahead.Edition() {
						t.Errorf("it has %v, and its peer %v", chain.Edition(), ahead.Edition())
					}
				}
			}
		})
	}
}

func TestAChainGoesBackToNoOtherFile(t *testing.T) {
	first, newest := plain(1, 100, 1, alice, bob), signedBy(t, plain(9, 100, 1, alice, bob), alice)
	change, third := signedBy(t, meant(2, 100, 1, alice, carol), alice), signedBy(t, plain(3, 100, 1, alice, bob), alice)
	for name, c := range map[string]struct {
		chain *Chain
		text  string
	}{
		"an everyday file":                   {chainOf(t, first, newest), signedBy(t, plain(2, 8, 1, alice, bob), alice)},
		"one that only raises publishers-at": {chainOf(t, first, newest), signedBy(t, meant(2, 8, 1, alice, bob), alice)},
		"a stranger's change":                {chainOf(t, first, newest), signedBy(t, meant(2, 100, 1, mallory), mallory)},
		"a rehearsal's change":               {chainOf(t, first, newest), signedBy(t, "private = true\n"+meant(2, 100, 1, carol), alice)},
		"a change that binds no node":        {chainOf(t, first, newest), unsealed(t, plain(2, 100, 1, alice, carol), alice)},
		"a change that was taken back":       {chainOf(t, first, signedBy(t, "publishers-at = 3\n"+plain(9, 100, 1, alice, bob), alice)), change},
		"a change before a later one":        {chainOf(t, first, signedBy(t, meant(5, 100, 1, alice, dave), alice), signedBy(t, plain(9, 100, 1, alice, dave), alice)), change},
		"a change before the newest":         {chainOf(t, first, signedBy(t, plain(5, 100, 1, alice, dave), alice)), change},
		"a replaced key's change":            {chainOf(t, first, change, signedBy(t, plain(9, 100, 1, alice, carol), alice)), signedBy(t, meant(5, 100, 1, mallory), bob)},
		"a change before the local file":     {NewChain(parsed(t, third), false, [][]byte{[]byte(signedBy(t, first, alice)), []byte(newest)}), change},
		"a change under a local draft":       {NewChain(parsed(t, newest), false, [][]byte{[]byte(signedBy(t, first, alice))}), change},
		"a change that is not signed":        {chainOf(t, first, newest), meant(2, 100, 1, carol)},
		"a change of a different network":    {chainOf(t, first, newest), signedBy(t, strings.Replace(meant(2, 100, 1, carol), `"test"`, `"other"`, 1), alice)},
	} {
		held := c.chain.Edition()
		if _, _ = c.chain.TakeMissed([]byte(c.text)); c.chain.Edition() != held {
			t.Errorf("it goes back to %s", name)
		}
	}
}
