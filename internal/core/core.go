package core

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/tessellate/peersample/internal/pool"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/reach"
	"github.com/tessellate/peersample/internal/view"
	"github.com/tessellate/peersample/internal/wire"
)

// Core is one node. Each embedded part has a file of its own.
type Core struct {
	cfg     Config
	network *wire.Network
	random  *rand.Rand
	// now and out belong to the call in progress.
	now Instant
	out Outbox
	// advanced is the time of the last Advance, and ticked that of the last tick.
	advanced, ticked Instant
	counters         Counters

	pool  *pool.Pool
	view  *view.View
	reach *reach.Meter

	requests []request
	// lateness is the share of recent replies that came after the first wait.
	lateness float64
	// strainEnds is when an overflow of the socket is forgotten.
	strainEnds Instant
	responder
	answerer
	verifier
	drawer
	gossiper
	lister
	reader
	auditor
	crawler
	seeder
	jury
	readiness
	census
	presence
	echoes echoes

	// Scratch space, so that handling a packet allocates nothing.
	incoming wire.Packet
	buffer   []byte
}

// New returns a node that has yet to send its first packet.
func New(cfg Config, now Instant) *Core {
	if cfg.DrawsPerSecond == 0 {
		cfg.DrawsPerSecond = DefaultDraws
	}
	if cfg.MinReach == 0 {
		cfg.MinReach = DefaultMinReach
	}
	cfg.Downtime += cfg.Saved.Age
	random := rand.New(rand.NewChaCha8(cfg.Entropy))
	c := &Core{
		cfg:        cfg,
		network:    wire.NewNetwork(cfg.Network),
		random:     random,
		now:        now,
		advanced:   now,
		ticked:     now,
		strainEnds: now,
		pool:       pool.New(pool.Capacity, random),
		reach:      reach.New(now, cfg.MinPrefixes, cfg.MinReach, cfg.Saved.Usual, cfg.Downtime),
		buffer:     make([]byte, 0, wire.MaxPacket),
	}
	c.SetFamilies(cfg.Families)
	c.initResponder()
	c.initDrawer()
	c.initGossiper()
	c.restore(cfg.Saved)
	c.SetSeeds(now, cfg.Seeds, cfg.SeedsPending)
	c.initPresence()
	c.rejoin()
	c.cfg.Saved, c.cfg.Seeds, c.cfg.Entropy = Snapshot{}, nil, [32]byte{}
	return c
}

// Receive handles a packet that arrived at the local address.
func (c *Core) Receive(now Instant, from, local prefix.Host, packet []byte, out Outbox) {
	c.now, c.out = now, out
	c.counters.Received++
	c.counters.ReceivedBytes += uint64(len(packet))
	p := &c.incoming
	if err := c.network.Parse(packet, p); err != nil {
		if errors.Is(err, wire.ErrOtherNetwork) {
			c.counters.OtherNetwork++
		} else {
			c.counters.Malformed++
		}
		return
	}
	if !c.admits(from) {
		c.counters.Inadmissible++
		return
	}
	switch p.Kind {
	case wire.Ping:
		c.onPing(from, local, p)
	case wire.Challenge:
		c.onChallenge(from, local, p)
	case wire.Pull:
		c.onPull(from, local, p)
	case wire.Push:
		c.onPush(from, p)
	case wire.Cookie, wire.Answer, wire.Peers:
		c.onReply(from, local, p)
	}
}

// Advance does what is due. Call it after each batch of packets, and at least
// once every Step.
func (c *Core) Advance(now Instant, out Outbox) {
	c.now, c.out = now, out
	if gap := now - c.advanced; gap > longStall {
		c.wake(gap)
	}
	c.advanced = now
	c.answerChallenges()
	c.verifyAnswers()
	c.retryRequests()
	if now-c.ticked >= time.Second {
		c.ticked = max(c.ticked+time.Second, now-Step)
		c.tick()
	}
	if c.askSeeds(); c.hushed() {
		return
	}
	c.advanceCrawl()
	c.reviewReadiness()
	c.advanceSlots()
}

// tick does the work of each second.
func (c *Core) tick() {
	c.reviewProbation()
	c.measure()
	c.paceDraws()
	c.takeCensus()
	c.gossip()
	c.glean()
	c.followWarning()
	c.reviewCallers()
	c.passTurns()
	c.fadeDin()
	c.recallLost()
	c.reviewAddress()
}

// SetFamilies changes the address families that the node can send to, as when
// an interface comes up after the start. Zero means both.
func (c *Core) SetFamilies(families prefix.Family) {
	c.cfg.Families = cmp.Or(families, prefix.IPv4|prefix.IPv6)
	for i := range c.seeds {
		if s := &c.seeds[i]; s.state == SeedNotAdmitted && c.admits(s.host) {
			s.state = SeedSilent
		}
	}
}

// admits reports whether the node may contact h and pass it on.
func (c *Core) admits(h prefix.Host) bool {
	if c.cfg.Rules.Admits(h) {
		return h.Family()&c.cfg.Families != 0
	}
	if h.Scope() == prefix.Private {
		c.counters.PrivateAddresses++
	}
	return false
}

func (c *Core) send(local, to prefix.Host, p *wire.Packet) {
	c.buffer = c.network.AppendMarshal(c.buffer[:0], p)
	c.counters.Sent++
	c.counters.SentBytes += uint64(len(c.buffer))
	c.out.Send(local, to, c.buffer)
}

// call sends a packet that is not a reply.
func (c *Core) call(to prefix.Host, p *wire.Packet) {
	c.noteContact(to)
	c.send(prefix.Host{}, to, p)
}
