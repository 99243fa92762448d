package core

import (
	"cmp"
	"math/rand/v2"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/freeze"
	"github.com/tessellate/peersample/internal/node/protocol/keyring"
	"github.com/tessellate/peersample/internal/node/protocol/learn"
	"github.com/tessellate/peersample/internal/node/protocol/limit"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/neighbours"
	"github.com/tessellate/peersample/internal/node/protocol/poll"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/presence"
	"github.com/tessellate/peersample/internal/node/protocol/quota"
	"github.com/tessellate/peersample/internal/node/protocol/reach"
	"github.com/tessellate/peersample/internal/node/protocol/spread"
	"github.com/tessellate/peersample/internal/node/protocol/view"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// Core is one node. It only wires its parts together, and each owns its state.
type Core struct {
	x      *exchange.Exchange
	memory *memory.Memory
	gate   *reach.Gate
	view   *view.View
	self   *presence.Presence
	learn  *learn.Learner
	spread *spread.Spreader
	freeze *freeze.Watch
	// polls and neighbours are nil until they are used.
	polls      *poll.Core
	neighbours *neighbours.Set
	// winners are the hosts that won the latest draws.
	winners limit.Ring[prefix.Host]
	past    past
	// askers have been sent votes, and are yet to be noted as contacts.
	askers []prefix.Host

	// routes are the address families that the host can send to, whichever counts.
	routes prefix.Family
	// barred says that the node has no floor in its unit.
	barred bool
	// disowned counts the challenges for an address that is not the node's.
	disowned uint64

	secrets  secrets
	observer Observer
	// Proofs from before validFrom are void, since the machine has been frozen.
	validFrom Instant
	// serving is what Serving said at the last step, and changed since when.
	serving bool
	changed Instant
	// The timers last ran at asked, and next do at repliesDue or later.
	asked, repliesDue Instant
	// lossyUntil is lossyTime after the last step with many repeats, and crampedUntil after the last during a proof.
	lossyUntil, crampedUntil Instant
	// relearnAt is the soonest that the memory may be set aside for its many dead, and uncoverAt for what they may hide.
	relearnAt, uncoverAt Instant
}

// New returns a node that has yet to send its first packet.
func New(cfg Config, now Instant) *Core {
	c := &Core{observer: cfg.Observer, changed: now, asked: now, repliesDue: now, lossyUntil: now, crampedUntil: now}
	c.winners = limit.NewRing[prefix.Host](keptWinners)
	cfg.Rules.Cap = cmp.Or(cfg.Rules.Cap, quota.Cap(float64(cfg.MinPrefixes)))
	c.secrets.source.Seed(cfg.Entropy)
	random := rand.New(&c.secrets)
	c.x = exchange.New(exchange.Config{
		Network: cfg.Network, Scheme: cfg.Scheme, Signer: cfg.Signer, KeySeed: cfg.KeySeed, Rules: cfg.Rules,
		ServicePort: cfg.ServicePort, ServiceKey: cfg.ServiceKey, WallClock: cfg.WallClock,
		Called:  func(h prefix.Host) { c.self.NoteCall(h) },
		Replied: func(h prefix.Host) { c.self.NoteCaller(h) },
		Met:     func(h prefix.Host) wire.Flags { return c.self.MetFlags(h) },
		Settled: c.noteSettled,
	}, random, now)
	c.SetFamilies(cfg.Families)
	c.memory = memory.New(memory.Capacity, random)
	c.x.KeepKeys(keyring.New(c.memory, random))
	floors := Floors{All: cfg.MinPrefixes}
	c.past = past{met: float64(cfg.Saved.Met), replied: now}
	c.gate = reach.NewGate(now, reach.NewSize(floors, cmp.Or(cfg.MinReach, DefaultMinReach), cfg.Saved.Usual, cfg.Downtime))
	c.gate.Size.SetUnit(cfg.Rules.Unit)
	c.SetWallClock(cfg.WallClock)
	c.useMap()
	c.view = view.New(c.x, c.memory, c.gate, min(max(cfg.DrawsPerSecond, DefaultDraws), FastestDraws), view.Hooks{
		Flags:  func() wire.Flags { return c.self.ChallengeFlags() },
		Drawn:  c.drawn,
		Missed: c.missed,
		Silent: func(h prefix.Host, keepProven bool) { c.learn.Silent(h, keepProven) },

		LinkStrained:  func() bool { return c.polls != nil && c.polls.LinkStrained() },
		VotesLackRoom: func() bool { return c.polls != nil && c.polls.VotesLackRoom() },
		Latecomer:     func() bool { return c.learn.Latecomer() },
		Witnessed:     func() Instant { return c.freeze.Covered() },
	})
	c.self = presence.New(c.x, c.view, presence.Config{
		Advertise: cfg.Advertise, Port: cfg.Port, Knock: cfg.Knock, OnePort: cfg.OnePort,
	})
	if c.startLearning(cfg.Saved.Hosts, cfg.Seeds); cfg.Downtime > 0 && cfg.Downtime < longAbsence {
		c.learn.TrustDisk()
	}
	c.spread = spread.New(c.x, cfg.Files)
	c.keepFormer(cfg.Saved.Hosts)
	c.freeze, c.validFrom = freeze.New(c.x, func() { c.voidProofs(cfg.Paused) }), now
	return c
}

// Advance does what is due. Call it after each batch of packets, and at least
// once every Pause.
func (c *Core) Advance(now Instant, out Outbox) {
	c.x.Begin(now, out)
	c.noteAskers()
	challenges := c.x.Counters.Challenges
	c.x.SetVotes(c.polls != nil || c.NetworkVotes())
	if now < c.repliesDue {
		// The answers so far wait too. Attackers' come first, and would be seated before the gate had judged their draws.
		c.gate.Awake(now)
		c.x.AnswerAll()
		return
	}
	c.asked = now
	c.x.Advance(!c.gate.Open() || c.freeze.Checking())
	c.noteRepeats(c.x.Counters.Challenges - challenges)
	c.freeze.Advance(c.memory.Population() >= reach.FloorShare*c.gate.Size.Required())

	wasCutOff := c.gate.CutOff()
	stock := c.view.Stock()
	if c.freeze.Checking() || c.learn.Awaited().Lists {
		stock.From = now // a first view's draws may be from before a freeze, or miss what lists will bring
	}
	if begins, proofFrom := c.gate.Advance(now, c.memory.Population(), c.x.Slow(), stock); begins {
		c.view.Begin(proofFrom)
	}
	if wasCutOff && !c.gate.CutOff() {
		// The other side of a split has forgotten the node.
		c.self.Renew()
	}
	if serving := c.Serving(now); serving != c.serving {
		c.serving, c.changed = serving, now
	}
	c.notePast()
	c.shedDead(now)
	c.noteDoubt(now)
	c.seekFile(now)

	required, met := c.gate.Size.Required(), c.gate.Open()
	c.learn.Advance(learn.Need{Prefixes: required, Answering: c.gate.Meter.Share(), Met: met, Hopeful: c.gate.Hopeful(), Close: c.gate.Close(), Sized: c.gate.Size.Stated() > 0, Serving: c.gate.Serving(now), Choked: c.gate.Choked(), Emptied: c.view.Outcomes().Full >= leastHidden})
	c.view.Await(c.learn.Awaited())
	// A network that has many nodes behind forwarded ports can't meet its floor
	// until they know their addresses, so half of it must do for that vote.
	fair := met || c.gate.Meter.Live() > required/2
	c.self.Advance(c.memory.Len(), required, fair)
	if met {
		c.self.ForgetWithdrawn()
	}
	c.view.Advance()
	if c.neighbours != nil {
		c.neighbours.Advance(c.serving, c.Uncounted(now)-freeze.Unseen)
	}
}

func (c *Core) drawn(began Instant, r *exchange.Reply) {
	c.freeze.Drawn(r)
	c.spread.Drawn(r)
	c.learn.Drawn(r.Contact)
	c.lendDraw(r)
	c.self.Greet(r.Contact, r.Flags&wire.Wanted != 0)
	if c.observer != nil {
		c.observer.Drawn(began, r.Host, c.memory.Population(), c.memory.CappedAS(r.Host) != 0)
	}
}

func (c *Core) missed(began Instant, host prefix.Host) {
	c.learn.Missed(host)
	if c.observer != nil {
		c.observer.Missed(began, host)
	}
}

func (c *Core) appeared(host prefix.Host) {
	if c.observer != nil {
		c.observer.Appeared(c.x.Now(), host)
	}
}

// Sample deals a round into buf, or refuses with a *Refusal. It never waits.
func (c *Core) Sample(now Instant, req Request, buf []*Peer) (Round, error) {
	c.expire(now, req.Needed)
	tooSlow := c.proven(now) && req.Pace > 0 && req.Pace < c.leastPace()
	partial := req.AllowPartial && !c.Doubting() && (c.cutOff() || tooSlow)
	if tooSlow && !partial {
		c.x.Counters.Refusals++
		return Round{}, c.tooSlow()
	}
	if !c.proven(now) && !partial {
		c.view.NoteAsked(now, req.Count)
		c.x.Counters.Refusals++
		return Round{}, c.refusal(now)
	}
	if partial {
		c.view.WantPartial(now)
	}
	if c.view.Keys(now, MinPeers) < MinPeers {
		c.x.Counters.Refusals++
		return Round{}, &Refusal{Reason: ErrTooFewPeers, Have: c.verified(now), Need: MinPeers}
	}
	need := max(MinPeers, req.MinDistinct)
	dealt := c.view.Deal(now, req.Client, req.Count, need, buf)
	if dealt.Peers == nil {
		c.x.Counters.Refusals++
		return Round{}, &Refusal{Reason: ErrTooFewPeers, Have: dealt.Distinct, Need: need}
	}
	c.view.NoteAsked(now, dealt.Distinct)
	if c.view.Uneven(now, &dealt, cmp.Or(req.Pace, UsualPace)) && !partial {
		if partial = req.AllowPartial; !partial {
			c.x.Counters.Refusals++
			return Round{}, c.tooSlow()
		}
	}
	c.x.Counters.Samples += uint64(len(dealt.Peers))
	c.x.Counters.TooSoon += uint64(dealt.TooSoon)
	return Round{Peers: dealt.Peers, Distinct: dealt.Distinct, TooSoon: dealt.TooSoon, Reach: c.gate.Reach(), Partial: partial}, nil
}

// Serving reports whether Sample would deal a round.
func (c *Core) Serving(now Instant) bool {
	return c.proven(now) && c.verified(now) == MinPeers
}

// proven reports whether rounds would be fair: enough prefixes are live, and the view rests on enough draws.
func (c *Core) proven(now Instant) bool {
	return !c.barred && c.gate.Serving(now) && c.view.Ready() && !c.Doubting()
}

// verified counts the view's peers up to MinPeers. A node that answers in two prefixes is one peer.
func (c *Core) verified(now Instant) int {
	return min(c.view.Distinct(now, MinPeers), c.view.Keys(now, MinPeers))
}
