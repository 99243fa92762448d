package peersample

import (
	"crypto/sha256"
	"fmt"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"
)

func choosing(sum string) []byte { return fmt.Appendf(nil, "asmap-sha256 = %q\n", sum) }

func TestANodeHasOnlyTheMapThatItsLocalFileNames(t *testing.T) {
	data, err := os.ReadFile(upperLoopback)
	wantNoError(t, err)
	sum := fmt.Sprintf("%x", sha256.Sum256(data))
	for named, asmap := range map[string]string{sum: "", "none": upperLoopback, strings.Repeat("0", len(sum)): upperLoopback} {
		_, err := Start(t.Context(), Config{Network: "test", Private: true, Listen: "127.0.0.1:0", NetworkFile: choosing(named), ASMap: asmap, ASMapSHA256: sum})
		wantText(t, err, "asmap-sha256")
	}
	inBubble(t, func(t *testing.T, m *memNet) {
		n := m.start(testAddress(0), Config{Private: true, NetworkFile: choosing(sum), ASMap: upperLoopback})
		wantNoError(t, n.SetNetworkFile(choosing(sum), Floors{}))
		wantText(t, n.SetNetworkFile(choosing("none"), Floors{}), "needs a restart")
		wantNoError(t, n.SetASMap(upperLoopback))
		wantText(t, n.SetASMap(""), "asmap-sha256")
	})
}

func TestTheCensusTellsAPublicNetworkThatHasChosenNoMapWhatIsAtStake(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		start := func(i byte, choice string) *testNode {
			addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{20, i, 0, 1}), 7946)
			return m.start(addr, Config{MinPrefixes: MinPeers, Seeds: []string{"20.0.0.1:7946"}, ASMapSHA256: choice})
		}
		chosen := start(0, "none")
		var unchosen *testNode
		for i := range byte(10) {
			unchosen = start(1+i, "")
		}
		time.Sleep(2 * time.Minute)
		wantText(t, unchosen.Census().Advice, "one cloud account can rent 99%")
		if advice := chosen.Census().Advice; strings.Contains(advice, "AS map") {
			t.Error(advice)
		}
	})
}
