//go:build linux

package world

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

func populated(life time.Duration) *world {
	w := &world{Options: &Options{Nodes: 50000, Prefixes: 12000, Life: life}, Layout: Layout{Public: true, Port: 1}, random: rand.New(rand.NewPCG(1, 2))}
	w.populate()
	return w
}

func TestNodesLeaveAtTheirRateAndNobodyAnswersForThem(t *testing.T) {
	w := populated(time.Hour)
	var first []prefix.Host
	for i := range w.places {
		first = append(first, w.hostAt(i, 0))
	}
	for _, w.now = range []time.Duration{0, 10 * time.Minute, time.Hour, 3 * time.Hour} {
		stayed := 0.0
		for _, h := range first {
			if w.answers(h) {
				stayed++
			}
		}
		if want := 50000 * math.Exp(-w.now.Hours()); math.Abs(stayed-want) > 500 || !w.answers(w.honestHost()) {
			t.Errorf("after %v, %.0f of the first nodes answer, not %.0f", w.now, stayed, want)
		}
	}
}

func TestANodeAloneInItsPrefixTakesUpFewOffersInAFlood(t *testing.T) {
	w := populated(24 * time.Hour)
	if chains, shares := w.chanceToTakeUp(ofChains, time.Hour, 1), w.chanceToTakeUp(ofShares, time.Hour, 1); chains != 1 || shares != 1 {
		t.Errorf("chances of %v and %v", chains, shares)
	}
	w.Mirror, w.FloodKind, w.FloodRatio, w.Pulls = true, Shares, 100, 1
	if chains, shares := w.chanceToTakeUp(ofChains, time.Hour, 1), w.chanceToTakeUp(ofShares, time.Hour, 1); chains > 0.25 || shares != 0 {
		t.Errorf("chances of %v and %v under a flood", chains, shares)
	}
}
