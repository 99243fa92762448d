package check

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/google/renameio/v2"
)

const (
	// partBudget is the size that a part is thinned to, for a host of up to
	// partNodes nodes. A host with more gets more in proportion.
	partBudget = 48_000
	partNodes  = 50
	// maxPart bounds what ReadPart unpacks.
	maxPart     = 1 << 30
	partVersion = 4
)

// HostInfo is what a driver says of the host on which it judged.
type HostInfo struct {
	// Index is from 0 up to Count, the number of hosts in the run.
	Index, Count int
	// Real is true for processes, and false for the simulator.
	Real bool
	// CPUShare is how busy the whole host was, from 0 to 1.
	CPUShare float64
	// HarnessCPU is what everything but the nodes used: clients, attackers, judge.
	HarnessCPU time.Duration
	Health     Health
	Notes      []string
}

// Part is one host's judgement of its own nodes, and what they saw of others.
type Part struct {
	Version int
	// Fingerprint is the same in all parts of one run.
	Fingerprint uint64
	Source      []byte
	Command     string
	Host        HostInfo
	// From and To are the time that it covers. A host that was restarted has several parts.
	From, To time.Duration

	Rows   []Row
	Totals Totals
	// Voting is set by a driver whose clients voted.
	Voting *Voting
	// Sightings says who was sampled in which second. If Thinned, some are left out.
	Sightings []byte
	Thinned   bool
	// Nodes is the length of World.Nodes. A part that Settles some of them holds
	// only their sightings.
	Nodes   int
	Settles []int
	// ByPrefix and ByNode are sample counts, as varints, for the steady prefixes
	// and the panel of nodes.
	ByPrefix, ByNode []byte
	Targets          Targets

	// census is set in a part that comes straight from a Judge.
	census *census
}

func (w *World) fingerprint(hosts int) uint64 {
	sum := fold(uint64(w.Duration), uint64(hosts))
	for i := range w.Nodes {
		sum = fold(sum, hashHost(w.Nodes[i].Host))
	}
	return fold(sum, uint64(len(w.Fakes)))
}

// Part judges the recorded nodes as if the run ended at to. No recorder may be
// in use meanwhile. They are left as they were, so the run can go on.
func (j *Judge) Part(from, to time.Duration, host HostInfo) *Part {
	w := j.world
	host.Count, to = max(host.Count, 1), min(to, w.Duration)
	p := &Part{
		Version: partVersion, Fingerprint: w.fingerprint(host.Count), Source: w.Source, Command: w.Command,
		Host: host, Nodes: len(w.Nodes), From: from, To: to, Totals: newTotals(w), Targets: topTargets(j.unowned),
	}
	byPrefix, byNode := make([]uint64, len(j.directory.prefixes)), make([]uint64, len(w.Nodes))
	for i := range j.tallies {
		t := &j.tallies[i]
		if t.seenNow == nil {
			continue
		}
		j.flush(t)
		p.Totals.add(&t.Totals)
		for k, n := range t.byPrefix {
			byPrefix[k] += uint64(n)
		}
		for k, n := range t.byNode {
			byNode[k] += uint64(n)
		}
	}
	for _, r := range j.recorders {
		if r != nil {
			if row := r.finish(to, &p.Totals); len(row.Life.Stints)+len(row.Life.Splits)+len(row.Starts) > 0 || row.Samples > 0 {
				p.Rows = append(p.Rows, row)
			}
		}
	}
	for _, k := range j.census.steady {
		p.ByPrefix = binary.AppendUvarint(p.ByPrefix, byPrefix[k.prefix])
	}
	for _, k := range j.census.panel(host.Count) {
		p.ByNode = binary.AppendUvarint(p.ByNode, byNode[k])
	}
	p.Sightings = j.seen.encode(len(w.Nodes))
	p.census = j.census
	return p
}

// thinned returns the part with as many sightings as fit its budget.
func (p *Part) thinned() *Part {
	if p.census == nil || p.Host.Count == 1 {
		return p
	}
	w, small := p.census.world, *p
	small.Sightings, small.Thinned = nil, true
	budget := partBudget * max(partNodes, w.mostAlive()/p.Host.Count) / partNodes
	// However large the rest is, the sightings keep enough room to be of use.
	room := max(budget-len(small.encode()), budget/2)
	if len(p.Sightings) < 8*room && packedSize(p.Sightings) <= room {
		return p
	}
	seen := make(sightings, w.seconds())
	_ = seen.decode(p.Sightings, len(w.Nodes)) // Judge.Part encoded them
	ranked := rankSightings(seen, w, p.census.crowds(), p.Host.Index)
	// Packed size is nearly proportional to count, so a few corrections find it.
	keep := min(len(ranked), room/2)
	for try := 0; ; try++ {
		small.Sightings = encodePositions(ranked[:keep])
		size := packedSize(small.Sightings)
		if size <= room && try > 0 {
			return &small
		}
		keep = min(len(ranked), keep*room/size*99/100)
	}
}

// Writing to memory cannot fail, and a Part holds nothing that gob refuses.
func pack(write func(io.Writer)) []byte {
	var b bytes.Buffer
	packer := gzip.NewWriter(&b)
	write(packer)
	_ = packer.Close()
	return b.Bytes()
}

func packedSize(b []byte) int { return len(pack(func(w io.Writer) { _, _ = w.Write(b) })) }

func (p *Part) encode() []byte { return pack(func(w io.Writer) { _ = gob.NewEncoder(w).Encode(p) }) }

// File returns the part as a file, thinned to about 50 KB if there are several
// hosts. That takes a while, and may be done while the recorders are in use.
func (p *Part) File() []byte { return p.thinned().encode() }

// WriteFile replaces the file at path with File, all at once.
func (p *Part) WriteFile(path string) error { return renameio.WriteFile(path, p.File(), 0o644) }

// ReadPart reads what WriteFile wrote.
func ReadPart(path string) (*Part, error) {
	b, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	p, err := decodePart(b)
	if err != nil {
		return nil, fmt.Errorf("%s is not a whole result of this version: %w", path, err)
	}
	return p, nil
}

func decodePart(b []byte) (*Part, error) {
	unpacker, err := gzip.NewReader(bytes.NewReader(b))
	if err != nil {
		return nil, err
	}
	// Read to the end first, since that is where the checksum is tested.
	if b, err = io.ReadAll(io.LimitReader(unpacker, maxPart)); err != nil {
		return nil, err
	}
	p := new(Part)
	if err := gob.NewDecoder(bytes.NewReader(b)).Decode(p); err != nil {
		return nil, err
	}
	if p.Version != partVersion {
		return nil, fmt.Errorf("it has version %d, not %d", p.Version, partVersion)
	}
	return p, nil
}

// run is the parts of all hosts, added up.
type run struct {
	world  *World
	census *census
	parts  []*Part
	// settlements holds, by host, the parts that settle suspects.
	settlements map[int][]*Part
	hostOf      map[int]int
	// end is the latest time that any part covers.
	end    time.Duration
	rows   []*Row
	totals Totals
	seen   sightings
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
	seen, settlements := make(sightings, w.seconds()), map[int][]*Part{}
	for _, p := range parts {
		if p.Settles == nil {
			continue
		}
		if settlements[p.Host.Index] = append(settlements[p.Host.Index], p); seen.decode(p.Sightings, len(w.Nodes)) != nil {
			return nil, fmt.Errorf("a settlement of host %d: %w", p.Host.Index, errSightings)
		}
	}
	if parts = slices.DeleteFunc(parts, func(p *Part) bool { return p.Settles != nil }); len(parts) == 0 {
		return nil, errors.New("no host has reported more than a settlement")
	}
	parts = slices.CompactFunc(parts, func(a, b *Part) bool { return a.Host.Index == b.Host.Index && a.From == b.From })

	r := &run{world: w, census: newCensus(w, newDirectory(w)), parts: parts, totals: newTotals(w), seen: seen, settlements: settlements}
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
	if len(p.Totals.Bins) != len(r.totals.Bins) || p.Host.Index < 0 || p.Host.Index >= p.Host.Count || p.To > r.world.Duration {
		return errMisfit
	}
	misfit := func(s Stint) bool { return s.Cause >= startKinds || s.From < 0 }
	for i := range p.Rows {
		row := &p.Rows[i]
		if row.Node < 0 || row.Node >= len(r.world.Nodes) || slices.ContainsFunc(row.Life.Stints, misfit) ||
			slices.ContainsFunc(row.Starts, func(s StartRecord) bool { return s.Cause >= startKinds }) {
			return errMisfit
		}
		r.rows = append(r.rows, row)
	}
	r.end = max(r.end, p.To)
	r.totals.add(&p.Totals)
	return errors.Join(addCounts(r.byPrefix, p.ByPrefix), addCounts(r.byNode, p.ByNode), r.seen.decode(p.Sightings, len(r.world.Nodes)))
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
