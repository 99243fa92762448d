// Package baseline holds the samplers that ours is compared with: published
// BASALT, and a view that admits by frequency.
//
// Both run in the simulator in place of the core, and differ only in their view.
// Around it they get what they need to be judged by the same checker: our wire
// format, our rate of draws, and a handshake before a drawn peer is returned.
// They gossip as BASALT does, by pulling and pushing unchecked lists.
package baseline

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// exchangeEvery gives three lists pulled and three pushed each second. With
	// the handshakes a node then sends about 15 KB/s, not counting the padding
	// of pulls, which BASALT would not have.
	exchangeEvery = time.Second / 3
	// A new node listens before it draws, and gossips faster meanwhile, for as
	// many replies as our catching up takes. It draws once it holds min-prefixes
	// prefixes, if its view has room, or else when recovery is due.
	minWarmUp     = 20 * time.Second
	maxWarmUp     = 55 * time.Second
	warmUpSpeedup = 5

	frequencySlots = 160
)

// view decides whom a node knows.
type view interface {
	// warm fetches the view into the processor's cache, ahead of many offers.
	warm()
	offer(prefix.Host)
	// draw appends count samples, or fewer.
	draw(drawn []prefix.Host, count int) []prefix.Host
	// partner returns a host to gossip with, which is zero while the view is empty.
	partner() prefix.Host
	// hosts returns the view itself, not a copy.
	hosts() []prefix.Host
}

// Node is a baseline sampler. Its methods mean what those of core.Core mean.
type Node struct {
	config  core.Config
	network *wire.Network
	random  *rand.Rand
	view    view

	started, nextExchange, nextDraw core.Instant
	warm                            bool

	// listAt is when the latest list came.
	listAt core.Instant

	pending [maxPending]handshake
	drawn   int
	served  served
	hosts   []prefix.Host
	tips    []byte
	buf     []byte
}

// Basalt is a setting of BASALT.
type Basalt struct {
	Slots   int
	Ranking Ranking
}

// NewBasalt starts BASALT at the best setting found; see journal/baselines.md.
func NewBasalt(config core.Config, now core.Instant) *Node {
	return Basalt{Slots: 4000, Ranking: ByPrefix}.New(config, now)
}

// New starts BASALT at this setting.
func (b Basalt) New(config core.Config, now core.Instant) *Node {
	random := rand.New(rand.NewChaCha8(config.Entropy))
	return newNode(config, now, random, newSlots(b.Slots, b.Ranking, random))
}

// NewFrequency starts a sampler whose view admits by frequency.
func NewFrequency(config core.Config, now core.Instant) *Node {
	random := rand.New(rand.NewChaCha8(config.Entropy))
	return newNode(config, now, random, &recent{random, make([]prefix.Host, 0, frequencySlots)})
}

func newNode(config core.Config, now core.Instant, random *rand.Rand, v view) *Node {
	n := &Node{config: config, network: wire.NewNetwork(config.Network), random: random, view: v, started: now, nextExchange: now}
	n.hear(config.Saved.Hosts...)
	n.hear(config.Seeds...)
	return n
}

func (n *Node) hear(hosts ...prefix.Host) {
	for _, h := range hosts {
		if h != n.config.Advertise && n.config.Rules.Admits(h) {
			n.view.offer(h)
		}
	}
}

// Receive takes one packet. A list counts whether or not it was asked for; our
// Push, which names only its sender, is no part of these protocols.
func (n *Node) Receive(now core.Instant, from, local prefix.Host, packet []byte, out core.Outbox) {
	var p wire.Packet
	if n.network.Parse(packet, &p) != nil {
		return
	}
	switch p.Kind {
	case wire.Ping:
		n.send(local, from, &wire.Packet{Kind: wire.Cookie, Nonce: p.Nonce, Host: from}, out)
	case wire.Challenge:
		n.answer(from, local, &p, out)
	case wire.Answer:
		n.verify(from, &p)
	case wire.Pull:
		n.sendView(local, from, p.Nonce, out)
	case wire.Peers:
		if n.listAt != now {
			n.listAt = now
			n.view.warm()
		}
		n.hosts = p.Tips.AppendHosts(n.hosts[:0])
		n.hear(n.hosts...)
		n.hear(from)
	case wire.Cookie, wire.Push:
	}
}

// Advance gossips and draws.
func (n *Node) Advance(now core.Instant, out core.Outbox) {
	// What a pause has made late is skipped.
	n.nextExchange, n.nextDraw = max(n.nextExchange, now-core.Step), max(n.nextDraw, now-core.Step)
	every := exchangeEvery
	if n.warm = n.warm || n.hasWarmedUp(now); !n.warm {
		every /= warmUpSpeedup
	}
	for ; n.nextExchange <= now; n.nextExchange += every {
		n.send(prefix.Host{}, n.view.partner(), &wire.Packet{Kind: wire.Pull}, out)
		n.sendView(prefix.Host{}, n.view.partner(), wire.Nonce{}, out)
	}
	if !n.warm {
		return
	}
	due := 0
	for ; n.nextDraw <= now; due++ {
		n.nextDraw += time.Second / time.Duration(cmp.Or(n.config.DrawsPerSecond, core.DefaultDraws))
	}
	n.hosts = n.view.draw(n.hosts[:0], due)
	for _, host := range n.hosts {
		n.challenge(now, host, out)
	}
	n.retry(now, out)
}

func (n *Node) hasWarmedUp(now core.Instant) bool {
	age := now - n.started
	if age < minWarmUp || age >= maxWarmUp {
		return age >= maxWarmUp
	}
	if age%time.Second >= core.Step {
		return false // counting once a second is enough
	}
	held := make(map[prefix.Key]bool)
	for _, h := range n.view.hosts() {
		held[n.config.Rules.Of(h)] = true
	}
	return len(held) >= min(n.config.MinPrefixes, len(n.view.hosts())/2)
}

// sendView sends as much of the view as fits in a packet, from a random place.
func (n *Node) sendView(from, to prefix.Host, nonce wire.Nonce, out core.Outbox) {
	n.hosts = n.hosts[:0]
	if all := n.view.hosts(); len(all) > 0 {
		first, count := n.random.IntN(len(all)), min(len(all), wire.MaxTips)
		n.hosts = append(n.hosts, all[first:min(first+count, len(all))]...)
		n.hosts = append(n.hosts, all[:count-len(n.hosts)]...)
	}
	n.tips = wire.AppendTips(n.tips[:0], n.hosts)
	n.send(from, to, &wire.Packet{Kind: wire.Peers, Nonce: nonce, Tips: n.tips}, out)
}

func (n *Node) send(from, to prefix.Host, p *wire.Packet, out core.Outbox) {
	if !to.IsZero() {
		n.buf = n.network.AppendMarshal(n.buf[:0], p)
		out.Send(from, to, n.buf)
	}
}

// Snapshot returns the view, for a restart to begin from.
func (n *Node) Snapshot() core.Snapshot { return core.Snapshot{Hosts: slices.Clone(n.view.hosts())} }
