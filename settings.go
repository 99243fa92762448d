package peersample

import (
	"errors"
	"fmt"
	"math"

	"github.com/tessellate/peersample/internal/core"
	"github.com/tessellate/peersample/internal/store"
)

// ErrNoMinPrefixes is wrapped by the error for a missing floor.
var ErrNoMinPrefixes = errors.New("min-prefixes is required")

// Floors are the fewest live prefixes with which a node serves. See Config.MinPrefixes.
type Floors struct {
	// All is required, unless the network is private.
	All int
	// IPv4 and IPv6 replace All while only that family works. Zero means none.
	IPv4, IPv6 int
}

func (c *Config) floors() Floors {
	return Floors{c.MinPrefixes, c.MinPrefixesIPv4, c.MinPrefixesIPv6}
}

// complete checks the floors, and fills in a private network's default.
func (f Floors) complete(private bool) (core.Floors, error) {
	var faults []error
	for i, floor := range []int{f.All, f.IPv4, f.IPv6} {
		if floor < 0 || floor > math.MaxInt32 {
			name := [...]string{"min-prefixes", "min-prefixes-ipv4", "min-prefixes-ipv6"}[i]
			faults = append(faults, fmt.Errorf("%s %d: must not be negative, or over %d", name, floor, math.MaxInt32))
		}
	}
	switch {
	case f.All == 0 && private:
		f.All = MinPeers
	case f.All == 0:
		faults = append(faults, fmt.Errorf("%w: use the value that your network publishes, or two thirds of its live prefixes (`peersample census` on a running node suggests one)", ErrNoMinPrefixes))
	}
	return core.Floors(f), errors.Join(faults...)
}

func (c *Config) checkFloors() error {
	_, err := c.floors().complete(c.Private)
	if errors.Is(err, ErrNoMinPrefixes) && c.StateDir != "" {
		if usual := store.UsualPrefixes(c.StateDir, c.Network); usual > 0 {
			return fmt.Errorf("%w; this node last saw about %.0f, which suggests min-prefixes = %.0f", err, usual, max(MinPeers, usual*2/3))
		}
	}
	return err
}

// SetMinPrefixes replaces the floors, for an application that learns them from its
// chain. A lower floor also accepts a smaller network as the usual one. The next
// Start uses those of its Config.
func (n *Node) SetMinPrefixes(floors Floors) error {
	now := n.enter()
	defer n.mu.Unlock()
	complete, err := floors.complete(n.rules.Private)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	n.core.SetFloors(now, complete)
	n.minPrefixes = complete.All
	n.disk.due.raise()
	return nil
}

// SetSeeds replaces the seeds. After an error nothing has changed.
func (n *Node) SetSeeds(texts []string) error {
	seeds, err := parseSeeds(texts)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	now := n.enter()
	defer n.mu.Unlock()
	n.replaceSeeds(now, seeds)
	return nil
}

// SetASMap reads an AS map, as Config.ASMap does, and regroups the node's memory.
// An empty path removes the map. After an error nothing has changed.
func (n *Node) SetASMap(path string) error {
	loaded, err := (&Config{ASMap: path}).rules()
	if err != nil {
		return err
	}
	now := n.enter()
	defer n.mu.Unlock()
	n.rules.AS = loaded.AS
	n.core.SetRules(now, n.rules)
	return nil
}
