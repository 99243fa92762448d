package learn

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

func TestGoodDiskIsTakenWholeInOneRoundTrip(t *testing.T) {
	live := hosts(0, 900, 0)
	r := newRig(t, slices.Concat(hosts(firstGhost, 100, 0), live)...)
	r.pass(2 * step)
	if r.known(live) != len(live) || len(r.pinged) != diskPings {
		t.Errorf("it knows %d live hosts, after %d pings", r.known(live), len(r.pinged))
	}
}

func TestFurtherHostsOfADiskAreAuditedApart(t *testing.T) {
	firsts, further := hosts(0, 1000, 0), hosts(0, 1000, 1)
	for _, live := range []bool{false, true} {
		r := newRig(t, slices.Concat(firsts, further)...)
		r.answers = func(h prefix.Host) bool { return live || isLive(h) }
		r.pass(5 * time.Second)
		if r.known(firsts) != len(firsts) || r.known(further) > 0 != live {
			t.Errorf("it knows %d first hosts, and %d further ones that live (%v)", r.known(firsts), r.known(further), live)
		}
	}
}

func TestHostOfADeadDiskEntersOnlyByItsOwnAnswer(t *testing.T) {
	live, dead := hosts(0, 100, 0), hosts(firstGhost, 900, 0)
	r := newRig(t, slices.Concat(dead, live)...)
	r.pass(diskRetry - time.Second)
	if r.known(live) == 0 || r.known(dead) > 0 || len(r.pulled) == 0 || len(r.pinged) > 2*diskPings+10 {
		t.Errorf("it knows %d live and %d dead hosts, after %d pings and %d pulls", r.known(live), r.known(dead), len(r.pinged), len(r.pulled))
	}
}

func TestDiskIsTriedUntilTheNodeHasSettled(t *testing.T) {
	live := hosts(0, 4, 0)
	r := newRig(t, append(hosts(firstGhost, 100, 0), live...)...)
	r.needs.Met, r.needs.Serving = true, true
	r.pass(settleTime + 5*time.Second)
	r.pinged = nil
	r.pass(time.Minute)
	if r.known(live) != len(live) || len(r.pinged) > 0 {
		t.Errorf("it knows %d hosts, and has since pinged %v", r.known(live), r.pinged)
	}
}

func TestOnlyADiskThatIsNotFreshIsRenewedByACrawl(t *testing.T) {
	for movedOneIn, renewed := range map[int]bool{50: false, 5: true} {
		saved, moved := hosts(0, 5000, 0), []prefix.Host{}
		for i := 0; i < len(saved); i += movedOneIn {
			moved, saved[i] = append(moved, saved[i]), host(i, 1)
		}
		r := newRig(t, saved...)
		r.needs.Prefixes = 4000
		r.amid(5000, 0)
		r.pass(4 * time.Second)
		if known := r.known(moved); !r.disk.taken || known > len(moved)/2 != renewed || len(r.pulled) > 8 != renewed {
			t.Errorf("after %d pulls it knows %d of %d hosts that have moved; in doubt: %v", len(r.pulled), known, len(moved), r.disk.doubted)
		}
	}
}
