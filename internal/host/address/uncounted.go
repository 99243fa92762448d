package address

import (
	"context"
	"iter"
	"net"
	"net/netip"
	"slices"

	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// FollowUncounted tells the core the host's address in the family that its rules do not count,
// while wanted returns true. The node must listen in both. Wanted is called as by the driver's Do.
func (p *Proposer) FollowUncounted(ctx context.Context, rules *prefix.Rules, wanted func() bool) {
	for nextLook(ctx) {
		var local, other prefix.Host
		p.Driver.Do(func(c *core.Core, _ core.Instant) {
			if wanted() {
				local = c.PulledAt()
			}
		})
		if !local.IsZero() {
			other = beside(local, rules, interfaces)
		}
		p.Driver.Do(func(c *core.Core, _ core.Instant) { c.SetUncounted(other) })
	}
}

// beside returns an address of the other family on the interface that has local, or zero. That of another
// interface would give away what a VPN hides. It takes the first, which in Linux's list of IPv6 is the newest.
func beside(local prefix.Host, rules *prefix.Rules, interfaces iter.Seq[[]netip.Addr]) prefix.Host {
	for addrs := range interfaces {
		if !slices.Contains(addrs, local.Addr()) {
			continue
		}
		for _, addr := range addrs {
			if h := prefix.From(netip.AddrPortFrom(addr, local.Port)); addr.IsGlobalUnicast() && h.Family() != local.Family() && rules.Admits(h) {
				return h
			}
		}
		break
	}
	return prefix.Host{}
}

// interfaces yields the addresses of each of the host's, as far as they can be listed.
func interfaces(yield func([]netip.Addr) bool) {
	all, _ := net.Interfaces()
	for _, one := range all {
		addrs, _ := one.Addrs()
		if !yield(parsed(addrs)) {
			return
		}
	}
}
