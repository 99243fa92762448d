package loud

import (
	"math/rand/v2"
	"net/netip"
	"testing"
)

func note(t *Table, from netip.Addr) { t.NoteProven(0, from, netip.PrefixFrom(from, 16).Masked()) }

func TestNoCrowdHidesALoudSenderOrGrowsTheTable(t *testing.T) {
	for seed := range uint64(20) {
		const looks = 20_000
		table, random, loud, truth := new(Table), rand.New(rand.NewPCG(seed, 0)), netip.MustParseAddr("9.9.9.9"), 0
		for range looks {
			from := netip.AddrFrom4([4]byte{byte(10 + random.IntN(200)), byte(random.Uint32()), byte(random.Uint32()), 1})
			if random.IntN(50) == 0 {
				from = loud
				truth++
			}
			if note(table, from); len(table.open.proven) > places {
				t.Fatalf("it has %d places", len(table.open.proven))
			}
		}
		named, _ := table.Loudest(window)
		if rate := truth * stride / 10; len(named) != 1 || named[0].Source.String() != "9.9.9.9/32" || named[0].PerSecond > rate || named[0].PerSecond < rate/2 {
			t.Errorf("seed %d: one sends %d a second, and it names %v", seed, rate, named)
		}
	}
}

func TestEachPlaceInABatchIsLookedAtEquallyOften(t *testing.T) {
	const batches = 32_000
	var table Table
	table.Secret.Seed([32]byte{1})
	var looks [stride]int
	for range batches {
		for at := table.Pick(len(looks)); at < len(looks); at += 1 + table.Pick(len(looks)-at-1) {
			looks[at]++
		}
	}
	for at, count := range looks {
		if want := batches / stride; count < want*8/10 || count > want*12/10 {
			t.Errorf("place %d had %d looks, want about %d", at, count, want)
		}
	}
}
