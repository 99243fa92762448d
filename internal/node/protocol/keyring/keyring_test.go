package keyring

import (
	"math/rand/v2"
	"testing"
	"time"
	"unsafe"

	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/seal"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
)

var rules prefix.Rules

func host(group, n int) prefix.Host { return prefix.V4(uint32(20<<8+group)<<16|uint32(1+n), 7946) }

func newRing(seed uint64) *Ring {
	random := rand.New(rand.NewPCG(seed, 0))
	return New(memory.New(memory.Capacity, random), random)
}

// meet agrees a secret with a host, which first proves itself.
func (r *Ring) meet(now time.Duration, h prefix.Host, id byte) Key {
	r.memory.Prove(rules.Of(h), h)
	share := r.Share(now)
	key := Key{ID: sign.Key{id}, Secret: seal.Secret{1, byte(r.random.Uint32()), byte(r.random.Uint32())}, Ticket: share.Ticket, ServiceKey: int(id) % 65}
	r.Replace(now, rules.Of(h), h, key, share)
	return key
}

func (r *Ring) secrets() (count int) {
	for i := range int(r.used) + 1 {
		if r.entries[i].secret != (seal.Secret{}) {
			count++
		}
	}
	return count
}

func TestEndlessHostsAndIDsTakeOnlyTheirPrefixesPlaces(t *testing.T) {
	const honest, hostile = 900, 100
	r, kept := newRing(1), map[prefix.Host]Key{}
	for i := range honest {
		kept[host(i, 0)] = r.meet(0, host(i, 0), 1)
	}
	for range 100_000 {
		r.meet(0, host(honest+r.random.IntN(hostile), r.random.IntN(60_000)), byte(r.random.Uint32()))
	}
	if r.used > honest+hostile*(memory.Places+1) {
		t.Errorf("%d entries are used", r.used)
	}
	for h, want := range kept {
		if got, _ := r.Take(0, rules.Of(h), h); got == nil || *got != want {
			t.Fatalf("%v has %+v, want %+v", h, got, want)
		}
	}
}

func TestAPrefixWhoseHostsChangeTheirIDsTakesOneEntry(t *testing.T) {
	r := newRing(1)
	for id := range byte(100) {
		r.meet(0, host(0, int(id)%memory.Places), id)
	}
	r.meet(0, host(1, 0), 1)
	_, keeps := r.Take(KeyTime-time.Second, rules.Of(host(0, 0)), host(0, 0))
	if _, later := r.Take(KeyTime, rules.Of(host(0, 0)), host(0, 0)); r.secrets() != 1 || r.used > memory.Places || keeps || !later {
		t.Errorf("%d secrets in %d entries. New ones are kept: %v, and a day later: %v", r.secrets(), r.used, keeps, later)
	}
}

// Hosts come and go, and the machine is suspended for up to two months.
func TestAHostNeverGetsAnothersSecretNorOneOfOverADay(t *testing.T) {
	type agreed struct {
		Key
		at time.Duration
	}
	for seed := range uint64(4) {
		r, last, now, hits := newRing(seed), map[prefix.Host]agreed{}, time.Duration(0), 0
		for range 100_000 {
			now += time.Duration(r.random.IntN(60)) * time.Second
			h := host(r.random.IntN(60), r.random.IntN(6))
			switch dice := r.random.IntN(5000); {
			case dice == 0:
				now += time.Duration(r.random.IntN(60*24)) * time.Hour
			case dice < 100:
				r.memory.Forget(rules.Of(h), h, false)
			case dice < 2500:
				r.Advance(now)
			}
			got, keeps := r.Take(now, rules.Of(h), h)
			if got == nil {
				last[h] = agreed{r.meet(now, h, byte(h.Lo)), now}
			} else if hits++; *got != last[h].Key || now-last[h].at > KeyTime || !keeps {
				t.Fatalf("seed %d, at %v: %v has %+v, and last agreed %+v", seed, now, h, got, last[h])
			}
		}
		if hits < 30_000 || r.used > 60*memory.Places+1 {
			t.Errorf("seed %d: %d hits, and %d entries", seed, hits, r.used)
		}
	}
}

func TestSecretsAreWipedWithinADayAndSoonAfterTheirHostsLeave(t *testing.T) {
	r := newRing(1)
	for i := range 10 {
		r.meet(0, host(i, 0), 1)
	}
	r.memory.Forget(rules.Of(host(0, 0)), host(0, 0), false)
	for now := time.Duration(0); now <= 24*time.Hour; now += time.Minute {
		r.Advance(now)
		if now == sweepTime && (r.secrets() != 9 || r.share != nil) {
			t.Errorf("%d secrets are left, and the share %v", r.secrets(), r.share)
		}
	}
	if r.secrets() > 0 {
		t.Errorf("%d secrets are left", r.secrets())
	}
}

func TestAFullTableKeepsWhatItHas(t *testing.T) {
	r := newRing(1)
	first := r.meet(0, host(0, 0), 1)
	for i := range maxEntries + 100 {
		r.meet(0, host(1+i/memory.Places, i%memory.Places), 1)
	}
	if got, _ := r.Take(0, rules.Of(host(0, 0)), host(0, 0)); *got != first || r.secrets() != maxEntries || unsafe.Sizeof(entry{}) != 56 {
		t.Errorf("%d secrets, and the first is %+v", r.secrets(), got)
	}
}
