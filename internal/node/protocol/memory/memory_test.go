package memory

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

var rules prefix.Rules

func newPool(capacity int) *Memory { return newSeededPool(capacity, 1) }

func newSeededPool(capacity int, seed uint64) *Memory {
	return New(capacity, rand.New(rand.NewPCG(seed, 2)))
}

// host returns an address in a numbered prefix and subnet. Odd prefixes are IPv6.
func host(group, subnet int) prefix.Host {
	if group%2 == 1 {
		return prefix.Host{Hi: uint64(0x2a00000+group)<<36 | uint64(subnet)<<16, Lo: 1, Port: 1}
	}
	return prefix.V4(uint32(group)<<16|uint32(subnet)<<8|1, 1)
}

func (p *Memory) rumour(h prefix.Host) { p.Hear(rules.Of(h), h) }

func (p *Memory) contents() map[prefix.Key][]prefix.Host {
	all := map[prefix.Key][]prefix.Host{}
	for cell := range p.Cells() {
		if key, hosts := p.Hosts(Cell(cell), nil); key != 0 {
			all[key] = hosts
		}
	}
	return all
}

// With at most Places hosts in a prefix nothing is evicted, so the memory must
// behave as a plain set.
func TestPoolMatchesAMap(t *testing.T) {
	for name, rules := range map[string]prefix.Rules{
		"by /16": {},
		"by /17": {Bits4: 17},
	} {
		t.Run(name, func(t *testing.T) { matchAMap(t, rules) })
	}
}

func TestClassifyForetellsHear(t *testing.T) {
	p, random, seen := newPool(Capacity), rand.New(rand.NewPCG(5, 6)), map[Novelty]bool{}
	for range 50_000 {
		h := host(random.IntN(300), random.IntN(2*Places))
		h.Port += uint16(random.IntN(9) / 4) // two usual ports and a rare third
		key := new(prefix.Rules).Of(h)
		foretold := p.Classify(key, h)
		if got := p.Hear(key, h); got != foretold {
			t.Fatalf("%v was classified as %d, and heard as %d", h, foretold, got)
		}
		if seen[foretold] = true; random.IntN(2) == 0 {
			p.Forget(key, h, false)
		} else if random.IntN(20) == 0 {
			p.Prove(key, h)
		}
	}
	if len(seen) != int(Contested)+1 {
		t.Errorf("met only %v", seen)
	}
}

func matchAMap(t *testing.T, rules prefix.Rules) {
	p, twin, random := newPool(Capacity), map[prefix.Host]bool{}, rand.New(rand.NewPCG(3, 4))
	for range 200_000 {
		group, subnet := random.IntN(700), random.IntN(Places)
		h := host(group, subnet)
		h.Port += uint16(group/2>>(2*subnet)) % 4 // every mix of four ports
		key := rules.Of(h)
		if known := p.Classify(key, h) == Known; known != twin[h] {
			t.Fatalf("%v is known: %v", h, known)
		}
		switch random.IntN(8) {
		case 0:
			p.Hear(key, h)
		case 1:
			p.Vouch(key, h)
		case 2:
			p.Prove(key, h)
		default:
			p.Forget(key, h, false)
			delete(twin, h)
			continue
		}
		twin[h] = true
	}
	all, held := p.contents(), 0
	for _, hosts := range all {
		for _, h := range hosts {
			if held++; !twin[h] {
				t.Fatalf("it holds %v", h)
			}
		}
	}
	if held != len(twin) || len(all) != p.Len() || len(p.wide.items) > 350*Places {
		t.Errorf("%d hosts in %d prefixes (Len %d, %d wide), want %d hosts", held, len(all), p.Len(), len(p.wide.items), len(twin))
	}
}

func TestHearsayNeverEvictsWhatMayBeTheOnlyLiveHost(t *testing.T) {
	for name, learn := range map[string]func(*Memory, prefix.Host){
		"proven":   func(p *Memory, h prefix.Host) { p.Prove(rules.Of(h), h) },
		"unproven": (*Memory).rumour,
	} {
		p, truth := newPool(Capacity), host(2, 0)
		p.rumour(host(2, 255))
		learn(p, truth)
		for subnet := 1; subnet < 255; subnet++ {
			p.rumour(host(2, subnet))
		}
		if !slices.Contains(p.contents()[rules.Of(truth)], truth) {
			t.Errorf("the %s host was evicted", name)
		}
	}
}

func TestOneSubnetCannotTakeEveryPlace(t *testing.T) {
	p, neighbour := newPool(Capacity), host(2, 9)
	fake := host(2, 1)
	for fake.Port = 1; fake.Port < 1000; fake.Port++ {
		if p.Vouch(rules.Of(fake), fake); fake.Port == 10 {
			p.rumour(neighbour)
		}
		p.rumour(fake)
	}
	if !slices.Contains(p.contents()[rules.Of(fake)], neighbour) {
		t.Error("a thousand ports in one /24 pushed out their neighbour")
	}
}

func TestFullPoolDoesNotFavourTheEarlyAndLoud(t *testing.T) {
	const hostile, all, capacity = 1000, 10_000, 4000
	p := newPool(capacity)
	for group := range all {
		p.rumour(host(group, 0))
		p.rumour(host(group%hostile, 0))
	}
	held := 0
	for _, hosts := range p.contents() {
		if h := hosts[0]; h.Is4() && uint32(h.Lo)>>16 < hostile || !h.Is4() && h.Hi>>36-0x2a00000 < hostile {
			held++
		}
	}
	if share := float64(held) / float64(p.Len()); p.Len() > capacity || share > 0.115 {
		t.Errorf("%d prefixes, %.1f%% hostile", p.Len(), 100*share)
	}
	if estimate := p.Population(); estimate < 0.95*all || estimate > 1.05*all {
		t.Errorf("it stands for %.0f prefixes, want %d", estimate, all)
	}
}

func TestUsualPrefixesArePacked(t *testing.T) {
	p := newPool(Capacity)
	for group := 0; group < 1<<16; group += 2 {
		for subnet := range Places {
			h := host(group, subnet)
			h.Port += uint16(subnet / 2 * group % 1000)
			p.rumour(h)
		}
	}
	if whole := len(p.table.whole.items); whole > 0 || p.Len() != 1<<15 {
		t.Errorf("%d of %d prefixes are kept whole", whole, p.Len())
	}
}
