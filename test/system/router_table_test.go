//go:build linux

package system

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/test/system/internal/rig"
)

// The node is alone in its prefix, so 83 peers a second seat it.
func TestAFullRouterTableIsNamedAndTheManualsRuleCuresIt(t *testing.T) {
	slow(t)
	rig.Need(t, "conntrack")
	const prefixes, table = 4000, 1024
	w := &world{Internet: rig.NewInternet(t), program: rig.Current(t)}
	w.flags = []string{"--seed", playedHost(0).String(), "--min-prefixes", fmt.Sprint(core.RightFloor(prefixes))}
	h := newHome(t, w, "masquerade")
	h.forward()
	// The kernel's own limit is for the whole machine, so a rule stands in for it.
	h.Firewall(`table ip small {
		chain full { type filter hook forward priority filter; ct state new ct count over %d drop; }
	}`, table)
	outside, err := prefix.Parse(at(h.IPv4))
	rig.Must(t, err)
	network := played{prefixes: prefixes, seated: outside, seatEvery: time.Second / 83}
	network.start(t, w.Internet)

	d := w.join(h.inside, "home")
	d.AwaitAdvice(rig.Exposure, "router's connection table", "2 seconds")
	t.Logf("named after %v, with %d entries", time.Since(d.Started).Round(time.Second), h.flows(t))
	knownbug.Shows(t, "k55-small-router", h.flows(t) >= table*9/10, "without a rule in its router, the node fills the table and refuses")

	h.Firewall("%s", manualsRouterRule(t))
	h.Shell(`conntrack -F`)
	d.AwaitStatus(time.Since(d.Started)+rig.Recovery, "it serves", func(s rig.Status) bool { return s.Serving && h.flows(t) < table/2 })
	refused := len(d.Refusals())
	time.Sleep(rig.Recovery)
	if flows := h.flows(t); len(d.Refusals()) > refused || flows > table/2 {
		t.Errorf("under the rule it takes %d entries, and has refused %d rounds", flows, len(d.Refusals())-refused)
	}
	t.Logf("under the rule it takes %d entries", h.flows(t))
}

func (h home) flows(t *testing.T) int {
	// Listing them drops those that have expired, which the kernel's count would include.
	count, err := strconv.Atoi(strings.TrimSpace(h.Shell(`conntrack --dump 2>/dev/null | wc -l`)))
	rig.Must(t, err)
	return count
}

func manualsRouterRule(t *testing.T) string {
	page, err := os.ReadFile("../../docs/volunteer.md")
	rig.Must(t, err)
	_, rule, found := strings.Cut(string(page), "```nft\n")
	if !found {
		t.Fatal("the volunteers' page has no rule for a router")
	}
	rule, _, _ = strings.Cut(rule, "```")
	return rule
}

func TestOpenIPv6IsAWayInBehindAProvidersNAT(t *testing.T) {
	slow(t)
	w := newWorld(t, 10, true)
	h := newHome(t, w, "meta nfproto ipv4 masquerade random")
	h.AddIPv6()
	h.RouteIPv6()
	lan := strings.TrimSuffix(h.IPv6, ":2") + "0:0:1::"
	w.Shell(`ip -6 route add %s/64 via %s`, lan, h.IPv6)
	h.Shell(`ip address add %s1/64 dev lan`, lan)
	h.Firewall(`insert rule inet home self meta l4proto ipv6-icmp accept`)
	h.inside.Shell(`ip address add %[1]s2/64 dev eth; ip -6 route add default via %[1]s1`, lan)
	d := w.join(h.inside, "home")
	awaitSampled(t, w.peers, at(lan+"2"), d.Started)
	expectContent(d, at(lan+"2"))
}
