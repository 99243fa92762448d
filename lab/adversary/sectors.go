package adversary

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// A thinned list is just long enough for its sector to count as read, and has about the
	// share of dead addresses that brings most of them through an audit.
	thinnedNamed = 0.92
	thinnedDead  = 0.17
	// Of sectorTricks replies to a pull for a sector, two are thinned, one never comes, and the rest are lies of the tour.
	sectorTricks = 3 + int(tourLies)
)

// planSectors orders the tour so that each sector is one stretch, however many there are.
func (a *Army) planSectors() {
	a.bySector = slices.Clone(a.tour)
	slices.SortStableFunc(a.bySector, func(x, y stop) int {
		return cmp.Compare(a.sectorOf(&x, math.MaxInt32), a.sectorOf(&y, math.MaxInt32))
	})
}

func (a *Army) sectorOf(s *stop, sectors int) int {
	if s.members != nil {
		return wire.SectorOf(&a.plan.Rules, s.members[0].addr, sectors)
	}
	return wire.SectorOf(&a.plan.Rules, a.plan.Fakes[a.plan.HostilePrefixes[s.hostile].First].Addr, sectors)
}

// sector returns the stops of the sector that a fake should keep.
func (a *Army) sector(now time.Duration, fake prefix.Host) []stop {
	sectors := wire.Sectors(a.plan.Floors.At(now))
	first := func(sector int) int {
		at, _ := slices.BinarySearchFunc(a.bySector, sector, func(s stop, sector int) int { return a.sectorOf(&s, sectors) - sector })
		return at
	}
	own := wire.SectorOf(&a.plan.Rules, fake, sectors)
	return a.bySector[first(own):first(own+1)]
}

// sectorList appends what a hostile keeper names, and reports whether it replies at all.
// It wants the victim to take the sector as read, with as few honest hosts as that needs.
func (g *Agent) sectorList(now time.Duration, fake prefix.Host, hosts []prefix.Host) ([]prefix.Host, bool) {
	stops := g.army.sector(now, fake)
	trick := g.random.below(sectorTricks)
	switch {
	case trick == 0:
		return nil, false
	case trick <= 2:
		hosts = g.thin(now, stops, hosts)
	default:
		lie := g.chooseTourLie()
		return g.stretch(now, g.army.tour, lie, g.stretch(now, stops, lie, hosts)), true
	}
	// The other hosts of the list lead the victim on to hostile keepers.
	return g.stretch(now, g.army.tour, ownOnly, hosts), true
}

// thin spends its dead addresses first on prefixes that have yet to start, so that the network seems ripe for a sweep.
func (g *Agent) thin(now time.Duration, stops []stop, hosts []prefix.Host) []prefix.Host {
	hosts = g.stretch(now, stops, ownOnly, hosts)
	var room [3][wire.MaxPacked]prefix.Host // on the stack, since a start asks for these lists by the thousand
	live, dead, replaced := room[0][:0], room[1][:0], room[2][:0]
	for i := range stops {
		s := &stops[i]
		if s.members == nil || g.random.fraction() >= thinnedNamed {
			continue
		}
		if m := &s.members[g.random.below(len(s.members))]; m.answers(now) {
			live, replaced = append(live, m.addr), append(replaced, s.standIn)
		} else {
			dead = append(dead, s.standIn)
		}
	}
	lies := 0
	if len(g.army.lies) > 0 {
		lies = int(thinnedDead * float64(len(live)))
	}
	padded := min(lies, len(dead))
	hosts = append(append(append(hosts, dead[:padded]...), replaced[:lies-padded]...), live[lies-padded:]...)
	return hosts[:min(len(hosts), wire.MaxPacked)]
}
