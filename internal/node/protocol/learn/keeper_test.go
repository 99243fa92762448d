package learn

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// settledKeeper has kept its sector for long enough to be calm, and gone has the hosts that have left since.
func settledKeeper(t *testing.T) (_ *keepers, gone map[prefix.Host]bool) {
	k, gone := newKeepers(t, keptNetwork), map[prefix.Host]bool{}
	k.answers = func(h prefix.Host) bool { return isLive(h) && !gone[h] }
	k.pass(10 * time.Second)
	k.settle()
	k.passReached(calmTimes * roundTime)
	return k, gone
}

// passReached returns the most pings of one second. Challenges show the keeper that others can reach it.
func (k *keepers) passReached(span time.Duration) (most int) {
	for range span / time.Second {
		before := len(k.pinged)
		k.self.NoteChallenge(k.self.Address())
		k.pass(time.Second)
		most = max(most, len(k.pinged)-before)
	}
	return most
}

// namedOfSector counts the hosts that its list names: those that live, and those that are gone.
func (k *keepers) namedOfSector(gone map[prefix.Host]bool) (live, dead int) {
	for _, h := range slices.DeleteFunc(k.write(nil, form{sectorList, true}).AppendHosts(nil), func(h prefix.Host) bool { return !k.inOwnSector(h) }) {
		if gone[h] {
			dead++
		} else {
			live++
		}
	}
	return live, dead
}

func TestKeeperOfAQuietSectorPingsSeldomAndNamesAllOfIt(t *testing.T) {
	k, gone := settledKeeper(t)
	k.pinged = nil
	const span = 2 * calmTimes * roundTime
	for range 16 {
		most := k.passReached(span / 16)
		if live, _ := k.namedOfSector(gone); live != len(k.ownSector()) || most > 5 {
			t.Fatalf("it names %d of %d hosts, and sends up to %d pings in a second", live, len(k.ownSector()), most)
		}
	}
	if rate := float64(len(k.pinged)) / span.Seconds(); rate > 0.4 {
		t.Errorf("it sends %.2f pings a second", rate)
	}
}

func TestCalmKeeperSoonStopsNamingThoseWhoHaveLeft(t *testing.T) {
	k, gone := settledKeeper(t)
	sector := k.ownSector()
	for i, h := range sector {
		gone[h] = i%4 == 0
	}
	// Among 12,000 prefixes, every other second has a draw in the sector.
	for range (keptTime + 45*time.Second) / (2 * time.Second) {
		if drawn := sector[k.random.IntN(len(sector))]; gone[drawn] {
			k.Missed(drawn)
		}
		k.passReached(2 * time.Second)
	}
	if live, dead := k.namedOfSector(gone); dead > 0 || live < len(gone)*3/4 {
		t.Errorf("it names %d live hosts and %d that have left, of %d", live, dead, len(gone))
	}
}

// A newcomer's audit of eight pings forgives one. It passes 19 lists in 20 if under 4.5% of their hosts are dead.
func TestKeepersListsPassAuditsAtAnyChurn(t *testing.T) {
	for _, life := range []time.Duration{2000 * time.Second, 2 * time.Hour, 6 * time.Hour, 24 * time.Hour} {
		k, gone := settledKeeper(t)
		present, named, dead := k.ownSector(), 0, 0
		k.pinged = nil
		const span, every = time.Hour, 10 * time.Second
		for range span / every {
			for i, h := range present {
				if k.random.Float64() < float64(every)/float64(life) {
					gone[h] = true
					// A draw finds that at once, so no ping does. The newcomer is heard of, but not from.
					k.Missed(h)
					k.memory.Forget(k.x.Rules.Of(h), h, false)
					present[i].Lo++
					k.memory.Hear(k.x.Rules.Of(h), present[i])
				}
			}
			k.passReached(every)
			live, left := k.namedOfSector(gone)
			named, dead = named+live+left, dead+left
		}
		share := float64(dead) / float64(named)
		t.Logf("nodes live for %v: %.1f%% of the named have left, at %.2f pings a second, and it names %d", life, 100*share, float64(len(k.pinged))/span.Seconds(), named/int(span/every))
		if share > 0.045 || named < wire.SectorShare*int(span/every) {
			t.Errorf("where nodes live for %v it has named %d, of which %d had left", life, named, dead)
		}
	}
}
