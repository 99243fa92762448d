//go:build linux

package system

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/test/system/internal/rig"
)

// The network has 17 prefixes of each family, and a floor of 28.
func TestFamilies(t *testing.T) {
	slow(t)
	newWorld(t, 17, true).each(t, map[string]func(*testing.T, *world){
		"an IPv6 address with no route": servesFromOneFamily(func(_ *world, s *rig.Site) { s.AddIPv6() }),
		"an IPv6 route with no replies": servesFromOneFamily(func(w *world, s *rig.Site) {
			s.AddIPv6()
			s.RouteIPv6()
			w.drop(s, "ipv6")
		}),
		"an IPv4 route with no replies": servesFromOneFamily(func(w *world, s *rig.Site) {
			s.AddIPv6()
			s.RouteIPv6()
			w.drop(s, "ipv4")
		}),
		"no IPv6 address":                         servesFromOneFamily(func(*world, *rig.Site) {}),
		"too small a family, until a route comes": testTooSmallAFamily,
	})
}

// drop loses a site's packets of one family, beyond its first hop.
func (w *world) drop(s *rig.Site, family string) {
	w.Firewall(`table inet %[1]s {
		chain dead { type filter hook forward priority filter; iifname %[1]s meta nfproto %[2]s drop; }
	}`, s.Link, family)
}

// The cases' own nodes are not serving, so that they add no prefix to each other's world. They have a floor that one family meets.
func servesFromOneFamily(wire func(*world, *rig.Site)) func(*testing.T, *world) {
	return func(t *testing.T, w *world) {
		site := w.Attach(rig.NewHost(t))
		wire(w, site)
		// Its peers come to state a size of both families, so it is told to go by its floor alone.
		d := w.join(site.Host, "one family", "--not-serving", "--min-prefixes", "14", "--min-reach", "0.01")
		d.AwaitServing(30 * time.Second)
		time.Sleep(30 * time.Second) // every peer of its first view expires
		expectNoRefusals(t, d)
	}
}

func testTooSmallAFamily(t *testing.T, w *world) {
	site := w.Attach(rig.NewHost(t))
	d := w.join(site.Host, "IPv4 only", "--not-serving", "--min-prefixes-ipv4", "14")
	if s := d.AwaitAdvice(rig.Recovery, "get IPv6 working"); s.Serving {
		t.Fatalf("it serves from half of the network: %+v", s)
	}
	site.AddIPv6()
	site.RouteIPv6()
	d.AwaitServing(time.Since(d.Started) + rig.Recovery)
}
