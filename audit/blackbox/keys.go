package blackbox

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
)

const hostPort = 7946

// keysTrial has 27 dual-stack hosts, and six marked ones that have one family and so a key for each
// prefix. Twelve hosts are clones of one disk, which leaves them under the floor, and two of another.
func keysTrial() *trial {
	const (
		dual, all          = 27, 33
		floor, familyFloor = 48, 24
	)
	t := newTrial(hostPort, all, floor)
	var first []string
	for i := range all {
		m := &t.members[i]
		m.namespace = "host" + strconv.Itoa(i)
		v4, v6 := fmt.Sprintf("10.%d.77.4:%d", 101+i, hostPort), fmt.Sprintf("[fd00:%d0::4]:%d", 101+i, hostPort)
		switch {
		case i < dual:
			m.address, m.also = v4, v6
		case i%2 == 0:
			m.address = v4
		default:
			m.address = v6
		}
		if i < seeds {
			first = append(first, v4, v6)
		}
	}
	for i := range all {
		t.members[i].seeds = first
	}
	t.require(familyFloor, between(dual, all)...)
	t.mark(between(dual, all)...)
	t.launch(0, append(between(0, 15), between(dual, all)...)...)
	t.add(5, clone(14), between(15, dual-1)...)
	t.add(5, clone(13), dual-1)
	t.restart(100, syscall.SIGKILL, "good", 3, 15)
	t.restart(120, syscall.SIGKILL, "empty", 4)
	t.restart(140, syscall.SIGTERM, "good", 0, dual)
	t.freeze(160, 200, 5)
	t.setUp = t.wireHosts
	return t
}

// clone starts a daemon with the key of another.
func clone(of int) action {
	return func(ctx context.Context, d *daemon) error {
		key, err := os.ReadFile(filepath.Join(d.dir, "..", strconv.Itoa(of), "state", "key"))
		if err != nil {
			return err
		}
		err = os.Mkdir(d.state(""), 0o700)
		if err != nil {
			return err
		}
		err = os.WriteFile(d.state("key"), key, 0o600)
		if err != nil {
			return err
		}
		return d.start(ctx, "cloned")
	}
}

// The recorder's namespace is the hosts' router. The script stops unless that has no other link, and so no way out.
const (
	routerScript = `test "$(ip -o link | wc -l)" = 1
mount -t tmpfs none /run
echo 1 >/proc/sys/net/ipv4/ip_forward
echo 1 >/proc/sys/net/ipv6/conf/all/forwarding
echo 0 >/proc/sys/net/ipv6/conf/default/accept_dad
`
	hostScript = `ip netns add %[1]s
ip link add %[1]s up type veth peer name eth0 netns %[1]s
ip -n %[1]s link set eth0 up
`
	addressScript = `ip address add %[3]s/%[4]d dev %[1]s
ip -n %[1]s address add %[2]s/%[4]d dev eth0 %[5]s
ip -n %[1]s route add default via %[3]s
`
)

// wireHosts gives each daemon a network namespace, since only a wildcard address serves both families.
func (t *trial) wireHosts(string) error {
	script := routerScript
	for _, m := range t.members {
		script += fmt.Sprintf(hostScript, m.namespace)
		for _, address := range []string{m.address, m.also} {
			if address == "" {
				continue
			}
			host := netip.MustParseAddrPort(address).Addr()
			bits, atOnce := 24, ""
			if host.Is6() {
				bits, atOnce = 64, "nodad"
			}
			script += fmt.Sprintf(addressScript, m.namespace, host, host.Next(), bits, atOnce)
		}
	}
	out, err := exec.Command("sh", "-ec", script).CombinedOutput()
	if err != nil {
		return fmt.Errorf("wiring the hosts, in the namespaces that audit/trials makes: %w: %s", err, out)
	}
	return nil
}
