package peersample

import "time"

// slowJoin is how long a node may refuse before that is worth a warning.
const slowJoin = 30 * time.Second

// logChanges writes a line when the node's state changes. It has a goroutine of
// its own, so that a slow log never delays a packet or a sample.
func (n *Node) logChanges() {
	last := Status{Offered: true, Reachability: ReachabilityUnknown}
	for n.changed.wait(n.done) {
		s := n.Status()
		if n.done.Err() != nil {
			return
		}
		n.logService(&last, &s)
		n.logVisibility(&last, &s)
		last = s
	}
}

func (n *Node) logService(last, s *Status) {
	switch {
	case s.Serving && !last.Serving:
		n.log.Info("serving samples", "live_prefixes", s.LivePrefixes)
	case s.Refusal == nil:
	case last.Serving:
		n.log.Warn("refusing samples", "reason", s.Refusal.Error(), "advice", s.Advice)
	case last.For < slowJoin && s.For >= slowJoin:
		n.log.Warn("still refusing samples", "reason", s.Refusal.Error(), "advice", s.Advice)
	}
	if n.lacksPrivate(s) && !n.lacksPrivate(last) {
		n.log.Warn("ignoring private addresses; a private network needs the setting private (--private)")
	}
}

func (n *Node) logVisibility(last, s *Status) {
	if s.Address != last.Address && s.Address.IsValid() {
		n.log.Info("own address known", "address", s.Address)
	}
	if s.Reachability != last.Reachability {
		switch s.Reachability {
		case Reachable:
			n.log.Info("others can reach this node")
		case Unreachable:
			n.log.Warn("others cannot reach this node; it samples, but is not sampled", "port", s.Listen.Port(), "port_rewritten", s.PortRewritten)
		case ReachabilityUnknown:
		}
	}
	if s.Offered != last.Offered {
		n.log.Info("changed whether others may return this node", "offered", s.Offered)
	}
	if s.Counters.DuplicateKey > 0 && last.Counters.DuplicateKey == 0 {
		n.log.Warn("another node has this node's key; was the state directory copied?", "id", s.ID.String())
	}
}
