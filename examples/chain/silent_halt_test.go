package main

import (
	"testing"

	"github.com/tessellate/peersample/examples/chain/snowman"
)

func TestAValidatorThatRestartsInAHaltSaysWhyItWaits(t *testing.T) {
	doubt := func(pending int) snowman.Doubt {
		dir := t.TempDir()
		v := openValidator(t, dir)
		extend(t, v)
		pollHosts(t, v, 20, 2)
		for range pending {
			extend(t, v)
		}
		must(t, v.store.Close())
		v = openValidator(t, dir)
		for range 12 { // three minutes
			pollHosts(t, v, 20, 1)
		}
		return v.ledger.doubt
	}
	for _, pending := range []int{1, snowman.MaxPending - 1, snowman.MaxPending} {
		if got := doubt(pending); got != snowman.HostsAway {
			t.Errorf("with %d blocks pending it logs %q", pending, got)
		}
	}
}
