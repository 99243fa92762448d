package memory

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// tenant returns a host whose third byte names its AS, in one of 16 subnets that the AS has in a /16.
func tenant(slash16, as, subnet int) prefix.Host {
	return prefix.V4(uint32((20<<8+slash16)<<16|as<<12|subnet<<8|1), 7946)
}

func asOfTenant(a netip.Addr) uint32 { return uint32(a.As4()[2] >> 4) }

func newCapped(limit float64) *Memory {
	p := newPool(Capacity)
	p.UseMap(asOfTenant, limit)
	return p
}

// drawsOf returns for how many prefixes' worth of draws some hosts are among those asked. It tries evenly spaced lots.
func (p *Memory) drawsOf(wanted func(prefix.Host) bool) (sum float64) {
	const lots = 1 << 10
	for cell := range p.Cells() {
		for lot := range uint64(lots) {
			_, hosts := p.Draw(Cell(cell), lot<<54|1<<53, nil)
			for _, h := range hosts {
				if wanted(h) {
					sum += 1.0 / lots
					break
				}
			}
		}
	}
	return sum
}

func TestNoASPassesItsCapAndThePopulationIsWhatIsDrawn(t *testing.T) {
	const rounding = 0.04
	random := rand.New(rand.NewPCG(1, 2))
	p := newCapped(0)
	for range 30 {
		required := float64(random.IntN(400))
		p.UseMap(asOfTenant, required/40)
		for range 200 {
			h := tenant(random.IntN(60), random.IntN(1+random.IntN(6)), random.IntN(2))
			switch key := rules.Of(h); random.IntN(6) {
			case 0:
				p.Hear(key, h)
			case 1:
				p.Vouch(key, h)
			case 2:
				p.Prove(key, h)
			default:
				p.Forget(key, h, false)
			}
			p.Population() // a stale sum would show below
		}
		for as := uint32(1); as < 6; as++ {
			if got := p.drawsOf(func(h prefix.Host) bool { return asOfTenant(h.Addr()) == as }); got > max(10.0/9, required/40)+rounding {
				t.Fatalf("AS%d counts for %.2f where %v are required", as, got, required)
			}
		}
		if drawn := p.drawsOf(func(prefix.Host) bool { return true }); math.Abs(drawn-p.Population()) > rounding {
			t.Fatalf("%.2f prefixes are drawn, and the population is %.2f", drawn, p.Population())
		}
	}
}

func TestDeadAddressesInAnASTakeNothingFromItsProvenHost(t *testing.T) {
	p, honest := newCapped(1), tenant(0, 1, 0)
	p.Prove(rules.Of(honest), honest)
	for i := range 100 {
		p.rumour(tenant(1+i, 1, 0))
	}
	if got := p.drawsOf(func(h prefix.Host) bool { return h == honest }); got < 0.999 {
		t.Errorf("it counts for %v", got)
	}
}

func TestACloudCannotPutASharedPrefixUnderItsQuota(t *testing.T) {
	p := newCapped(1)
	for i := range 200 {
		p.Vouch(rules.Of(tenant(i, 1, 0)), tenant(i, 1, 0))
	}
	for i := range 40 {
		for subnet := range 16 {
			p.rumour(tenant(i, 1, subnet))
			if subnet == 8 {
				p.rumour(tenant(i, 0, 0))
			}
		}
	}
	if got := p.drawsOf(func(h prefix.Host) bool { return asOfTenant(h.Addr()) == 0 }); got != 40 {
		t.Errorf("its 40 neighbours count for %v", got)
	}
}

func TestAMapComesAndGoesWithoutTheLossOfAPrefix(t *testing.T) {
	p := newPool(Capacity)
	for i := range 100 {
		p.rumour(tenant(i, i%2, 0))
	}
	p.UseMap(asOfTenant, 2)
	if math.Abs(p.Population()-52) > 1e-9 || p.Cap() != 2 {
		t.Errorf("with the map it counts %v, and an AS for up to %v", p.Population(), p.Cap())
	}
	if p.UseMap(nil, 0); p.Population() != 100 {
		t.Errorf("without it, it counts %v", p.Population())
	}
}
