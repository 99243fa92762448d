package learn

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// Its first list takes seconds to fail, and its later ones pass at once.
func TestLateAuditDoesNotOverwriteASeedsNewerState(t *testing.T) {
	r, seed, lists := newRig(t), host(0, 0), 0
	r.list = func(prefix.Host) []prefix.Host {
		lists++
		if lists == 1 {
			return hosts(firstGhost, 100, 0)
		}
		return nil
	}
	r.needs.Met = true
	r.SetSeeds([]prefix.Host{seed})
	r.pass(10 * time.Second)
	if state := r.Seeds()[0].State; state != SeedDone {
		t.Errorf("after %d lists it is %v", lists, state)
	}
}

func TestSeedIsAskedOftenOnlyWhileTheNodeLacksPrefixes(t *testing.T) {
	for met, want := range map[bool]int{false: int(4 * time.Minute / needyRetry), true: 1} {
		r := newRig(t)
		r.needs.Met = met
		r.SetSeeds([]prefix.Host{host(0, 0)})
		r.pass(4 * time.Minute)
		if len(r.pinged) < want || len(r.pinged) > want+1 {
			t.Errorf("with the proof (%v) it asks %d times, want %d", met, len(r.pinged), want)
		}
	}
}
