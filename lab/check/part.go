package check

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"encoding/gob"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/google/renameio/v2"

	"github.com/tessellate/peersample/lab/check/internal/mix"
	"github.com/tessellate/peersample/lab/check/measure"
	"github.com/tessellate/peersample/lab/check/voting"
)

const (
	// maxPart bounds what ReadPart unpacks.
	maxPart     = 1 << 30
	partVersion = 8
)

// HostInfo is what a driver says of the host on which it judged.
type HostInfo struct {
	// Index is from 0 up to Count, the number of hosts in the run.
	Index, Count int
	// Real is true for processes, and false for the simulator.
	Real bool
	// CPUShare is how busy the host's Cores were, from 0 to 1.
	Cores    int
	CPUShare float64
	// HarnessCPU is what everything but the nodes used: clients, attackers, judge.
	HarnessCPU, AttackerCPU time.Duration
	Health                  measure.Health
	Notes                   []string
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
	Voting *voting.Tally
	// Sightings says who was sampled in which second. Only their union counts, so hosts may hand them to each other.
	Sightings []byte
	// ByPrefix and ByNode are sample counts, as varints, for the steady prefixes
	// and the panel of nodes.
	ByPrefix, ByNode []byte
	Targets          measure.Targets

	// census is set in a part that comes straight from a Judge.
	census *census
}

func (w *World) fingerprint(hosts int) uint64 {
	sum := mix.Fold(uint64(w.Duration), uint64(hosts))
	for i := range w.Nodes {
		sum = mix.Fold(sum, hashHost(w.Nodes[i].Host))
	}
	return mix.Fold(sum, uint64(len(w.Fakes)))
}

// Part judges the recorded nodes as if the run ended at to. No recorder may be
// in use meanwhile. They are left as they were, so the run can go on.
func (j *Judge) Part(from, to time.Duration, host HostInfo) *Part {
	w := j.world
	host.Count, to = max(host.Count, 1), min(to, w.Duration)
	p := &Part{
		Version: partVersion, Fingerprint: w.fingerprint(host.Count), Source: w.Source, Command: w.Command,
		Host: host, From: from, To: to, Totals: newTotals(w), Targets: measure.TopTargets(j.unowned),
	}
	byPrefix, byNode := make([]uint64, len(j.directory.prefixes)), make([]uint64, len(w.Nodes))
	for i := range j.tallies {
		t := &j.tallies[i]
		if t.byNode == nil {
			continue
		}
		for k := range t.seen {
			j.flush(&t.seen[k])
		}
		p.Totals.add(&t.Totals)
		for k, n := range t.byPrefix {
			byPrefix[k] += uint64(n)
		}
		for k, n := range t.byNode {
			byNode[k] += uint64(n)
		}
	}
	for _, r := range j.recorders {
		if r != nil && !w.Nodes[r.index].NoClient {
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
	p.Sightings = j.seen.Encode(len(w.Nodes))
	p.census = j.census
	return p
}

// File returns the part as a file. That may be done while the recorders are in use.
func (p *Part) File() []byte {
	var b bytes.Buffer
	packer := gzip.NewWriter(&b)
	// Writing to memory cannot fail, and a Part holds nothing that gob refuses.
	_ = gob.NewEncoder(packer).Encode(p)
	_ = packer.Close()
	return b.Bytes()
}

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
