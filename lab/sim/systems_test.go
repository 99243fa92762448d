package sim

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/tessellate/peersample/internal/node/policy/asmap"
)

func TestADecodedMapAnswersAsTheMapDoes(t *testing.T) {
	for _, path := range []string{"testdata/one-cloud.asmap", "../../../shared/data/asmap-2025-12-04.dat"} {
		m, err := asmap.Load(path)
		if errors.Is(err, fs.ErrNotExist) {
			t.Skip("the real AS map is not in ../shared/data")
		} else if err != nil {
			t.Fatal(err)
		}
		lookup, random := decodedLookup(m), rand.New(rand.NewPCG(1, 2))
		for route := range m.Routes() {
			var anywhere [4]byte
			binary.BigEndian.PutUint32(anywhere[:], random.Uint32())
			for _, addr := range []netip.Addr{route.Addr(), route.Addr().Prev(), netip.AddrFrom4(anywhere)} {
				if got, want := lookup(addr), m.Lookup(addr); got != want {
					t.Fatalf("%s: %v is in AS%d, not AS%d", path, addr, want, got)
				}
			}
		}
	}
}
