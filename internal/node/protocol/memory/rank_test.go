package memory

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// neighbours returns hosts of one prefix: so many ports at each address of each subnet.
func neighbours(subnets, addresses, ports int) (hosts []prefix.Host) {
	for i := range subnets * addresses * ports {
		h := host(2, i%subnets)
		h.Lo, h.Port = h.Lo+uint64(i/subnets%addresses), h.Port+uint16(i/subnets/addresses)
		hosts = append(hosts, h)
	}
	return hosts
}

func TestWhatAPrefixKeepsDoesNotDependOnWhoIsHeardMost(t *testing.T) {
	proven := host(2, 200)
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 9))
		all := neighbours(1+random.IntN(6), 1+random.IntN(5), 1+random.IntN(3))
		var kept [2]map[prefix.Host]bool
		for run := range kept {
			p := newSeededPool(Capacity, seed)
			p.Prove(rules.Of(proven), proven)
			loud := all[random.IntN(len(all))]
			for _, i := range random.Perm(len(all)) {
				p.rumour(all[i])
				p.Vouch(rules.Of(loud), loud)
			}
			kept[run] = map[prefix.Host]bool{}
			for _, h := range p.contents()[rules.Of(proven)] {
				kept[run][h] = true
			}
		}
		if !maps.Equal(kept[0], kept[1]) {
			t.Fatalf("seed %d: it kept %v, and then %v", seed, kept[0], kept[1])
		}
	}
}

// The fakes came first, one of them is proven, and they never stop calling.
func TestHonestHostKeepsAPlaceAsOftenAsItsDue(t *testing.T) {
	const nodes = 2000
	for name, c := range map[string]struct {
		fakes  []prefix.Host
		honest prefix.Host
		due    float64
	}{
		"in another subnet":           {neighbours(1, 50, 2), host(2, 99), 1},
		"beside two addresses":        {neighbours(1, 2, 20), prefix.V4(2<<16|99, 1), 1},
		"beside eleven addresses":     {neighbours(1, 11, 2), prefix.V4(2<<16|99, 1), 3.0 / 11},
		"among eleven other subnets ": {neighbours(11, 3, 1), host(2, 99), 3.0 / 11},
	} {
		kept := 0
		for seed := range uint64(nodes) {
			p := newSeededPool(Capacity, seed)
			for _, h := range slices.Concat(c.fakes, []prefix.Host{c.honest}, c.fakes) {
				p.Vouch(rules.Of(h), h)
			}
			if p.Classify(rules.Of(c.honest), c.honest) == Known {
				kept++
			}
		}
		if share := float64(kept) / nodes; share < 0.88*c.due {
			t.Errorf("%s it is kept by %.2f of the nodes, want %.2f", name, share, c.due)
		}
	}
}

func TestProvenHostOutlastsSilenceOnlyIfAsked(t *testing.T) {
	p, h := newPool(Capacity), host(2, 0)
	p.Prove(rules.Of(h), h)
	for _, keep := range []bool{true, false} {
		if lost := p.Forget(rules.Of(h), h, keep); !lost || (p.Len() == 1) != keep {
			t.Errorf("asked to keep it (%v), it says lost (%v) and holds %d prefixes", keep, lost, p.Len())
		}
	}
}

func TestPoolThatOverflowedTakesEveryPrefixOnceTheyFit(t *testing.T) {
	p := newPool(100)
	for group := range 1000 {
		p.rumour(host(group, 0))
	}
	for group := range 1000 {
		p.Forget(rules.Of(host(group, 0)), host(group, 0), false)
	}
	for group := range 50 {
		p.rumour(host(group, 0))
	}
	if p.Len() != 50 || p.Population() != 50 {
		t.Errorf("it holds %d prefixes, which stand for %v", p.Len(), p.Population())
	}
}

// So few nodes ask a crowd's hosts to announce themselves, and those are the ones that keep them.

// A host can lose its place between a draw and its answer.
func TestProvenHostWithoutAPlaceTakesThatOfTheWeakest(t *testing.T) {
	for seed := range uint64(50) {
		p, volunteer, fakes := newSeededPool(Capacity, seed), host(2, 99), neighbours(1, 50, 1)
		key := rules.Of(volunteer)
		for _, h := range slices.Insert(slices.Clone(fakes), int(seed), volunteer) {
			p.Vouch(key, h)
		}
		for _, fake := range fakes {
			if p.Prove(key, fake); p.contents()[key][0] != fake || !slices.Contains(p.contents()[key], volunteer) {
				t.Fatalf("seed %d: after %v has answered, it keeps %v", seed, fake, p.contents()[key])
			}
		}
	}
}
