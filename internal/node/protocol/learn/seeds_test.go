package learn

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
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
		r.readNoSector()
		r.SetSeeds([]prefix.Host{host(0, 0)})
		r.pass(4 * time.Minute)
		if len(r.pinged) < want || len(r.pinged) > want+1 {
			t.Errorf("with the proof (%v) it asks %d times, want %d", met, len(r.pinged), want)
		}
	}
}

func TestASeedThatWasTheNodeItselfIsAskedAgain(t *testing.T) {
	for _, own := range []time.Duration{time.Second, 10 * time.Second, 20 * time.Minute} {
		r, seed := newRig(t), host(0, 0)
		r.answers = func(prefix.Host) bool { return false }
		r.SetSeeds([]prefix.Host{seed})
		for end := r.now + own; r.now < end; r.pass(step) {
			for _, q := range r.flying {
				var ping wire.Packet
				if testWire.Parse(q.packet, &ping) != nil || !r.CalledSelf(seed, ping.Nonce) {
					t.Fatal("the node does not know its own ping")
				}
			}
			r.flying = nil
			if state := r.Seeds()[0].State; len(r.pinged) > 0 && state != SeedSelf {
				t.Fatalf("while the address is its own, the seed is %v", state)
			}
		}
		r.answers, r.flying = isLive, nil
		r.pass(needyRetry + time.Second)
		if state := r.Seeds()[0].State; state != SeedDone {
			t.Errorf("after %v as its own address, and a move, the seed is %v", own, state)
		}
	}
}
