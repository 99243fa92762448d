//go:build linux

package world

import (
	"math"
	"time"

	"github.com/tessellate/peersample/internal/protocol/keyring"
	"github.com/tessellate/peersample/internal/protocol/memory"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// A real node takes up only so many offers, and a young sampler none. So a newcomer that is alone in its
// prefix takes hours to give all its callers a key. Peers that agreed to every offer would flatter the daemon.

// allowance is that of package exchange.
type allowance struct{ rate, burst, toll float64 }

const hostileShare = 0.1

var ofVoters, ofSamplers = allowance{200, 200, 1}, allowance{8, 2048, 1.0 / 32}

// agrees reports whether a node takes up the daemon's offer. Attackers always do, which costs it most.
func (w *world) agrees(at prefix.Host) bool {
	if isHostile(prefixOf(at)) || w.Life == 0 {
		return true
	}
	return w.random.Float64() < w.chanceToAgree(w.now-w.places[w.placeOf(at)].born, w.sizeOf(prefixOf(at)))
}

// anchors is agrees for a chain.
func (w *world) anchors(at prefix.Host) bool {
	if isHostile(prefixOf(at)) || w.Life == 0 {
		return true
	}
	return w.random.Float64() < w.chance(allowance{64, 2048, 0}, 0, 1.0/16, w.now-w.places[w.placeOf(at)].born, w.sizeOf(prefixOf(at)))
}

func (w *world) oldAge() time.Duration {
	return time.Duration(max(500, 4*(w.Prefixes-1500))) * time.Second / UsualDraws
}

// saysOld reports whether a node's Answers do. Attackers' say whatever costs the daemon most: that agreements pay where they don't, and the reverse.
func (w *world) saysOld(at prefix.Host) bool {
	if isHostile(prefixOf(at)) || w.Life == 0 {
		return w.Life < 2*w.oldAge()
	}
	return w.now-w.places[w.placeOf(at)].born >= w.oldAge()
}

// chanceToAgree follows the number of a node's callers that lack its key, from when it is old enough to give any.
func (w *world) chanceToAgree(age time.Duration, inPrefix int) float64 {
	a, young := ofVoters, time.Duration(0)
	if !w.Votes {
		a, young = ofSamplers, w.oldAge()
	}
	// A sampler agrees only where two thirds of its draws are old.
	if age < young || hostileShare+(1-hostileShare)*math.Exp(-float64(young)/float64(w.Life)) < 2.0/3 {
		return 0
	}
	return w.chance(a, young, 0, age, inPrefix)
}

func (w *world) chance(a allowance, young time.Duration, wear float64, age time.Duration, inPrefix int) float64 {
	// By settled that number no longer changes.
	const step, settled = 30, 6 * time.Hour
	places := float64(min(inPrefix, memory.Places))
	callers := float64(w.Nodes) * places / float64(inPrefix) * math.Exp(-float64(young)/float64(w.Life))
	meetings, losses := UsualDraws/float64(w.Prefixes)/places, 1/w.Life.Seconds()+1/keyring.KeyTime.Seconds()
	// The attackers' tenth of the mean node's callers offer too.
	hostile, flood := UsualDraws/10.0, 0.0
	if w.Mirror && w.FloodKind == Shares {
		flood = w.FloodRatio * (1 + 2*w.Pulls) // for each pull, push and list
	}
	lacking, saved, chance := callers, a.burst, 1.0
	for t := young; t <= min(age, settled); t += step * time.Second {
		offers := step * (lacking*meetings + hostile + flood)
		saved = max(saved+step*a.rate-a.toll*offers, 0)
		chance = min(saved/offers, 1)
		saved = min(saved-chance*offers, a.burst)
		lacking += min(step*(losses+wear*meetings), 1)*(callers-lacking) - min(step*meetings*chance, 1)*lacking
	}
	return chance
}
