package check

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tessellate/peersample/lab/check/sighting"
)

// run is the parts of all hosts, added up.
type run struct {
	world  *World
	census *census
	parts  []*Part
	hostOf map[int]int
	// end is the latest time that any part covers.
	end    time.Duration
	rows   []*Row
	totals Totals
	seen   sighting.Set
	// byPrefix goes with census.steady, and byNode with panel.
	byPrefix, byNode []uint64
	panel            []int
}

func (r *run) name(node int) string { return r.world.Nodes[node].Host.String() + r.whereRan(node) }

func merge(w *World, parts []*Part) (*run, error) {
	if len(parts) == 0 {
		return nil, errors.New("no host has reported")
	}
	// Of several checkpoints of the same life of a host, the latest counts.
	parts = slices.SortedFunc(slices.Values(parts), func(a, b *Part) int {
		return cmp.Or(cmp.Compare(a.Host.Index, b.Host.Index), cmp.Compare(a.From, b.From), cmp.Compare(b.To, a.To))
	})
	hosts := parts[0].Host.Count
	fingerprint := w.fingerprint(hosts)
	for _, p := range parts {
		if p.Fingerprint != fingerprint || p.Host.Count != hosts {
			return nil, fmt.Errorf("the part of host %d is from another run: its scenario, seed, duration or host count differs", p.Host.Index)
		}
	}
	parts = slices.CompactFunc(parts, func(a, b *Part) bool { return a.Host.Index == b.Host.Index && a.From == b.From })

	r := &run{world: w, census: newCensus(w, newDirectory(w)), parts: parts, totals: newTotals(w), seen: make(sighting.Set, w.seconds())}
	r.panel, r.hostOf = r.census.panel(hosts), hostsOfNodes(parts)
	r.byPrefix, r.byNode = make([]uint64, len(r.census.steady)), make([]uint64, len(r.panel))
	for _, p := range parts {
		if err := r.add(p); err != nil {
			return nil, fmt.Errorf("the part of host %d: %w", p.Host.Index, err)
		}
	}
	slices.SortStableFunc(r.rows, func(a, b *Row) int { return cmp.Compare(a.Node, b.Node) })
	return r, nil
}

var errMisfit = errors.New("it does not fit the scenario")

func (r *run) add(p *Part) error {
	if len(p.Totals.Bins) != len(r.totals.Bins) || len(p.Totals.Seconds) != len(r.totals.Seconds) || p.Host.Index < 0 || p.Host.Index >= p.Host.Count || p.To > r.world.Duration {
		return errMisfit
	}
	misfit := func(s Stint) bool { return s.Cause >= startKinds || s.From < 0 }
	for i := range p.Rows {
		row := &p.Rows[i]
		if row.Node < 0 || row.Node >= len(r.world.Nodes) || slices.ContainsFunc(row.Life.Stints, misfit) {
			return errMisfit
		}
		r.rows = append(r.rows, row)
	}
	r.end = max(r.end, p.To)
	r.totals.add(&p.Totals)
	return errors.Join(addCounts(r.byPrefix, p.ByPrefix), addCounts(r.byNode, p.ByNode), r.seen.Decode(p.Sightings, len(r.world.Nodes)))
}

func addCounts(sums []uint64, b []byte) error {
	for i := range sums {
		n, size := binary.Uvarint(b)
		if size <= 0 {
			return errMisfit
		}
		sums[i], b = sums[i]+n, b[size:]
	}
	return nil
}

// whereRan returns the words that follow a node's address in a failure.
func (r *run) whereRan(node int) string {
	if host, ok := r.hostOf[node]; ok {
		return fmt.Sprintf(" on host %d", host)
	}
	return ""
}

func hostsOfNodes(parts []*Part) map[int]int {
	hostOf := map[int]int{}
	for _, p := range parts {
		for i := 0; p.Host.Real && p.Host.Count > 1 && i < len(p.Rows); i++ {
			hostOf[p.Rows[i].Node] = p.Host.Index
		}
	}
	return hostOf
}
