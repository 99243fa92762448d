package presence

import (
	"time"

	"github.com/tessellate/peersample/internal/protocol/limit"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

const (
	// An unknown address is put to the vote every firstVotePeriod, and a known one every votePeriod.
	firstVotePeriod = time.Second
	votePeriod      = 4 * time.Second
	// A vote asks leastHolders to mostHolders. Attackers answer first, so it counts only those
	// whose challenge is older than voteAge, by when honest peers have answered too.
	leastHolders = 48
	mostHolders  = 160
	voteAge      = 1500 * time.Millisecond
	// leastVoters of them must be IPv4.
	leastVoters = 8
)

// vote learns the outside IPv4 address from the slot holders. Attackers want the
// node to sign for an address of theirs, so it takes two thirds of the IPv4 holders
// and a third of all, at a time when attackers can't be that many.
func (p *Presence) vote(fair bool) {
	now := p.x.Now()
	if !fair {
		p.fairSince = never
		return
	}
	p.fairSince = min(p.fairSince, now)
	if now < p.nextVote {
		return
	}
	p.nextVote = now + votePeriod
	if !p.hasVoted() {
		p.nextVote = now + firstVotePeriod
	}

	ballots, holders := p.collectBallots(make([]prefix.Host, 0, mostHolders))
	if holders < leastHolders || len(ballots) < leastVoters || 3*len(ballots) < holders {
		return
	}
	p.count(ballots, holders)
}

// count adopts the address that most of the ballots name, if there is one.
func (p *Presence) count(ballots []prefix.Host, holders int) {
	winner, agreed := elect(ballots, holders)
	p.scattered = prefix.Host{}
	if !agreed {
		p.scattered = winner
		for i := range ballots {
			ballots[i].Port = p.port
		}
		winner, agreed = elect(ballots, holders)
	}
	if agreed && winner != p.voted && p.x.Rules.Admits(winner) {
		p.adopt(winner)
	}
}

// adopt renews the node, unless the first vote only repeats what it has been announcing.
func (p *Presence) adopt(winner prefix.Host) {
	announced := p.isVouched(winner) || p.isTold()
	if !p.voted.IsZero() || !announced {
		p.Renew()
	}
	p.voted, p.disputed = winner, longAgo
}

// collectBallots appends where each IPv4 holder sees the node, and counts the holders of both families.
func (p *Presence) collectBallots(ballots []prefix.Host) (_ []prefix.Host, holders int) {
	for peer, contact := range p.view.Holders() {
		if peer.Challenged < p.fairSince || p.x.Now()-peer.Challenged < voteAge {
			continue
		}
		if peer.Host.Is4() {
			ballots = append(ballots, p.ballot(contact.Observed))
		}
		holders++
		if holders == mostHolders {
			break
		}
	}
	return ballots, holders
}

// ballot counts all the host's own addresses as one, or two uplinks would look like a NAT that scatters its packets.
func (p *Presence) ballot(observed prefix.Host) prefix.Host {
	if p.local(observed) != nil {
		return p.bound(ipv4)
	}
	return observed
}

// elect finds the only address that can have a majority, and reports whether it has enough of the ballots.
func elect(ballots []prefix.Host, holders int) (leader prefix.Host, agreed bool) {
	leader = limit.Leader(ballots, func(ballot prefix.Host) prefix.Host { return ballot })
	votes := 0
	for _, ballot := range ballots {
		if ballot == leader {
			votes++
		}
	}
	return leader, 3*votes >= 2*len(ballots) && 3*votes >= holders
}
