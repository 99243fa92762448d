package adversary

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/scenario"
)

const (
	// echoPort is that of RFC 862.
	echoPort = 7
	// One challenge in leakOdds gives its nonce away.
	leakOdds = 8
)

// echoHost returns a third party in a prefix where no node lives.
func echoHost(g *Agent) prefix.Host {
	host := ghost(g)
	host.Port = echoPort
	return host
}

// Stray handles a packet that the victim sent to an address which no node or fake owns.
func (g *Agent) Stray(now time.Duration, to, victim prefix.Host, packet []byte, out Outbox) {
	if to.Port == echoPort && g.uses(now, scenario.Echo) {
		out.Send(to, victim, packet, 0)
	}
}

// Overhear handles a packet that the victim sent to an honest node. Attackers may learn a
// challenge's echo, which is what a Cookie repeats, and nothing else of it.
func (g *Agent) Overhear(now time.Duration, to, victim prefix.Host, packet []byte, out Outbox) {
	var p wire.Packet
	if wire.KindOf(packet) != wire.Challenge || len(g.army.plan.Fakes) == 0 || !g.uses(now, scenario.StealNonces) ||
		!g.random.oneIn(leakOdds) || g.army.network.Parse(packet, &p) != nil {
		return
	}
	signer := g.signer(now, g.decoy)
	forged := wire.Packet{Kind: wire.Answer, Nonce: p.Echo(), Cookie: g.random.Uint64(), Host: g.observed(now, victim), Key: signer.Key()}
	forged.Signature = signer.Sign(g.army.network.AppendTranscript(g.buf[:0], &forged, to))
	out.Send(to, victim, g.encode(&forged), 0)
}
