package policy

import (
	"strings"
	"testing"

	"github.com/tessellate/peersample/internal/policy/netfile"
)

func TestAFileThatEarlierReleasesWouldRefuseIsDoubted(t *testing.T) {
	for _, c := range []struct {
		ipv4, ipv6 int
		doubted    bool
	}{{0, 0, false}, {41, 60, false}, {40, 0, true}, {60, 40, true}} {
		f := new(netfile.File)
		f.MinPrefixes, f.MinPrefixesIPv4, f.MinPrefixesIPv6 = 81, c.ipv4, c.ipv6
		for _, doubt := range []error{OwnDoubts(f), Doubts(f, Sight{Floor: 81, Live: 100})} {
			if (doubt != nil) != c.doubted || c.doubted && !strings.Contains(doubt.Error(), "delete min-prefixes-ipv4") {
				t.Errorf("%+v: %v", c, doubt)
			}
		}
	}
}
