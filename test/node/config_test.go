package node

import (
	"fmt"
	"log/slog"
	"math"
	"path/filepath"
	"testing"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/harness"
)

func TestBadConfigNamesTheCause(t *testing.T) {
	var tooMany []string
	for i := range peersample.MaxSeeds + 1 {
		tooMany = append(tooMany, harness.Address(i).String())
	}
	for want, spoil := range map[string]func(*peersample.Config){
		"network: a name is required": func(c *peersample.Config) { c.Network = "" },
		"white space":                 func(c *peersample.Config) { c.Network = "main\r" },
		`listen "localhost:1"`:        func(c *peersample.Config) { c.Listen = "localhost:1" },
		`seed "a.test": want HOST`:    func(c *peersample.Config) { c.Seeds = []string{"a.test"} },
		`seed "::1:7946": want HOST`:  func(c *peersample.Config) { c.Seeds = []string{"::1:7946"} },
		"from 1 to 65535":             func(c *peersample.Config) { c.Seeds = []string{"a.test:0"} },
		`"1.2.3.456:1": the host`:     func(c *peersample.Config) { c.Seeds = []string{"1.2.3.456:1"} },
		`"a b:1": the host`:           func(c *peersample.Config) { c.Seeds = []string{"a b:1"} },
		"seeds: there are 65":         func(c *peersample.Config) { c.Seeds = tooMany },
		"min-prefixes is required":    func(c *peersample.Config) { c.MinPrefixes = 0 },
		"no-census-map":               func(c *peersample.Config) { c.CensusASMap = filepath.Join(t.TempDir(), "no-census-map") },
		"service-key: it has 65":      func(c *peersample.Config) { c.ServiceKey = make([]byte, 65) },
		"min-prefixes -1":             func(c *peersample.Config) { c.MinPrefixes = -1 },
		`uplink "1000"`:               func(c *peersample.Config) { c.Uplink = "1000" },
		"min-reach 80":                func(c *peersample.Config) { c.MinReach = 80 },
		"min-reach NaN":               func(c *peersample.Config) { c.MinReach = math.NaN() },
		"draws-per-second 1000":       func(c *peersample.Config) { c.DrawsPerSecond = 1000 },
		"IPv4 prefix length 33":       func(c *peersample.Config) { c.IPv4PrefixBits = 33 },
		"IPv6 prefix length 8":        func(c *peersample.Config) { c.IPv6PrefixBits = 8 },
		"longer prefix needs":         func(c *peersample.Config) { c.IPv4PrefixBits = 24 },
		`advertise "a.test"`:          func(c *peersample.Config) { c.Advertise = "a.test" },
		"never contact a wildcard":    func(c *peersample.Config) { c.Advertise = "0.0.0.0:1" },
		"private address needs":       func(c *peersample.Config) { c.Advertise = "10.0.0.1:1" },
		"no-such-map":                 func(c *peersample.Config) { c.ASMap = filepath.Join(t.TempDir(), "no-such-map") },
	} {
		config := peersample.Config{Network: "test", MinPrefixes: 8, ASMapSHA256: "none", Listen: "127.0.0.1:0"}
		spoil(&config)
		_, err := peersample.Start(t.Context(), config)
		harness.WantText(t, err, want)
	}
}

func TestUntidyConfigIsAccepted(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		seeds := []string{" Seed.Test:1\r", "", "seed.test:1", "127.0.0.1:2", " \r"}
		n := m.Start(harness.Address(0), peersample.Config{Private: true, Advertise: " ", Seeds: seeds, Resolver: harness.FixedName(harness.Address(1).Addr())})
		if got := n.Status().Seeds; len(got) != 2 || got[0].Seed != "Seed.Test:1" {
			t.Fatalf("%+v", got)
		}
	})
	if err := (&peersample.Config{Network: "test", Private: true, Listen: ":7946"}).Validate(); err != nil {
		t.Error(err)
	}
}

func TestFailedStartReleasesTheDirectory(t *testing.T) {
	config := peersample.Config{Network: "test", Private: true, Listen: "127.0.0.1:0", StateDir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	first := startReal(t, config)
	_, err := peersample.Start(t.Context(), config)
	harness.WantText(t, err, "in use by another node")

	config.StateDir, config.Listen = t.TempDir(), first.Status().Listen.String()
	_, err = peersample.Start(t.Context(), config)
	harness.WantText(t, err, config.Listen)
	harness.CloseNode(t, first)
	startReal(t, config)
}

func TestTextFormsParseBack(t *testing.T) {
	for _, text := range []string{"127.9.0.0/16", "fd00::/32", "AS64496", "AS64496 127.9.0.0/16"} {
		if p, err := peersample.ParsePrefix(text); err != nil || p.String() != text {
			t.Errorf("%s came back as %v, error %v", text, p, err)
		}
	}
	id := peersample.ID{1, 31: 0xff}
	if back, err := peersample.ParseID(id.String()); err != nil || back != id {
		t.Errorf("%v came back as %v, error %v", id, back, err)
	}
	_, idErr := peersample.ParseID("abcd")
	_, keyErr := peersample.NewServiceKey(make([]byte, peersample.MaxServiceKey+1))
	harness.WantText(t, fmt.Sprint(idErr, keyErr), "64 hexadecimal digits service key has 65 bytes")
}

func startReal(t testing.TB, config peersample.Config) *peersample.Node {
	t.Helper()
	n, err := peersample.Start(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { harness.CloseNode(t, n) })
	return n
}
