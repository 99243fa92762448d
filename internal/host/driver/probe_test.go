package driver

import (
	"math/bits"
	"net/netip"
	"testing"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

func TestPeersThatHaveLeftDoNotSpoilAProbe(t *testing.T) {
	d, err := Open(nil, netip.MustParseAddrPort("127.0.0.1:0"), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	var peers []prefix.Host
	for i := range uint16(8) {
		peers = append(peers, prefix.V4(11<<24, 1<<i))
	}
	// A peer has left if its port is among these bits.
	for left := range uint16(1 << len(peers)) {
		var found findings
		d.probeAmong(t.Context(), peers, 3, func(_ [2]passingPort, first, second, third prefix.Host, found *findings) (prefix.Host, error) {
			for _, peer := range []prefix.Host{third, second, first} {
				if peer.Port&left != 0 {
					return peer, nil
				}
			}
			found.called.Store(true)
			return prefix.Host{}, nil
		}, &found)
		if stayed := len(peers) - bits.OnesCount16(left); found.called.Load() != (stayed >= 3) {
			t.Errorf("without peers %08b, a pair is tried: %v", left, found.called.Load())
		}
	}
}
