package check

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/tessellate/peersample/lab/check/sighting"
)

// mostSuspects bounds the nodes that one command settles.
const mostSuspects = 250

// WholePrefix begins the name of a file that WriteWhole wrote.
const WholePrefix = "sightings-"

// WriteWhole writes the part with every sighting to dir, for Settle.
func (p *Part) WriteWhole(dir, label string) error {
	return renameio.WriteFile(filepath.Join(dir, WholePrefix+label+".bin"), p.encode(), 0o644)
}

// Settle returns a small part that adds every sighting of the suspects to the
// thinned form of p. They are indexes in World.Nodes.
func (p *Part) Settle(suspects []int) (*Part, error) {
	if p.Thinned || p.Settles != nil {
		return nil, errors.New("it does not hold every sighting")
	}
	if len(suspects) == 0 || slices.Min(suspects) < 0 || slices.Max(suspects) >= p.Nodes {
		return nil, fmt.Errorf("suspects are numbered from 0 to %d", p.Nodes-1)
	}
	small := &Part{
		Version: p.Version, Fingerprint: p.Fingerprint, Host: HostInfo{Index: p.Host.Index, Count: p.Host.Count},
		From: p.From, To: p.To, Nodes: p.Nodes, Settles: slices.Sorted(slices.Values(suspects)),
	}
	var kept []int
	err := sighting.EachPosition(p.Sightings, uint64(second(p.To)+1)*uint64(p.Nodes), func(at int) {
		if small.settles(at % p.Nodes) {
			kept = append(kept, at)
		}
	})
	small.Sightings = sighting.EncodePositions(kept)
	return small, err
}

func (p *Part) settles(node int) bool {
	_, found := slices.BinarySearch(p.Settles, node)
	return found
}

// settled reports whether every host that reported has given all its sightings of a node.
func (r *run) settled(node int) bool {
	return !slices.ContainsFunc(r.parts, func(p *Part) bool {
		return p.Thinned && !slices.ContainsFunc(r.settlements[p.Host.Index], func(s *Part) bool {
			return s.From == p.From && s.To >= p.To && s.settles(node)
		})
	})
}

// noteSuspects says whether the count of starved nodes is exact, and how to make it so.
// A run is incomplete while it has a suspect.
func (s *Summary) noteSuspects(allReported bool) {
	s.Complete = s.Complete && len(s.Suspects) == 0
	s.StarvedExact = len(s.Suspects) == 0 && (allReported || s.StarvedNodes == 0)
	if !allReported && s.StarvedNodes > 0 {
		s.note("a node counts as starved even if a host saw it and did not report")
	}
	var numbers []string
	for _, node := range s.Suspects[:min(len(s.Suspects), mostSuspects)] {
		numbers = append(numbers, strconv.Itoa(node))
	}
	if len(numbers) > 0 {
		s.note("to settle %d of the suspects, run on each host, and report again: peersample-lab settle KEEP --out OUT --suspects %s", len(numbers), strings.Join(numbers, ","))
	}
}
