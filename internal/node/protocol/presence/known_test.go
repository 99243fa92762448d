package presence

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

// The router's old flows send every peer to the address on the LAN that the node has left.
func TestANodeThatMovesWithinItsHomeIsNotSampled(t *testing.T) {
	l := newLine(t, 20, none)
	l.forwarded = home
	l.SetMapped(home)
	l.run(promised)
	l.outside, l.diverted = withPort(home, 41_000), true
	clear(l.sampled)
	l.run(2 * promised)
	knownbug.Shows(t, "moved-home-unsampled", len(l.sampled) == 0, "it is sampled at %v", l.sampled)
}

// Each neighbour asks this peer for a visit about once a second, since it is always told that its address is wanted.
func TestNeighboursUseUpTheVisitsThatAHomeNeeds(t *testing.T) {
	const asked = 100
	l, granted := newLine(t, 24, none), 0
	for range asked {
		for neighbour := range uint64(8) {
			l.run(time.Second / 8)
			from := other
			from.Lo += (1 + neighbour) << 8
			l.MayVisit(withPort(from, 20_000), from)
		}
		if l.run(step); l.MayVisit(withPort(other, 40_000), other) {
			granted++
		}
	}
	// A port passes only if more peers come than stay away.
	knownbug.Shows(t, "neighbours-starve-port-test", 2*granted < asked, "%d of %d visits are granted", granted, asked)
}
