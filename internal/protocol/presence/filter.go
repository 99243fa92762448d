package presence

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// A router that filters only by IP address lets a contact's knock in at a closed port. So before a knock
// counts as proof, the node has knocks tried at a passing port, which nobody has forwarded.

const (
	// probePeers are so many that attackers are seldom all of either half.
	probePeers  = 8
	probePeriod = 5 * time.Minute
	// A node has drawn that many by fewProbePeersAfter, if there are any more to draw.
	fewProbePeersAfter = 10 * time.Second
)

// Probe begins to find out whether a passing port lets in the knocks of the peers that it has called, and not
// those of the others. It must not block, and calls NoteProbe if any has replied.
type Probe func(peers []prefix.Host)

// filter is what the probes of one family have shown.
type filter struct {
	// probed is the outside address at the last one, and cleared that at which knocks are proof.
	probed  sighting
	cleared prefix.Host
}

// needsProbe leaves out a host's own IPv4 address, which has no home router before it.
func (p *Presence) needsProbe(h prefix.Host) bool {
	return p.probe != nil && (!h.Is4() || p.local(h) == nil)
}

// knocksProve reports whether a knock shows that an address is open. A host's IPv6 addresses share their router.
func (p *Presence) knocksProve(h prefix.Host) bool {
	cleared := p.filters[familyOf(h)].cleared
	return !p.needsProbe(h) || sameIP(cleared, h) || !h.Is4() && !cleared.IsZero()
}

// probeFilter begins a probe when one is due. A peer has just seen the node at an address.
func (p *Presence) probeFilter(seen prefix.Host) {
	now, f := p.x.Now(), &p.filters[familyOf(seen)]
	due := now >= f.probed.at+probePeriod || f.probed.host.IsZero() || seen.Is4() && !sameIP(f.probed.host, seen)
	if !due || !p.needsProbe(seen) || !p.stands(p.door(seen).knocked) || !p.isCandidate(seen) && p.local(seen) == nil {
		return
	}
	var peers []prefix.Host
	for peer := range p.view.Holders() {
		if familyOf(peer.Host) == familyOf(seen) && !slices.ContainsFunc(peers, func(h prefix.Host) bool { return sameIP(h, peer.Host) }) {
			if peers = append(peers, peer.Host); len(peers) == probePeers {
				break
			}
		}
	}
	if len(peers) == probePeers || len(peers) >= 2 && now >= p.began+fewProbePeersAfter {
		f.probed = sighting{seen, now}
		p.probe(peers)
	}
}

// NoteProbe takes the result of the probe that a peer was part of.
func (p *Presence) NoteProbe(peer prefix.Host, filtersByAddress bool) {
	f := &p.filters[familyOf(peer)]
	if f.cleared = f.probed.host; filtersByAddress {
		f.cleared = prefix.Host{}
	}
}
