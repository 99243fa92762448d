package node

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/harness"
)

func TestALinkThatDoublesPacketsIsNoFlood(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		n := m.Cluster(10)[1]
		m.SetMeddler(func(from, to *netip.AddrPort, data []byte) bool {
			if port := m.Ports[*to]; port != nil {
				port.Queue = append(port.Queue, peersample.Packet{Remote: *from, Local: *to, Data: bytes.Clone(data)})
			}
			return true
		})
		time.Sleep(3 * time.Minute)
		s := n.Status()
		if s.Warnings.Flood {
			t.Errorf("it counts %.0f unasked packets a second", s.Signals.UnaskedPerSecond)
		}
	})
}

func TestStatusNamesALoudSenderAndNeverOneWhoseAddressIsForged(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		nodes := m.Cluster(10)
		n, at := nodes[1], func(text string) netip.AddrPort { return netip.AddrPortFrom(netip.MustParseAddr(text), 1) }
		shouts := []harness.Shout{{From: at("127.66.0.1"), PerSecond: 500}, {From: at("127.66.0.2"), As: nodes[2].Addr, PerSecond: 1000}}
		for i := range byte(100) { // none of these is loud by itself
			shouts = append(shouts, harness.Shout{From: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 77, i, 1}), 1), PerSecond: 10})
		}
		m.Flood(n, 20*time.Second, shouts...)
		s, near := n.Status(), func(got, want int) bool { return got > want/2 && got < want*3/2 } // which is over six standard errors
		named := map[string]int{}
		for _, sender := range s.Loudest {
			named[sender.Source.String()] = sender.PerSecond
		}
		if len(named) != 2 || !near(named["127.77.0.0/16"], 1000) || !near(named["127.66.0.1/32"], 500) || !near(s.UnprovenPerSecond, 1000) {
			t.Errorf("it names %v, and %d packets a second prove nothing", s.Loudest, s.UnprovenPerSecond)
		}
		if time.Sleep(20 * time.Second); n.Status().Loudest != nil {
			t.Errorf("after the flood it names %v", n.Status().Loudest)
		}
	})
}
