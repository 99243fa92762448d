//go:build linux

package world

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/keyring"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/seal"
)

// A real node takes up only so many shares and chains. So a newcomer that is alone in its prefix takes a
// while to serve all its callers, and longer in a flood. Peers that took up every one would flatter the daemon.

// allowance is that of package exchange. It gains rate a second, up to burst, and each offer costs the toll.
// Wear is the chance that a meeting uses up what a caller has kept.
type allowance struct{ rate, burst, toll, wear float64 }

var ofShares, ofChains = allowance{200, 200, 1, 0}, allowance{64, 2048, 0, 1.0 / seal.Links}

// takesUp reports whether a node takes up the daemon's offer. Attackers always do, which costs it most.
func (w *world) takesUp(at prefix.Host, a allowance) bool {
	if isHostile(prefixOf(at)) || w.Life == 0 {
		return true
	}
	return w.random.Float64() < w.chanceToTakeUp(a, w.now-w.places[w.placeOf(at)].born, w.sizeOf(prefixOf(at)))
}

// chanceToTakeUp follows the number of a node's callers that have kept nothing of it.
func (w *world) chanceToTakeUp(a allowance, age time.Duration, inPrefix int) float64 {
	// By settled that number no longer changes.
	const step, settled = 30, 6 * time.Hour
	places := float64(min(inPrefix, memory.Places))
	callers, meetings := float64(w.Nodes)*places/float64(inPrefix), UsualDraws/float64(w.Prefixes)/places
	losses := 1/w.Life.Seconds() + 1/keyring.KeyTime.Seconds() + a.wear*meetings
	// The attackers' tenth of the mean node's callers offer too.
	hostile, flood := UsualDraws/10.0, 0.0
	if w.Mirror && w.FloodKind == Shares {
		flood = w.FloodRatio * (1 + 2*w.Pulls) // for each pull, push and list
	}
	lacking, saved, chance := callers, a.burst, 1.0
	for t := time.Duration(0); t <= min(age, settled); t += step * time.Second {
		offers := step * (lacking*meetings + hostile + flood)
		saved = max(saved+step*a.rate-a.toll*offers, 0)
		chance = min(saved/offers, 1)
		saved = min(saved-chance*offers, a.burst)
		lacking += min(step*losses, 1)*(callers-lacking) - min(step*meetings*chance, 1)*lacking
	}
	return chance
}
