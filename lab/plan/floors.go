package plan

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/policy/asmap"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/quota"
	"github.com/tessellate/peersample/internal/node/protocol/reach"
	"github.com/tessellate/peersample/lab/scenario"
)

// setFloors works out how the nodes group addresses, how many prefixes the start
// then has, and the floors.
func (b *builder) setFloors() error {
	floor := func(share float64) int { return max(1, int(share*float64(reach.RightFloor(b.Size)))) }
	if b.s.ASMap != "" {
		m, err := asmap.Load(b.s.ASMap)
		if err != nil {
			return fmt.Errorf("asmap: %w", err)
		}
		b.ASMap, b.Rules.AS = m, m.Lookup
	}
	b.tallyStart()
	// The cap on an AS follows the floor, which follows the capped count. That only falls, so this ends.
	for b.asCap = math.Inf(1); b.startTally.Count(b.asCap) != b.Size; {
		b.Size = b.startTally.Count(b.asCap)
		b.asCap = quota.Cap(float64(floor(b.s.Node.Floor)))
	}
	b.Floors.set(0, floor(b.s.Node.Floor))
	byTime := func(x, y scenario.Fault) int { return cmp.Compare(x.At.Duration, y.At.Duration) }
	for _, f := range slices.SortedStableFunc(slices.Values(b.s.Faults), byTime) {
		if f.Kind == scenario.Floor || f.Kind == scenario.Publish {
			b.Floors.set(f.At.Duration, floor(f.Floor))
		}
	}
	return nil
}

func (b *builder) tallyStart() {
	b.fakeTally = NewTally(b.Rules)
	for _, fake := range b.Fakes {
		b.fakeTally.Add(fake.Addr)
	}
	b.startTally = b.fakeTally.clone()
	for _, l := range b.lineages {
		if l.nat.Reachable() {
			b.startTally.Add(l.first)
		}
	}
}

// Weight returns the share of a host's draws that the quota of its AS leaves it at the start.
func (p *Plan) Weight(h prefix.Host) float64 { return p.startTally.Weight(p.Rules.ASOf(h), p.asCap) }

// OverCap returns how many prefixes those quotas take off the count at the start.
func (p *Plan) OverCap() int { return p.startTally.Count(math.Inf(1)) - p.Size }

// AttackedPrefixes returns how many prefixes hold an attacker under Rules.
func (p *Plan) AttackedPrefixes() int { return p.fakeTally.Count(p.asCap) }

// Epoch is the date at which every run begins, so that all hosts write the same files.
var Epoch = time.Date(2100, time.January, 1, 0, 0, 0, 0, time.UTC)

// Word returns the floors of a time. A floor that is right at the launch is confirmed then.
// A scenario lowers one to accept a loss, and so confirms that too.
func (p *Plan) Word(at time.Duration) (f reach.Floors) {
	for i, floor := range p.Floors[:len(p.Floors)-len(p.Floors.After(at))] {
		lowers := floor.Prefixes < f.All
		f.All, f.Serial = floor.Prefixes, int64(localSerial+i)
		if lowers {
			f.ShrunkAt = f.Serial
		}
		if lowers || i == 0 && p.Scenario.Node.Floor >= 1 {
			f.Confirmed = Epoch.Add(floor.From)
		}
	}
	return f
}
