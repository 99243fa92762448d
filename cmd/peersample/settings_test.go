package main

import (
	"io"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"golang.org/x/text/encoding/unicode"

	"github.com/tessellate/peersample/internal/daemon"
)

const networkFile = "network = \"tessellate\"\nseeds = [\"192.0.2.1:7946\", \"192.0.2.2:7946\"]\nmin-prefixes = 600\nprivate = true\n"

// load gives the options that "run" would use with these files' text and these flags.
func load(t *testing.T, files []string, args ...string) (daemon.Options, error) {
	t.Helper()
	for _, text := range files {
		path := filepath.Join(t.TempDir(), "c.toml")
		check(t, os.WriteFile(path, []byte(text), 0o600))
		args = append(args, "--config", path)
	}
	var s settings
	flags := pflag.NewFlagSet("run", pflag.ContinueOnError)
	s.bind(flags)
	check(t, flags.Parse(append(args, "--state", "/s")))
	if err := s.readFiles(flags); err != nil {
		return daemon.Options{}, err
	}
	options, err := s.options(io.Discard)
	options.Node.Logger = nil
	return options, err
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

func TestFlagsOverrideFilesAndLaterFilesEarlierOnes(t *testing.T) {
	got, err := load(t, []string{networkFile, "min-prefixes = 700\nseeds = [\"192.0.2.3:1\"]"}, "--private=false")
	check(t, err)
	if n := got.Node; n.Network != "tessellate" || n.MinPrefixes != 700 || n.Private || !slices.Equal(n.Seeds, []string{"192.0.2.3:1"}) || got.API != "unix:/s/api.sock" {
		t.Errorf("got %+v", got)
	}
	got, err = load(t, []string{networkFile}, "--seed=192.0.2.9:1", "--min-prefixes=0")
	check(t, err)
	if !slices.Equal(got.Node.Seeds, []string{"192.0.2.9:1"}) || got.Node.MinPrefixes != 0 {
		t.Errorf("got %+v", got)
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
		"min-reach = 80.0":     "min-reach 80",
	} {
		if _, err := load(t, []string{networkFile + line}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", line, err, want)
		}
	}
}

func TestEveryKeyHasAFlagAndIsExplained(t *testing.T) {
	packaged, err := os.ReadFile("../../packaging/peersample.toml")
	check(t, err)
	manual, err := os.ReadFile("../../docs/operating.md")
	check(t, err)
	uncommented := regexp.MustCompile(`(?m)^#([a-z0-9-]+ = )`).ReplaceAllString(string(packaged), "$1")
	_, err = load(t, []string{uncommented}, "--advertise=") // the example is a documentation address
	check(t, err)
	for _, key := range keys() {
		setByUnit := key == "state" || key == "api"
		if newRun().Flag(flagOf(key)) == nil || !strings.Contains(string(manual), "| `"+key+"`") || !setByUnit && !strings.Contains(uncommented, "\n"+key+" = ") {
			t.Errorf("%s is missing from the flags, the manual or the packaged file", key)
		}
	}
}

func FuzzConfig(f *testing.F) {
	f.Add([]byte(networkFile))
	f.Add([]byte("[a.b]\nseeds = [[1], {x = 2}]"))
	f.Fuzz(func(t *testing.T, text []byte) {
		s := settings{State: "/s", LogLevel: "info"}
		if s.decode(text) != nil {
			return
		}
		if options, err := s.options(io.Discard); err == nil && (options.Node.Network == "" || int(options.Node.ServicePort) != s.ServicePort) {
			t.Errorf("accepted %+v", s)
		}
	})
}
