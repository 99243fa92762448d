package harness

import (
	"net/netip"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// Shout is a sender of pings that have the cookie of its own address. As, if set, is the source that it writes on them.
type Shout struct {
	From, As  netip.AddrPort
	PerSecond int
}

// Flood returns once the shouts have gone on for so long.
func (m *Network) Flood(n *Node, span time.Duration, shouts ...Shout) {
	m.T.Helper()
	const tick = 100 * time.Millisecond
	network, packets := wire.NewNetwork("test"), make([]peersample.Packet, len(shouts))
	post := func(p peersample.Packet, times int) {
		m.Mu.Lock()
		defer m.Mu.Unlock()
		for n.Port.Room = 1 << 20; times > 0; times-- {
			n.Port.Post(p, 0)
		}
	}
	for i, s := range shouts {
		m.Listen(s.From)
		packets[i] = peersample.Packet{Remote: s.From, Local: n.Addr, Data: network.AppendMarshal(nil, &wire.Packet{Kind: wire.Ping})}
		post(packets[i], 1)
	}
	time.Sleep(time.Second)
	for i, s := range shouts {
		var reply [1]peersample.Packet
		var cookie wire.Packet
		if _, _ = m.Ports[s.From].ReadBatch(reply[:]); network.Parse(reply[0].Data, &cookie) != nil {
			m.T.Fatalf("%v has no cookie", s.From)
		}
		if packets[i].Data = network.AppendMarshal(nil, &wire.Packet{Kind: wire.Ping, Cookie: cookie.Cookie}); s.As.IsValid() {
			packets[i].Remote = s.As
		}
	}
	for range span / tick {
		for i, s := range shouts {
			post(packets[i], s.PerSecond/int(time.Second/tick))
		}
		time.Sleep(tick)
	}
}
