package learn

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// Only a keeper can tell whether its list is worth asking for yet, so it says that in its reply to the ping that comes first.
// A ping is a hundredth of a list's cost. Liars can only put off their own lists, or have them taken as early as ever.

const (
	// A sector is still once it has not gained stillShare for stillTime. A launch of half a minute brings that each second or two.
	stillShare, stillTime = 0.02, 3 * time.Second
	// A newcomer pings all of its sector, and one in wantOdds of the keepers that lack its prefix ask for a push. The others hear
	// of it in their next list or two. By lists alone a sector's keepers are 8 s behind the network, and with all pushes 3 s.
	wantOdds = 2
)

// growth is that of the node's own sector, which reached size at grew.
type growth struct {
	size int
	grew time.Duration
	// told counts those of its prefixes in which a host has said that it grows.
	told int
}

func (g *growth) follow(now time.Duration, size int) {
	if float64(size) > (1+stillShare)*float64(g.size) {
		g.size, g.grew = size, now
	}
}

func (k *keeper) noteSaid(key prefix.Key, says wire.Flags) {
	if at, kept := k.find(key); kept && says&wire.Growing != 0 && !k.kept[at].told {
		k.kept[at].told = true
		k.growth.told++
	}
}

func (l *Learner) ownSectorGrows() bool {
	g := &l.keeper.growth
	return g.size > 0 && l.x.Now()-g.grew < stillTime
}

// ownSize returns the size of the network as a multiple of its floor, going by the node's own sector.
func (l *Learner) ownSize() float64 { return l.timesFloor(len(l.keeper.kept)) }

// SectorFlags returns what the node says of its sector.
func (l *Learner) SectorFlags() wire.Flags {
	switch {
	case l.hasServed || l.keeper.sectors == 0:
		return 0
	case l.ownSize() < 1:
		return wire.Growing | wire.Small
	case l.ownSectorGrows():
		return wire.Growing
	}
	return 0
}

// PingFlags returns the learner's part of the reply to a ping.
func (l *Learner) PingFlags(caller prefix.Host) wire.Flags {
	flags := l.SectorFlags()
	if !l.settled() && l.wouldKeep(caller) && l.x.Random.IntN(wantOdds) == 0 {
		flags |= wire.Wanted
	}
	return flags
}

// wouldKeep reports whether a host would add a prefix to the node's sector.
func (l *Learner) wouldKeep(host prefix.Host) bool {
	if len(l.keeper.kept) >= keptRoom || !l.inOwnSector(host) {
		return false
	}
	_, kept := l.keeper.find(l.x.Rules.Of(host))
	return !kept
}
