package plan

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/scenario"
)

const (
	// fullPrefix identities put four fakes in every /24 of a /16.
	fullPrefix = 1024
	// roomyHome is the most nodes that a prefix may hold for attackers to move
	// in beside them and still find /24s of their own.
	roomyHome = 64
)

// settleAttackers makes the fakes.
func (b *builder) settleAttackers() error {
	live := b.reachableHomes()
	ranges, err := b.attackerRanges(live)
	if err != nil {
		return err
	}
	var addrs []prefix.Host
	for _, r := range ranges {
		b.space.reserve(r.Block)
		spread, err := b.space.spread(r.Block, r.Identities)
		if err != nil {
			return fmt.Errorf("attacker range %w", err)
		}
		addrs = append(addrs, spread...)
	}
	if len(addrs) == 0 && b.s.Attack.HostileSeeds > 0 {
		return errors.New("attack.hostile_seeds needs attackers, and the layout has none")
	}
	b.indexFakes(addrs)
	return nil
}

// settleSpares gives traders a fresh prefix for every trade of the run. It comes
// after all other addresses, so that the plan is the same with and without them.
func (b *builder) settleSpares() error {
	if !b.s.Attack.Uses(scenario.Trade) {
		return nil
	}
	for range int(b.s.Attack.TradeShare * float64(len(b.HostilePrefixes)) * b.Duration.Minutes()) {
		block, err := b.space.newBlock(&b.space.free, false)
		if err != nil {
			return fmt.Errorf("attack.trade_share: %w", err)
		}
		addrs, err := b.space.spread(block, 1)
		if err != nil {
			return fmt.Errorf("attacker range %w", err)
		}
		b.Spares = append(b.Spares, Fake{Addr: addrs[0]})
	}
	return nil
}

// reachableHomes returns the homes that count as live prefixes.
func (b *builder) reachableHomes() []int {
	var homes []int
	for _, l := range b.lineages {
		if l.nat.Reachable() {
			homes = append(homes, l.home)
		}
	}
	slices.Sort(homes)
	return slices.Compact(homes)
}

func (b *builder) attackerRanges(live []int) ([]scenario.Range, error) {
	if b.s.Layout != nil {
		return b.s.Layout.Attackers, nil
	}
	attack := b.s.Attack
	if attack.PrefixShare == 0 {
		return nil, nil
	}
	blocks, err := b.attackerBlocks(live)
	if err != nil {
		return nil, err
	}
	total := max(len(blocks), int(math.Round(attack.IdentitiesPerNode*float64(b.s.Nodes))))
	// With this exponent the five largest prefixes hold two thirds of the identities.
	counts := skewed(b.rng, total, len(blocks), 0, 1.5)
	ranges := make([]scenario.Range, len(blocks))
	for i, block := range blocks {
		if attack.Placement == scenario.Even || attack.Placement == scenario.Sectors {
			counts[i] = (total + i) / len(blocks)
		}
		ranges[i] = scenario.Range{Block: block, Identities: counts[i]}
	}
	if b.s.Population.Neighbours > 0 {
		ranges[0].Identities = max(ranges[0].Identities, fullPrefix)
	}
	return ranges, nil
}

// attackerBlocks returns the fewest prefixes that give the attackers their share
// of the live ones. The neighbours' prefix, if there is one, comes first.
func (b *builder) attackerBlocks(live []int) ([]netip.Prefix, error) {
	var blocks []netip.Prefix
	if last := len(b.homes) - 1; b.s.Population.Neighbours > 0 {
		blocks = append(blocks, b.homes[last].block)
		live = slices.DeleteFunc(slices.Clone(live), func(h int) bool { return h == last })
	}
	honest := len(live)
	short := func() bool {
		return float64(len(blocks)) < b.blockShare*float64(len(blocks)+honest)-1e-9
	}
	if b.s.Attack.Placement == scenario.Beside {
		for _, k := range b.rng.Perm(len(live)) {
			if h := b.homes[live[k]]; short() && h.members <= roomyHome {
				blocks, honest = append(blocks, h.block), honest-1
			}
		}
	}
	list := &b.space.free
	if b.s.Attack.Placement == scenario.EmptySlash8 {
		list = &b.space.remote
	}
	if b.s.Attack.Placement == scenario.Sectors {
		crowded := bySector(b.space.free[:min(honest+1, len(b.space.free))])
		list = &crowded
	}
	for len(blocks) == 0 || short() {
		block, err := b.space.newBlock(list, b.rng.Float64() < b.s.Population.IPv6)
		if err != nil {
			return nil, err
		}
		blocks = append(blocks, block)
	}
	return blocks, nil
}

// bySector returns the blocks in the order of their sectors, however many those are.
func bySector(blocks []netip.Prefix) []netip.Prefix {
	place := func(block netip.Prefix) int { return wire.SectorOf(new(prefix.Rules), firstHost(block), math.MaxInt32) }
	return slices.SortedFunc(slices.Values(blocks), func(x, y netip.Prefix) int { return cmp.Compare(place(x), place(y)) })
}

func (b *builder) indexFakes(addrs []prefix.Host) {
	b.Fakes = make([]Fake, len(addrs))
	for i, addr := range addrs {
		key := PrefixOf(addr)
		index, ok := b.hostile[key]
		if !ok {
			index = int32(len(b.HostilePrefixes))
			b.hostile[key] = index
			b.HostilePrefixes = append(b.HostilePrefixes, HostilePrefix{Key: key})
		}
		b.HostilePrefixes[index].Count++
		b.Fakes[i] = Fake{Addr: addr, Prefix: index}
	}
	// A layout may return to a prefix on a later line.
	slices.SortStableFunc(b.Fakes, func(x, y Fake) int { return cmp.Compare(x.Prefix, y.Prefix) })
	for i := range slices.Backward(b.Fakes) {
		b.Fakes[i].Host = int32(i % b.Hosts)
		b.HostilePrefixes[b.Fakes[i].Prefix].First = i
	}
}
