package plan

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tessellate/peersample/lab/network"
	"github.com/tessellate/peersample/lab/scenario"
)

// pickVictims decides whom each fault strikes, and makes the network's windows.
func (b *builder) pickVictims() error {
	for i, f := range b.s.Faults {
		if len(f.Hosts) > 0 && slices.Max(f.Hosts) >= b.Hosts {
			return fmt.Errorf("fault %d names host %d, but the run has only hosts 0 to %d", i+1, slices.Max(f.Hosts), b.Hosts-1)
		}
		victims := b.pick(f)
		b.victims = append(b.victims, victims)
		effect, onNetwork := effectOf(f)
		for _, v := range victims {
			switch l := &b.lineages[v]; {
			case onNetwork:
				l.faults |= 1 << i
			case f.Kind == scenario.Move && l.nat == network.Open:
				l.nat = network.Forwarded // it cannot be told an address that will change
			}
		}
		if !onNetwork {
			continue
		}
		for k, from := range b.strikes(f) {
			w := network.Window{Effect: effect, From: from, To: Never, Bit: 1 << i, Loss: f.Loss, Delay: f.Delay.Duration, Outside: f.Outside}
			if f.For.Duration > 0 {
				w.To = from + f.For.Duration
			}
			if f.Kind == scenario.Hide {
				w.Hidden = uint8(math.Round(network.Places * min(1, f.Hidden+float64(k)*f.More)))
				if f.For.Duration > 0 {
					w.To = f.At.Duration + f.For.Duration
				}
			}
			if w.From < w.To {
				b.Network.Windows = append(b.Network.Windows, w)
			}
		}
	}
	if slices.ContainsFunc(b.s.Faults, func(f scenario.Fault) bool { return f.Kind == scenario.Hide }) {
		for k, h := range b.rng.Perm(len(b.homes)) {
			b.homes[h].place = uint8(k * network.Places / len(b.homes))
		}
	}
	slices.SortStableFunc(b.Network.Windows, func(x, y network.Window) int { return cmp.Compare(x.From, y.From) })
	return nil
}

func effectOf(f scenario.Fault) (effect network.Effect, onNetwork bool) {
	if f.OneWay {
		return network.OneWay, true
	}
	effect, onNetwork = map[scenario.Kind]network.Effect{
		scenario.Split:   network.Split,
		scenario.Isolate: network.Isolate,
		scenario.Loss:    network.Lossy,
		scenario.Slow:    network.Slow,
		scenario.Hide:    network.Hide,
	}[f.Kind]
	return effect, onNetwork
}

// strikes returns the times within the run at which a fault begins.
func (b *builder) strikes(f scenario.Fault) []time.Duration {
	var times []time.Duration
	for k := range f.Times() {
		if at := f.At.Duration + time.Duration(k)*f.Every.Duration; at < b.Duration {
			times = append(times, at)
		}
	}
	return times
}

// stagger returns how much later than the first a fault's k-th of n victims is struck.
func stagger(f scenario.Fault, k, n int) time.Duration {
	return (f.Over.Duration / time.Duration(n) * time.Duration(k)).Truncate(time.Millisecond)
}

// pick returns the lineages that a fault strikes, in the order of striking.
func (b *builder) pick(f scenario.Fault) []int {
	if f.Kind == scenario.Join || f.Kind == scenario.Floor || f.Kind == scenario.Publish {
		return nil
	}
	units := b.units(f)
	count := cmp.Or(f.Count, portion(f.Share, len(units)), len(units))
	if f.SpareSeeds {
		units = slices.DeleteFunc(units, func(members []int) bool { return members[0] < b.Founders })
	}
	var victims []int
	for _, u := range b.choose(count, len(units)) {
		victims = append(victims, units[u]...)
	}
	return victims
}

// units returns the groups of lineages, each in ascending order, among which a fault picks.
func (b *builder) units(f scenario.Fault) [][]int {
	if f.Unit() == scenario.Prefixes && len(f.Hosts) == 0 {
		units := make([][]int, len(b.homes))
		for i, l := range b.lineages {
			units[l.home] = append(units[l.home], i)
		}
		return units
	}
	var units [][]int
	for i, l := range b.lineages {
		if (f.Unit() != scenario.Seeds || i < b.Founders) && (len(f.Hosts) == 0 || slices.Contains(f.Hosts, l.host)) {
			units = append(units, []int{i})
		}
	}
	return units
}
