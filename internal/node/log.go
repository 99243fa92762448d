package node

import (
	"time"

	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/presence"
)

const (
	// slowJoin is how long a node may refuse before that is worth a warning.
	slowJoin = 30 * time.Second
	// repeatAfter keeps a warning that comes and goes from filling the log.
	repeatAfter = time.Hour
)

// logChanges writes a line when the node's state changes. It has a goroutine of
// its own, so that a slow log never delays a packet or a sample.
func (n *Node) logChanges() {
	last := &Status{Status: core.Status{Offered: true, Refusal: &core.Refusal{}}}
	// seen is when each warning last held.
	seen := map[string]core.Instant{}
	for n.changed.wait(n.done) {
		s := n.Status()
		if s.Closed {
			return
		}
		n.logService(last, s)
		n.logVisibility(last, s)
		n.logWarnings(seen, s)
		last = s
	}
}

func (n *Node) logService(last, s *Status) {
	switch {
	case s.Refusal == nil && last.Refusal != nil:
		n.log.Info("serving samples", "live_prefixes", s.Live)
	case s.Refusal == nil:
	case last.Refusal == nil:
		n.log.Warn("refusing samples", "reason", s.Refusal.Error(), "advice", s.Advice())
	case last.Now-last.Since < slowJoin && s.Now-s.Since >= slowJoin:
		n.log.Warn("still refusing samples", "reason", s.Refusal.Error(), "advice", s.Advice())
	}
}

func (n *Node) logVisibility(last, s *Status) {
	if s.Address != last.Address && !s.Address.IsZero() {
		n.log.Info("own address known", "address", s.Address.AddrPort())
	}
	if s.Reachability != last.Reachability {
		switch s.Reachability {
		case presence.Reachable:
			n.log.Info("others can reach this node")
		case presence.Unreachable:
			n.log.Warn("others cannot reach this node; it samples, but is not sampled", "port", s.Listen.Port(), "port_rewritten", s.PortRewritten)
		case presence.Unknown:
		}
	}
	if s.Offered != last.Offered {
		n.log.Info("changed whether others may return this node", "offered", s.Offered)
	}
}

func (n *Node) logWarnings(seen map[string]core.Instant, s *Status) {
	warn := func(holds bool, message string, args ...any) {
		if !holds {
			return
		}
		if at, ok := seen[message]; !ok || s.Now-at >= repeatAfter {
			n.log.Warn(message, args...)
		}
		seen[message] = s.Now
	}
	warn(s.lacksPrivate(), "ignoring private addresses; a private network needs the setting private (--private)")
	warn(s.behindProxy(), "dropping callers with private addresses; a proxy seems to hide their own")
	warn(s.recent.duplicateKey > 0, "another node has this node's key; was the state directory copied?", "id", n.hexID())
	warn(s.Warnings.FloorTooLow, "min-prefixes is under 70% of the live prefixes", "floor", s.Floor, "live_prefixes", s.Live)
	warn(s.Warnings.FloorTooHigh && s.Refusal == nil, "min-prefixes is over 90% of the live prefixes", "floor", s.Floor, "live_prefixes", s.Live)
	warn(s.Warnings.Flood, "the node is being flooded")
	warn(s.Warnings.SuddenGrowth, "the network has grown suddenly; see peersample census")
	warn(s.Warnings.LargeHolder, "one holder gets over 5% of the samples; see peersample census")
}
