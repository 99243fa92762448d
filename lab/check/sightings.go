package check

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
)

// sightings holds, for each second, a bit for each node that some other node's
// client received in it. A second with none may be nil.
type sightings [][]uint64

func (s sightings) has(sec, node int) bool {
	return s[sec] != nil && s[sec][node/64]>>(node%64)&1 != 0
}

func (s sightings) union(sec int, seen []uint64) {
	if s[sec] == nil {
		s[sec] = slices.Clone(seen)
		return
	}
	for i, word := range seen {
		s[sec][i] |= word
	}
}

// each visits the sightings in order of time, then node.
func (s sightings) each(visit func(sec, node int)) {
	for sec, words := range s {
		for i, word := range words {
			for ; word != 0; word &= word - 1 {
				visit(sec, i*64+bits.TrailingZeros64(word))
			}
		}
	}
}

// encode writes each sighting as the distance from the one before.
func (s sightings) encode(nodes int) (b []byte) {
	last := 0
	s.each(func(sec, node int) {
		b = binary.AppendUvarint(b, uint64(sec*nodes+node-last))
		last = sec*nodes + node
	})
	return b
}

var errSightings = errors.New("its sightings are damaged")

// decode adds encoded sightings to s.
func (s sightings) decode(b []byte, nodes int) error {
	return eachPosition(b, uint64(len(s)*nodes), func(at int) {
		sec, node := at/nodes, at%nodes
		if s[sec] == nil {
			s[sec] = make([]uint64, nodes/64+1)
		}
		s[sec][node/64] |= 1 << (node % 64)
	})
}

// eachPosition visits encoded sightings as second*nodes + node, which must be under end.
func eachPosition(b []byte, end uint64, visit func(at int)) error {
	for at := uint64(0); len(b) > 0; {
		step, size := binary.Uvarint(b)
		if size <= 0 || step >= end-at {
			return errSightings
		}
		at, b = at+step, b[size:]
		visit(int(at))
	}
	return nil
}

const (
	// echoSeconds is a little over a slot's life: a sighting so soon after
	// another is probably the same seating, and says little more.
	echoSeconds = 23
	// youngBoost favours a node's first two minutes, when few have heard of it.
	youngBoost = 4
	// maxCandidates bounds the memory of thinning.
	maxCandidates = 1 << 17
)

// rankSightings orders the sightings worth keeping, the most telling first, as
// second*nodes + node. Any subset is safe: leaving a sighting out can make a
// node look starved, but cannot hide one that is.
//
// A node alone in its prefix is seen by a great many hosts, and one in a crowd
// by few. So each sighting draws a lot, which is divided by the node's crowd.
// The hosts' lots are independent, and together they keep about equally many
// sightings of every node.
func rankSightings(s sightings, w *World, crowd []float64, host int) []int {
	type lot struct {
		at   int
		draw float64
	}
	var lots []lot
	cut := func() {
		slices.SortFunc(lots, func(a, b lot) int { return cmp.Or(cmp.Compare(a.draw, b.draw), cmp.Compare(a.at, b.at)) })
		lots = lots[:min(len(lots), maxCandidates)]
	}
	quietUntil, worst := make([]int, len(w.Nodes)), 1.0
	s.each(func(sec, node int) {
		if sec < quietUntil[node] {
			return
		}
		quietUntil[node] = sec + echoSeconds
		at := sec*len(w.Nodes) + node
		draw := float64(fold(fold(uint64(at), uint64(host)), 0)>>11) / (1 << 53) / crowd[node]
		if w.Nodes[node].young(sec) {
			draw /= youngBoost
		}
		if draw > worst {
			return
		}
		if lots = append(lots, lot{at, draw}); len(lots) == 2*maxCandidates {
			cut()
			worst = lots[len(lots)-1].draw
		}
	})
	cut()
	ranked := make([]int, len(lots))
	for i, l := range lots {
		ranked[i] = l.at
	}
	return ranked
}

// young reports whether the node has lately started or been reconnected.
func (n *Node) young(sec int) bool {
	recent := func(start int) bool { return start <= sec && sec-start <= second(MaxUnseen) }
	return slices.ContainsFunc(n.Up, func(s Span) bool { return recent(second(s.From)) }) ||
		slices.ContainsFunc(n.Exposures, func(e Exposure) bool { return e.Cut && recent(second(e.To)) })
}

// encodePositions is encode for positions in any order.
func encodePositions(positions []int) (b []byte) {
	last := 0
	for _, at := range slices.Sorted(slices.Values(positions)) {
		b, last = binary.AppendUvarint(b, uint64(at-last)), at
	}
	return b
}
