package peersample

import (
	"errors"
	"fmt"
	"time"

	"github.com/tessellate/peersample/internal/protocol/core"
)

// ErrNoMinPrefixes is wrapped by the error for a missing floor.
var ErrNoMinPrefixes = errors.New("min-prefixes is required")

// Floors are the fewest live prefixes with which a node serves. All is required, unless
// the network is private. IPv4 and IPv6 replace it while only that family works; each is
// zero for none, or at least half of All. See Config.MinPrefixes.
type Floors = core.Floors

// completeFloors fills in a private network's default, and checks the floors.
func completeFloors(f Floors, private bool) (Floors, error) {
	var missing error
	switch {
	case f.All == 0 && private:
		f.All = MinPeers
	case f.All == 0:
		missing = fmt.Errorf("%w: use the value that your network publishes, or four fifths of its live prefixes (`peersample census` on a running node suggests one)", ErrNoMinPrefixes)
	}
	return f, errors.Join(missing, f.Check())
}

// SetMinPrefixes replaces the floors, for an application that learns them from its
// chain. Any change also starts the usual size afresh. The next
// signed network file replaces them, and the next Start uses those of its Config or its file.
// After an error nothing has changed.
func (n *Node) SetMinPrefixes(floors Floors) error {
	complete, err := completeFloors(floors, n.rules.Private)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	n.settings.Lock()
	defer n.settings.Unlock()
	n.followCap(complete.All)
	n.setFloors(complete)
	return nil
}

// SetSeeds replaces Config.Seeds; those of the network's file stay. After an error nothing has changed.
func (n *Node) SetSeeds(seeds []string) error {
	targets, err := parseSeeds(seeds)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	n.driver.Do(func(c *core.Core, now core.Instant) {
		n.file.ownSeeds = targets
		n.seeds.Set(c, now, n.file.seeds())
	})
	return nil
}

// SetServing says whether other nodes may return this one to their clients, which
// Status.Offered shows. A seed should say no. The node still gossips and samples, but
// no longer counts for the floor, so an application that is syncing uses SetStandby instead.
//
// After a positive expiry the setting becomes the opposite. So SetServing(true,
// 10*time.Second) is a lease: unless it is renewed, the node leaves others' samples.
func (n *Node) SetServing(serving bool, expiry time.Duration) {
	n.driver.Do(func(c *core.Core, now core.Instant) { c.SetServing(serving, leaseEnd(now, expiry)) })
	n.changed.Raise()
}

// ResetReach accepts the network that the node now reaches as the usual one,
// which ends ErrCutOff unless the floor forbids it. Call it only if the network
// has truly shrunk: inside a split it hands attackers a larger share.
func (n *Node) ResetReach() {
	n.driver.Do((*core.Core).ResetReach)
	n.disk.SaveSoon()
	n.log.Info("usual reach reset")
}
