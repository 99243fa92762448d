package presence

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/limit"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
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
	// A winner needs one in quickPart of all those holders, or one in pooledPart of pooledHolders.
	// Attackers in an eighth of the draws are over four standard deviations short of the first, and nine of the second.
	quickPart, pooledPart = 3, 5
	pooledHolders         = 1600
	// A draw holds its slot poolAge after its challenge, and is pooled then.
	poolAge = 10 * time.Second
)

// pool gathers the ballots of successive holders, where too few are IPv4 for a quick vote.
type pool struct {
	// tooFew says that this is so.
	tooFew bool
	// pooled has the latest ballots, and a zero for each holder of IPv6. They were challenged before next.
	pooled []prefix.Host
	next   time.Duration
}

// vote learns the outside IPv4 address from the slot holders. Attackers want the
// node to sign for an address of theirs, so it takes two thirds of the IPv4 holders
// and more of all than attackers can be.
func (p *Presence) vote(fair bool) {
	now := p.x.Now()
	if !fair {
		p.fairSince, p.pool = never, pool{}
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

	all := p.appendBallots(make([]prefix.Host, 0, mostHolders), p.fairSince, now-voteAge)
	holders := len(all)
	if holders < leastHolders {
		return
	}
	if ballots := slices.DeleteFunc(all, prefix.Host.IsZero); len(ballots) >= leastVoters && quickPart*len(ballots) >= holders {
		p.pool = pool{}
		p.count(ballots, float64(holders)/quickPart)
		return
	}
	p.pooled = p.appendBallots(p.pooled, max(p.fairSince, p.next), now-poolAge)
	p.pool = pool{true, p.pooled[max(0, len(p.pooled)-pooledHolders):], now - poolAge + 1}
	if ballots := slices.DeleteFunc(slices.Clone(p.pooled), prefix.Host.IsZero); pooledPart*len(ballots) >= pooledHolders {
		p.count(ballots, pooledHolders/pooledPart)
	}
}

// count adopts the address that most of the ballots name, if at least so many do.
func (p *Presence) count(ballots []prefix.Host, least float64) {
	winner, agreed := elect(ballots, least)
	p.scattered = prefix.Host{}
	if !agreed {
		p.scattered = winner
		for i := range ballots {
			ballots[i].Port = p.port
		}
		winner, agreed = elect(ballots, least)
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

// appendBallots appends where the holders that were challenged in a span see the node, or zero for those of IPv6.
func (p *Presence) appendBallots(ballots []prefix.Host, from, to time.Duration) []prefix.Host {
	most := len(ballots) + mostHolders
	for peer, contact := range p.view.Holders() {
		if peer.Challenged < from || peer.Challenged > to {
			continue
		}
		var ballot prefix.Host
		if peer.Host.Is4() {
			ballot = p.ballot(contact.Observed)
		}
		if ballots = append(ballots, ballot); len(ballots) == most {
			break
		}
	}
	return ballots
}

// ballot counts all the host's own addresses as one, or two uplinks would look like a NAT that scatters its packets.
func (p *Presence) ballot(observed prefix.Host) prefix.Host {
	if p.local(observed) != nil {
		return p.bound(ipv4)
	}
	return observed
}

// elect finds the only address that can have a majority, and reports whether it has enough of the ballots.
func elect(ballots []prefix.Host, least float64) (leader prefix.Host, agreed bool) {
	leader = limit.Leader(ballots, func(ballot prefix.Host) prefix.Host { return ballot })
	votes := 0
	for _, ballot := range ballots {
		if ballot == leader {
			votes++
		}
	}
	return leader, 3*votes >= 2*len(ballots) && float64(votes) >= least
}
