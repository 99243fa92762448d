// Package address tells a core what the host knows of its own address: the families that
// it has routes in, what its advertised name gives, and what its router forwards.
package address

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"

	"github.com/tessellate/peersample/internal/node/host/clock"
	"github.com/tessellate/peersample/internal/node/host/driver"

	"github.com/tessellate/peersample/internal/node/host/names"
	"github.com/tessellate/peersample/internal/node/host/portmap"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// Proposals are what the operator and the router say is the node's outside address.
// Only functions that the driver's Do runs may use them.
type Proposals struct {
	// Advertised is zero while the core is left to learn it. Of a name with both families, it is the IPv4 address.
	Advertised prefix.Host
	// NameErr is why the advertised name last gave no address.
	NameErr error
	Mapping portmap.State
}

// Proposer keeps the proposals current. Each method that takes a ctx runs until that ends.
type Proposer struct {
	Proposals
	Driver *driver.Driver
	Log    *slog.Logger
	// ServicePort is for functions that the driver's Do runs. Remap tells MapPorts of a new one.
	ServicePort uint16
	Remap       clock.Signal
}

// FollowName keeps up with a name that follows a home line's changing address.
// After a failed look-up the last address stays.
func (p *Proposer) FollowName(ctx context.Context, resolver names.Resolver, name names.Target) {
	always := func() bool { return true }
	var ipv4, ipv6 prefix.Host
	names.Follow(ctx, resolver, name, always, func(hosts []prefix.Host, err error) {
		var lastErr error
		p.Driver.Do(func(c *core.Core, now core.Instant) {
			rules := c.Rules()
			hosts = slices.DeleteFunc(hosts, func(h prefix.Host) bool { return !rules.Admits(h) || !rules.Counts(h) })
			if err == nil && len(hosts) == 0 {
				err = errors.New("it gives only private or reserved addresses, or those of a family that the network does not count")
			}
			lastErr, p.NameErr = p.NameErr, err
			if len(hosts) == 0 {
				return
			}
			observed := c.Status(now).Observed
			ipv4, ipv6 = chooseOwn(hosts, prefix.IPv4, ipv4, observed), chooseOwn(hosts, prefix.IPv6, ipv6, observed)
			p.Advertised = cmp.Or(ipv4, ipv6)
			c.SetAdvertise(now, ipv4, ipv6)
		})
		if err != nil && lastErr == nil {
			p.Log.Warn("cannot resolve the advertised name; will keep trying", "advertise", name.Text, "error", err)
		}
	})
}

// chooseOwn picks one of a name's addresses in a family, or zero: the one that peers see, or else the current one, or else the first.
func chooseOwn(hosts []prefix.Host, family prefix.Family, current, observed prefix.Host) (chosen prefix.Host) {
	for _, h := range hosts {
		switch {
		case h.Family() != family:
		case h.Addr() == observed.Addr():
			return h
		case h == current || chosen.IsZero():
			chosen = h
		}
	}
	return chosen
}

// MapPorts keeps the router's ports open, under a name that tells the nodes of one home apart.
func (p *Proposer) MapPorts(ctx context.Context, name string) {
	portmap.Run(ctx, portmap.Config{Listen: p.Driver.LocalAddr(), ServicePort: p.servicePort, Remap: p.Remap, Name: name, Changed: p.mapped, Unreached: p.unreached})
}

// SetServicePort has the router forward another. It needs the driver's Do.
func (p *Proposer) SetServicePort(port uint16) {
	if port != p.ServicePort {
		p.ServicePort = port
		p.Remap.Raise()
	}
}

func (p *Proposer) servicePort() (port uint16) {
	p.Driver.Do(func(*core.Core, core.Instant) { port = p.ServicePort })
	return port
}

func (p *Proposer) unreached() (unreached bool) {
	p.Driver.Do(func(c *core.Core, now core.Instant) { unreached = c.Unreached(now) })
	return unreached
}

// mapped proposes what the router forwards. A failure withdraws nothing: the
// mapping may still work, and only peers can tell.
func (p *Proposer) mapped(state portmap.State) {
	p.Driver.Do(func(c *core.Core, now core.Instant) {
		p.Mapping = state
		if state.Outside.IsValid() {
			c.SetMapped(now, prefix.From(state.Outside))
		}
	})
	if state.Problem != "" {
		p.Log.Warn("port mapping has failed; will keep trying", "problem", state.Problem)
	} else {
		p.Log.Info("ports mapped", "method", state.Method, "outside", state.Outside)
	}
}
