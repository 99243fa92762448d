package peersample

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"time"

	"github.com/tessellate/peersample/internal/host/store"
	"github.com/tessellate/peersample/internal/policy"
	"github.com/tessellate/peersample/internal/policy/asmap"
	"github.com/tessellate/peersample/internal/policy/netfile"
	"github.com/tessellate/peersample/internal/protocol/core"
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
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	n.policy.Change(func(l *policy.Local, inForce *netfile.File) {
		l.Override = policy.Override{Floor: floor, Under: inForce.Version()}
	})
	return nil
}

// SetSeeds replaces Config.Seeds; those of the network's file stay. After an error nothing has changed.
func (n *Node) SetSeeds(seeds []string) error {
	targets, err := parseSeeds(seeds)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	n.policy.Change(func(l *policy.Local, _ *netfile.File) { l.Seeds = targets })
	return nil
}

// SetASMap reads an AS map, as Config.ASMap does. The usual size stays, so if the map lowers the count
// by a fifth, call ResetReach too. An empty path removes a private network's map. It refuses what
// Config.ASMapSHA256 does not allow. After an error nothing has changed.
func (n *Node) SetASMap(path string) error {
	if err := n.checkChosen(path); err != nil {
		return err
	}
	return n.setMap(path, n.config.ASMapSHA256, func(l *policy.Local) **asmap.Map { return &l.ASMap })
}

// SetCensusASMap reads a map as Config.CensusASMap does. An empty path removes the
// map. After an error nothing has changed.
func (n *Node) SetCensusASMap(path string) error {
	return n.setMap(path, "", func(l *policy.Local) **asmap.Map { return &l.CensusMap })
}

func (n *Node) setMap(path, sha256 string, field func(*policy.Local) **asmap.Map) error {
	m, err := loadMap(path, sha256)
	if err == nil {
		n.policy.Change(func(l *policy.Local, _ *netfile.File) { replaceMap(field(l), m) })
	}
	return err
}

func (n *Node) checkChosen(path string) error {
	return netfile.CheckChosen(n.config.Private, path, n.config.ASMapSHA256)
}

func loadMap(path, sha256 string) (*asmap.Map, error) {
	m, err := asmap.LoadIfSet(path)
	if err != nil {
		return nil, err
	}
	return m, netfile.CheckMap(sha256, m)
}

// replaceMap keeps a map that is read again unchanged, since a new one starts the census afresh.
func replaceMap(held **asmap.Map, m *asmap.Map) {
	if !reflect.DeepEqual(*held, m) {
		*held = m
	}
}

// PrepareReload reads the AS maps that config names, and changes nothing. Apply then puts them in force together
// with config's NetworkFile, MinPrefixes, Seeds and Votes. It reads no file, and after an error nothing has changed.
func (n *Node) PrepareReload(config Config) (apply func() error, _ error) {
	seeds, seedsErr := parseSeeds(config.Seeds)
	capping, cappingErr := loadMap(config.ASMap, n.config.ASMapSHA256)
	naming, namingErr := loadMap(config.CensusASMap, "")
	if err := errors.Join(seedsErr, cappingErr, namingErr, n.checkChosen(config.ASMap)); err != nil {
		return nil, err
	}
	return func() error {
		err := n.install(config.NetworkFile, Floors{All: config.MinPrefixes}, func(l *policy.Local) {
			l.Seeds = seeds
			replaceMap(&l.ASMap, capping)
			replaceMap(&l.CensusMap, naming)
		})
		if err == nil {
			n.SetVotes(config.Votes)
		}
		return err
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

// ResetReach accepts the network that the node now reaches as the usual one,
// which ends ErrCutOff unless the floor forbids it. Call it only if the network
// has truly shrunk: inside a split it hands attackers a larger share.
//
// It returns once that is saved. A disk that fails, or takes over 4 seconds, is an
// error. After an error nothing has changed.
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
