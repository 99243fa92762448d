package peersample

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/tessellate/peersample/internal/node/host/bitrate"
	"github.com/tessellate/peersample/internal/node/host/names"
	"github.com/tessellate/peersample/internal/node/host/store"
	"github.com/tessellate/peersample/internal/node/host/udp"
	"github.com/tessellate/peersample/internal/node/policy"
	"github.com/tessellate/peersample/internal/node/policy/enforce"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// Defaults and limits.
const (
	// DefaultListen is UDP port 7946 on every address, IPv4 and IPv6.
	DefaultListen = "0.0.0.0:7946"
	// DefaultDrawsPerSecond gives each draw about four samples at 80 a second.
	DefaultDrawsPerSecond = core.DefaultDraws
	// DefaultMinReach is a backstop for a floor that the network has outgrown.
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

// Config describes a node. Network and MinPrefixes are required, unless NetworkFile gives them.
type Config struct {
	// Listen is the IP:PORT to bind; the default is DefaultListen. A wildcard
	// serves IPv4 and IPv6, and port 0 picks a free port.
	Listen string
	// Network names the network. Nodes with different names ignore each other.
	Network string
	// Seeds are the first contacts, each HOST:PORT; a founder needs none, and one
	// honest seed is enough. Names are resolved in the background.
	Seeds []string
	// StateDir keeps the node's key and its memory of the network, and is locked
	// while the node runs. If empty, each start has a new key and joins afresh.
	StateDir string

	// NetworkFile is the text of the file that the network publishes, signed or not. It gives
	// Network, the floor, ASMap, Private, Family and the prefix lengths where those are unset, and its
	// seeds are tried beside Seeds. If it names publishers, the node takes each newer file that
	// they sign from its peers. Such a file replaces the floor, however that was set, and
	// the publishers, and adds its seeds. Set StateDir, so that it outlasts a restart.
	NetworkFile []byte
	// Merged says that NetworkFile is to fill in no other field, so a zero there overrides it. It is
	// off since most programs want the file's values. Set it if yours has merged them with its own flags.
	Merged bool
	// IgnorePublishers keeps NetworkFile in force, whatever its publishers sign.
	IgnorePublishers bool

	// Private admits loopback and private addresses, which are otherwise never
	// contacted or passed on.
	Private bool
	// IPv4PrefixBits and IPv6PrefixBits replace /16 and /28 as the unit of
	// fairness, and need Private. For a LAN inside one subnet use 32 and 128, so
	// that each address counts once.
	IPv4PrefixBits, IPv6PrefixBits int
	// Family is "ipv4" or "ipv6" in a network that samples and counts only that address
	// family. The promises are then about a tenth of its prefixes. The default is "both".
	Family string
	// ASMap is the path of a Bitcoin Core asmap file. With it no autonomous system
	// counts for more than ASCap prefixes.
	ASMap string
	// ASCap should be 2.5% of the floor. The default is that share of the floor that the network's file gives, or else of MinPrefixes.
	ASCap float64
	// ASMapSHA256 is the hash of the only ASMap that the node may have, or "none".
	// If NetworkFile gives one, that replaces it, even with Merged.
	// Unless the network is private, this or ASMap is required.
	ASMapSHA256 string
	// NextASMap is the path of the map that NetworkFile announces for a later date. The default is the file's next-asmap.
	NextASMap string
	// CensusASMap is such a file too, but only names the holders in Node.Census and
	// Status.Signals. It changes no sample. The default is ASMap.
	CensusASMap string

	// Advertise is the HOST:PORT at which others reach the node. A name is looked
	// up again every 15 s. If empty, the address is learned from peers.
	Advertise string
	// PortMapping asks the home router to forward the node's port and ServicePort,
	// by NAT-PMP or UPnP.
	PortMapping bool
	// Uplink is the upload rate that the node may count on, such as "1.5 Mbit/s" or "100 kB/s". A node that uses
	// polls then holds back replies to keep all that it sends under that. If empty or "auto", it times its link by
	// itself. That takes some seconds, and fails on a link that reorders packets, which Status.Advice then says.
	Uplink string
	// ServicePort is where the application listens, on the node's verified IP.
	ServicePort uint16
	// ServiceKey is up to MaxServiceKey opaque bytes, such as the application's
	// TLS or validator key. Like ServicePort, it is covered by the proof of the node's key.
	ServiceKey []byte
	// NotServing starts the node as after SetServing(false, 0).
	NotServing bool
	// Votes says that the network votes by polls, as its file can too. The node is then on standby
	// while no application answers them. No file that a peer or a publisher gives the node changes it.
	Votes bool
	// Standby starts the node as after SetStandby(true, 0).
	Standby bool

	// MinPrefixes is the floor: with fewer live prefixes the node draws more, or refuses.
	// A network publishes it, as four fifths of its live prefixes. It is required,
	// since no node can tell a small network from a cut-off part of a large one.
	// With Private and no NetworkFile, the default is MinPeers.
	MinPrefixes int
	// MinReach is the share of its usual live prefixes under which the node
	// draws more, or refuses with ErrCutOff. The default is DefaultMinReach. Over
	// that, no draws make up for it.
	MinReach float64
	// DrawsPerSecond is the fewest peers that are drawn and verified each second, from
	// 20 to 40. Demand raises the draws by itself, up to 320. They cost CPU, traffic and
	// router flows in proportion. Values from 5 count as 20, and those up to 80
	// as 40. The default is DefaultDrawsPerSecond.
	DrawsPerSecond int

	// Logger gets a line when the node's state changes. The default is slog.Default.
	Logger *slog.Logger
	// Resolver looks up the names in Seeds and Advertise. The default is net.DefaultResolver.
	Resolver Resolver
	// Transport replaces the UDP socket, and Listen is then ignored. The node
	// closes it, even if Start fails.
	Transport Transport
	// Clock replaces the system's monotonic clock, for tests and emulators. It
	// must be safe for concurrent use, and advance while the process is paused.
	Clock func() time.Duration
	// WallClock replaces time.Now, for tests and emulators. It dates the saved
	// memory and Peer.ExpiresAt, and must be safe for concurrent use. After a step
	// forward the node asks its peers whether its machine was frozen.
	// So it must tick more often than twice a second.
	WallClock func() time.Time
}

// Packet is one datagram: its Remote and Local addresses (netip.AddrPort) and
// its Data. A zero Local on a packet to write leaves the choice to the transport.
// On a packet read it stands for LocalAddr, which must then be no wildcard.
type Packet = udp.Packet

// Transport carries a node's packets in place of a UDP socket. The node reads
// it every 250 to 750 ms, every 31 to 60 ms while it votes, and every 4 ms while a call of Votes,
// or of Poll with a quorum, is open. It reads and writes from one goroutine, so no method may block.
//
// The node reads sooner under load, assuming room for 192 waiting packets. A
// transport with more can say so with a method Capacity() int, and save wake-ups.
type Transport interface {
	// ReadBatch fills packets with those that have arrived and returns how many.
	// A count below len(packets) means that none is left. Each Data belongs to
	// the transport and must stay unchanged until the next ReadBatch.
	ReadBatch(packets []Packet) (int, error)
	// WriteBatch sends packets and returns how many it took. It must copy any
	// Data that it keeps. The node counts the others as lost and does not retry.
	WriteBatch(packets []Packet) (int, error)
	// LocalAddr is the bound address, whose IP may be a wildcard.
	LocalAddr() netip.AddrPort
	// Close is called once, after the last read and write.
	Close() error
}

// Resolver looks up host names. A *net.Resolver is one.
type Resolver interface {
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// Validate reports every setting that Start would refuse. It changes no file,
// and does not read the AS map.
func (c *Config) Validate() error {
	whole := *c
	_, err := whole.local()
	_, _, addressErr := whole.addresses()
	return errors.Join(err, addressErr)
}

// mergeFile fills in the unset fields from NetworkFile, and returns that file, which is empty if there is none.
func (c *Config) mergeFile() (*netfile.File, error) {
	f, err := netfile.Parse(c.NetworkFile)
	if err == nil {
		c.Network = cmp.Or(c.Network, f.Network)
		f.Network = cmp.Or(f.Network, c.Network)
		err = f.CheckNetwork(c.Network)
	}
	if err != nil {
		return nil, fmt.Errorf("network file: %w", err)
	}
	c.ASMapSHA256 = cmp.Or(f.ASMapSHA256, c.ASMapSHA256)
	if !c.Merged {
		c.MinPrefixes = cmp.Or(c.MinPrefixes, f.MinPrefixes)
		c.ASMap = cmp.Or(c.ASMap, f.ASMap)
		c.NextASMap = cmp.Or(c.NextASMap, f.NextASMap)
		c.ASCap = cmp.Or(c.ASCap, f.ASCap)
		c.Private = c.Private || f.Private
		c.Votes = c.Votes || f.Votes
		c.IPv4PrefixBits = cmp.Or(c.IPv4PrefixBits, f.IPv4Prefix)
		c.IPv6PrefixBits = cmp.Or(c.IPv6PrefixBits, f.IPv6Prefix)
		c.Family = cmp.Or(c.Family, f.Family)
	}
	if cmp.Or(c.MinPrefixes, f.MinPrefixes) == 0 && c.Private && len(c.NetworkFile) > 0 {
		return nil, fmt.Errorf("network file: %w", netfile.ErrNoFloor)
	}
	return f, nil
}

// local merges NetworkFile into c, checks all but the addresses, and returns what
// policy decides from. The AS maps are still to be read.
func (c *Config) local() (policy.Local, error) {
	file, err := c.mergeFile()
	if err != nil {
		return policy.Local{}, err
	}
	seeds, seedErr := parseSeeds(c.Seeds)
	floor, floorErr := c.floor()
	family, familyErr := prefix.ParseFamily(c.Family)
	rules := prefix.Rules{Private: c.Private, Family: family, Bits4: c.IPv4PrefixBits, Bits6: c.IPv6PrefixBits, Cap: c.ASCap}
	local := policy.Local{File: file, IgnorePublishers: c.IgnorePublishers, Floor: floor, Seeds: seeds, Counting: policy.Counting{Rules: rules, Named: c.ASMapSHA256}}
	_, uplinkErr := parseUplink(c.Uplink)
	return local, errors.Join(c.checkLimits(), uplinkErr, floorErr, familyErr, seedErr, netfile.CheckCap(c.ASCap), netfile.CheckChosen(c.Private, c.ASMap, c.ASMapSHA256))
}

func (c *Config) maps() enforce.Maps {
	return enforce.Maps{Current: c.ASMap, Next: c.NextASMap, Census: c.CensusASMap}
}

func (c *Config) addresses() (listen netip.AddrPort, advertise names.Target, _ error) {
	listen, listenErr := c.listenAddr()
	advertise, advertiseErr := c.advertise()
	return listen, advertise, errors.Join(listenErr, advertiseErr)
}

func (c *Config) checkLimits() error {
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
	check(c.MinReach >= 0 && c.MinReach < 1, "min-reach %v: must be a share over 0 and under 1, such as 0.8", c.MinReach)
	check(!strings.HasPrefix(c.StateDir, "~") && !strings.HasPrefix(c.StateDir, "$"),
		"state %q: spell the path out, since no shell expands it here; if a node has run with it, move the folder of that name from its working directory to keep its key", c.StateDir)
	check(zeroOrWithin(c.DrawsPerSecond, core.MinDraws, core.MaxDraws),
		"draws-per-second %d: must be from %d to %d", c.DrawsPerSecond, core.DefaultDraws, core.FastestDraws)
	check(zeroOrWithin(c.IPv4PrefixBits, prefix.DefaultBits4, 32),
		"IPv4 prefix length %d: must be from %d to 32", c.IPv4PrefixBits, prefix.DefaultBits4)
	check(zeroOrWithin(c.IPv6PrefixBits, prefix.DefaultBits6, 128),
		"IPv6 prefix length %d: must be from %d to 128", c.IPv6PrefixBits, prefix.DefaultBits6)
	check(c.Private || c.IPv4PrefixBits <= prefix.DefaultBits4 && c.IPv6PrefixBits <= prefix.DefaultBits6,
		"a longer prefix needs the setting private: on the internet it would let one attacker count many times")

	check(!c.PortMapping || c.Transport == nil, "port-mapping: it needs the node's own socket, not a Transport")
	return errors.Join(faults...)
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

func (c *Config) advertise() (names.Target, error) {
	t, err := names.Parse(c.Advertise)
	counted, _ := prefix.ParseFamily(c.Family) // local reports a bad one
	switch {
	case err != nil:
		return t, fmt.Errorf("advertise %q: %w", c.Advertise, err)
	case t.Host.IsZero():
	case t.Host.Scope() == prefix.Unusable:
		return t, fmt.Errorf("advertise %q: peers never contact a wildcard, multicast or reserved address", c.Advertise)
	case t.Host.Scope() == prefix.Private && !c.Private:
		return t, fmt.Errorf("advertise %q: a private address needs the setting private", c.Advertise)
	case counted != 0 && counted != t.Host.Family():
		return t, fmt.Errorf("advertise %q: the network samples only %v", c.Advertise, counted)
	}
	return t, nil
}

// floor suggests a missing one from what the node last saw.
func (c *Config) floor() (int, error) {
	floor, err := completeFloor(c.MinPrefixes, c.Private)
	if errors.Is(err, ErrNoMinPrefixes) && c.StateDir != "" {
		if usual := store.UsualPrefixes(c.StateDir, c.Network); usual > 0 {
			err = fmt.Errorf("%w; this node last saw about %.0f, which suggests min-prefixes = %d", err, usual, core.RightFloor(int(usual)))
		}
	}
	return floor, err
}

func parseUplink(text string) (bytesPerSecond float64, err error) {
	if bytesPerSecond, err = bitrate.Parse(text); err != nil {
		err = fmt.Errorf("uplink %q: %w", text, err)
	}
	return bytesPerSecond, err
}

func parseSeeds(texts []string) (seeds []names.Target, err error) {
	for _, text := range texts {
		seed, fault := names.Parse(text)
		switch {
		case fault != nil:
			err = errors.Join(err, fmt.Errorf("seed %q: %w", text, fault))
		case seed.Text == "" || slices.ContainsFunc(seeds, seed.Same):
		case len(seeds) == MaxSeeds:
			return nil, errors.Join(err, fmt.Errorf("seeds: there are %d, and the limit is %d", len(texts), MaxSeeds))
		default:
			seeds = append(seeds, seed)
		}
	}
	return seeds, err
}
