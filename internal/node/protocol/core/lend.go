package core

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/poll"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/seal"
	"github.com/tessellate/peersample/internal/node/protocol/view"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// This file has all that polls borrow from the sampler.

// PollPeer returns what a poll needs of a peer of the round that was just dealt.
func (c *Core) PollPeer(peer *Peer) poll.Peer {
	if peer.Session == nil {
		peer.Session = new(seal.Session)
	}
	return poll.Peer{Host: peer.Host, Key: peer.Key, Cookie: peer.Cookie, Session: peer.Session}
}

// Discount says that a client has missed or given up so many of the distinct peers that it was dealt.
// They no longer count toward the rest of its other seats. No seat comes again sooner for it.
func (c *Core) Discount(client *Client, samples int) { c.view.Discount(client, samples) }

// Kin is all the clients of one caller, which are dealt different seats. The zero value is ready for use with one Core.
type Kin = view.Kin

// Retire says that a client will ask for no more samples.
func (c *Core) Retire(client *Client) { c.view.Retire(client) }

// NewPolls returns the core of the node's polls, which must be used under the same lock as this one. Call it once.
func (c *Core) NewPolls(now Instant, out poll.Outbox) *poll.Core {
	c.polls = poll.New(poll.Config{
		Network: c.x.Network, Sealer: c.x.NewSealer(), Random: c.x.Random, Sampler: c, Outbox: out,
		Witnesses: (&witnesses{core: c}).pick,
		Sent:      func() (packets, bytes uint64) { return c.x.Counters.Sent, c.x.Counters.SentBytes },
		Ping: func(now Instant, to prefix.Host, patience time.Duration, answered func(time.Duration)) {
			c.x.Begin(now, out)
			c.pingWinner(to, patience, answered)
		},
	}, now)
	c.x.Link = c.polls
	return c.polls
}

// pingWinner times a round trip. The flag keeps the peer from taking it for a ping that it has asked for.
func (c *Core) pingWinner(to prefix.Host, patience time.Duration, answered func(time.Duration)) {
	c.x.Ask(exchange.Request{Kind: wire.Ping, To: to, Flags: wire.Seat, Tries: exchange.Once, Aside: true, Patience: patience, Done: func(r *exchange.Reply) {
		if r != nil {
			answered(r.Took)
		}
	}})
}

// keptWinners are the draws of six seconds, at the usual rate.
const keptWinners = 128

// witnesses picks the peers by which polls judge the node's link and how often voters ask. They come from the seats, of
// which a peer gets no more by timing its answers. Attackers who answer in bunches can be most of the latest winners.
type witnesses struct {
	core *Core
	// fair is the last pick that was made while the node served.
	fair []prefix.Host
}

// pick returns so many, or none. The seats of a node that refuses may be few or unfair, so it keeps to its last fair pick.
func (w *witnesses) pick(count int) []prefix.Host {
	if !w.core.serving && len(w.fair) == count {
		return w.fair
	}
	picked := make([]prefix.Host, count)
	for i := range picked {
		holder, seated := w.core.view.RandomHolder()
		if !seated {
			return nil
		}
		picked[i] = holder.Host
	}
	if w.core.serving {
		w.fair = picked
	}
	return picked
}

// KeepCookie replaces the cookie that PollPeer gives for a peer.
func (c *Core) KeepCookie(peer prefix.Host, cookie uint64) { c.view.KeepCookie(peer, cookie) }

// Vet judges a query that came from one address and arrived at a local one.
func (c *Core) Vet(from, local prefix.Host, query *wire.PollPacket) poll.Source {
	// A node that has restarted behind a NAT must vote before it has learned its outside
	// address. Its callers verified that address for its key in its last run.
	unknown := query.Target.Is4() && !c.self.Address().Is4()
	// A ticket is used only with a peer that has just answered for its target.
	source := poll.Source{
		Admitted:     c.x.Rules.Admits(from),
		Proven:       c.x.Proves(query.Cookie, from),
		Misaddressed: query.Kind.HasShare() && !unknown && !c.self.VotesAt(query.Target, local),
	}
	if source.Admitted {
		if c.askers = append(c.askers, from); len(c.askers) == mostAskers || !source.Proven {
			c.noteAskers()
		}
	}
	if source.Proven {
		source.Prefix = c.x.Rules.Of(from)
	} else {
		source.Cookie = c.x.CookieFor(from)
	}
	return source
}

// mostAskers are a rest's worth at the mean voter, with room to spare.
const mostAskers = 128

// noteAskers comes before the sampler can take one for a stranger. It costs a tenth as much then, with the tables in the cache.
func (c *Core) noteAskers() {
	for _, asker := range c.askers {
		c.x.NoteReply(asker)
	}
	c.askers = c.askers[:0]
}

// SetAnswering says until when the application answers polls.
func (c *Core) SetAnswering(until Instant) { c.self.SetAnswering(until) }

// SetNetworkVotes says whether the network votes by polls.
func (c *Core) SetNetworkVotes(votes bool) { c.self.SetNetworkVotes(votes) }

// NetworkVotes returns what SetNetworkVotes said.
func (c *Core) NetworkVotes() bool { return c.self.Standing().NetworkVotes }

// SetStandby sets whether the node is on standby even while it answers. At until
// that becomes the opposite, or never if that is zero.
func (c *Core) SetStandby(standby bool, until Instant) { c.self.SetStandby(standby, until) }

// lendDraw tells of a draw's winner.
func (c *Core) lendDraw(r *exchange.Reply) {
	// At a launch most applications wait for their nodes to serve, so a proof's draws say nothing of the samples.
	if c.serving {
		c.self.NoteDraw(r.Flags)
	}
	c.winners.Add(r.Host)
	c.past.won++
}
