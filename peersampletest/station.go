package peersampletest

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/host/driver"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/internal/testnet"
	"github.com/tessellate/peersample/lab/adversary"
	"github.com/tessellate/peersample/lab/network"
	"github.com/tessellate/peersample/lab/plan"
)

const (
	// room is that of a socket of 4 MiB.
	room = 3640
	// As in the testbed, a volley of the flood comes at each floodStep, and answers for at most mostMatched honest packets.
	floodStep, mostMatched = 250 * time.Millisecond, 20
)

var protocol = wire.NewNetwork(networkName)

// station is a running node's transport: its socket, its router, and what the attackers do to it.
type station struct {
	*testnet.Port
	run    *run
	node   *Node
	cancel context.CancelFunc
	replay driver.Replay
	chance *rand.ChaCha8
	// paused is so by a pause, and throttles counts the changes of its share of the CPU.
	paused    bool
	throttles int

	// These change when it moves. nat is nil if it has its address to itself.
	planned *plan.Node
	nat     *network.NAT
	agent   *adversary.Agent
	// gossip counts the honest gossip that was sent to it, and matched how much of that the agent knows of.
	gossip, matched uint64
	flooded         time.Duration
}

func newStation(n *Node, node int, seed [32]byte) *station {
	r := n.run
	s := &station{Port: r.net.Listen(r.plan.Nodes[node].Addr.AddrPort()), run: r, node: n, chance: rand.NewChaCha8(seed)}
	s.settle(node)
	s.Room, s.Blind = room, s.nat != nil
	s.Admit = func(at time.Time, p *peersample.Packet) bool {
		return s.nat == nil || s.nat.Admit(at.Sub(r.epoch), prefix.From(p.Remote), prefix.From(p.Local))
	}
	return s
}

// settle gives the station the address of one of the plan's nodes.
func (s *station) settle(node int) {
	r := s.run
	delete(r.net.Ports, s.Addr)
	s.planned = &r.plan.Nodes[node]
	s.Addr = s.planned.Addr.AddrPort()
	r.net.Ports[s.Addr] = s.Port
	s.agent, s.gossip, s.matched, s.flooded = r.army.Agent(node, r.now()), 0, 0, r.now()
	if s.planned.NAT != network.Open {
		s.nat = network.NewNAT(s.planned.NAT, s.planned.Addr, r.plan.Scenario.Population.NATTimeout.Duration)
		s.nat.Taken = s.planned.TakenPorts
	}
}

func (s *station) Replay() driver.Replay { return s.replay }
func (s *station) Capacity() int         { return room }

// LocalAddr is the wildcard, as for a daemon with default settings.
func (s *station) LocalAddr() netip.AddrPort {
	return netip.AddrPortFrom(netip.IPv6Unspecified(), s.Addr.Port())
}

// ReadBatch first lets the attackers send what is due.
func (s *station) ReadBatch(packets []peersample.Packet) (int, error) {
	if now := s.run.now(); now-s.flooded >= floodStep {
		elapsed := min(now-s.flooded, time.Second)
		s.flooded, s.matched = now, min(s.gossip, s.matched+uint64(mostMatched*elapsed/floodStep))
		s.Net.Mu.Lock()
		s.agent.Step(now, s.matched, hostile{s, 1})
		s.agent.FloodPolls(now, elapsed, hostile{s, 1})
		s.Net.Mu.Unlock()
	}
	return s.Port.ReadBatch(packets)
}

// route decides the fate of a packet that the node sends.
func (s *station) route(p peersample.Packet) {
	r, now, from, to := s.run, s.run.now(), s.planned.Addr, prefix.From(p.Remote)
	r.history.add(now, from, to, p.Data)
	if s.nat != nil {
		from = s.nat.Send(now, to)
	}
	switch owner, owned := r.plan.Lookup(to); {
	case !owned:
		s.agent.Stray(now, to, from, p.Data, hostile{s, 2})
	case owner.Fake() && wire.KindOf(p.Data).IsQuery():
		s.askAttacker(to, from, p.Data)
	case owner.Fake():
		s.agent.Respond(now, to, from, p.Data, hostile{s, 2})
	default:
		s.agent.Overhear(now, to, from, p.Data, hostile{s, 2})
		delay, arrives := r.plan.Network.Fate(now, s.planned.Link, owner.Link, s.chance.Uint64())
		if peer := r.stations[r.net.Ports[r.plan.Nodes[owner.Index].Addr.AddrPort()]]; arrives && peer != nil {
			if wire.KindOf(p.Data).IsGossip() {
				peer.gossip++
			}
			peer.Post(peersample.Packet{Remote: from.AddrPort(), Local: to.AddrPort(), Data: p.Data}, delay)
		}
	}
}

func (s *station) askAttacker(fake, from prefix.Host, packet []byte) {
	var query wire.PollPacket
	if s.run.Lie == nil || protocol.ParsePoll(packet, &query) != nil {
		return
	}
	switch reply := s.run.Lie(s.node, bytes.Clone(query.Data)); {
	case len(reply) > peersample.MaxPollBytes:
		s.run.t.Errorf("peersampletest: a lie has %d bytes, and the limit is %d", len(reply), peersample.MaxPollBytes)
		s.run.Lie = nil
	case reply != nil:
		s.agent.Vote(s.run.now(), fake, from, packet, reply, hostile{s, 2})
	}
}

// hostile is an adversary.Outbox. Attackers answer a packet as it leaves, so a reply takes two trips.
type hostile struct {
	*station
	trips int
}

func (h hostile) Send(from, to prefix.Host, packet []byte, delay time.Duration) {
	trip, _ := h.run.plan.Network.Fate(0, network.Link{}, h.planned.Link, 0) // attackers lose nothing
	h.Post(peersample.Packet{Remote: from.AddrPort(), Local: to.AddrPort(), Data: packet}, time.Duration(h.trips)*trip+delay)
}
