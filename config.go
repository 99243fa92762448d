package peersample

import (
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"strings"
	"time"

	"github.com/tessellate/peersample/internal/asmap"
	"github.com/tessellate/peersample/internal/core"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// Defaults and limits.
const (
	// DefaultListen is UDP port 7946 on every address, IPv4 and IPv6.
	DefaultListen = "0.0.0.0:7946"
	// DefaultDrawsPerSecond gives each draw about four samples at 80 a second.
	DefaultDrawsPerSecond = core.DefaultDraws
	// DefaultMinReach is where a 10% attacker would hold 15% of what is left.
	DefaultMinReach = core.DefaultMinReach
	// MinPeers is the fewest verified prefixes with which a node serves.
	MinPeers = core.MinPeers
	// MaxCount is the largest round.
	MaxCount = core.MaxCount
	// MaxSeeds is the longest seed list.
	MaxSeeds = core.MaxSeeds
	// MaxServiceKey is the longest service key, in bytes.
	MaxServiceKey = wire.MaxServiceKey

	maxNetworkName = 255
)

// Config describes a node. Only Network is required.
type Config struct {
	// Listen is the IP:PORT to bind; the default is DefaultListen. A wildcard
	// serves IPv4 and IPv6, and port 0 picks a free port.
	Listen string
	// Network names the network. Nodes with different names ignore each other.
	Network string
	// Seeds are the first contacts, each HOST:PORT; a founder needs none. One
	// honest seed is enough if it answers within 50 s, or if MinPrefixes is set.
	// Names are resolved in the background.
	Seeds []string
	// StateDir keeps the node's key and its memory of the network, and is locked
	// while the node runs. If empty, each start has a new key and joins afresh.
	StateDir string

	// Private admits loopback and private addresses, which are otherwise never
	// contacted or passed on.
	Private bool
	// IPv4PrefixBits and IPv6PrefixBits replace /16 and /32 as the unit of
	// fairness, and need Private. For a LAN inside one subnet use 32 and 128, so
	// that each address counts once.
	IPv4PrefixBits, IPv6PrefixBits int
	// ASMap is the path of a Bitcoin Core asmap file. With it an autonomous
	// system counts as one prefix; unmapped addresses keep their own.
	ASMap string

	// Advertise is the IP:PORT at which others reach the node. If empty, it is
	// learned from peers.
	Advertise string
	// PortMapping asks the home router to forward the node's port and ServicePort.
	PortMapping bool
	// ServicePort is where the application listens, on the node's verified IP.
	ServicePort uint16
	// ServiceKey is up to MaxServiceKey opaque bytes, such as the application's
	// TLS or validator key. It travels signed, as ServicePort does.
	ServiceKey []byte
	// NotServing starts the node as after SetServing(false, 0).
	NotServing bool

	// MinPrefixes is the fewest live prefixes with which the node serves. It
	// protects a node that first starts inside a split, or among attackers.
	MinPrefixes int
	// MinPrefixesIPv4 and MinPrefixesIPv6 replace MinPrefixes while only that
	// address family works. Without one, such a node refuses.
	MinPrefixesIPv4, MinPrefixesIPv6 int
	// MinReach is the share of its usual live prefixes under which the node
	// refuses with ErrCutOff. The default is DefaultMinReach.
	MinReach float64
	// DrawsPerSecond is how many peers are drawn and verified each second, from
	// 5 to 80. More draws make rounds more independent, and cost CPU, traffic and
	// router flows in proportion. The default is DefaultDrawsPerSecond.
	DrawsPerSecond int

	// Logger gets a line when the node's state changes. The default is slog.Default.
	Logger *slog.Logger
	// Resolver looks up seed names. The default is net.DefaultResolver.
	Resolver Resolver
	// Transport replaces the UDP socket, and Listen is then ignored. The node
	// closes it, even if Start fails.
	Transport Transport
	// Clock replaces the system's monotonic clock, for tests and emulators. It
	// must be safe for concurrent use, and advance while the process is paused.
	Clock func() time.Duration
	// WallClock replaces time.Now, for tests and emulators. It dates the saved
	// memory and Peer.ExpiresAt, and must be safe for concurrent use.
	WallClock func() time.Time
}

// Validate reports every setting that Start would refuse. It changes no file.
func (c *Config) Validate() error {
	var faults []error
	check := func(ok bool, format string, args ...any) {
		if !ok {
			faults = append(faults, fmt.Errorf(format, args...))
		}
	}
	check(c.Network != "", "network: a name is required")
	check(len(c.Network) <= maxNetworkName, "network: the name has %d bytes, and the limit is %d", len(c.Network), maxNetworkName)
	check(c.Network == strings.TrimSpace(c.Network), "network %q: the name starts or ends with white space", c.Network)
	check(len(c.ServiceKey) <= MaxServiceKey, "service-key: it has %d bytes, and the limit is %d", len(c.ServiceKey), MaxServiceKey)
	check(c.MinReach >= 0 && c.MinReach < 1, "min-reach %v: must be a share from 0 to under 1, such as 0.8", c.MinReach)
	check(zeroOrWithin(c.DrawsPerSecond, core.MinDraws, core.MaxDraws),
		"draws-per-second %d: must be from %d to %d", c.DrawsPerSecond, core.MinDraws, core.MaxDraws)
	check(zeroOrWithin(c.IPv4PrefixBits, prefix.DefaultBits4, 32),
		"IPv4 prefix length %d: must be from %d to 32", c.IPv4PrefixBits, prefix.DefaultBits4)
	check(zeroOrWithin(c.IPv6PrefixBits, prefix.DefaultBits6, 128),
		"IPv6 prefix length %d: must be from %d to 128", c.IPv6PrefixBits, prefix.DefaultBits6)
	check(c.Private || c.IPv4PrefixBits <= prefix.DefaultBits4 && c.IPv6PrefixBits <= prefix.DefaultBits6,
		"a longer prefix needs the setting private: on the internet it would let one attacker count many times")

	_, listenErr := c.listenAddr()
	_, advertiseErr := c.advertiseAddr()
	_, seedErr := parseSeeds(c.Seeds)
	return errors.Join(append(faults, c.checkFloors(), listenErr, advertiseErr, seedErr)...)
}

func zeroOrWithin(v, low, high int) bool { return v == 0 || low <= v && v <= high }

func (c *Config) listenAddr() (netip.AddrPort, error) {
	text := strings.TrimSpace(c.Listen)
	switch {
	case text == "" || c.Transport != nil:
		text = DefaultListen
	case strings.HasPrefix(text, ":") && !strings.HasPrefix(text, "::"):
		text = "0.0.0.0" + text
	}
	addr, err := netip.ParseAddrPort(text)
	if err != nil {
		return addr, fmt.Errorf("listen %q: want IP:PORT, such as 0.0.0.0:7946 or [::]:7946", c.Listen)
	}
	return addr, nil
}

func (c *Config) advertiseAddr() (prefix.Host, error) {
	text := strings.TrimSpace(c.Advertise)
	if text == "" {
		return prefix.Host{}, nil
	}
	host, err := prefix.Parse(text)
	switch {
	case err != nil:
		return host, fmt.Errorf("advertise %q: want IP:PORT, with brackets around an IPv6 address", c.Advertise)
	case host.Scope() == prefix.Unusable:
		return host, fmt.Errorf("advertise %q: peers never contact a wildcard, multicast or reserved address, or port 0", c.Advertise)
	case host.Scope() == prefix.Private && !c.Private:
		return host, fmt.Errorf("advertise %q: a private address needs the setting private", c.Advertise)
	}
	return host, nil
}

// rules loads the AS map, if there is one.
func (c *Config) rules() (prefix.Rules, error) {
	rules := prefix.Rules{Private: c.Private, Bits4: c.IPv4PrefixBits, Bits6: c.IPv6PrefixBits}
	if c.ASMap != "" {
		m, err := asmap.Load(c.ASMap)
		if err != nil {
			return rules, err
		}
		rules.AS = m.Lookup
	}
	return rules, nil
}
