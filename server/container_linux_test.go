package server

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// fullShare is a misuse that only its own test runs.
const fullShare = "a full share of streams"

func takeFullShare(m *misuser) {
	for range maxStreams {
		conn, err := m.dial()
		if err == nil {
			_, err = fmt.Fprint(conn, rawStream(`{"round":{"count":1},"interval":"3600s"}`))
		}
		if err == nil {
			_, err = conn.Read(make([]byte, 4096))
		}
		if err != nil {
			panic(err)
		}
		time.AfterFunc(time.Hour, func() { conn.Close() })
	}
}

func TestProcessesOutsideTheDaemonsNamespaceHaveSharesOfTheirOwn(t *testing.T) {
	var host unix.Utsname
	var major, minor int
	check(t, unix.Uname(&host))
	if _, err := fmt.Sscanf(string(host.Release[:]), "%d.%d", &major, &minor); err != nil || major*100+minor < 609 {
		t.Skip("needs Linux 6.9")
	}
	path := socketPath(t)
	daemon := exec.CommandContext(t.Context(), os.Args[0])
	daemon.Env = []string{daemonVariable + "=" + path}
	daemon.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWPID,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	if err := daemon.Start(); err != nil {
		t.Skip("cannot make a namespace: ", err)
	}
	t.Cleanup(func() { _ = daemon.Wait() }) // it has been killed
	c := newClient(t, "unix:"+path)
	await(t, "the daemon listens", func() bool { _, err := c.Sample(1); return err == nil })
	_, started := spawn(t, daemonVariable+"="+path, misuseVariable+"="+fullShare)
	started()
	serveNewcomer(t, c)
}
