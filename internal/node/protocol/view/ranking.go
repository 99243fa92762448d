package view

import (
	"slices"

	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// Ranking is the order that one secret seed puts on all candidates: by prefix,
// then subnet, then address, then port. Keys play no part.
//
// Hashing every prefix to find the best would cost microseconds. Instead the
// seed names the memory's cells in an endless random sequence, and a prefix ranks
// by its first appearance. That order is just as uniform, and its best entry is
// a hash or two away.
type Ranking struct {
	seed  keyed.Hash
	steps uint64
}

// NewRanking returns the order of a seed, ready to name its best prefix.
func NewRanking(seed keyed.Hash) Ranking { return Ranking{seed: seed} }

// Next returns the next prefix of the sequence, and appends its hosts, best first. A prefix
// may come again, so every call is a fresh uniform draw. The memory must not be empty.
func (r *Ranking) Next(p *memory.Memory, hosts []prefix.Host) (prefix.Key, []prefix.Host) {
	for {
		cell := memory.Cell(keyed.Below(r.seed.Sum(r.steps, 0, 0), p.Cells()))
		r.steps++
		if key, found := p.Draw(cell, r.lot(), hosts); key != 0 {
			slices.SortFunc(found[len(hosts):], memory.Order{Seed: r.seed}.Compare)
			return key, found
		}
	}
}

// lot is that of the latest step, by which a capped AS's hosts stand.
func (r *Ranking) lot() uint64 { return r.seed.Sum(r.steps, 1, 0) }

// again fills an empty list with the present hosts of the prefix that Next has last returned, best first.
func (r *Ranking) again(p *memory.Memory, key prefix.Key, hosts []prefix.Host) []prefix.Host {
	hosts = p.DrawPrefix(key, r.lot(), hosts)
	slices.SortFunc(hosts, memory.Order{Seed: r.seed}.Compare)
	return hosts
}
