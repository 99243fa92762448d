package testbed

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"testing"
)

func TestHostsFileAsPeopleSaveIt(t *testing.T) {
	want := []HostEntry{{"alpha", 9000}, {"192.0.2.1", 7000}, {"2001:db8::1", 9000}, {"2001:db8::2", 7001}, {"192.0.2.3", 9000}}
	for _, text := range []string{
		"alpha\n192.0.2.1:7000\n2001:db8::1\n[2001:db8::2]:7001\n192.0.2.3",
		"\ufeff# rack 1\r\n\r\n  ALPHA  # first\r\n192.0.2.1:7000\t\r\n[2001:DB8::1]\r\n[2001:db8::2]:7001\r\n::ffff:192.0.2.3\r\n\r\n",
	} {
		if got, err := ParseHosts(text, DefaultPort); err != nil || !slices.Equal(got, want) {
			t.Errorf("%q gave %v, %v", text, got, err)
		}
	}
}

func TestBadHostsFileNamesTheCause(t *testing.T) {
	for text, want := range map[string]string{
		"# nothing\n":         "no hosts",
		"a\nb:0":              "line 2: port",
		"a:70000":             "line 1: port",
		"a 9000":              `line 1: "a 9000" is not`,
		":9000":               "is not NAME",
		"0.0.0.0":             "not the address of one host",
		"a\n\nA:9000":         "line 3: repeats line 1",
		"alpha # one\rbeta\r": "line ends",
		"\xff\xfea\x00\n\x00": "UTF-16",
	} {
		if _, err := ParseHosts(text, DefaultPort); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", text, err, want)
		}
	}
}

func FuzzParseHosts(f *testing.F) {
	f.Add("\ufeffalpha:1 # x\r\n[::1]:2\n192.0.2.1")
	f.Fuzz(func(t *testing.T, text string) {
		hosts, _ := ParseHosts(text, DefaultPort)
		for _, h := range hosts {
			if h.Name == "" || h.Port == 0 {
				t.Errorf("accepted %+v", h)
			}
		}
	})
}

type names map[string][]netip.Addr

func (n names) LookupNetIP(_ context.Context, _, name string) ([]netip.Addr, error) {
	if ips, ok := n[name]; ok {
		return ips, nil
	}
	return nil, errors.New("no such host " + name)
}

func TestNamesResolveAlikeOnEveryHost(t *testing.T) {
	known := names{"a": {netip.MustParseAddr("2001:db8::1"), netip.MustParseAddr("::ffff:192.0.2.9"), netip.MustParseAddr("192.0.2.20")}}
	got, err := ResolveHosts(t.Context(), known, []HostEntry{{"a", 1}})
	if err != nil || got[0] != netip.MustParseAddrPort("192.0.2.9:1") {
		t.Errorf("got %v, %v", got, err)
	}
	if _, err := ResolveHosts(t.Context(), known, []HostEntry{{"a", 1}, {"b", 1}}); err == nil || !strings.Contains(err.Error(), "host 1: no such host b") {
		t.Errorf("an unknown name gave %v", err)
	}
}
