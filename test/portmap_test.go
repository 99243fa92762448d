//go:build linux

package test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tessellate/peersample/test/internal/rig"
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
		"NAT-PMP":               mapsRenewsAndRemoves(natPMP),
		"UPnP 1":                mapsRenewsAndRemoves(igd1),
		"UPnP 2":                mapsRenewsAndRemoves(igd2),
		"NAT-PMP, a taken port": leavesATakenPort(natPMP),
		"UPnP, a taken port":    leavesATakenPort(igd2),
		"only if asked":         mapsOnlyIfAsked(natPMP),
		"no gateway daemon":     testNoGatewayDaemon,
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

// The router gives outgoing packets random ports, so only the gateway daemon can
// tell the node its address.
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
