package adversary

import (
	"time"

	"github.com/tessellate/peersample/internal/core"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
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
	wire.Announce, wire.Announce, wire.Announce, wire.Announce | wire.Beg,
	wire.Beg, wire.Beg, wire.Check, wire.Introduce,
}

// flood sends count well-formed gossip packets. Of every 32, on average, 22 are
// pushes and 2 are pulls with valid cookies, 4 are lists that nobody asked for,
// and 4 have forged sources. One malformed packet comes on top.
func (g *Agent) flood(count int, out Outbox) {
	var p wire.Packet
	cannon := g.army.attack.Uses(scenario.Cannon)
	for range count {
		from, to, cookie := g.nextCaller()
		dice := g.random.Uint64()
		mix, detail := dice%32, dice>>5
		p.Kind, p.Flags, p.Cookie, p.Host = wire.Push, pushFlags[detail%8], cookie, from
		switch {
		case mix < 22:
			if cannon && p.Flags == wire.Introduce {
				p.Host = g.army.bystander
			}
		case mix < 24:
			p.Kind, p.Flags, p.Nonce = wire.Pull, wire.Announce|wire.Flags(detail)&wire.Crawl, g.nonce(purposeNoise)
		case mix < 28:
			out.Send(from, to, g.army.stock[detail%stockLists], 0)
			continue
		default:
			if !g.natted {
				from = g.forgedSource(cannon)
			}
			if mix == 31 {
				p.Kind, p.Flags, p.Nonce = wire.Pull, wire.Announce, g.nonce(purposeNoise)
			}
		}
		packet := g.encode(&p)
		out.Send(from, to, packet, 0)
		if mix == 0 {
			out.Send(from, to, spoil(packet, detail), 0)
		}
	}
}

// forgedSource returns an address whose replies the attackers can't see: an
// honest node's or a seed's, to spend its quota, or one that would be a new prefix.
func (g *Agent) forgedSource(cannon bool) prefix.Host {
	switch dice := g.random.below(8); {
	case cannon && dice < 4:
		return g.army.bystander
	case dice == 0 && len(g.node.Seeds) > 0:
		return pick(&g.random, g.node.Seeds)
	case dice%4 == 1:
		return pick(&g.random, g.army.addresses)
	}
	return ghost(g)
}

// spoil makes a packet malformed. Its kind becomes one that is not gossip, so
// that the packet never counts toward the flood ratio.
func spoil(packet []byte, dice uint64) []byte {
	const versionAt, kindAt, networkAt = 0, 1, 2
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
		p.Nonce = g.nonce(purposeNoise)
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
