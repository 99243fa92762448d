//go:build linux

package system

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tessellate/peersample/test/system/internal/rig"
)

func TestPortMapping(t *testing.T) {
	slow(t)
	rig.Need(t, "miniupnpd", "conntrack")
	const (
		natPMP = "enable_natpmp=yes\nenable_upnp=no"
		igd2   = "enable_natpmp=no\nenable_upnp=yes"
		igd1   = igd2 + "\nforce_igd_desc_v1=yes"
	)
	newWorld(t, 14, false).each(t, map[string]func(*testing.T, *world){
		"NAT-PMP":                        mapsRenewsAndRemoves(natPMP),
		"UPnP 1":                         mapsRenewsAndRemoves(igd1),
		"UPnP 2":                         mapsRenewsAndRemoves(igd2),
		"NAT-PMP, a taken port":          leavesATakenPort(natPMP),
		"UPnP, a taken port":             leavesATakenPort(igd2),
		"a link-local address too":       mapsBesideAnotherAddress(natPMP, "169.254.7.7/16 scope link"),
		"UPnP, a link-local address too": mapsBesideAnotherAddress(igd2, "169.254.7.7/16 scope link"),
		"only if asked":                  mapsOnlyIfAsked(natPMP),
		"no gateway daemon":              testNoGatewayDaemon,
		"a private address":              mapsBehindAModem("192.168.0.2", "masquerade"),
		"no address":                     mapsBehindAModem("0.0.0.0", "masquerade random"),
		"a VPN":                          testVPN,
		"missed renewals":                testMissedRenewals,
		"NAT-PMP, a new lease from DHCP": namesAStaleMapping(natPMP),
		"UPnP, a new lease from DHCP":    namesAStaleMapping(igd2),
		"a floating gateway":             floatingGateway(igd2),
		"NAT-PMP is switched off":        triesUPnPNext(igd2),
	})
}

var mappingFlags = []string{"--port-mapping", "--service-port", "9651"}

// runGateway starts miniupnpd on the router, with no mappings.
func (h home) runGateway(t *testing.T, protocols string) *rig.Process {
	dir := t.TempDir()
	config := filepath.Join(dir, "miniupnpd.conf")
	rig.Must(t, os.WriteFile(config, []byte(protocols+`
ext_ifname=wan
listening_ip=lan
secure_mode=yes
uuid=00000000-0000-4000-8000-000000000001
upnp_table_name=home
upnp_nat_table_name=home
upnp_forward_chain=accepts
upnp_nat_chain=forwards
upnp_nat_postrouting_chain=returns
allow 1024-65535 192.168.1.0/24 1024-65535
deny 0-65535 0.0.0.0/0 0-65535
`), 0o600))
	h.Firewall(`add chain inet home accepts; add chain inet home returns; flush chain inet home accepts; flush chain inet home forwards`)
	return h.Start(exec.Command("miniupnpd", "-d", "-f", config, "-P", filepath.Join(dir, "pid")))
}

// mappings counts the router's rules that lead to an inside address.
func (h home) mappings(to string) int {
	return strings.Count(h.Shell(`nft list chain inet home forwards`), to+":")
}

func (h home) awaitMappings(t *testing.T, want int, within time.Duration) {
	t.Helper()
	rig.Await(t, time.Now().Add(within), func() error {
		if got := h.mappings(insideIP); got != want {
			return fmt.Errorf("the router has %d mappings, want %d", got, want)
		}
		return nil
	})
}

// The router gives outgoing packets random ports, so no peer sees the mapped one.
func mapsRenewsAndRemoves(protocols string) func(*testing.T, *world) {
	return func(t *testing.T, w *world) {
		h := newHome(t, w, "masquerade random")
		gateway := h.runGateway(t, protocols)
		d := w.join(h.inside, "home", mappingFlags...)
		h.awaitMappings(t, 3, rig.Recovery)
		awaitSampled(t, w.peers, at(h.IPv4), d.Started)
		expectVotesArrive(t, w.Host, w.peers[0].Saw(at(h.IPv4)).ServiceAddress, h.inside)

		// The router reboots, and comes back at another address.
		_ = gateway.End(syscall.SIGKILL)
		h.renumber(w)
		h.runGateway(t, protocols)
		awaitSampled(t, w.peers, at(h.Spare), time.Now())
		h.awaitMappings(t, 3, rig.Recovery)

		d.Stop()
		h.awaitMappings(t, 0, 0)
	}
}

// expectVotesArrive calls a sampled service address from outside, by TCP and UDP.
func expectVotesArrive(t *testing.T, outside *rig.Host, address string, inside *rig.Host) {
	t.Helper()
	rig.Must(t, inside.Do(func() error {
		listener, err := net.Listen("tcp4", ":9651")
		if err == nil {
			t.Cleanup(func() { listener.Close() })
		}
		return err
	}))
	var socket net.PacketConn
	rig.Must(t, inside.Do(func() (err error) {
		socket, err = net.ListenPacket("udp4", ":9651")
		return err
	}))
	defer socket.Close()
	for _, network := range []string{"tcp4", "udp4"} {
		rig.Must(t, outside.Do(func() error {
			conn, err := net.DialTimeout(network, address, 10*time.Second)
			if err != nil {
				return err
			}
			defer conn.Close()
			_, err = conn.Write([]byte("vote"))
			return err
		}))
	}
	rig.Must(t, socket.SetDeadline(time.Now().Add(10*time.Second)))
	_, _, err := socket.ReadFrom(make([]byte, 16))
	rig.Must(t, err)
}

// Two nodes in one home ask for the same ports.
func leavesATakenPort(protocols string) func(*testing.T, *world) {
	return func(t *testing.T, w *world) {
		const secondIP = "192.168.1.3"
		h := newHome(t, w, "masquerade random")
		h.runGateway(t, protocols)
		h.inside.Shell(`ip address add %s/24 dev eth`, secondIP)
		first := w.join(h.inside, "first", "--port-mapping", "--listen", at(insideIP))
		h.awaitMappings(t, 1, rig.Recovery)

		second := w.join(h.inside, "second", "--port-mapping", "--listen", at(secondIP))
		second.AwaitAdvice(rig.Exposure, "UDP port 7946", "choose a different port")
		second.Stop()
		if kept, left := h.mappings(insideIP), h.mappings(secondIP); kept != 1 || left != 0 {
			t.Errorf("the first node has %d mappings and the second %d, want 1 and 0", kept, left)
		}
		awaitSampled(t, w.peers, at(h.IPv4), first.Started)
	}
}

// Linux lists an address of a narrower scope first.
func mapsBesideAnotherAddress(protocols, address string) func(*testing.T, *world) {
	return func(t *testing.T, w *world) {
		h := newHome(t, w, "masquerade random")
		h.runGateway(t, protocols)
		h.inside.Shell(`ip address add %s dev $(ip -o route show default | cut -d' ' -f5)`, address)
		d := w.join(h.inside, "home", mappingFlags...)
		awaitSampled(t, w.peers, at(h.IPv4), d.Started)
		if h.mappings("192.168.1.2") == 0 {
			t.Error("the router forwards nothing to the address that faces it")
		}
	}
}

func mapsOnlyIfAsked(protocols string) func(*testing.T, *world) {
	return func(t *testing.T, w *world) {
		h := newHome(t, w, "masquerade random")
		h.runGateway(t, protocols)
		h.Firewall(`add counter inet home asked; add rule inet home self udp dport { 1900, 5351 } iifname lan counter name asked`)
		w.join(h.inside, "home", "--service-port", "9651").AwaitServing(rig.Recovery)
		expectNoPackets(t, h.Host, "home asked", "the node looked for a gateway")
	}
}

func testNoGatewayDaemon(t *testing.T, w *world) {
	d := w.join(newHome(t, w, "masquerade random").inside, "home", mappingFlags...)
	d.AwaitServing(rig.Recovery)
	d.AwaitAdvice(rig.Exposure, "192.168.1.1", "neither NAT-PMP nor UPnP")
	d.Stop()
}

// pmpStub answers NAT-PMP on the router, and leaves any forwarding to the test.
type pmpStub struct{ silent atomic.Bool }

// Result codes of NAT-PMP.
const (
	pmpSuccess = 0
	pmpRefused = 2
)

// stubNATPMP always names the outside address, and gives the result to requests for mappings.
func (h home) stubNATPMP(t *testing.T, result byte, outside string) *pmpStub {
	var socket net.PacketConn
	rig.Must(t, h.Do(func() (err error) {
		socket, err = net.ListenPacket("udp4", "192.168.1.1:5351")
		return err
	}))
	t.Cleanup(func() { socket.Close() })
	stub := new(pmpStub)
	go func() {
		// A request is a version, an opcode, and for a mapping 2 spare bytes, two ports and a lifetime.
		request := make([]byte, 12)
		for {
			_, from, err := socket.ReadFrom(request)
			if err != nil {
				return
			}
			code, body := result, request[4:]
			if request[1] == 0 {
				code, body = pmpSuccess, netip.MustParseAddr(outside).AsSlice()
			}
			if !stub.silent.Load() {
				_, _ = socket.WriteTo(append([]byte{0, 128 + request[1], 0, code, 0, 0, 0, 0}, body...), from)
			}
		}
	}()
	return stub
}

// The modem passes everything on, so the two act as one router that does not know its address.
func mapsBehindAModem(named, masquerade string) func(*testing.T, *world) {
	return func(t *testing.T, w *world) {
		h := newHome(t, w, masquerade)
		h.stubNATPMP(t, pmpSuccess, named)
		h.forward()
		d := w.join(h.inside, "home", "--port-mapping")
		awaitSampled(t, w.peers, at(h.IPv4), d.Started)
		expectContent(d, at(h.IPv4))
	}
}

// All but the LAN's traffic takes a second link, by a routing rule as WireGuard's does.
func testVPN(t *testing.T, w *world) {
	h, exit := newHome(t, w, "masquerade"), w.Attach(rig.NewRouter(t))
	h.stubNATPMP(t, pmpSuccess, h.IPv4)
	h.forward()
	h.Firewall(`table inet watch {
		counter calls { }
		chain in { type filter hook prerouting priority raw; iifname wan meta l4proto udp counter name calls; }
	}`)
	h.inside.Link("tunnel", exit.Host, "tunnel")
	exit.Shell(`ip address add 10.8.0.1/24 dev tunnel`)
	exit.Firewall(`table inet exit {
		chain out { type nat hook postrouting priority srcnat; oifname wan masquerade; }
		chain self { type filter hook input priority filter; iifname wan drop; }
	}`)
	h.inside.Shell(`ip address add 10.8.0.2/24 dev tunnel; ip route add default via 10.8.0.1 table 100
		ip rule add priority 2 lookup 100; ip rule add priority 1 lookup main suppress_prefixlength 0`)

	d := w.join(h.inside, "home", "--port-mapping")
	if s := d.AwaitAdvice(rig.Exposure, "VPN", exit.IPv4); s.Address != at(exit.IPv4) {
		t.Errorf("status: %+v", s)
	}
	expectNoPackets(t, h.Host, "watch calls", "peers were told the home address")
}

func testMissedRenewals(t *testing.T, w *world) {
	h := newHome(t, w, "masquerade random")
	stub := h.stubNATPMP(t, pmpSuccess, h.IPv4)
	h.forward()
	d := w.join(h.inside, "home", "--port-mapping")
	awaitSampled(t, w.peers, at(h.IPv4), d.Started)
	stub.silent.Store(true)
	d.AwaitAdvice(rig.Exposure, "Port mapping has failed")
	awaitSampled(t, w.peers, at(h.IPv4), time.Now())
	d.AwaitStatus(0, "it is still confirmed", func(s rig.Status) bool { return !s.Unconfirmed && s.Address == at(h.IPv4) })
}

// This gateway daemon lets no host replace a mapping that leads to another address.
func namesAStaleMapping(protocols string) func(*testing.T, *world) {
	return func(t *testing.T, w *world) {
		h := newHome(t, w, "masquerade random")
		h.runGateway(t, protocols)
		d := w.join(h.inside, "home", "--port-mapping")
		awaitSampled(t, w.peers, at(h.IPv4), d.Started)
		h.inside.Shell(`ip address flush dev eth; ip address add 192.168.1.9/24 dev eth; ip route add default via 192.168.1.1`)
		d.AwaitAdvice(time.Since(d.Started)+rig.Exposure, insideIP+", this host's former address")
	}
}

func floatingGateway(protocols string) func(*testing.T, *world) {
	return func(t *testing.T, w *world) {
		h := newHome(t, w, "masquerade random")
		h.runGateway(t, protocols)
		h.Shell(`ip address add 192.168.1.254/32 dev lan`)
		h.inside.Shell(`ip route replace default via 192.168.1.254`)
		w.join(h.inside, "home", "--port-mapping").AwaitAdvice(rig.Exposure, "192.168.1.254", "ignored the answer of 192.168.1.1")
	}
}

func triesUPnPNext(protocols string) func(*testing.T, *world) {
	return func(t *testing.T, w *world) {
		h := newHome(t, w, "masquerade random")
		h.stubNATPMP(t, pmpRefused, h.IPv4)
		h.runGateway(t, protocols)
		d := w.join(h.inside, "home", "--port-mapping")
		awaitSampled(t, w.peers, at(h.IPv4), d.Started)
		expectContent(d, at(h.IPv4))
	}
}
