package node

import (
	"encoding/hex"
	"errors"
	"slices"

	"github.com/tessellate/peersample/internal/host/names"
	"github.com/tessellate/peersample/internal/host/portmap"
	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// address is what the operator and the router have proposed as the node's outside address.
type address struct {
	// advertised is zero while the core is left to learn it.
	advertised prefix.Host
	// nameErr is why the advertised name last gave no address.
	nameErr error
	mapping portmap.State
}

// followOwnName keeps up with a name that follows a home line's changing address.
// After a failed look-up the last address stays.
func (n *Node) followOwnName() {
	always := func() bool { return true }
	names.Follow(n.done, n.config.Resolver, n.config.Advertise, always, func(hosts []prefix.Host, err error) {
		hosts = slices.DeleteFunc(hosts, func(h prefix.Host) bool { return !n.config.Rules.Admits(h) })
		if err == nil && len(hosts) == 0 {
			err = errors.New("it gives only private or reserved addresses")
		}
		now := n.enter()
		lastErr := n.address.nameErr
		n.address.nameErr = err
		if err == nil {
			status := n.core.Status(now)
			n.advertise(now, chooseOwn(hosts, n.address.advertised, status.Observed, status.Families))
		}
		n.mu.Unlock()
		if err != nil && lastErr == nil {
			n.log.Warn("cannot resolve the advertised name; will keep trying", "advertise", n.config.Advertise.Text, "error", err)
		}
	})
}

// chooseOwn picks one of a name's addresses, and stays with it while it fits. Best is
// the one that peers see in its family, and then any in a family that works.
func chooseOwn(hosts []prefix.Host, current, observed prefix.Host, families prefix.Family) prefix.Host {
	// Each merit outweighs all that come after it.
	const works, isSeen, isCurrent = 4, 2, 1
	rank := func(h prefix.Host) (r int) {
		if h.Family()&families != 0 {
			r += works
		}
		if h.Addr() == observed.Addr() && (current.IsZero() || h.Family() == current.Family()) {
			r += isSeen
		}
		if h == current {
			r += isCurrent
		}
		return r
	}
	return slices.MaxFunc(hosts, func(a, b prefix.Host) int { return rank(a) - rank(b) })
}

// mapPorts keeps the router's ports open.
func (n *Node) mapPorts() {
	// nameBytes of the key are enough to tell the nodes of one home apart.
	const nameBytes = 4
	portmap.Run(n.done, portmap.Config{
		Listen:      n.config.Listen,
		ServicePort: n.config.ServicePort,
		Name:        hex.EncodeToString(n.id[:nameBytes]),
		Changed:     n.portsMapped,
	})
}

// portsMapped proposes what the router forwards. A failure withdraws nothing: the
// mapping may still work, and only peers can tell.
func (n *Node) portsMapped(state portmap.State) {
	now := n.enter()
	n.address.mapping = state
	if state.Outside.IsValid() {
		n.core.SetMapped(now, prefix.From(state.Outside))
	}
	n.mu.Unlock()
	if state.Problem != "" {
		n.log.Warn("port mapping has failed; will keep trying", "problem", state.Problem)
	} else {
		n.log.Info("ports mapped", "method", state.Method, "outside", state.Outside)
	}
}

func (n *Node) advertise(now core.Instant, host prefix.Host) {
	if host != n.address.advertised {
		n.address.advertised = host
		n.core.SetAdvertise(now, host)
		n.changed.raise()
	}
}
