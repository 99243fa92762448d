package peersample

import (
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tessellate/peersample/internal/prefix"
)

func TestBadConfigNamesTheCause(t *testing.T) {
	for want, spoil := range map[string]func(*Config){
		"network: a name is required": func(c *Config) { c.Network = "" },
		"white space":                 func(c *Config) { c.Network = "main\r" },
		`listen "localhost:1"`:        func(c *Config) { c.Listen = "localhost:1" },
		`seed "a.test": want HOST`:    func(c *Config) { c.Seeds = []string{"a.test"} },
		`seed "::1:7946": want HOST`:  func(c *Config) { c.Seeds = []string{"::1:7946"} },
		"from 1 to 65535":             func(c *Config) { c.Seeds = []string{"a.test:0"} },
		`"1.2.3.456:1": the host`:     func(c *Config) { c.Seeds = []string{"1.2.3.456:1"} },
		`"a b:1": the host`:           func(c *Config) { c.Seeds = []string{"a b:1"} },
		"seeds: there are 65":         func(c *Config) { c.Seeds = slices.Repeat([]string{"127.0.0.1:1"}, 65) },
		"service-key: it has 65":      func(c *Config) { c.ServiceKey = make([]byte, 65) },
		"min-prefixes -1":             func(c *Config) { c.MinPrefixes = -1 },
		"min-reach 80":                func(c *Config) { c.MinReach = 80 },
		"min-reach NaN":               func(c *Config) { c.MinReach = math.NaN() },
		"draws-per-second 1000":       func(c *Config) { c.DrawsPerSecond = 1000 },
		"IPv4 prefix length 33":       func(c *Config) { c.IPv4PrefixBits = 33 },
		"IPv6 prefix length 8":        func(c *Config) { c.IPv6PrefixBits = 8 },
		"longer prefix needs":         func(c *Config) { c.IPv4PrefixBits = 24 },
		`advertise "a.test:1"`:        func(c *Config) { c.Advertise = "a.test:1" },
		"never contact a wildcard":    func(c *Config) { c.Advertise = "0.0.0.0:1" },
		"private address needs":       func(c *Config) { c.Advertise = "10.0.0.1:1" },
		"no-such-map":                 func(c *Config) { c.ASMap = filepath.Join(t.TempDir(), "no-such-map") },
	} {
		config := Config{Network: "test", Listen: "127.0.0.1:0"}
		spoil(&config)
		_, err := Start(t.Context(), config)
		wantText(t, err, want)
	}
}

func TestUntidyConfigIsAccepted(t *testing.T) {
	config := Config{Network: "test", Listen: ":7946", Seeds: []string{" Seed.Test:1\r", "seed.test:1", "[::ffff:127.0.0.1]:2", "127.0.0.1:2"}}
	seeds, _ := parseSeeds(config.Seeds)
	if err := config.Validate(); err != nil || len(seeds) != 3 || len(seedHosts(seeds)) != 1 {
		t.Fatalf("seeds %+v, error %v", seeds, err)
	}
}

func TestFailedStartReleasesTheDirectory(t *testing.T) {
	config := Config{Network: "test", Listen: "127.0.0.1:0", StateDir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	first := startReal(t, config)
	_, err := Start(t.Context(), config)
	wantText(t, err, "in use by another node")

	config.StateDir, config.Listen = t.TempDir(), first.Status().Listen.String()
	_, err = Start(t.Context(), config)
	wantText(t, err, config.Listen)
	closeNode(t, first)
	startReal(t, config)
}

func TestEverySeedKeepsAPlaceInAFullList(t *testing.T) {
	seeds := make([]seed, MaxSeeds)
	for i := range seeds {
		var addrs []netip.Addr
		for j := range 50 {
			addrs = append(addrs, netip.AddrFrom4([4]byte{127, byte(i), 0, byte(j)}))
		}
		seeds[i].hosts = pickHosts(append(addrs, netip.IPv6Loopback()), 1)
	}
	hosts := seedHosts(seeds)
	for i, s := range seeds {
		if len(hosts) > MaxSeeds || !slices.Contains(hosts, s.hosts[0]) || s.hosts[1].Is4() {
			t.Fatalf("seed %d has %v, and the list is %v", i, s.hosts, hosts)
		}
	}
}

// These addresses are only classified, never contacted.
func TestFamiliesFollowTheInterfaces(t *testing.T) {
	const both = prefix.IPv4 | prefix.IPv6
	for _, c := range []struct {
		addrs []string
		want  prefix.Family
	}{
		{[]string{"127.0.0.1", "::1"}, 0},
		{[]string{"127.0.0.1", "::1", "192.168.1.5", "fe80::1", "fd00::1"}, prefix.IPv4},
		{[]string{"127.0.0.1", "169.254.1.1", "3028:b3de::1"}, prefix.IPv6},
		{[]string{"100.64.0.9", "3028:b3de::1"}, both},
	} {
		var addrs []net.Addr
		for _, text := range c.addrs {
			ip := netip.MustParseAddr(text)
			addrs = append(addrs, &net.IPNet{IP: ip.AsSlice(), Mask: net.CIDRMask(8, ip.BitLen())})
		}
		if got := routable(addrs); got != c.want {
			t.Errorf("%v: families %b, want %b", c.addrs, got, c.want)
		}
	}
}

func TestTextFormsParseBack(t *testing.T) {
	for _, text := range []string{"127.9.0.0/16", "fd00::/32", "AS64496"} {
		if p, err := ParsePrefix(text); err != nil || p.String() != text {
			t.Errorf("%s came back as %v, error %v", text, p, err)
		}
	}
	id := ID{1, 31: 0xff}
	if back, err := ParseID(id.String()); err != nil || back != id {
		t.Errorf("%v came back as %v, error %v", id, back, err)
	}
	_, idErr := ParseID("abcd")
	_, keyErr := NewServiceKey(make([]byte, MaxServiceKey+1))
	wantText(t, fmt.Sprint(idErr, keyErr), "64 hexadecimal digits service key has 65 bytes")
}

func startReal(t testing.TB, config Config) *Node {
	t.Helper()
	n, err := Start(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { closeNode(t, n) })
	return n
}

func FuzzSeed(f *testing.F) {
	for _, text := range []string{"seed.test:7946", "[::ffff:127.0.0.1]:1", "[fe80::1%eth0]:65535", "1.2.3:0"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		s, err := parseSeed(text)
		if err == nil && (s.port == 0 || s.isName() == (len(s.hosts) == 1) || strings.ContainsAny(s.name, " \x00\n/:")) {
			t.Fatalf("%q gave %+v", text, s)
		}
	})
}
