package wire

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/tessellate/peersample/internal/prefix"
)

func TestPullCarriesItsSliceInWhatWasPadding(t *testing.T) {
	var p Packet
	packet := network.AppendMarshal(nil, &Packet{Kind: Pull, Slice: Slice{250, 0x0102, 0x0304}})
	if err := network.Parse(packet, &p); err != nil || p.Slice != (Slice{250, 0x0102, 0x0304}) || p.Slice.Width() != Buckets || !slices.Equal(packet[33:39], []byte{250, 1, 2, 3, 4, 0}) {
		t.Errorf("%x came back as %+v: %v", packet[33:39], p.Slice, err)
	}
	// An earlier release pads with zeros, and so asks for no slice.
	if err := network.Parse(network.AppendMarshal(nil, &Packet{Kind: Pull}), &p); err != nil || p.Slice.Width() != 0 {
		t.Errorf("it asks for %+v: %v", p.Slice, err)
	}
}

// A crawl takes the size of a whole memory from one slice of it.
func TestNeighbouringRangesFillTheBucketsEvenly(t *testing.T) {
	const ranges = 100 * Buckets
	for name, nth := range map[string]func(i int) netip.Prefix{
		"/16": func(i int) netip.Prefix { return netip.PrefixFrom(prefix.V4(uint32(i)<<16, 1).Addr(), 16) },
		"/24": func(i int) netip.Prefix { return netip.PrefixFrom(prefix.V4(10<<24|uint32(i)<<8, 1).Addr(), 24) },
		"/28": func(i int) netip.Prefix {
			return netip.PrefixFrom(prefix.Host{Hi: uint64(0x2a00000+i) << 36}.Addr(), 28)
		},
	} {
		var counts [Buckets]int
		for i := range ranges {
			counts[Bucket(nth(i))]++
		}
		if least, most := slices.Min(counts[:]), slices.Max(counts[:]); least < 60 || most > 140 {
			t.Errorf("%s: buckets hold from %d to %d, want about 100", name, least, most)
		}
	}
}

// Each byte of kinds makes a host: IPv6, or IPv4 on the usual port or on another.
func FuzzAppendList(f *testing.F) {
	for _, room := range []uint16{0, 5, 36, 40, 144, 566, TipRoom} {
		f.Add(room, true, uint16(400), []byte{7})
		f.Add(room, true, uint16(400), []byte{7, 9, 200, 1, 13, 0, 77})
		f.Add(room, false, uint16(400), []byte{7, 0})
	}
	f.Fuzz(func(t *testing.T, wanted uint16, pack bool, count uint16, kinds []byte) {
		room := min(int(wanted), TipRoom)
		var hosts []prefix.Host
		for i := 0; i < int(count%1024) && len(kinds) > 0; i++ {
			kind := kinds[i%len(kinds)]
			h := prefix.V4(uint32(i)*0x9e3779b9>>(kind/8), 7946)
			switch kind % 8 {
			case 0:
				h.Hi = 1 << 61
			case 1:
				h.Port = uint16(i + 1)
			}
			hosts = append(hosts, h)
		}
		tips, sent := AppendList(nil, hosts, room, pack)
		var p Packet
		if err := network.Parse(network.AppendMarshal(nil, &Packet{Kind: Peers, Tips: tips}), &p); err != nil {
			t.Fatal(err)
		}
		// The count of the plain part is outside the room.
		if len(tips) > room+1 || sent < plainFit(hosts, room) || tips.Packed() && !pack {
			t.Fatalf("%d hosts took %d bytes of %d; packed: %v", sent, len(tips), room, tips.Packed())
		}
		if got := p.Tips.AppendHosts(nil); !slices.Equal(sorted(got), sorted(hosts[:sent])) {
			t.Fatalf("%v came through as %v", hosts[:sent], got)
		}
	})
}
