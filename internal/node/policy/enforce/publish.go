package enforce

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tessellate/peersample/internal/node/host/driver"
	"github.com/tessellate/peersample/internal/node/host/store"
	"github.com/tessellate/peersample/internal/node/policy"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// The errors of Publish. The root package documents them.
var (
	ErrRefused  = errors.New("the node does not take the file")
	ErrDoubtful = errors.New("the file looks like a mistake")
)

// Publish checks a signed file against the one in force, saves it, and only then applies it and passes
// it on. Force overrides doubts. A dry run changes nothing, and does not count the signatures.
func (e *Enforcer) Publish(ctx context.Context, signed []byte, force, dryRun bool) error {
	f, err := netfile.Parse(signed)
	if err != nil {
		return refused(err)
	}
	if err := e.check(f, force, dryRun); err != nil || dryRun {
		return err
	}
	// No lock is held while the disk works, so a peer's file may come between any two steps.
	return e.Disk.ConfirmFiles(ctx, func() (store.NetworkFiles, error) {
		var chain *netfile.Chain
		e.Driver.Do(func(*core.Core, core.Instant) { chain = e.Chain.Clone() })
		err := refused(chain.Publish(f))
		return keptOf(chain), err
	}, func() error { return e.apply(f) })
}

func (e *Enforcer) check(f *netfile.File, force, dryRun bool) (err error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	var inForce, final, alone bool
	var list error
	e.Driver.Do(func(c *core.Core, _ core.Instant) {
		alone = c.FileApart() && e.Chain.Newest().ByTimer() && !f.ByTimer() && f.Proposal == "" // a change of keys is the cure of a thief's
		err, inForce = e.refusal(f, dryRun), e.Chain.Holds(f)
		final = f.Proposal != "" && !f.IsDraft() && f.Serial <= e.Chain.Newest().Serial
		list, f = e.Chain.DoubtList(f), e.Chain.Outcome(f)
	})
	// A publisher gives the file to several nodes, and it may outrun her.
	if err != nil || force || inForce {
		return err
	}
	now := e.wallClock()
	sight := e.sight(f.At(now), e.File.At(now))
	sight.Now, sight.Final, sight.Alone = now, final, alone
	if doubts := errors.Join(list, policy.Judge(&e.local, e.File, f, sight)); doubts != nil {
		return fmt.Errorf("%w: %w", ErrDoubtful, doubts)
	}
	return nil
}

func (e *Enforcer) apply(f *netfile.File) (err error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.Driver.Do(func(c *core.Core, now core.Instant) {
		if e.Driver.Closed() {
			err = driver.ErrClosed
			return
		}
		err = refused(e.Chain.Publish(f))
		c.SetChain(now, e.Chain)
	})
	if err == nil {
		e.published = append(e.published[max(0, len(e.published)-maxWatched+1):], f)
		e.update(Published)
	}
	return err
}

// maxWatched covers a month's cut, at a node that runs the timer too.
const maxWatched = 32

// tellLosers warns once of each publication at this node whose settings one at another node has replaced. The caller holds mu.
func (e *Enforcer) tellLosers(source string) {
	e.published = slices.DeleteFunc(e.published, func(f *netfile.File) bool {
		lost := e.File.Overrules(f)
		if lost != nil && source == Peer {
			e.Log.Warn("a file that was published at this node has been overruled", "serial", f.Serial, "reason", lost)
		}
		return lost != nil
	})
}

func refused(why error) error {
	if why == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrRefused, why)
}

// refusal needs the driver's Do.
func (e *Enforcer) refusal(f *netfile.File, dryRun bool) error {
	switch {
	case e.Driver.Closed():
		return driver.ErrClosed
	case f.Signed == nil:
		return refused(errors.New("it is not signed; see `peersample sign`"))
	case len(e.File.Publishers) == 0:
		return refused(errors.New("the node's own network file names no publishers"))
	case e.local.IgnorePublishers:
		return refused(errors.New("the node has the setting ignore-publishers"))
	case dryRun:
		return refused(e.Chain.CheckFollows(f))
	}
	return refused(e.Chain.CheckPublish(f))
}

// sight returns what the node knows. The caller holds mu.
func (e *Enforcer) sight(f, inForce *netfile.File) policy.Sight {
	s := policy.Sight{Floor: cmp.Or(e.Published, e.local.Floor), ShrunkAt: inForce.ShrunkAt, Unit: e.Counting.Unit()}
	if !e.Barred {
		s.Confirmed = inForce.Confirmed
	}
	s.ByFamily, s.Quiet = e.Count()
	// Only a file that tells of a loss says that the network once met the floor in force.
	lostUnder := 0
	if f.ShrunkAt > s.ShrunkAt {
		lostUnder = s.Floor
	}
	var live, recent int
	e.Driver.Do(func(c *core.Core, now core.Instant) {
		status := c.Status(now)
		s.Pressed, s.Seeds = status.Pressed, map[string]prefix.Family{}
		for _, seed := range e.Seeder.Results(status.Seeds) {
			if !seed.Host.IsZero() {
				s.Seeds[seed.Text] |= seed.Host.Family()
			}
		}
		s.Refusing, s.CatchingUp = status.Refusal != nil, status.Refusal != nil && errors.Is(status.Refusal, core.ErrCatchingUp)
		live, recent = status.Live, min(status.Live, c.Estimate())
		s.OneFamily, s.UnderUsual = c.OneFamily(lostUnder), (status.Refusal != nil || status.Pressed) && float64(recent) < c.Backstop()
	})
	s.Live, s.Stale = live, live-recent
	if own := e.Counting.Rules.Family; own != e.Rules.Family { // it is barred, and takes part in both
		s.Live, s.Quiet = max(live-s.ByFamily[prefix.IPv4+prefix.IPv6-own], 0), 0
		s.ByFamily = policy.ByFamily{own: s.Live}
	}
	return s
}
