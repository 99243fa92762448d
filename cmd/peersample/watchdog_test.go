//go:build linux

package main

import (
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// fakeSystemd sets the environment of a service with a watchdog. It returns a
// function that reads the next notice.
func fakeSystemd(t *testing.T, dir, microseconds string) (next func() string) {
	path := filepath.Join(dir, "notify")
	socket, err := net.ListenPacket("unixgram", path)
	check(t, err)
	t.Cleanup(func() { socket.Close() })
	t.Setenv("NOTIFY_SOCKET", path)
	t.Setenv("WATCHDOG_USEC", microseconds)
	t.Setenv("WATCHDOG_PID", "")
	return func() string {
		notice := make([]byte, 256)
		check(t, socket.SetReadDeadline(time.Now().Add(patience)))
		n, _, err := socket.ReadFrom(notice)
		check(t, err)
		return string(notice[:n])
	}
}

func TestRefusingDaemonFeedsTheWatchdog(t *testing.T) {
	c := newCluster(t)
	next := fakeSystemd(t, c.dir, "2000000")
	c.grow(1)
	if got := strings.Join([]string{next(), next(), next()}, " "); got != "READY=1 WATCHDOG=1 WATCHDOG=1" {
		t.Errorf("systemd heard %q", got)
	}
}

func TestStalledLoopStarvesTheWatchdog(t *testing.T) {
	dir := newCluster(t).dir
	next := fakeSystemd(t, dir, "4000")
	ctx, stop := context.WithCancel(t.Context())
	looks := 0
	feedWatchdog(ctx, func() time.Duration {
		if looks++; looks == 1 {
			return 0
		} else if looks == 6 {
			stop()
		}
		return time.Second
	}, slog.Default())
	end, err := net.Dial("unixgram", filepath.Join(dir, "notify"))
	check(t, err)
	defer end.Close()
	_, err = end.Write([]byte("end"))
	check(t, err)
	if got := next() + " " + next(); got != "WATCHDOG=1 end" {
		t.Errorf("systemd heard %q", got)
	}
}
