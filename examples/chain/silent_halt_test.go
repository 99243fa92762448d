package main

import (
	"log/slog"
	"strings"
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

func TestEachHaltIsLoggedOnce(t *testing.T) {
	for _, streaksBreak := range []bool{false, true} {
		v, log := openValidator(t, t.TempDir()), new(strings.Builder)
		v.ledger.log = slog.New(slog.NewTextHandler(log, nil))
		extend(t, v)
		pollHosts(t, v, 20, 2)
		for halts := 1; halts <= 3; halts++ {
			extend(t, v)
			for range 16 { // four minutes
				if pollHosts(t, v, 20, 1); streaksBreak {
					_, err := v.ledger.record(nil, &facts{required: 16})
					must(t, err)
				}
			}
			if got := strings.Count(log.String(), "-forget"); got != halts {
				t.Errorf("streaks break (%t): %d halts are logged %d times", streaksBreak, halts, got)
			}
			pollHosts(t, v, 20, 2)
		}
	}
}
