package main

import (
	"fmt"
	"net"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/spf13/pflag"
)

// loadFrom gives one setting by a file, a flag or a variable.
func loadFrom(t *testing.T, source, key, value, inTOML string) (configuration, error) {
	args := []string{"--network", "n", "--private"}
	switch source {
	case "file":
		args = append(args, "--config", tempFile(t, key+" = "+inTOML+"\n"))
	case "flag":
		args = append(args, "--"+key+"="+value)
	default:
		t.Setenv(variable(key), value)
	}
	t.Setenv("XDG_STATE_HOME", "/s")
	flags := pflag.NewFlagSet("run", pflag.ContinueOnError)
	from := newSources(flags)
	if err := flags.Parse(args); err != nil {
		return configuration{}, err
	}
	return from.load()
}

func TestASettingThatRunWouldMisreadOrRejectIsRefused(t *testing.T) {
	for key, values := range map[string]map[string]bool{
		"min-reach": {"0": false, "0.0": false, "-0.5": false, "0.01": true},
		"state":     {"~/ps": false, "~": false, "~anna/ps": false, "$HOME/ps": false, "./~/ps": true, "/var/~ps": true},
		"api":       {"unix:~/ps.sock": false, "unix:${HOME}/s": false, "/run/api.sock": false, "tcp:7947": false, "tcp:127.0.0.1:7947": true},
		"metrics":   {"9946": false, "127.0.0.1": false, "127.0.0.1:99460": false, "::1:9946": false, ":9946": true, "[::1]:0": true},
	} {
		for value, good := range values {
			for _, source := range []string{"file", "flag", "variable"} {
				t.Run(key+" by "+source, func(t *testing.T) {
					inTOML := `"` + value + `"`
					if key == "min-reach" {
						inTOML = value
					}
					if _, err := loadFrom(t, source, key, value, inTOML); good != (err == nil) || !good && !strings.Contains(err.Error(), key) {
						t.Errorf("%q: %v", value, err)
					}
				})
			}
		}
	}
}

func TestALeadingZeroIsNotOctal(t *testing.T) {
	for _, source := range []string{"flag", "variable"} {
		for value, want := range map[string]int{"0600": 600, "0089": 89, "600": 600} {
			t.Run(source, func(t *testing.T) {
				if got, err := loadFrom(t, source, "min-prefixes", value, ""); err != nil || got.settings.MinPrefixes != want {
					t.Errorf("%q is read as %d, error %v", value, got.settings.MinPrefixes, err)
				}
			})
		}
	}
	sample, _, err := newRoot().Find([]string{"sample"})
	check(t, err)
	check(t, sample.ParseFlags([]string{"-n", "020"}))
	if got := sample.Flags().ShorthandLookup("n").Value.String(); got != "20" {
		t.Errorf("sample -n 020 asks for %s", got)
	}
}

func TestADeadSocketDoesNotHideThePackagedService(t *testing.T) {
	dir := t.TempDir()
	sockets := map[string]string{}
	for _, name := range []string{"live", "dead", "service", "missing"} {
		sockets[name] = filepath.Join(dir, name)
		if name == "missing" {
			continue
		}
		listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: sockets[name]})
		check(t, err)
		defer listener.Close()
		if listener.SetUnlinkOnClose(false); name == "dead" {
			check(t, listener.Close())
		}
	}
	for _, c := range [][3]string{{"live", "service", "live"}, {"dead", "service", "service"}, {"missing", "service", "service"}, {"dead", "missing", "dead"}} {
		if got := ownOrPackaged(sockets[c[0]], sockets[c[1]]); got != sockets[c[2]] {
			t.Errorf("of %s and %s it takes %s", c[0], c[1], filepath.Base(got))
		}
	}
}

func TestAValueThatKeepsItsQuotesIsRefused(t *testing.T) {
	for _, k := range allSettings {
		for _, quotes := range []string{`"%s"`, `'%s'`, `“%s”`} {
			t.Run(k.key, func(t *testing.T) {
				value := fmt.Sprintf(quotes, map[reflect.Kind]string{reflect.Bool: "true", reflect.Int: "20", reflect.String: "text", reflect.Slice: "a:7946"}[k.kind])
				if k.key == "network" || k.key == "private" { // which loadFrom's flags override
					t.Setenv(variable(k.key), value)
					if _, err := newSources(pflag.NewFlagSet("run", pflag.ContinueOnError)).load(); err == nil || !strings.Contains(err.Error(), "quotes") {
						t.Errorf("%s: %v", value, err)
					}
				} else if got, err := loadFrom(t, "variable", k.key, value, ""); err == nil {
					t.Errorf("%s is read as %v", value, k.in(&got.settings))
				}
			})
		}
	}
}

func TestAVariableWithACommentOrAnUnseenSpaceIsRefused(t *testing.T) {
	for _, key := range []string{"network", "state", "advertise", "seeds", "api"} {
		for _, value := range []string{"a  # the main one", "a\t#b", "# none", "a\u00a0b", "a\u200b", "\ufeffa"} {
			t.Run(key, func(t *testing.T) {
				if _, err := loadFrom(t, "variable", key, value, ""); err == nil || !strings.Contains(err.Error(), variable(key)) {
					t.Errorf("%+q: %v", value, err)
				}
			})
		}
	}
	for _, value := range []string{"/srv/node#2", "/srv/my node", "/srv/\u0646\u0648\u062f\u200c\u0647\u0627"} {
		if got, err := loadFrom(t, "variable", "state", value, ""); err != nil || got.settings.State != value {
			t.Errorf("%+q: %v", value, err)
		}
	}
}
