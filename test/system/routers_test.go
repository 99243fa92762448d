//go:build linux

package system

import (
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/test/system/internal/rig"
)

func TestRouters(t *testing.T) {
	slow(t)
	newWorld(t, 14, false).each(t, map[string]func(*testing.T, *world){
		"a forwarded port is found and survives a new address": testForwardedPort,
		"advertised behind random source ports":                testAdvertisedBehindRandomPorts,
		"advertised at another address than packets leave by":  testAdvertisedAtAnotherAddress,
		"advertised at a port that is not forwarded":           testAdvertisedButClosed,
		"advertised at the address of another":                 testAdvertisedWrongly,
		"advertised at a dead address, on an open host":        testAdvertisedDead,
		"a port that is forwarded late":                        forwardsLate("masquerade"),
		"a port that is forwarded late, behind random ports":   forwardsLate("masquerade random"),
		"a closed router that filters only by address":         filtersByAddress(""),
		"such a router, and a host with a firewall":            filtersByAddress(hostsFirewall),
		"a router that forwards every port":                    forwardsEveryPort(""),
		"every port is forwarded to a host with a firewall":    forwardsEveryPort(hostsFirewall),
		"a proxy hides the callers":                            testProxyHidesCallers,
		"large packets vanish":                                 testSmallMTU,
	})
}

// home is a NAT router with one host behind it.
type home struct {
	*rig.Site
	inside *rig.Host
}

const insideIP = "192.168.1.2"

// newHome lets in only what the router translates. Masquerade is the rule for
// packets that leave.
func newHome(t *testing.T, w *world, masquerade string) home {
	router := w.Attach(rig.NewRouter(t))
	router.Firewall(`table inet home {
		chain forwards { }
		chain in { type nat hook prerouting priority dstnat; jump forwards; }
		chain out { type nat hook postrouting priority srcnat; oifname wan %s; }
		chain self { type filter hook input priority filter; iifname wan drop; }
	}`, masquerade)
	return home{router, router.Behind("192.168.1")}
}

func (h home) forward() {
	h.Firewall(`add rule inet home forwards iifname wan udp dport 7946 dnat ip to %s`, insideIP)
}

// renumber moves the router to its spare address, as a modem's reconnection would.
// The provider stops delivering to the old one at once. Otherwise late packets would
// make flows in the router that go on answering from it.
func (h home) renumber(w *world) {
	w.Shell(`ip route add blackhole %s`, h.IPv4)
	h.Shell(`echo 1 >/proc/sys/net/ipv4/conf/wan/promote_secondaries
		ip address add %s/24 dev wan; ip address del %s/24 dev wan; conntrack --flush`, h.Spare, h.IPv4)
}

func expectContent(d *rig.Daemon, address string) {
	d.AwaitStatus(time.Since(d.Started)+rig.Exposure, "it is content, and seated at "+address, func(s rig.Status) bool {
		// Together the cases outgrow their network's floor. Any advice about being reached would come before that.
		content := strings.HasPrefix(s.Advice, "Nothing to do") || strings.HasPrefix(s.Advice, "The floor of")
		return !s.Unconfirmed && s.SeatingPrefixes > 0 && s.Address == address && content
	})
}

func testForwardedPort(t *testing.T, w *world) {
	rig.Need(t, "conntrack")
	h := newHome(t, w, "masquerade")
	h.forward()
	d := w.join(h.inside, "home")
	awaitSampled(t, w.peers, at(h.IPv4), d.Started)
	expectContent(d, at(h.IPv4))

	h.renumber(w)
	awaitSampled(t, w.peers, at(h.Spare), time.Now())
	expectContent(d, at(h.Spare))
}

// hostsFirewall opens only the node's port.
const hostsFirewall = `chain in { type filter hook input priority filter; policy drop; iifname lo accept; ct state established,related accept; udp dport 7946 accept; };`

func filtersByAddress(insideRules string) func(*testing.T, *world) {
	return func(t *testing.T, w *world) {
		h := newHome(t, w, "masquerade")
		h.inside.Firewall(`table inet host { %s }`, insideRules)
		h.Firewall(`table inet home {
		set called { type ipv4_addr . inet_service; flags dynamic, timeout; timeout 2m; }
		chain note { type filter hook forward priority filter; oifname wan update @called { ip daddr . udp sport }; }
		chain forwards { iifname wan ip saddr . udp dport @called dnat ip to %s; }
	}`, insideIP)
		d := w.join(h.inside, "home")
		awaitSampled(t, w.peers, at(h.IPv4), d.Started)
		until := time.Now().Add(20 * time.Second)
		d.AwaitStatus(time.Since(d.Started)+rig.Exposure, "it has been watched", func(s rig.Status) bool {
			if s.LastStrangerAge != "" || strings.HasPrefix(s.Advice, "Nothing to do:") {
				t.Fatalf("behind a closed port: %+v", s)
			}
			return time.Now().After(until)
		})
	}
}

func forwardsEveryPort(insideRules string) func(*testing.T, *world) {
	return func(t *testing.T, w *world) {
		h := newHome(t, w, "masquerade")
		h.inside.Firewall(`table inet host { %s }`, insideRules)
		h.Firewall(`add rule inet home forwards iifname wan meta l4proto udp dnat ip to %s`, insideIP)
		expectContent(w.join(h.inside, "home"), at(h.IPv4))
	}
}

// forwardsLate waits until the node has called every peer, and has advised to forward the port.
func forwardsLate(masquerade string) func(*testing.T, *world) {
	return func(t *testing.T, w *world) {
		h := newHome(t, w, masquerade)
		d := w.join(h.inside, "home")
		d.AwaitStatus(rig.Exposure, "it advises to forward its port", func(s rig.Status) bool {
			return s.Unconfirmed && strings.Contains(s.Advice, "forward UDP port 7946")
		})
		expectUnsampled(t, w.peers, h.IPv4)
		h.forward()
		awaitSampled(t, w.peers, at(h.IPv4), time.Now())
		expectContent(d, at(h.IPv4))
	}
}

func expectUnsampled(t *testing.T, samplers []*rig.Daemon, ip string) {
	t.Helper()
	for _, d := range samplers {
		if seen := d.Saw(at(ip)); seen.Address != "" {
			t.Errorf("%s has sampled %s", d.Name, seen.Address)
		}
	}
}

// Peers do reach the host, but not where it says.
func testAdvertisedDead(t *testing.T, w *world) {
	site := w.Attach(rig.NewHost(t))
	d := w.join(site.Host, "stale name", "--advertise", at(site.Spare))
	awaitSampled(t, w.peers, at(site.IPv4), d.Started)
	expectUnconfirmed(t, d, site.IPv4)

	site.Shell(`ip address add %s/24 dev wan`, site.Spare)
	awaitSampled(t, w.peers, at(site.Spare), time.Now())
	expectContent(d, at(site.Spare))
}

func testAdvertisedBehindRandomPorts(t *testing.T, w *world) {
	h := newHome(t, w, "masquerade random")
	h.forward()
	d := w.join(h.inside, "home", "--advertise", at(h.IPv4))
	d.AwaitServing(rig.Recovery)
	awaitSampled(t, w.peers, at(h.IPv4), d.Started)
	expectContent(d, at(h.IPv4))
}

// As in a cloud, where a load balancer takes calls and a NAT gateway makes them.
func testAdvertisedAtAnotherAddress(t *testing.T, w *world) {
	h := newHome(t, w, "masquerade")
	h.Shell(`ip address add %s/24 dev wan`, h.Spare)
	h.Firewall(`add rule inet home forwards ip daddr %s udp dport 4000 dnat ip to %s:7946`, h.Spare, insideIP)
	address := h.Spare + ":4000"
	d := w.join(h.inside, "home", "--advertise", address)
	d.AwaitServing(rig.Recovery)
	awaitSampled(t, w.peers, address, d.Started)
	expectContent(d, address)
}

func testAdvertisedButClosed(t *testing.T, w *world) {
	h := newHome(t, w, "masquerade random")
	expectUnconfirmed(t, w.join(h.inside, "home", "--advertise", at(h.IPv4)), h.IPv4)
}

// The bystander may get a few pings. Anything larger comes from a node that remembers it.
func testAdvertisedWrongly(t *testing.T, w *world) {
	h, bystander := newHome(t, w, "masquerade random"), w.Attach(rig.NewHost(t))
	bystander.Firewall(`table inet watch {
		counter large { }
		chain in { type filter hook input priority filter; udp length > 100 counter name large; }
	}`)
	h.forward()
	expectUnconfirmed(t, w.join(h.inside, "home", "--advertise", at(bystander.IPv4)), h.IPv4)
	expectNoPackets(t, bystander.Host, "watch large", "the address was announced")
}

// expectUnconfirmed demands a node that samples, and that says where peers see it.
func expectUnconfirmed(t *testing.T, d *rig.Daemon, seenAt string) {
	t.Helper()
	d.AwaitServing(rig.Recovery)
	if s := d.AwaitAdvice(rig.Exposure, seenAt); !s.Unconfirmed {
		t.Errorf("status: %+v", s)
	}
	expectNoRefusals(t, d)
}

// Docker's proxy for a published port shows each caller as the bridge's address.
func testProxyHidesCallers(t *testing.T, w *world) {
	machine := w.Attach(rig.NewRouter(t))
	container := machine.Behind("172.17.0")
	machine.Firewall(`table ip docker {
		chain in { type nat hook prerouting priority dstnat; iifname wan udp dport 7946 dnat to 172.17.0.2; }
		chain out { type nat hook postrouting priority srcnat; oifname wan masquerade random; oifname lan masquerade; }
	}`)
	d := w.join(container, "container", "--advertise", at(machine.IPv4))
	d.AwaitServing(rig.Recovery)
	s := d.AwaitAdvice(rig.Exposure, "proxy")
	if text := s.Advice + "\n" + d.Log(); strings.Contains(text, "--private") {
		t.Errorf("a node of a public network is told to use --private:\n%s", text)
	}
}

// The largest packet is 1,228 bytes with its IPv4 and UDP headers.
func testSmallMTU(t *testing.T, w *world) {
	site := w.Attach(rig.NewHost(t))
	w.Firewall(`table inet %[1]s {
		chain tunnel { type filter hook forward priority filter; iifname %[1]s meta length > 1227 drop; oifname %[1]s meta length > 1227 drop; }
	}`, site.Link)
	w.join(site.Host, "tunnelled").AwaitAdvice(rig.Recovery, "MTU")
}
