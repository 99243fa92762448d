package presence

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// A node behind a NAT signs for no address until it has voted, and the holders' vote needs half of
// the required prefixes to sign. Where most nodes are behind NATs, each would wait for the others,
// at a launch or once their routers have new addresses.
//
// So a node that has waited for long canvasses. It has itself remembered where peers see it, which
// needs no signature, and takes ballots from replies to pings, which need none either. Attackers
// choose much of whom it hears from, so each prefix has one ballot, and the vote needs those of half
// the required prefixes. In a large network a secret random part of the prefixes stands for all.

const (
	// canvassAfter is longer than a node takes to vote in a network that serves.
	canvassAfter = 10 * time.Second
	// The part is of wantedWitnesses in the required prefixes. Attackers then have about 18
	// of the 48 ballots that can win, and would get those once in a hundred million times.
	wantedWitnesses = 144
	// mostWitnesses leaves room for the silent prefixes of a memory that is three quarters dead.
	mostWitnesses = 5 * wantedWitnesses
	// A prefix is asked again after askAgain, and its ballot counts for ballotTime.
	askAgain   = 15 * time.Second
	ballotTime = time.Minute
)

// canvass holds the ballots of a node that can't have the holders' vote.
type canvass struct {
	// required is the number of prefixes that it requires.
	required float64
	// secret picks the part. It is drawn when a canvass begins, and witnesses is nil until then.
	secret    keyed.Hash
	witnesses []witness
}

// witness is a prefix that has been asked. Its ballot is where it last saw the node, if anywhere.
type witness struct {
	prefix prefix.Key
	asked  time.Duration
	ballot sighting
}

// Canvassing reports whether the node wants to be told, by WantsWitness, of the hosts that it remembers.
func (p *Presence) Canvassing(required float64) bool {
	c := &p.canvass
	if !p.waitsForVote() {
		c.witnesses = nil
		return false
	}
	if c.witnesses == nil {
		c.secret, c.witnesses = keyed.New(p.x.Random), []witness{}
		p.Renew()
	}
	c.required = required
	c.witnesses = slices.DeleteFunc(c.witnesses, func(w witness) bool {
		return p.x.Now() >= max(w.asked+askAgain, w.ballot.at+ballotTime)
	})
	var ballots []prefix.Host
	for _, w := range c.witnesses {
		if !w.ballot.host.IsZero() {
			ballots = append(ballots, w.ballot.host)
		}
	}
	if 2*float64(len(ballots)) >= min(required, wantedWitnesses) {
		p.count(ballots, 0)
	}
	return true
}

// waitsForVote reports whether peers see the node at an address that no vote has given it, and the holders have long been unable to vote.
func (p *Presence) waitsForVote() bool {
	now := p.x.Now()
	// In a private network, one liar can name a home's inside address.
	bound := p.bound(ipv4)
	return now-p.couldVote >= canvassAfter && now-p.disputed < ballotTime && !p.isTold() && (bound.IsZero() || bound.Scope() == prefix.Private)
}

// WantsWitness reports whether to ping a host, so that Greet hears where it sees the node.
func (p *Presence) WantsWitness(host prefix.Host) bool {
	w := p.witness(host)
	if w == nil || p.x.Now() < max(w.asked, w.ballot.at)+askAgain {
		return false
	}
	w.asked = p.x.Now()
	return true
}

// witness returns the entry of a host's prefix, or nil if that has no say.
func (p *Presence) witness(host prefix.Host) *witness {
	c, key := &p.canvass, p.x.Rules.Of(host)
	if c.witnesses == nil || !host.Is4() || keyed.Below(c.secret.Sum(uint64(key), 0, 0), int(c.required)) >= wantedWitnesses {
		return nil
	}
	if i := slices.IndexFunc(c.witnesses, func(w witness) bool { return w.prefix == key }); i >= 0 {
		return &c.witnesses[i]
	}
	if len(c.witnesses) == mostWitnesses {
		return nil
	}
	c.witnesses = append(c.witnesses, witness{prefix: key, asked: longAgo, ballot: sighting{at: longAgo}})
	return &c.witnesses[len(c.witnesses)-1]
}

func (p *Presence) noteWitness(peer exchange.Contact) {
	if w := p.witness(peer.Host); w != nil {
		w.ballot = sighting{peer.Observed, p.x.Now()}
	}
}
