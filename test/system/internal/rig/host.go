//go:build linux

package rig

import (
	"bytes"
	"fmt"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"
)

// Host is a thread from which programs and sockets inherit a network namespace.
// The namespace has no name and its programs die with the thread, so a test that
// is killed leaves nothing behind.
type Host struct {
	t      *testing.T
	thread int
	work   chan func()
}

// Loopback returns a host in the machine's own network, for daemons on 127/8.
func Loopback(t *testing.T) *Host {
	h := &Host{t: t, work: make(chan func())}
	go func() {
		runtime.LockOSThread() // for good, so that no other goroutine gets its namespace
		for do := range h.work {
			do()
		}
	}()
	t.Cleanup(func() { close(h.work) })
	return h
}

// NewHost returns a host in a fresh namespace, with no links.
func NewHost(t *testing.T) *Host {
	t.Helper()
	Need(t, "ip", "nft")
	h := Loopback(t)
	err := h.Do(func() error {
		err := syscall.Unshare(syscall.CLONE_NEWNET)
		if err == nil {
			h.thread = syscall.Gettid()
		}
		return err
	})
	if err != nil {
		Lacks(t, "cannot make a network namespace, which needs root: %v", err)
	}
	h.Shell(`ip link set dev lo up
		echo 0 >/proc/sys/net/ipv6/conf/default/accept_dad`)
	return h
}

// NewRouter returns a host that forwards packets.
func NewRouter(t *testing.T) *Host {
	t.Helper()
	h := NewHost(t)
	h.Shell(`echo 1 >/proc/sys/net/ipv4/ip_forward
		echo 1 >/proc/sys/net/ipv6/conf/all/forwarding`)
	return h
}

// Need ends the test unless the programs are installed.
func Need(t *testing.T, programs ...string) {
	t.Helper()
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			Lacks(t, "%v", err)
		}
	}
}

// Do calls f inside the namespace. Sockets that it opens stay there.
func (h *Host) Do(f func() error) error {
	result := make(chan error)
	h.work <- func() { result <- f() }
	return <-result
}

// Start starts a program, which is killed at the end of the test.
func (h *Host) Start(cmd *exec.Cmd) *Process {
	h.t.Helper()
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	Must(h.t, h.Do(cmd.Start))
	p := &Process{cmd: cmd, ended: make(chan struct{})}
	go func() {
		p.err = cmd.Wait()
		close(p.ended)
	}()
	h.t.Cleanup(func() { _ = p.End(syscall.SIGKILL) })
	return p
}

// Shell runs a script that changes or reads the namespace, and returns its output.
func (h *Host) Shell(format string, args ...any) string {
	h.t.Helper()
	return h.run(exec.Command("sh", "-ec", fmt.Sprintf(format, args...)))
}

// Firewall loads nftables rules.
func (h *Host) Firewall(format string, args ...any) {
	h.t.Helper()
	cmd := exec.Command("nft", "-f", "-")
	cmd.Stdin = strings.NewReader(fmt.Sprintf(format, args...) + "\n")
	h.run(cmd)
}

func (h *Host) run(cmd *exec.Cmd) string {
	h.t.Helper()
	if h.thread == 0 {
		h.t.Fatal("the machine's own network must not be changed")
	}
	var out bytes.Buffer
	cmd.Stdout, cmd.Stderr = &out, &out
	if err := h.Do(cmd.Run); err != nil {
		h.t.Fatalf("%v: %v\n%s", cmd, err, &out)
	}
	return out.String()
}

// Link joins the host's new interface near to another's new interface far.
func (h *Host) Link(near string, other *Host, far string) {
	h.t.Helper()
	h.Shell(`ip link add name %[1]s up type veth peer name %[2]s netns %[3]d`, near, far, other.thread)
	other.Shell(`ip link set dev %s up`, far)
}

// Process is a running program.
type Process struct {
	cmd   *exec.Cmd
	ended chan struct{}
	err   error
}

// Signal sends a signal. It fails if the program has ended.
func (p *Process) Signal(s syscall.Signal) error { return p.cmd.Process.Signal(s) }

// End sends a signal, waits, and returns how the program ended.
func (p *Process) End(s syscall.Signal) error {
	_ = p.Signal(s)
	<-p.ended
	return p.err
}
