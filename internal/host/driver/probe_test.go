package driver

import (
	"math/bits"
	"net/netip"
	"sync/atomic"
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// proberAndPeers returns eight peers, each with one bit for a port. Nothing is sent to them.
func proberAndPeers(t *testing.T) (*Driver, []prefix.Host) {
	d, err := Open(nil, netip.MustParseAddrPort("127.0.0.1:0"), nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { d.Close() })
	var peers []prefix.Host
	for i := range uint16(8) {
		peers = append(peers, prefix.V4(11<<24, 1<<i))
	}
	return d, peers
}

func TestPeersThatHaveLeftDoNotSpoilAProbe(t *testing.T) {
	d, peers := proberAndPeers(t)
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

// The router filters by address. Each pair's first try loses a packet that needs no reply, and any later one would get in.
func TestLostPacketsDoNotPassForAStrictRouter(t *testing.T) {
	d, peers := proberAndPeers(t)
	var found findings
	var tries atomic.Int64
	d.probeAmong(t.Context(), peers, 3, func(_ [2]passingPort, _, _, _ prefix.Host, found *findings) (prefix.Host, error) {
		if tries.Add(1) > int64(len(peers)/2) {
			found.called.Store(true)
		}
		return prefix.Host{}, nil
	}, &found)
	knownbug.Shows(t, "lossy-probe-clears-closed-home", !found.called.Load(), "the stage ends after %d tries", tries.Load())
}
