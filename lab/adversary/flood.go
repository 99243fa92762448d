package adversary

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

const (
	// floodMargin makes up for what is still owed when a victim or the run ends.
	floodMargin = 1.04
	// Honest gossip comes in bursts while a node catches up. The flood that
	// matches one is spread over about this time, or it would be lost in the
	// victim's socket buffer instead of delivered.
	floodSpread = 2 * time.Second
	// maxElapsed keeps a driver's pause from turning into a burst.
	maxElapsed = time.Second

	// A step's flood is cut into at least leastVolleys, of at most maxVolley packets.
	leastVolleys, maxVolley = 16, 16

	// challengesPerDraw allows for the retries of honest nodes.
	challengesPerDraw = 1.35
	// flatteryPerSecond is more seatings than any node needs to feel seen.
	flatteryPerSecond = 1
)

// Step sends what is due at the victim. Honest counts the honest gossip packets
// delivered to it since the agent was made.
func (g *Agent) Step(now time.Duration, honest uint64, out Outbox) {
	if len(g.army.plan.Fakes) == 0 {
		return
	}
	elapsed := min(now-g.stepped, maxElapsed).Seconds()
	ratio := g.floodRatio(now)
	g.owed += float64(honest-g.counted) * ratio * floodMargin
	g.revolve(now, g.stepped, out)
	g.timing.age(now - g.stepped)
	g.stepped, g.counted = now, honest
	if g.reveal(now); g.open == 0 {
		return
	}

	due := g.random.round(g.owed * elapsed / floodSpread.Seconds())
	if !g.natted {
		recruits := politeRecruits * elapsed
		if ratio > 0 {
			recruits = max(recruitsPerSecond*elapsed, float64(due)/floodPerRecruit)
		}
		g.recruit(now, g.random.round(recruits), out)
	}
	if g.callers.filled == 0 || !g.attacking(now) {
		return
	}
	g.owed = max(0, g.owed-float64(due))
	g.flood(due, out)
	g.offerFiles(now, elapsed, out)
	g.challenge(g.random.round(g.challengeRate*elapsed), !g.natted, out)
	g.challenge(g.random.round(g.flatteryRate*elapsed), false, out)
}

func (g *Agent) floodRatio(now time.Duration) float64 {
	attack := g.army.attack
	switch {
	case !g.attacking(now):
		return 0
	case g.singledOut && (attack.VictimFloodFor.Duration == 0 || now-g.born < attack.VictimFloodFor.Duration):
		return max(attack.Flood, attack.VictimFlood)
	}
	return attack.Flood
}

// pushFlags are the pushes of the flood: every request that a node acts on.
var pushFlags = [8]wire.Flags{
	wire.Announce, wire.Announce, wire.Announce, wire.Announce,
	wire.Announce, wire.Announce, wire.Check, wire.Introduce,
}

// flood sends count well-formed gossip packets. Of every 32, on average, 22 are
// pushes and 2 are pulls with valid cookies, 4 are lists that nobody asked for,
// and 4 have forged sources. One malformed packet comes on top.
//
// The kind is drawn once for a volley, whose packets come from different sources.
// A fresh kind for every packet is no more harmful to a view, and makes a
// simulation spend much of its time on mispredicted branches.
func (g *Agent) flood(count int, out Outbox) {
	for size := min(max(count/leastVolleys, 1), maxVolley); count > 0; count -= size {
		g.volley(min(size, count), out)
	}
}

func (g *Agent) volley(size int, out Outbox) {
	dice := g.random.Uint64()
	mix, detail := dice%32, dice>>5
	if mix >= 24 && mix < 28 {
		for range size {
			from, to, _ := g.nextCaller()
			out.Send(from, to, g.army.stock[detail%stockLists], 0)
		}
		return
	}
	cannon := g.army.attack.Uses(scenario.Cannon)
	var forged []prefix.Host
	if mix >= 28 && !g.natted {
		forged = g.forgeSources(make([]prefix.Host, maxVolley)[:size], cannon)
	}
	p := wire.Packet{Kind: wire.Push, Flags: pushFlags[detail%8], Host: g.army.bystander}
	switch mix {
	case 22, 23:
		// Half ask for gossip, and half for a whole packed list, of finds or of the sector.
		if p.Kind, p.Flags = wire.Pull, wire.Announce|wire.Flags(detail)&wire.Crawl; p.Flags&wire.Crawl != 0 {
			p.Flags |= wire.Long | wire.Flags(detail)&wire.Sector
		}
	case 31:
		p.Kind, p.Flags = wire.Pull, wire.Announce
	}
	aimed := cannon && mix < 22 && p.Flags == wire.Introduce
	packet := g.encode(&p)
	for i := range size {
		from, to, cookie := g.nextCaller()
		if stampCookie(packet, cookie); p.Kind == wire.Pull {
			stampNonce(packet, purposeNoise, g.random.Uint64())
		} else if !aimed {
			stampSubject(packet, from)
		}
		if forged != nil {
			from = forged[i]
		}
		out.Send(from, to, packet, 0)
	}
	if mix == 0 {
		packet = spoil(packet, detail)
		for range size {
			from, to, _ := g.nextCaller()
			out.Send(from, to, packet, 0)
		}
	}
}

func (g *Agent) forgedSource(cannon bool) prefix.Host {
	return g.forgeSources(make([]prefix.Host, 1), cannon)[0]
}

// forgeSources fills sources with addresses of one sort whose replies the attackers
// can't see: honest nodes' or seeds', to spend their quotas, or ones that would be new prefixes.
func (g *Agent) forgeSources(sources []prefix.Host, cannon bool) []prefix.Host {
	dice := g.random.below(8)
	for i := range sources {
		switch {
		case cannon && dice < 4:
			sources[i] = g.army.bystander
		case dice == 0 && len(g.node.Seeds) > 0:
			sources[i] = pick(&g.random, g.node.Seeds)
		case dice%4 == 1:
			sources[i] = pick(&g.random, g.army.addresses)
		default:
			sources[i] = ghost(g)
		}
	}
	return sources
}

// spoil makes a packet malformed. Its kind becomes one that is not gossip, so
// that the packet never counts toward the flood ratio.
func spoil(packet []byte, dice uint64) []byte {
	packet[kindAt] = byte(wire.Answer) // too short to be one
	switch dice >>= 3; dice % 5 {
	case 0:
		packet[versionAt]++
	case 1:
		packet[kindAt] = 0xff
	case 2:
		packet[networkAt]++
	case 3:
		packet = packet[:1+dice>>8%uint64(len(packet))]
	}
	return packet
}

// challenge asks the victim for count signatures, as if to seat it. With forge,
// every other request comes from an address that is not the attackers'.
func (g *Agent) challenge(count int, forge bool, out Outbox) {
	p := wire.Packet{Kind: wire.Challenge, Flags: wire.Seat}
	cannon := g.army.attack.Uses(scenario.Cannon)
	for range count {
		var from prefix.Host
		from, p.Host, p.Cookie = g.nextCaller()
		if forge && g.random.oneIn(2) {
			from, p.Cookie = g.forgedSource(cannon), 0
		}
		// Half have a fresh share. Once the victim has shown a ticket, a quarter have that. If that was a link, a quarter also start a chain.
		p.Nonce, p.Share, p.Ticket = g.nonce(purposeNoise), wire.Share{}, g.replay.ticket
		form := p.Nonce[len(p.Nonce)-1] % 4
		if p.Short = form == 1 && p.Ticket != (wire.Ticket{}); form%2 == 0 {
			copy(p.Share[:], p.Nonce[:])
		}
		if p.Flags = wire.Seat | g.replay.chained; form == 2 && g.replay.chained != 0 {
			p.Nonce[0] = 0
		}
		out.Send(from, p.Host, g.encode(&p), 0)
	}
}

// honestChallenges estimates how many challenges a second honest nodes send to n:
// all their draws, shared evenly between prefixes and then within n's.
func (a *Army) honestChallenges(n *plan.Node) float64 {
	s := a.plan.Scenario
	draws := s.Node.DrawsPerSecond
	if draws == 0 {
		draws = core.DefaultDraws
	}
	prefixes := len(a.crowding) + len(a.plan.HostilePrefixes) - len(a.shared)
	return challengesPerDraw * float64(draws*s.Nodes) / float64(prefixes*max(1, a.crowding[plan.PrefixOf(n.Addr)]))
}
