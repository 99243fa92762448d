//go:build linux

package world

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"syscall"
)

// insideMark is set in the environment of a process that Isolate has started.
const insideMark = "PEERSAMPLE_BENCH_ISOLATED"

// Isolate starts the program again in a network namespace that has no way out, and
// in which every IPv4 address is local. There it returns nil. It needs unshare and ip.
func Isolate() error {
	if os.Getenv(insideMark) != "" {
		return nil
	}
	unshare, errUnshare := exec.LookPath("unshare")
	self, errSelf := os.Executable()
	if err := errors.Join(errUnshare, errSelf); err != nil {
		return err
	}
	const setUp = `ip link set lo up && ip route add local default dev lo && exec "$@"`
	args := append([]string{unshare, "--map-root-user", "--net", "sh", "-c", setUp, "sh", self}, os.Args[1:]...)
	return syscall.Exec(unshare, args, append(os.Environ(), insideMark+"=1"))
}

// CheckIsolated returns an error if a packet to a public address could leave the machine.
func CheckIsolated() error {
	interfaces, err := net.Interfaces()
	for _, i := range interfaces {
		if i.Flags&net.FlagUp != 0 && i.Flags&net.FlagLoopback == 0 {
			return errors.New("public addresses need a network namespace with no way out, but " + i.Name + " is up")
		}
	}
	return err
}
