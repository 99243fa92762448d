//go:build linux

package world

import (
	"math/rand/v2"
	"time"

	"github.com/tessellate/peersample/bench/internal/crowd"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// population has a place for each honest node. A node that leaves is replaced at once by one with another
// key, at the prefix's next address. Attackers stay.
type population struct {
	places []place
	// The places of prefix p begin at firsts[p], and end where those of the next begin.
	firsts []int
}

type place struct {
	inPrefix int
	// The present node has had so many before it. It came at born, and stays until leaves.
	generation   int
	born, leaves time.Duration
}

// populate spreads the nodes as Ethereum's are, or evenly if they never leave.
func (w *world) populate() {
	honest := w.Prefixes - w.Prefixes/10
	sizes := crowd.Sizes(max(w.Nodes, honest), honest, w.random)
	w.random.Shuffle(honest, func(i, j int) { sizes[i], sizes[j] = sizes[j], sizes[i] })
	for p := range w.Prefixes {
		if w.firsts = append(w.firsts, len(w.places)); isHostile(p) {
			continue
		}
		size := min(sizes[p-p/10], w.room())
		if w.Life == 0 {
			size = max(1, w.Nodes/w.Prefixes)
		}
		for range size {
			w.places = append(w.places, place{inPrefix: p, born: -lifetime(w.Life, w.random), leaves: lifetime(w.Life, w.random)})
		}
	}
	w.firsts = append(w.firsts, len(w.places))
}

// lifetime is exponential, so a node is as likely to leave at any age.
func lifetime(mean time.Duration, random *rand.Rand) time.Duration {
	return time.Duration(random.ExpFloat64() * float64(mean))
}

func (w *world) sizeOf(p int) int { return w.firsts[p+1] - w.firsts[p] }

// hostAt returns who had a place so long ago.
func (w *world) hostAt(index int, ago time.Duration) prefix.Host {
	at := &w.places[index]
	for w.Life > 0 && at.leaves <= w.now {
		at.generation, at.born, at.leaves = at.generation+1, at.leaves, at.leaves+lifetime(w.Life, w.random)
	}
	generation, size := at.generation, w.sizeOf(at.inPrefix)
	if generation > 0 && at.born > w.now-ago {
		generation--
	}
	return w.Host(at.inPrefix, index-w.firsts[at.inPrefix]+size*(generation%(w.room()/size)))
}

// hostIn returns a host of a prefix that was there at some time within the last while.
func (w *world) hostIn(p int, while time.Duration) prefix.Host {
	if isHostile(p) {
		return w.Host(p, w.random.IntN(fakesPerPrefix))
	}
	return w.hostAt(w.firsts[p]+w.random.IntN(w.sizeOf(p)), time.Duration(w.random.Float64()*float64(while)))
}

// honestHost returns a caller. All nodes call as often, however crowded their prefixes are.
func (w *world) honestHost() prefix.Host {
	for {
		if h := w.hostAt(w.random.IntN(len(w.places)), 0); !w.isCut(h) {
			return h
		}
	}
}

// answers reports whether there is a node at an address, and the daemon can reach it.
func (w *world) answers(h prefix.Host) bool {
	p := prefixOf(h)
	if p >= w.Prefixes || w.isCut(h) {
		return false
	}
	return isHostile(p) || h == w.hostAt(w.placeOf(h), 0)
}

func (w *world) placeOf(honest prefix.Host) int {
	p := prefixOf(honest)
	return w.firsts[p] + w.numberOf(honest)%w.sizeOf(p)
}
