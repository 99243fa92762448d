//go:build linux

package system

import (
	"fmt"
	"log"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/test/system/internal/rig"
)

func TestMain(m *testing.M) {
	if err := rig.Main(m); err != nil {
		log.Fatal(err)
	}
}

// slow marks a test that takes real minutes, and runs it beside the others.
func slow(t *testing.T) {
	if testing.Short() {
		t.Skip("runs real daemons for minutes")
	}
	t.Parallel()
}

// at adds the default port.
func at(ip string) string { return net.JoinHostPort(ip, "7946") }

// world is a serving network on an internet of namespaces.
type world struct {
	*rig.Internet
	program string
	// flags are the network's published settings, and peers its well-connected nodes.
	flags []string
	peers []*rig.Daemon
}

// newWorld starts nodes in a prefix each, or in one of each family. The floor is
// four fifths of the prefixes.
func newWorld(t *testing.T, nodes int, dualStack bool) *world {
	w := &world{Internet: rig.NewInternet(t), program: rig.Current(t)}
	var sites []*rig.Site
	for range nodes {
		sites = append(sites, w.Attach(rig.NewHost(t)))
	}
	prefixes := nodes
	w.flags = []string{"--seed", at(sites[0].IPv4)}
	if dualStack {
		prefixes *= 2
		w.flags = append(w.flags, "--seed", at(sites[0].IPv6))
		for _, site := range sites {
			site.AddIPv6()
			site.RouteIPv6()
		}
	}
	w.flags = append(w.flags, "--min-prefixes", fmt.Sprint(core.RightFloor(prefixes)))
	for _, site := range sites {
		w.peers = append(w.peers, w.join(site.Host, site.IPv4))
	}
	for _, peer := range w.peers {
		peer.AwaitServing(rig.Recovery)
	}
	return w
}

func (w *world) join(host *rig.Host, name string, flags ...string) *rig.Daemon {
	return host.NewDaemon(name, slices.Concat(w.flags, flags)...).Run(w.program)
}

// awaitSampled fails unless each of the samplers returns the address, on the
// strength of a handshake after since, within the promised time from then.
func awaitSampled(t *testing.T, samplers []*rig.Daemon, address string, since time.Time) {
	t.Helper()
	for _, d := range samplers {
		rig.Await(t, since.Add(rig.Exposure), func() error {
			if d.Saw(address).Challenged.Before(since) {
				return fmt.Errorf("%s has not sampled %s", d.Name, address)
			}
			return nil
		})
	}
}

// expectNoPackets reads an nftables counter, given by its table and name.
func expectNoPackets(t *testing.T, h *rig.Host, counter, meaning string) {
	t.Helper()
	if count := h.Shell(`nft list counter inet %s`, counter); !strings.Contains(count, "packets 0 ") {
		t.Errorf("%s: %s", meaning, count)
	}
}

func expectNoRefusals(t *testing.T, daemons ...*rig.Daemon) {
	t.Helper()
	for _, d := range daemons {
		if refusals := d.Refusals(); len(refusals) > 0 {
			t.Errorf("%s refused %d rounds, first at %v", d.Name, len(refusals), refusals[0])
		}
	}
}

// each runs the cases side by side, in one world.
func (w *world) each(t *testing.T, cases map[string]func(*testing.T, *world)) {
	for name, run := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t, w)
		})
	}
}
