package wire

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

func sorted(hosts []prefix.Host) []prefix.Host {
	return slices.SortedFunc(slices.Values(hosts), func(a, b prefix.Host) int {
		return cmp.Or(cmp.Compare(a.Hi, b.Hi), cmp.Compare(a.Lo, b.Lo), cmp.Compare(a.Port, b.Port))
	})
}

// throughPacket returns the hosts that a packed list of them delivers.
func throughPacket(t *testing.T, hosts []prefix.Host) []prefix.Host {
	t.Helper()
	var p Packet
	tips, _ := AppendList(nil, hosts, TipRoom, true)
	if err := network.Parse(network.AppendMarshal(nil, &Packet{Kind: Peers, Tips: tips}), &p); err != nil {
		t.Fatal(err)
	}
	return p.Tips.AppendHosts(nil)
}

func TestPackedListDeliversItsFirstHostsAndNoFewerThanAPlainOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		hosts := make([]prefix.Host, random.IntN(2*MaxPacked))
		// Narrow spreads put every host under the first or the last first byte.
		odd, ipv6, spread, top := random.Float64(), random.Float64()/4, random.IntN(32), random.IntN(2) == 0
		for i := range hosts {
			addr := random.Uint32() >> spread
			if top {
				addr = ^addr
			}
			switch hosts[i] = prefix.V4(addr, 7946); {
			case random.Float64() < ipv6*odd:
				hosts[i].Hi = 1<<61 | uint64(addr)
			case random.Float64() < odd*odd:
				hosts[i].Port = uint16(random.Uint32())
			}
		}
		got := throughPacket(t, hosts)
		if len(got) < plainFit(hosts, TipRoom) || !slices.Equal(sorted(got), sorted(hosts[:len(got)])) {
			t.Fatalf("%v came through as %v", hosts, got)
		}
	}
}

// The header is made to fit, which random bytes alone would seldom do.
func FuzzPackedList(f *testing.F) {
	f.Add(uint16(0), []byte{0}, []byte{0})
	f.Add(uint16(40), []byte{0x55, 0, 9}, []byte{1, 8, 8, 8, 8, 0, 53})
	f.Add(uint16(MaxPacked), []byte{0xff}, []byte{0})
	f.Fuzz(func(t *testing.T, count uint16, pattern, plain []byte) {
		tips := order.AppendUint16(Tips{packedMark, 0x1f, 0x0a}, count%512)
		for i := 0; len(pattern) > 0 && len(tips) < packedSize(int(count%512)); i++ {
			tips = append(tips, pattern[i%len(pattern)])
		}
		var p Packet
		if network.Parse(append(network.AppendMarshal(nil, &Packet{Kind: Peers, Tips: tips}), plain...), &p) != nil {
			return
		}
		hosts := p.Tips.AppendHosts(nil)
		if len(hosts) > MaxPacked {
			t.Fatalf("a packet held %d tips", len(hosts))
		}
		if got := throughPacket(t, hosts); !slices.Equal(sorted(got), sorted(hosts[:len(got)])) {
			t.Fatalf("%v came through as %v", hosts, got)
		}
	})
}

func TestPackedListFillsAPacket(t *testing.T) {
	for _, c := range []struct{ oddEvery, fit int }{{1000, MaxPacked}, {4, 294}, {1, MaxTips}} {
		hosts := make([]prefix.Host, 2*MaxPacked)
		for i := range hosts {
			if hosts[i] = prefix.V4(uint32(i)*0x9e3779b9, 7946); (i+1)%c.oddEvery == 0 {
				hosts[i].Port = uint16(i + 1)
			}
		}
		if got := len(throughPacket(t, hosts)); got != c.fit {
			t.Errorf("with one in %d on a port of its own, %d tips came through, want %d", c.oddEvery, got, c.fit)
		}
	}
}
