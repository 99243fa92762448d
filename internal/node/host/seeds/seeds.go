// Package seeds turns a node's seeds, which may be names, into the addresses that its core tries.
package seeds

import (
	"context"
	"log/slog"
	"slices"

	"github.com/tessellate/peersample/internal/node/host/driver"
	"github.com/tessellate/peersample/internal/node/host/names"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/learn"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// Follower follows the seeds' names. Its methods that take a core are for functions that the driver's Do runs.
type Follower struct {
	driver   *driver.Driver
	resolver names.Resolver
	log      *slog.Logger
	seeds    list
}

// New returns a follower that looks nothing up before the first Set.
func New(d *driver.Driver, resolver names.Resolver, log *slog.Logger, targets []names.Target) *Follower {
	f := &Follower{driver: d, resolver: resolver, log: log}
	f.seeds.replace(targets)
	return f
}

// First returns the addresses for a new core.
func (f *Follower) First() []prefix.Host { return f.seeds.choose() }

// Set replaces the seeds, and keeps what is known of those that stay.
func (f *Follower) Set(c *core.Core, now core.Instant, targets []names.Target) {
	if f.driver.Closed() {
		return
	}
	f.seeds.replace(targets)
	for _, s := range f.seeds {
		if s.Name != "" && s.stop == nil {
			f.follow(s)
		}
	}
	f.offer(c, now)
}

func (f *Follower) follow(s *seed) {
	wanted, stop := context.WithCancel(context.Background())
	s.stop = stop
	f.driver.Go(func(running context.Context) {
		defer context.AfterFunc(running, stop)()
		names.Follow(wanted, f.resolver, s.Target, f.needed, func(hosts []prefix.Host, err error) { f.resolved(s, hosts, err) })
	})
}

func (f *Follower) needed() (needed bool) {
	f.driver.Do(func(*core.Core, core.Instant) { needed = !f.driver.Serving() })
	return needed
}

func (f *Follower) resolved(s *seed, hosts []prefix.Host, err error) {
	var lastErr error
	f.driver.Do(func(c *core.Core, now core.Instant) {
		lastErr, s.err = s.err, err
		if len(hosts) > 0 {
			// A name server may give a few of its addresses at a time, and the next few may be dead.
			results := c.Status(now).Seeds
			s.merge(hosts, func(host prefix.Host) bool {
				state, _ := stateOf(results, host)
				return !f.driver.Serving() && Answers(state)
			})
		}
		f.offer(c, now)
	})
	switch {
	case err != nil && lastErr == nil:
		f.log.Warn("cannot resolve a seed; will keep trying", "seed", s.Text, "error", err)
	case err == nil && lastErr != nil:
		f.log.Info("seed resolved", "seed", s.Text)
	}
}

// TryOthers lets in the addresses that had no room, in place of those that were tried in vain.
func (f *Follower) TryOthers(c *core.Core, now core.Instant, results []core.SeedStatus) {
	untried := func(host prefix.Host) bool { _, tried := stateOf(results, host); return !tried }
	if slices.ContainsFunc(f.seeds, func(s *seed) bool { return slices.ContainsFunc(s.hosts, untried) }) {
		f.seeds.rotate(results)
		f.offer(c, now)
	}
}

func (f *Follower) offer(c *core.Core, now core.Instant) {
	hosts := f.seeds.choose()
	c.SetSeeds(now, hosts)
}

// Result is that of one address of a seed, or of a name without one.
type Result struct {
	Text  string
	Host  prefix.Host
	State learn.SeedState
	// Err is why the name's last look-up failed.
	Err error
}

// Results adds the seeds' names to the core's results. It too needs the driver's Do.
func (f *Follower) Results(tried []core.SeedStatus) (all []Result) {
	for _, s := range f.seeds {
		if len(s.hosts) == 0 {
			all = append(all, Result{Text: s.Text, Err: s.err})
		}
		for _, result := range tried {
			if slices.Contains(s.hosts, result.Host) {
				all = append(all, Result{s.Text, result.Host, result.State, s.err})
			}
		}
	}
	return all
}
