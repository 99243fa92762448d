package presence

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// A contact can hold its hole open unseen until the node has forgotten it, and then pass for a stranger. So a
// node that is old enough to forget picks callers of its own. It summons them from a passing port, which opens
// no hole at its address, and counts who comes. That bears only on the verdict.

const (
	// With 15% of attackers and 20% of contacts, a closed port passes one summons of summonsPeers in 40,000.
	summonsPeers = 32
	// A summons is repeated after summonsRetry while the address is in doubt, and else after probePeriod.
	summonsRetry = 30 * time.Second
)

// Summon begins to ask peers, from a passing port, to ping the node at an address. It must not block,
// and calls NoteSummoned when they have had time to.
type Summon func(peers []prefix.Host, at prefix.Host)

// summons is the latest one.
type summons struct {
	send    Summon
	anyHost func() prefix.Host
	sighting
	// came says for each peer whether it has come.
	came map[prefix.Host]bool
}

// canSummon leaves out a small network, where most peers are contacts and get in anyway.
func (p *Presence) canSummon(h prefix.Host) bool {
	return p.summons.send != nil && h.Is4() && p.remembered >= smallNetwork && p.x.Now() >= p.started+contactPeriod/2
}

// isDoubted reports whether the strangers at an address that packets leave by may all be liars.
func (p *Presence) isDoubted(h prefix.Host) bool { return p.canSummon(h) && p.door(h).doubted }

// summon begins a summons when one is due.
func (p *Presence) summon() {
	now, s, h := p.x.Now(), &p.summons, p.source(ipv4)
	if h.IsZero() || !p.canSummon(h) || !p.hasHadStranger(h) {
		return
	}
	if now < s.at+summonsRetry || now < s.at+probePeriod && !p.isDoubted(h) {
		return
	}
	s.sighting, s.came = sighting{h, now}, map[prefix.Host]bool{}
	// Most of the memory may be of IPv6.
	var peers []prefix.Host
	for tries := 0; tries < 32*summonsPeers && len(peers) < summonsPeers; tries++ {
		if peer := s.anyHost(); peer.Is4() && !slices.Contains(peers, peer) {
			peers, s.came[peer] = append(peers, peer), false
		}
	}
	s.send(peers, h)
}

// notePing allows for a peer's own router, which may change its port.
func (s *summons) notePing(from prefix.Host) {
	for peer := range s.came {
		if sameIP(peer, from) {
			s.came[peer] = true
		}
	}
}

// NoteSummoned takes the peers that have replied to the passing port, and so were asked.
func (p *Presence) NoteSummoned(asked []prefix.Host) {
	s, came := &p.summons, 0
	for _, peer := range asked {
		if s.came[peer] {
			came++
		}
	}
	switch d := p.door(s.host); {
	case s.came == nil || len(asked) < summonsPeers/4:
	case 3*came > 2*len(asked):
		d.doubted = false
	case 2*came < len(asked):
		d.doubted = true
	}
	s.came = nil
}
