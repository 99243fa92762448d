package files

import (
	"crypto/sha256"
	"fmt"
	"net/netip"
	"os"
	"strings"
	"testing"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/harness"
)

func choosing(sum string) []byte {
	return fmt.Appendf(nil, "asmap-sha256 = %q\nmin-prefixes = 8\n", sum)
}

func TestANodeHasOnlyTheMapThatItsLocalFileNames(t *testing.T) {
	data, err := os.ReadFile(upperLoopback)
	harness.WantNoError(t, err)
	sum := fmt.Sprintf("%x", sha256.Sum256(data))
	for named, asmap := range map[string]string{sum: "", "none": upperLoopback, strings.Repeat("0", len(sum)): upperLoopback} {
		_, err := peersample.Start(t.Context(), peersample.Config{Network: "test", Private: true, Listen: "127.0.0.1:0", NetworkFile: choosing(named), ASMap: asmap, ASMapSHA256: sum})
		harness.WantText(t, err, "asmap-sha256")
	}
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		n := m.Start(harness.Address(0), peersample.Config{Private: true, NetworkFile: choosing(sum), ASMap: upperLoopback})
		harness.WantNoError(t, n.SetNetworkFile(choosing(sum), peersample.Floors{}))
		harness.WantText(t, n.SetNetworkFile(choosing("none"), peersample.Floors{}), "needs a restart")
		harness.WantNoError(t, n.SetASMap(upperLoopback))
		harness.WantText(t, n.SetASMap(""), "asmap-sha256")
	})
}

func TestAPublicNodeRunsWithoutAMapOnlyIfToldTo(t *testing.T) {
	config := peersample.Config{Network: "test", MinPrefixes: peersample.MinPeers, Listen: "127.0.0.1:0"}
	harness.WantText(t, config.Validate(), "needs an AS map")
	_, err := peersample.Start(t.Context(), config)
	harness.WantText(t, err, "needs an AS map")
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		start := func(i byte, config peersample.Config) *harness.Node {
			config.MinPrefixes = peersample.MinPeers
			return m.Start(netip.AddrPortFrom(netip.AddrFrom4([4]byte{20, i, 0, 1}), 7946), config)
		}
		start(0, peersample.Config{ASMapSHA256: "none"})
		start(1, peersample.Config{NetworkFile: choosing("none")})
		n := start(2, peersample.Config{ASMap: upperLoopback})
		harness.WantText(t, n.SetASMap(""), "needs an AS map")
		_, err := n.PrepareReload(config)
		harness.WantText(t, err, "needs an AS map")
	})
}

// upperLoopback is an AS map with one entry: 127.128.0.0/9 is AS64500.
const upperLoopback = "../../testdata/upper-loopback.asmap"
