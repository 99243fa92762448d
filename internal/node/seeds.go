package node

import (
	"context"
	"slices"

	"github.com/tessellate/peersample/internal/host/names"
	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// SetSeeds replaces the node's own seeds. Those of the network's file stay.
func (n *Node) SetSeeds(targets []names.Target) {
	now := n.enter()
	defer n.mu.Unlock()
	n.file.ownSeeds = targets
	n.followSeeds(now)
}

// followSeeds starts on the seeds that are now in force. The caller holds mu.
func (n *Node) followSeeds(now core.Instant) {
	if n.closed {
		return
	}
	n.seeds.replace(n.file.seeds())
	for _, s := range n.seeds {
		if s.Name != "" && s.stop == nil {
			ctx, stop := context.WithCancel(n.done)
			s.stop = stop
			n.workers.Go(func() {
				names.Follow(ctx, n.config.Resolver, s.Target, n.needsSeeds, func(hosts []prefix.Host, err error) { n.seedResolved(s, hosts, err) })
			})
		}
	}
	n.offerSeeds(now)
}

func (n *Node) needsSeeds() bool {
	n.enter()
	defer n.mu.Unlock()
	return !n.serving
}

func (n *Node) seedResolved(s *seed, hosts []prefix.Host, err error) {
	now := n.enter()
	lastErr := s.err
	s.err = err
	if err == nil {
		// A name server may give a few of its addresses at a time, and the next few may be dead.
		results := n.core.Status(now).Seeds
		s.merge(hosts, func(host prefix.Host) bool {
			state, _ := stateOf(results, host)
			return !n.serving && answers(state)
		})
	}
	n.offerSeeds(now)
	n.mu.Unlock()
	switch {
	case err != nil && lastErr == nil:
		n.log.Warn("cannot resolve a seed; will keep trying", "seed", s.Text, "error", err)
	case err == nil && lastErr != nil:
		n.log.Info("seed resolved", "seed", s.Text)
	}
}

// tryOtherSeeds lets in the addresses that had no room. The caller holds mu.
func (n *Node) tryOtherSeeds(now core.Instant, results []core.SeedStatus) {
	untried := func(host prefix.Host) bool { _, tried := stateOf(results, host); return !tried }
	if slices.ContainsFunc(n.seeds, func(s *seed) bool { return slices.ContainsFunc(s.hosts, untried) }) {
		n.seeds.rotate(results)
		n.offerSeeds(now)
	}
}

func (n *Node) offerSeeds(now core.Instant) {
	hosts, _ := n.seeds.choose()
	n.core.SetSeeds(now, hosts)
}
