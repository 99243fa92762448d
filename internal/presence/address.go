package presence

import (
	"cmp"
	"time"

	"github.com/tessellate/peersample/internal/exchange"
	"github.com/tessellate/peersample/internal/prefix"
)

const (
	// An unknown address is put to the vote every second, and a known one every votePeriod.
	votePeriod = 4 * time.Second
	// A vote asks leastHolders to mostHolders. Attackers answer first, so it counts only those
	// whose challenge is older than voteAge, by when honest peers have answered too.
	leastHolders = 48
	mostHolders  = 160
	voteAge      = 1500 * time.Millisecond
	// leastVoters of them must be IPv4.
	leastVoters = 8
)

// address holds what the node knows of its own.
type address struct {
	// advertised is configured, voted is where most slot holders see the node, and
	// bound is the last local address that a peer confirmed.
	advertised, voted, bound prefix.Host
	// observed is where some holder of the last vote saw it, if most did not agree.
	observed prefix.Host
	// natted is set when voted is not a local address.
	natted bool
	// fairSince is the time from which draws have been fair enough for a vote.
	fairSince, nextVote time.Duration
}

// Owns reports whether h is the node's own address, given a packet's local address.
func (p *Presence) Owns(h, local prefix.Host) bool {
	return !h.IsZero() && (h == local || h == cmp.Or(p.advertised, p.voted))
}

// Is reports whether a host in a list is the node itself.
func (p *Presence) Is(h prefix.Host) bool { return h == p.voted || h == p.bound || h == p.advertised }

// Address returns the outside address, or zero if it is unknown.
func (p *Presence) Address() prefix.Host { return cmp.Or(p.advertised, p.voted, p.bound) }

// Observed returns where peers see the node's packets come from, or zero.
func (p *Presence) Observed() prefix.Host { return cmp.Or(p.observed, p.voted, p.bound) }

// Rewritten reports whether the node's packets do not come from one address of its own.
func (p *Presence) Rewritten() bool {
	return !p.observed.IsZero() || p.advertised.Is4() && !p.voted.IsZero() && p.voted != p.advertised
}

// SetAdvertised replaces the configured address. Zero means that it is learned.
func (p *Presence) SetAdvertised(h prefix.Host) {
	if h != p.advertised {
		p.advertised = h
		p.moved()
	}
}

func (p *Presence) seenAtOwn(peer exchange.Contact) bool {
	return peer.Direct || p.Owns(peer.Observed, prefix.Host{})
}

func (p *Presence) noteReply(peer exchange.Contact) {
	if peer.Direct {
		p.bound = peer.Observed
	}
	p.noteFirstReply(peer.Direct)
}

// vote learns the outside IPv4 address from the slot holders. Attackers want the
// node to sign for an address of theirs, so it takes two thirds of the IPv4 holders
// and a third of all, at a time when attackers can't be that many.
func (p *Presence) vote(fair bool) {
	now := p.x.Now()
	if p.fairSince = min(p.fairSince, now); !fair {
		p.fairSince = never
	}
	if now < p.nextVote || !fair {
		return
	}
	if p.nextVote = now + time.Second; !p.voted.IsZero() || p.Rewritten() {
		p.nextVote = now + votePeriod
	}
	leader, holders, voters, votes := p.tally()
	switch {
	case holders < leastHolders || voters < leastVoters || 3*voters < holders:
	case 3*votes < 2*voters || 3*votes < holders:
		p.observed = leader.Observed
	case leader.Observed == p.voted:
		p.observed = prefix.Host{}
	case p.x.Rules.Admits(leader.Observed):
		if !p.voted.IsZero() {
			p.moved()
		} else if !leader.Direct && p.advertised.IsZero() {
			p.Renew()
		}
		p.voted, p.observed, p.natted = leader.Observed, prefix.Host{}, !leader.Direct
	}
}

// tally finds the only address that can have a majority, by Boyer and Moore's vote, and counts its votes.
func (p *Presence) tally() (leader exchange.Contact, holders, voters, votes int) {
	ballots := make([]exchange.Contact, 0, mostHolders)
	for peer, contact := range p.view.Holders() {
		if peer.Challenged < p.fairSince || p.x.Now()-peer.Challenged < voteAge {
			continue
		}
		if holders++; peer.Host.Is4() {
			ballots = append(ballots, contact)
		}
		if holders == mostHolders {
			break
		}
	}
	margin := 0
	for _, ballot := range ballots {
		switch {
		case margin == 0:
			leader, margin = ballot, 1
		case ballot.Observed == leader.Observed:
			margin++
		default:
			margin--
		}
	}
	for _, ballot := range ballots {
		if ballot.Observed == leader.Observed {
			votes++
		}
	}
	return leader, holders, len(ballots), votes
}
