package names

import (
	"context"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

type fixedResolver []netip.Addr

func (r fixedResolver) LookupNetIP(context.Context, string, string) ([]netip.Addr, error) {
	return r, nil
}

func TestNameIsLookedUpOftenOnlyWhileItIsNeeded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var needed atomic.Bool
		var lookups atomic.Int32
		go Follow(t.Context(), fixedResolver{netip.IPv6Loopback()}, Target{Name: "a.test", Port: 1}, needed.Load,
			func([]prefix.Host, error) { lookups.Add(1) })
		for _, c := range []struct {
			needed      bool
			span        time.Duration
			least, most int32
		}{{false, time.Hour, 6, 7}, {true, 16 * time.Second, 1, 2}, {true, time.Hour, 239, 241}, {false, time.Hour, 5, 6}} {
			needed.Store(c.needed)
			time.Sleep(c.span)
			if got := lookups.Swap(0); got < c.least || got > c.most {
				t.Errorf("%+v: %d look-ups", c, got)
			}
		}
	})
}

func TestLongAnswerIsCutButKeepsBothFamilies(t *testing.T) {
	var addrs []netip.Addr
	for i := range 200 {
		addrs = append(addrs, netip.AddrFrom4([4]byte{127, 0, 0, byte(i / 2)}))
	}
	hosts := alternate(append(addrs, netip.IPv6Loopback()), 1)
	if len(hosts) != perFamily+1 || hosts[1].Is4() || hosts[0] == hosts[2] {
		t.Fatal(hosts)
	}
}

func FuzzParse(f *testing.F) {
	for _, text := range []string{"seed.test:7946", "[::ffff:127.0.0.1]:1", "[fe80::1%eth0]:65535", "1.2.3:0", " "} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		got, err := Parse(text)
		if err == nil && got != (Target{}) && (got.Port == 0 || (got.Name == "") == got.Host.IsZero() || strings.ContainsAny(got.Name, " \x00\n/:")) {
			t.Fatalf("%q gave %+v", text, got)
		}
	})
}
