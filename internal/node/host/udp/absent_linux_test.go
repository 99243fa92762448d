//go:build !portableudp

package udp

import (
	"net/netip"
	"os/exec"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestHostsThatAreSwitchedOffCostOthersNoPacket(t *testing.T) {
	runtime.LockOSThread() // the thread ends with the test, and so does its namespace
	if _, err := exec.LookPath("ip"); err != nil {
		t.Skip(err)
	}
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skip("no network namespace: ", err)
	}
	const subnet = "ip link set lo up; ip link add lan type veth peer name far; ip link set lan up; ip link set far up; ip addr add 10.0.0.200/24 dev lan; ip addr add fd00::200/64 dev lan nodad"
	if out, err := exec.CommandContext(t.Context(), "sh", "-ec", subnet).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for _, first := range []string{"10.0.0.1", "fd00::1"} {
		s, live := listen(t, "0.0.0.0:0"), listen(t, "127.0.0.1:0")
		if err := unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_SNDBUF, 212992); err != nil {
			t.Fatal(err)
		}
		var round []Packet
		for dead := netip.MustParseAddr(first); len(round) < 12; dead = dead.Next() {
			round = append(round, Packet{Remote: netip.AddrPortFrom(dead, 1), Data: make([]byte, 1100)})
		}
		round = append(round, Packet{Remote: live.LocalAddr(), Data: make([]byte, 1100)})
		for i := range 200 {
			if _, err := s.WriteBatch(round); len(drain(t, live, live.LocalAddr())) == 0 {
				t.Fatalf("beside hosts from %s, the live one gets nothing of round %d: %v", first, i, err)
			}
		}
	}
}
