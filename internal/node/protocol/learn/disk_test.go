package learn

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

func TestGoodDiskIsTakenWholeInOneRoundTrip(t *testing.T) {
	live := hosts(0, 900, 0)
	r := newRig(t, slices.Concat(hosts(firstGhost, 100, 0), live)...)
	r.readNoSector()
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

// The audit is a sample. It takes a disk with a fifth dead in seven starts of eight.
func TestTheHostsThatHaveReplacedADisksAreKnownAfterOneReading(t *testing.T) {
	const starts = 40
	for movedOneIn, leastTaken := range map[int]int{50: starts, 5: starts * 7 / 10} {
		taken := 0
		for seed := range uint64(starts) {
			saved, moved := hosts(0, 5000, 0), []prefix.Host{}
			for i := 0; i < len(saved); i += movedOneIn {
				moved, saved[i] = append(moved, saved[i]), host(i, 1)
			}
			r := newRig(t, saved...)
			*r.x.Random = *rand.New(rand.NewPCG(seed, 5))
			r.needs.Prefixes = 4000
			r.amid(5000, 0)
			if r.pass(4 * time.Second); !r.disk.taken {
				continue
			}
			if taken++; r.known(moved) < len(moved)/2 || len(r.pulled) > int(r.lanes())+8 {
				t.Errorf("it knows %d of %d new hosts after %d pulls", r.known(moved), len(moved), len(r.pulled))
			}
		}
		if taken < leastTaken {
			t.Errorf("with one host in %d moved, %d of %d disks are taken", movedOneIn, taken, starts)
		}
	}
}

func TestADiskThatIsSetAsideIsStillSavedWhole(t *testing.T) {
	r := newRig(t, slices.Concat(hosts(0, 100, 0), hosts(0, 100, 1), hosts(0, 100, 2))...)
	saved, _ := r.Saved()
	want := slices.Collect(saved)
	r.SetDiskAside()
	if saved, count := r.Saved(); count != 300 || !slices.Equal(slices.Collect(saved), want) {
		t.Errorf("it saves %d hosts, or others than before", count)
	}
	if cap(r.disk.firsts) >= 200 {
		t.Errorf("it keeps room for %d whole hosts", cap(r.disk.firsts))
	}
}
