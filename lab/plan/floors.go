package plan

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/policy/asmap"
	"github.com/tessellate/peersample/internal/policy/netfile"
	"github.com/tessellate/peersample/internal/protocol/keyed"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/reach"
	"github.com/tessellate/peersample/lab/scenario"
)

// setFloors works out how the nodes group addresses, how many prefixes the start
// then has, and the floors.
func (b *builder) setFloors() error {
	floor := func(share float64) int { return max(1, int(share*float64(reach.RightFloor(b.Size)))) }
	b.countPrefixes()
	if b.s.ASMap != "" {
		m, err := asmap.Load(b.s.ASMap)
		if err != nil {
			return fmt.Errorf("asmap: %w", err)
		}
		// The cap follows the floor, which follows the capped count. It only falls, so this ends.
		for capped := floor(b.s.Node.Floor); ; {
			b.Rules = WithSecret(m.Cap(prefix.Rules{}, capped), b.s.Seed)
			b.countPrefixes()
			if capped = min(capped, floor(b.s.Node.Floor)); asmap.Buckets(capped) == b.Rules.Buckets {
				b.Floors.set(0, capped)
				return nil
			}
		}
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

func (b *builder) countPrefixes() {
	b.hostileGroups = map[prefix.Key]int{}
	for _, fake := range b.Fakes {
		b.hostileGroups[b.Rules.Of(fake.Addr)]++
	}
	live := maps.Clone(b.hostileGroups)
	for _, l := range b.lineages {
		if l.nat.Reachable() {
			live[b.Rules.Of(l.first)]++
		}
	}
	b.Size = len(live)
}

// AttackedPrefixes returns how many prefixes hold an attacker under Rules.
func (p *Plan) AttackedPrefixes() int { return len(p.hostileGroups) }

// WithSecret returns the rules as one node has them. The secret matters only under an AS map.
func WithSecret(rules prefix.Rules, seed uint64) prefix.Rules {
	var entropy [32]byte
	binary.LittleEndian.PutUint64(entropy[:], seed)
	rules.Secret = keyed.New(rand.NewChaCha8(entropy))
	return rules
}

// Epoch is the date at which every run begins, so that all hosts write the same files. The clocks of
// real processes are behind it, so those tell the age of a confirmation by the time since they took it.
var Epoch = time.Date(2100, time.January, 1, 0, 0, 0, 0, time.UTC)

// Confirmed returns when the floor of a time was confirmed. One that is right at
// the launch is confirmed then. A scenario lowers one to accept a loss, and so confirms that too.
func (p *Plan) Confirmed(at time.Duration) (date netfile.Date) {
	for i, floor := range p.Floors[:len(p.Floors)-len(p.Floors.After(at))] {
		if i == 0 && p.Scenario.Node.Floor >= 1 || i > 0 && floor.Prefixes < p.Floors[i-1].Prefixes {
			date = netfile.DateOf(Epoch.Add(floor.From))
		}
	}
	return date
}

// Fresh reports whether the floor counts alone at a time.
func (p *Plan) Fresh(at time.Duration) bool {
	return Epoch.Add(at).Sub(p.Confirmed(at).Time()) < reach.FreshFor
}
