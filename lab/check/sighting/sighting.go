// Package sighting records who was sampled when, and thins that record to fit a host's report.
package sighting

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"slices"

	"github.com/tessellate/peersample/lab/check/internal/mix"
)

// Set holds, for each second, a bit for each node that some other node's
// client received in it. A second with none may be nil.
type Set [][]uint64

// Has reports whether a node was seen in a second.
func (s Set) Has(sec, node int) bool {
	return s[sec] != nil && s[sec][node/64]>>(node%64)&1 != 0
}

// Union adds the nodes seen in a second.
func (s Set) Union(sec int, seen []uint64) {
	if s[sec] == nil {
		s[sec] = slices.Clone(seen)
		return
	}
	for i, word := range seen {
		s[sec][i] |= word
	}
}

// Each visits the sightings in order of time, then node.
func (s Set) Each(visit func(sec, node int)) {
	for sec, words := range s {
		for i, word := range words {
			for ; word != 0; word &= word - 1 {
				visit(sec, i*64+bits.TrailingZeros64(word))
			}
		}
	}
}

// Encode writes each sighting as the distance from the one before.
func (s Set) Encode(nodes int) (b []byte) {
	last := 0
	s.Each(func(sec, node int) {
		b = binary.AppendUvarint(b, uint64(sec*nodes+node-last))
		last = sec*nodes + node
	})
	return b
}

// ErrDamaged is the error of bytes that Encode did not write.
var ErrDamaged = errors.New("its sightings are damaged")

// Decode adds encoded sightings to s.
func (s Set) Decode(b []byte, nodes int) error {
	return EachPosition(b, uint64(len(s)*nodes), func(at int) {
		sec, node := at/nodes, at%nodes
		if s[sec] == nil {
			s[sec] = make([]uint64, nodes/64+1)
		}
		s[sec][node/64] |= 1 << (node % 64)
	})
}

// EachPosition visits encoded sightings as second*nodes + node, which must be under end.
func EachPosition(b []byte, end uint64, visit func(at int)) error {
	for at := uint64(0); len(b) > 0; {
		step, size := binary.Uvarint(b)
		if size <= 0 || step >= end-at {
			return ErrDamaged
		}
		at, b = at+step, b[size:]
		visit(int(at))
	}
	return nil
}

const (
	// turnSeconds is a quarter of the time in which a node must be seen, and more than a seating lasts.
	turnSeconds = 30
	// maxCandidates bounds the memory of thinning.
	maxCandidates = 1 << 17
)

// Rank orders the sightings worth keeping, the most telling first, as
// second*nodes + node. Any subset is safe: leaving a sighting out can make a
// node look starved, but cannot hide one that is.
//
// A host keeps at most one sighting of a node in each turn. That draws a lot, which is divided
// by its worth. The hosts' lots for one node and turn are evenly spaced, so that together they
// keep some of every node that many saw. Independent lots would now and then leave a long gap.
func (s Set) Rank(nodes, host, hosts int, worth func(sec, node int) float64) []int {
	type lot struct {
		at   int
		draw float64
	}
	var lots []lot
	cut := func() {
		slices.SortFunc(lots, func(a, b lot) int { return cmp.Or(cmp.Compare(a.draw, b.draw), cmp.Compare(a.at, b.at)) })
		lots = lots[:min(len(lots), maxCandidates)]
	}
	quietUntil, worst := make([]int, nodes), 1.0
	s.Each(func(sec, node int) {
		if sec < quietUntil[node] {
			return
		}
		turn := sec / turnSeconds
		quietUntil[node] = (turn + 1) * turnSeconds
		first := float64(mix.Fold(mix.Fold(uint64(turn), uint64(node)), 0)>>11) / (1 << 53)
		_, place := math.Modf(first + float64(host)/float64(hosts))
		at, draw := sec*nodes+node, place/worth(sec, node)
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

// EncodePositions is Encode for positions in any order.
func EncodePositions(positions []int) (b []byte) {
	last := 0
	for _, at := range slices.Sorted(slices.Values(positions)) {
		b, last = binary.AppendUvarint(b, uint64(at-last)), at
	}
	return b
}
