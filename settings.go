package peersample

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tessellate/peersample/internal/node/host/store"
	"github.com/tessellate/peersample/internal/node/policy"
	"github.com/tessellate/peersample/internal/node/policy/asmap"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/internal/node/protocol/core"
)

// ErrNoMinPrefixes is wrapped by the error for a missing floor.
var ErrNoMinPrefixes = errors.New("min-prefixes is required")

// Floors hold the live prefixes under which a node draws more, or refuses. See Config.MinPrefixes.
type Floors struct {
	// All is required, unless the network is private.
	All int
}

// completeFloor fills in a private network's default, and checks the floor.
func completeFloor(floor int, private bool) (int, error) {
	switch {
	case floor == 0 && private:
		return MinPeers, nil
	case floor == 0:
		return 0, fmt.Errorf("%w: use the value that your network publishes, or four fifths of its live prefixes (`peersample census` on a running node suggests one)", ErrNoMinPrefixes)
	}
	return floor, netfile.CheckFloor(floor)
}

// SetMinPrefixes replaces the floor, for an application that learns it from its chain. The usual
// size stays, so call ResetReach too if the network has shrunk for good. The next signed network
// file replaces the floor, and the next Start uses that of its Config or its file.
// After an error nothing has changed.
func (n *Node) SetMinPrefixes(floors Floors) error {
	floor, err := completeFloor(floors.All, n.rules.Private)
	return invalid(n.policy.Change(func(l *policy.Local, inForce *policy.InForce) error {
		l.Override = policy.Override{Floor: floor, Under: inForce.File.Version(), Tag: inForce.Rules.Unit}
		return err
	}))
}

// SetSeeds replaces Config.Seeds; those of the network's file stay. After an error nothing has changed.
func (n *Node) SetSeeds(seeds []string) error {
	targets, err := parseSeeds(seeds)
	return invalid(n.policy.Change(func(l *policy.Local, _ *policy.InForce) error {
		l.Seeds = targets
		return err
	}))
}

// SetService replaces Config.ServicePort and ServiceKey together, as at a fork. Every peer has the new pair within
// 30 seconds, and until then may have the old, so serve both that long. After an error nothing has changed.
func (n *Node) SetService(port uint16, key []byte) error {
	published, err := NewServiceKey(key)
	if err != nil {
		return invalid(err)
	}
	n.driver.Do(func(c *core.Core, _ core.Instant) {
		if n.driver.Closed() {
			err = ErrClosed
			return
		}
		c.SetService(port, published.Bytes())
		n.serviceKey = published
		n.address.SetServicePort(port)
	})
	return err
}

// SetUplink replaces Config.Uplink. After an error nothing has changed.
func (n *Node) SetUplink(rate string) error {
	bytesPerSecond, err := parseUplink(rate)
	if err == nil {
		n.driver.SetUplink(bytesPerSecond)
	}
	return invalid(err)
}

// SetASMap reads an AS map, as Config.ASMap does. An empty path removes a private network's map. It refuses what
// Config.ASMapSHA256 does not allow. The usual size stays, so if the map lowers the count by a fifth, call ResetReach too.
// After an error nothing has changed.
func (n *Node) SetASMap(path string) error {
	m, err := asmap.ReadIfSet(path)()
	return n.policy.Change(func(l *policy.Local, inForce *policy.InForce) error {
		named := inForce.Counting.Named
		if named == l.Named { // or else it has the map that its file announces
			l.ASMap = m
		}
		return cmp.Or(err, netfile.CheckChosen(n.rules.Private, path, named), netfile.CheckMap(named, m))
	})
}

// SetCensusASMap reads a map as Config.CensusASMap does. An empty path removes the
// map. After an error nothing has changed.
func (n *Node) SetCensusASMap(path string) error {
	m, err := asmap.ReadIfSet(path)()
	return n.policy.Change(func(l *policy.Local, _ *policy.InForce) error {
		l.CensusMap = m
		return err
	})
}

// PrepareReload reads the AS maps that config names, and changes nothing. Apply then checks them, and puts them in force as a restart would,
// together with config's NetworkFile, MinPrefixes, Family, ASCap, Seeds, Uplink and Votes. It reads no file, and after an error nothing has changed.
func (n *Node) PrepareReload(config Config) (apply func() error, _ error) {
	c := n.given
	c.NetworkFile, c.MinPrefixes, c.Seeds, c.Network, c.Private = config.NetworkFile, config.MinPrefixes, config.Seeds, n.config.Network, n.rules.Private
	c.ASMap, c.NextASMap, c.CensusASMap, c.Uplink = config.ASMap, config.NextASMap, config.CensusASMap, config.Uplink
	if c.Merged {
		c.Family, c.ASMapSHA256, c.ASCap = "", "", 0
	}
	c.Family, c.ASMapSHA256, c.ASCap = cmp.Or(config.Family, c.Family), cmp.Or(config.ASMapSHA256, c.ASMapSHA256), cmp.Or(config.ASCap, c.ASCap)
	next, err := c.local()
	if err != nil {
		return nil, err
	}
	loadMaps := c.maps().Read(&next)
	return func() error {
		if err := loadMaps(n.config.WallClock()); err != nil {
			return err
		}
		err := n.policy.Install(func(l *policy.Local) error {
			if was, is := l.Unit(), next.Unit(); is.Private != was.Private || is.Bits4 != was.Bits4 || is.Bits6 != was.Bits6 {
				return errors.New("private or a prefix length has changed, which needs a restart")
			}
			*l, l.LastTag = next, cmp.Or(next.LastTag, l.LastTag)
			return l.CheckCounts(l.File)
		})
		if err == nil {
			n.SetVotes(config.Votes)
			_ = n.SetUplink(config.Uplink) // local has checked it
		}
		return invalid(err)
	}, nil
}

// SetServing says whether other nodes may return this one to their clients, which
// Status.Offered shows. A seed should say no. The node still gossips and samples, but
// no longer counts for the floor, so an application that is syncing uses SetStandby instead.
//
// After a positive expiry the setting becomes the opposite. For an application's lease use
// SetStandby, since a network halts when this one lapses at about a quarter of its nodes.
func (n *Node) SetServing(serving bool, expiry time.Duration) {
	n.driver.Do(func(c *core.Core, now core.Instant) { c.SetServing(serving, leaseEnd(now, expiry)) })
	n.changed.Raise()
}

// SetStandby says whether the node is on standby, as it should be while its application syncs.
// It then samples, polls and answers as ever, and counts for its peers' floor. But they return it only
// as far as the other nodes fall short of that floor, or of four fifths of the network. So any
// number may be on standby at once, whereas a network halts if about a quarter of it is set to not serving.
//
// After a positive expiry the setting becomes the opposite, so SetStandby(false, 10*time.Second) is a lease.
// In a network that votes (see Config.Votes), a node is on standby unless it answers polls or has such a lease.
func (n *Node) SetStandby(standby bool, expiry time.Duration) {
	n.driver.Do(func(c *core.Core, now core.Instant) { c.SetStandby(standby, leaseEnd(now, expiry)) })
	n.changed.Raise()
}

// SetVotes replaces Config.Votes, until the next Start.
func (n *Node) SetVotes(votes bool) {
	n.driver.Do(func(c *core.Core, _ core.Instant) { c.SetNetworkVotes(votes) })
	n.changed.Raise()
}

// leaseEnd returns zero for a setting that does not expire.
func leaseEnd(now core.Instant, expiry time.Duration) core.Instant {
	if expiry > 0 && now+expiry > now {
		return now + expiry
	}
	return 0
}

// LeaveTime is how long a node that is set to not serving may still be asked for its vote.
const LeaveTime = core.Validity

// Leave takes the node out of others' samples, and waits for LeaveTime. An application that
// answers polls until then, and only then calls Close, costs nobody a vote.
func (n *Node) Leave(ctx context.Context) error {
	n.SetServing(false, 0)
	left, cancel := context.WithTimeout(context.Background(), LeaveTime)
	defer cancel()
	err := n.driver.Await(ctx, left.Done())
	return cmp.Or(ctx.Err(), err) // if both end at once, the outcome is not left to chance
}

// ResetReach accepts the network that the node now reaches as the usual one,
// which ends ErrCutOff unless the floor forbids it. Call it only if the network
// has truly shrunk: inside a split it hands attackers a larger share.
//
// It returns once that is saved. A disk that fails, or takes over 4 seconds, is an
// error. After an error nothing has changed, as with Publish.
func (n *Node) ResetReach() error { return n.ResetReachContext(context.Background()) }

// ResetReachContext is ResetReach for a caller that may give up. It changes nothing if ctx ends before the reset is saved.
func (n *Node) ResetReachContext(ctx context.Context) error {
	return n.disk.ConfirmMemory(ctx, func(m *store.Memory) { m.Usual.Reset() }, func() (err error) {
		n.driver.Do(func(c *core.Core, now core.Instant) {
			if n.driver.Closed() {
				err = ErrClosed
				return
			}
			c.ResetReach(now)
		})
		if err == nil {
			n.log.Info("usual reach reset")
		}
		return err
	})
}
