package pool

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

func (p *Pool) whole() []prefix.Host {
	hosts, _ := p.AppendSlice(nil, wire.Slice{Count: wire.Buckets}, Capacity)
	return hosts
}

func TestPrefixIsListedOnceItIsConfirmed(t *testing.T) {
	first, second := host(2, 0), host(2, 1)
	key := rules.Of(first)
	for name, c := range map[string]struct {
		then func(*Pool)
		want []prefix.Host
	}{
		"heard of once":       {func(*Pool) {}, nil},
		"heard of twice":      {func(p *Pool) { p.rumour(first) }, []prefix.Host{first}},
		"heard of by another": {func(p *Pool) { p.rumour(second) }, nil},
		"a caller":            {func(p *Pool) { p.Vouch(key, second) }, []prefix.Host{second}},
		"drawn":               {func(p *Pool) { p.rumour(first); p.Prove(key, second) }, []prefix.Host{second}},
		"one host gone":       {func(p *Pool) { p.Prove(key, second); p.Forget(key, second, false) }, []prefix.Host{first}},
		"all gone":            {func(p *Pool) { p.rumour(first); p.Forget(key, first, false); p.rumour(host(4, 0)) }, nil},
	} {
		p := newPool(Capacity)
		p.rumour(first)
		if c.then(p); !slices.Equal(p.whole(), c.want) {
			t.Errorf("%s: it lists %v, want %v", name, p.whole(), c.want)
		}
	}
}

// The pool is small enough to overflow, and its prefixes are crowded.
func TestSliceIsItsBucketsInOrderWhateverCameBefore(t *testing.T) {
	p, random := newPool(500), rand.New(rand.NewPCG(7, 8))
	for range 500 {
		for range 100 {
			h := host(random.IntN(700), random.IntN(2*Places))
			switch key := rules.Of(h); random.IntN(6) {
			case 0:
				p.Hear(key, h, false)
			case 1:
				p.Vouch(key, h)
			case 2:
				p.Prove(key, h)
			default:
				p.Forget(key, h, false)
			}
		}
		slice, limit := wire.Slice{First: uint8(random.Uint32()), Count: uint16(random.IntN(300))}, random.IntN(300)
		position := func(h prefix.Host) int { return int(bucketOf(h) - slice.First) }
		held, seen := p.contents(), map[prefix.Key]bool{}
		want := slices.DeleteFunc(p.whole(), func(h prefix.Host) bool {
			if key := rules.Of(h); seen[key] || !slices.Contains(held[key], h) {
				t.Fatalf("it lists %v, and holds %v", h, held[key])
			}
			seen[rules.Of(h)] = true
			return position(h) >= slice.Width()
		})
		slices.SortStableFunc(want, func(a, b prefix.Host) int { return position(a) - position(b) })
		before := []prefix.Host{host(1, 1)}
		got, more := p.AppendSlice(before, slice, limit)
		if !slices.Equal(got, append(before, want[:min(limit, len(want))]...)) || more != (len(want) > limit) {
			t.Fatalf("%+v, up to %d: %v and more (%v), want %v", slice, limit, got, more, want)
		}
	}
}
