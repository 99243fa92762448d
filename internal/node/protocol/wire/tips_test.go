package wire

import (
	"slices"
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// The release that asked for slices put their bounds at the start of the padding.
func TestPullIsTakenWhateverItsPaddingHolds(t *testing.T) {
	packet := network.AppendMarshal(nil, &Packet{Kind: Pull, Flags: Long | Crawl})
	copy(packet[headerSize+nonceSize:], []byte{250, 0, 40, 1, 44})
	var p Packet
	err := network.Parse(packet, &p)
	if err != nil || p.Kind != Pull || p.Flags != Long|Crawl {
		t.Errorf("it reads as %+v: %v", p, err)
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

func TestSectorsAreFixedByTheProtocolAndEven(t *testing.T) {
	var rules prefix.Rules
	if few, many := Sectors(359), Sectors(9600); few != 1 || many != 40 {
		t.Errorf("floors of 359 and 9,600 have %d and %d sectors", few, many)
	}
	four, six := prefix.V4(0xcb007107, 7946), prefix.Host{Hi: 0x20010db8 << 32, Lo: 1, Port: 7946}
	if a, b := SectorOf(&rules, four, 40), SectorOf(&rules, six, 40); a != 2 || b != 17 {
		t.Errorf("they are in sectors %d and %d", a, b)
	}
	sizes := make([]int, 40)
	for i := range uint32(12_000) {
		sizes[SectorOf(&rules, prefix.V4((5000+i)<<16|i, 1), 40)]++
	}
	if slices.Min(sizes) < 290 || slices.Max(sizes) > 310 {
		t.Errorf("neighbouring prefixes fill the sectors with %v", sizes)
	}
}
