package peersample

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tessellate/peersample/internal/core"
	"github.com/tessellate/peersample/internal/prefix"
)

func TestExporterAgreesWithThePlainWay(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rules := prefix.Rules{Bits4: rapid.IntRange(0, 32).Draw(t, "bits4"), Bits6: rapid.IntRange(0, 128).Draw(t, "bits6")}
		rules.AS = func(a netip.Addr) uint32 { return uint32(a.As16()[15] % 2) }
		e, now, wall := newExporter(&rules), time.Hour, time.Now()
		// The second round finds the first one's peers in the buffer.
		peers := make([]Peer, rapid.IntRange(1, 30).Draw(t, "count"))
		for range 2 {
			var drawn []*core.Peer
			var keys []string
			var want []Peer
			for i := range rapid.IntRange(1, len(peers)).Draw(t, "distinct") {
				host := prefix.Host{Hi: rapid.Uint64().Draw(t, "hi") | 1<<61, Lo: rapid.Uint64().Draw(t, "lo"), Port: uint16(i + 1)}
				if rapid.Bool().Draw(t, "ipv4") {
					host = prefix.V4(uint32(host.Lo), host.Port)
				}
				age, key := time.Duration(rapid.IntRange(0, 2).Draw(t, "age")), rapid.StringN(0, 8, MaxServiceKey).Draw(t, "key")
				p := Peer{ID: ID{byte(i)}, Addr: host.AddrPort(), Prefix: Prefix{AS: rules.AS(host.Addr())}, Age: age, ExpiresAt: wall.Add(30*time.Second - age), ServicePort: uint16(i)}
				if p.ServiceKey, _ = NewServiceKey([]byte(key)); p.Prefix.AS == 0 {
					p.Prefix.Range = rules.Range(host)
				}
				drawn = append(drawn, &core.Peer{Host: host, Prefix: rules.Of(host), Challenged: now - age, Key: [32]byte(p.ID), ServicePort: p.ServicePort})
				keys, want = append(keys, key), append(want, p)
			}
			e.fill(peers, drawn, keys, now, wall)
			if want = slices.Repeat(want, len(peers))[:len(peers)]; !slices.Equal(peers, want) {
				t.Fatalf("got %+v\nwant %+v", peers, want)
			}
		}
	})
}

// Two nodes share each prefix, so that guests are dealt too.
func TestRoundsKeepTheirOwnServiceKeys(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		keys := map[ID][]byte{}
		var n *testNode
		for i := range 24 {
			config := member()
			config.ServiceKey = bytes.Repeat([]byte{byte(i)}, i%3*MaxServiceKey/2)
			n = m.start(netip.AddrPortFrom(address(i/2).Addr(), address(0).Port()+uint16(i%2)), config)
			keys[n.ID()] = config.ServiceKey
		}
		waitReady(t, n.Node, time.Minute)
		var kept []Peer
		during(time.Minute, func() {
			peers := sample(t, n.Node)
			clear(peers[0].ServiceKey.Bytes())
			kept = append(kept, peers...)
		})
		for _, p := range kept {
			if !bytes.Equal(p.ServiceKey.Bytes(), keys[p.ID]) {
				t.Fatalf("%v has the key %v, want %x", p.Addr, p.ServiceKey, keys[p.ID])
			}
		}
	})
}
