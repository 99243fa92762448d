package presence

import "github.com/tessellate/peersample/internal/protocol/prefix"

// A node that counts one family answers in the other, but calls nobody there, so no peer sees that address.
// While some nodes count both, it therefore names the address in its own lists. They audit it as any hearsay,
// and pass it on among themselves. It only adds an honest prefix to what they count, so it makes nothing unfair.

// uncounted is what the node and its host know of that address.
type uncounted struct {
	// pulledAt is the local address at which a pull last arrived in the family that counts.
	pulledAt prefix.Host
	// other is the host's proposal, or zero.
	other prefix.Host
}

// NotePull notes the local address at which a pull has arrived.
func (p *Presence) NotePull(local prefix.Host) {
	if p.x.Rules.Counts(local) {
		p.uncounted.pulledAt = local
	}
}

// PulledAt returns where peers pull the node in the family that counts, or zero.
func (p *Presence) PulledAt() prefix.Host { return p.uncounted.pulledAt }

// SetUncounted replaces the node's address in the family that it does not count.
func (p *Presence) SetUncounted(h prefix.Host) { p.uncounted.other = h }

// Uncounted returns that address if lists are to name it, and otherwise zero.
func (p *Presence) Uncounted() prefix.Host {
	if !p.Offered() {
		return prefix.Host{}
	}
	return p.uncounted.other
}
