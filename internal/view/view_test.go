package view

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/keyed"
	"github.com/tessellate/peersample/internal/pool"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/sign"
)

var rules prefix.Rules

func peer(group, address int) *Peer {
	h := prefix.V4(uint32(group)<<16|uint32(address), 1)
	return &Peer{Host: h, Prefix: rules.Of(h), Key: sign.Key{byte(group), byte(address), byte(group >> 8)}}
}

func filled(slots, groups int) *View {
	v := New(slots)
	for i := range slots {
		v.Seat(i, peer(i%groups, 0))
	}
	return v
}

func TestEverySlotIsDealtEquallyOften(t *testing.T) {
	v, counts := filled(160, 160), map[prefix.Host]int{}
	for range 32 {
		peers, _ := v.Deal(0, 20, 8, nil)
		for _, p := range peers {
			counts[p.Host]++
		}
	}
	for i := range 160 {
		if n := counts[peer(i, 0).Host]; n != 4 {
			t.Fatalf("slot %d was dealt %d times, want 4", i, n)
		}
	}
}

func TestRoundRepeatsNoPrefixUntilAllAreUsed(t *testing.T) {
	for _, c := range []struct{ groups, count, distinct int }{{9, 20, 9}, {30, 20, 20}, {30, 1, 1}, {160, 1000, 160}} {
		peers, distinct := filled(160, c.groups).Deal(0, c.count, 8, nil)
		seen := map[prefix.Key]bool{}
		for _, p := range peers[:distinct] {
			seen[p.Prefix] = true
		}
		if len(peers) != c.count || distinct != c.distinct || len(seen) != distinct {
			t.Errorf("%+v: %d peers, %d said distinct, %d distinct", c, len(peers), distinct, len(seen))
		}
	}
}

func TestTooFewStaleOrTwinPeersAreRefused(t *testing.T) {
	twins := filled(8, 8)
	twin := peer(7, 0)
	twin.Key = peer(0, 0).Key
	twins.Seat(7, twin)
	for name, c := range map[string]struct {
		view *View
		now  time.Duration
		want int
	}{"seven": {filled(160, 7), 0, 7}, "stale": {filled(160, 160), MaxAge + 1, 0}, "one key twice": {twins, 0, 7}} {
		if peers, distinct := c.view.Deal(c.now, 1, 8, nil); peers != nil || distinct != c.want {
			t.Errorf("%s: %d peers dealt, %d distinct", name, len(peers), distinct)
		}
	}
}

func TestGuestTakesOneSampleAndNeverTheFirst(t *testing.T) {
	v := filled(8, 8)
	v.SeatGuest(0, peer(0, 5), false)
	v.SeatGuest(1, peer(0, 6), false)
	for round, want := range []*Peer{peer(0, 0), peer(0, 5), peer(0, 0)} {
		if peers, _ := v.Deal(0, 8, 8, nil); *peers[0] != *want || *peers[1] != *peer(1, 0) {
			t.Errorf("round %d starts with %v and %v", round, peers[0].Host, peers[1].Host)
		}
	}
}

func TestRankingIsUniformByPrefixThenSubnet(t *testing.T) {
	const groups, draws = 50, 200_000
	random := rand.New(rand.NewPCG(1, 2))
	p := pool.New(pool.Capacity, random)
	lone := peer(0, 0x200)
	for _, q := range []*Peer{peer(0, 0x101), peer(0, 0x102), peer(0, 0x103), lone} {
		p.Hear(q.Prefix, q.Host, false)
	}
	for group := 1; group < groups; group++ {
		p.Hear(peer(group, 0).Prefix, peer(group, 0).Host, false)
	}
	wins, loneWins := map[prefix.Key]float64{}, 0.0
	for range draws {
		r := NewRanking(keyed.New(random))
		key, hosts := r.Next(p, nil)
		if wins[key]++; hosts[0] == lone.Host {
			loneWins++
		}
	}
	chi := 0.0
	for _, n := range wins {
		chi += (n - draws/groups) * (n - draws/groups) / (draws / groups)
	}
	// 85.4 is the 99.9th percentile at 49 degrees of freedom.
	if len(wins) != groups || chi > 85.4 {
		t.Errorf("%d prefixes won, chi-square %.1f", len(wins), chi)
	}
	if share := loneWins / wins[lone.Prefix]; math.Abs(share-0.5) > 0.03 {
		t.Errorf("a host alone in one of two subnets won %.2f of its prefix", share)
	}
}

// A slot that has settled must prefer exactly the newcomers that would have won
// had they been there from the start.
func TestNewcomerIsPreferredOnlyIfItWouldHaveWon(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	p := pool.New(pool.Capacity, random)
	for group := range 10 {
		p.Hear(peer(group, 0).Prefix, peer(group, 0).Host, false)
	}
	newcomer, preferred := peer(3, 0), 0
	for range 2000 {
		seed := keyed.New(random)
		p.Forget(newcomer.Prefix, newcomer.Host, false)
		early, late := NewRanking(seed), NewRanking(seed)
		early.Next(p, nil)
		_, cell := p.Hear(newcomer.Prefix, newcomer.Host, false)
		if winner, _ := late.Next(p, nil); early.Prefers(cell) != (winner == newcomer.Prefix) {
			t.Fatalf("prefers the newcomer: %v, but the winner is %x", early.Prefers(cell), winner)
		} else if winner == newcomer.Prefix {
			preferred++
		}
	}
	if preferred < 150 || preferred > 250 {
		t.Errorf("one prefix of ten won %d of 2,000 slots", preferred)
	}
}

func TestSpareGuestComesLastAndLeavesWithTheHolder(t *testing.T) {
	v := filled(8, 8)
	for address := 1; address <= 3; address++ {
		v.SeatGuest(0, peer(0, address), address == 3)
	}
	for round, address := range []int{0, 2, 1, 9, 9} {
		if round == 3 {
			v.Seat(0, peer(0, 9))
		}
		if peers, _ := v.Deal(0, 8, 8, nil); *peers[0] != *peer(0, address) {
			t.Errorf("round %d starts with %v", round, peers[0].Host)
		}
	}
	if len(v.guests) > 0 {
		t.Errorf("%d guests are still kept", len(v.guests))
	}
}

func TestDealtKeysFollowHoldersAndGuests(t *testing.T) {
	withKey := func(p *Peer, key string) *Peer {
		p.ServiceKeyLen = uint8(copy(p.ServiceKey[:], key))
		return p
	}
	v := filled(8, 8)
	v.SeatGuest(0, withKey(peer(0, 5), "guest"), false)
	for round, want := range []string{"", "guest", "", "holder", "", "holder"} {
		if round == 3 {
			v.Seat(0, withKey(peer(0, 6), "holder"))
			v.SeatGuest(0, peer(0, 7), false)
		}
		v.Deal(0, 20, 8, nil)
		if keys := v.DealtKeys(); len(keys) != 8 || keys[0] != want || keys[1] != "" {
			t.Errorf("round %d has the keys %q, want %q first", round, keys, want)
		}
	}
	v.Seat(0, peer(0, 8))
	if v.Deal(0, 20, 8, nil); v.DealtKeys()[0] != "" {
		t.Errorf("a new holder has the key %q", v.DealtKeys()[0])
	}
}
