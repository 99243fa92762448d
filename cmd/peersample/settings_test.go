package main

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/text/encoding/unicode"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/api/daemon"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
)

const networkFile = "network = \"tessellate\"\nseeds = [\"192.0.2.1:7946\", \"192.0.2.2:7946\"]\nmin-prefixes = 600\nprivate = true\n"

func writeFile(t testing.TB, path, text string) string {
	t.Helper()
	check(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func readFile(t testing.TB, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	check(t, err)
	return string(text)
}

func tempFile(t *testing.T, text string) string {
	return writeFile(t, filepath.Join(t.TempDir(), "c.toml"), text)
}

// load gives the options that "run" would use with these files' text and these flags.
func load(t *testing.T, files []string, args ...string) (daemon.Options, error) {
	t.Helper()
	for _, text := range files {
		args = append(args, "--config", tempFile(t, text))
	}
	flags := pflag.NewFlagSet("run", pflag.ContinueOnError)
	from := newSources(flags)
	check(t, flags.Parse(append(args, "--state", "/s")))
	config, err := from.load()
	return config.daemon, err
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	want, err := load(t, nil, "--network=tessellate", "--seed=192.0.2.1:7946", "--seed=192.0.2.2:7946", "--min-prefixes=600", "--private")
	check(t, err)
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(networkFile)
	check(t, err)
	for name, text := range map[string]string{
		"clean":           networkFile,
		"BOM and CRLF":    "\ufeff" + strings.ReplaceAll(networkFile, "\n", "\r\n"),
		"UTF-16":          utf16,
		"no last newline": "\n\n# ours\n" + strings.TrimSpace(networkFile),
		"capitals":        strings.Replace(networkFile, "network", "Network", 1),
	} {
		if got, err := load(t, []string{text}); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestTheLastSourceWinsAndSeedsAddUp(t *testing.T) {
	files := []string{networkFile}
	var args []string
	seeds := []string{"192.0.2.1:7946", "192.0.2.2:7946"}
	expect := func(floor int, seed string) {
		t.Helper()
		got, err := load(t, files, args...)
		check(t, err)
		seeds = append(seeds, seed)
		if n := got.Node; n.Network != "tessellate" || n.MinPrefixes != floor || !slices.Equal(n.Seeds, seeds) || got.API != "unix:/s/api.sock" {
			t.Errorf("want floor %d and seeds %v, got %+v", floor, seeds, got)
		}
	}
	files = append(files, "min-prefixes = 700\nseeds = ['b:1', '192.0.2.1:7946']")
	expect(700, "b:1")
	args = []string{"--network-file", tempFile(t, "min-prefixes = 500\nseeds = ['c:1', '']")}
	expect(500, "c:1")
	t.Setenv("PEERSAMPLE_MIN_PREFIXES", " 800\r")
	t.Setenv("PEERSAMPLE_SEEDS", "b:1 d:1,")
	t.Setenv("PEERSAMPLE_NETWORK", "")
	expect(800, "d:1")
	args = append(args, "--min-prefixes=400", "--seed=e:1, c:1,", "--seed=")
	expect(400, "e:1")
}

// retired settings are accepted, and have no effect.
func retired(k setting) bool { return strings.HasPrefix(k.key, "min-prefixes-ipv") }

func formerMove(k setting) bool { return strings.Contains(k.key, "moved-") }

func TestEverySettingReachesTheDaemonFromEverySource(t *testing.T) {
	base, err := load(t, []string{networkFile})
	check(t, err)
	_, publicKey, err := netfile.NewKey(nil)
	check(t, err)
	values := map[string]string{
		"seeds": "a:1", "ipv4-prefix": "32", "ipv6-prefix": "64", "listen": "127.0.0.1:1", "advertise": "10.0.0.1:1",
		"private": "false", "family": "ipv4", "service-key": "ab", "min-reach": "0.9", "as-cap": "2.5", "uplink": "1.5 Mbit/s",
		"next-date": "2027-01-05T03:00:00Z", "unit-since": "2027-01-03T03:00:00Z", "next-family": "ipv4", "next-as-cap": "2.5", "next-asmap-sha256": "none",
		"shrunk-at": "3", "publishers-at": "3",
		"asmap-sha256": "none", "api": "unix:/x", "metrics": ":1", "serial": "10", "publishers": publicKey, "min-signatures": "1",
		"timers": publicKey, "proposal": publicKey, "rotation": "2", "confirmed": "2027-01-04T03:00:00Z",
	}
	byKind := map[reflect.Kind]string{reflect.String: "x", reflect.Int: "10", reflect.Bool: "true"}
	for _, k := range allSettings {
		if k.key == "state" || k.key == "log-level" { // load gives the one, and the other is not the daemon's
			continue
		}
		if formerMove(k) { // these act only in a signed file, which reaches the daemon as text
			continue
		}
		if retired(k) {
			if got, err := load(t, []string{networkFile}, "--"+k.flag()+"=500"); err != nil || !reflect.DeepEqual(got, base) {
				t.Errorf("%s has an effect: %v", k.key, err)
			}
			continue
		}
		t.Run(k.key, func(t *testing.T) {
			value, base := cmp.Or(values[k.key], byKind[k.kind]), base
			// These are valid only beside another.
			if needs, ok := map[string]string{"private": "asmap-sha256", "min-signatures": "publishers", "shrunk-at": "serial", "publishers-at": "serial", "timers": "rotation", "proposal": "rotation"}[k.key]; ok {
				t.Setenv(variable(needs), values[needs])
				base, _ = load(t, []string{networkFile})
			}
			if strings.HasPrefix(k.key, netfile.NextKey) {
				t.Setenv(variable("next-date"), "2027-01-04T03:00:00Z")
				t.Setenv(variable("next-min-prefixes"), "9")
				if k.key == "next-asmap" {
					t.Setenv(variable("next-asmap-sha256"), strings.Repeat("ab", 32))
				}
				base, _ = load(t, []string{networkFile})
			}
			flagged, err := load(t, []string{networkFile}, "--"+k.flag()+"="+value)
			if err != nil || reflect.DeepEqual(flagged, base) {
				t.Fatalf("the flag changed nothing: %v", err)
			}
			format := cmp.Or(map[reflect.Kind]string{reflect.String: "%s = %q", reflect.Slice: "%s = [%q]"}[k.kind], "%s = %s")
			t.Setenv(variable(k.key), "")
			if got, err := load(t, []string{networkFile, fmt.Sprintf(format+"\n", k.key, value)}); err != nil || !reflect.DeepEqual(got, flagged) {
				t.Errorf("from a file: %+v, %v", got, err)
			}
			t.Setenv(variable(k.key), value)
			t.Setenv("PEERSAMPLE_CONFIG", tempFile(t, networkFile))
			if got, err := load(t, nil); err != nil || !reflect.DeepEqual(got, flagged) {
				t.Errorf("from the environment: %+v, %v", got, err)
			}
		})
	}
}

func TestAZeroFlagOverridesANumberedFile(t *testing.T) {
	file := tempFile(t, "serial = 1\nnetwork = \"test\"\nprivate = true\nmin-prefixes = 600\n")
	if _, err := load(t, nil, "--network-file", file, "--private=false", "--advertise=10.0.0.1:7946"); err == nil {
		t.Error("with --private=false the node still admits private addresses")
	}
	options, err := load(t, nil, "--network-file", file, "--min-prefixes=0", "--listen=127.0.0.1:0")
	check(t, err)
	options.Node.StateDir, options.Node.Logger = "", slog.New(slog.DiscardHandler)
	node, err := peersample.Start(t.Context(), options.Node)
	check(t, err)
	defer node.Close()
	wantFloor := func(when string, want int) {
		for began := node.Status().Counters.Wakeups; node.Status().Counters.Wakeups < began+2; {
			time.Sleep(10 * time.Millisecond)
		}
		if floor := node.Status().Floor; floor != want {
			t.Errorf("%s the floor in force is %d, want %d", when, floor, want)
		}
	}
	// In a private network a floor of zero stands for the least.
	wantFloor("with --min-prefixes=0", peersample.MinPeers)
	for _, floor := range []int{601, 0} {
		check(t, node.SetNetworkFile(options.Node.NetworkFile, peersample.Floors{All: floor}))
		wantFloor(fmt.Sprint("after a reload with ", floor), cmp.Or(floor, peersample.MinPeers))
	}
}

func TestAVolunteersSeedStaysItsOwnThoughTheFileNamesItToo(t *testing.T) {
	const seed = "192.0.2.1:7946"
	options, err := load(t, nil, "--network-file", tempFile(t, "serial = 1\n"+networkFile), "--seed", seed)
	check(t, err)
	if !slices.Equal(options.Node.Seeds, []string{seed}) {
		t.Errorf("its own seeds are %q", options.Node.Seeds)
	}
}

func TestNetworkFileCannotTouchOwnSettings(t *testing.T) {
	for _, line := range []string{`API = "tcp:127.0.0.1:1"`, `state = "/"`, `service-key = "ab"`, `port-mapping = true`} {
		t.Setenv("PEERSAMPLE_NETWORK_FILE", tempFile(t, networkFile+line))
		if _, err := load(t, nil); err == nil || !strings.Contains(err.Error(), "belongs in the node's own settings") {
			t.Errorf("%s: got %v", line, err)
		}
	}
}

func TestBadVariablesNameTheCause(t *testing.T) {
	for name, want := range map[string]string{
		"PEERSAMPLE_MIN_PREFIXES": `PEERSAMPLE_MIN_PREFIXES="10.0.0.1": must be a whole number`,
		"PEERSAMPLE_PRIVATE":      "must be true or false",
		"PEERSAMPLE_SERVICE_HOST": "enableServiceLinks",
	} {
		t.Run(name, func(t *testing.T) {
			t.Setenv(name, "10.0.0.1")
			if _, err := load(t, []string{networkFile}); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, want %q", err, want)
			}
		})
	}
	t.Setenv("PEERSAMPLE_SEED", "a:1")
	t.Setenv("PEERSAMPLE_SEEDS", "a:1")
	if stray := strayVariables(); !slices.Contains(stray, "PEERSAMPLE_SEED") || slices.Contains(stray, "PEERSAMPLE_SEEDS") {
		t.Errorf("stray variables: %v", stray)
	}
}

func TestBadSettingsNameTheCause(t *testing.T) {
	for line, want := range map[string]string{
		"min_reach = 0.8":      `line 5: unknown key "min_reach"`,
		"[node]":               `line 5: unknown key "node"`,
		"network = \"again\"":  "line 5",
		"Network = \"again\"":  "network",
		"listen = 7946":        "line 5: listen must be text in quotes",
		"service-port = \"1\"": "line 5: service-port must be a whole number",
		"listen = 0.0.0.0:1":   "line 5",
		"listen = \"7946\"":    `listen "7946"`,
		"service-port = 70000": "service-port 70000",
		"service-key = \"xy\"": "hexadecimal",
		"log-level = \"loud\"": `log-level "loud"`,
		"uplink = '10 MB'":     "bits or bytes",
		"uplink = 1000":        "uplink must be text",
		"min-reach = 80.0":     "min-reach 80",
	} {
		if _, err := load(t, []string{networkFile + line}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", line, err, want)
		}
	}
}

func FuzzConfig(f *testing.F) {
	f.Add([]byte(networkFile))
	f.Add([]byte("[a.b]\nseeds = [[1], {x = 2}]"))
	f.Fuzz(func(t *testing.T, text []byte) {
		s := settings{State: "/s", LogLevel: "info"}
		if s.decode(text, allSettings) != nil {
			return
		}
		config, err := s.check(layer{}, s.Seeds)
		if n := config.daemon.Node; err == nil && (n.Network == "" || int(n.ServicePort) != s.ServicePort || n.MinPrefixes <= 0 && !n.Private) {
			t.Errorf("accepted %+v", s)
		}
	})
}
