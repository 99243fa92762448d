//go:build unix

package daemon

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
)

func TestRunNotifiesServesAndCleansUp(t *testing.T) {
	path, notifyPath := socketPath(t), socketPath(t)
	manager, err := net.ListenPacket("unixgram", notifyPath)
	check(t, err)
	defer manager.Close()
	t.Setenv("NOTIFY_SOCKET", notifyPath)
	expect := func(want string) {
		t.Helper()
		check(t, manager.SetReadDeadline(time.Now().Add(20*time.Second)))
		buf := make([]byte, 64)
		if n, _, err := manager.ReadFrom(buf); err != nil || string(buf[:n]) != want {
			t.Fatalf("systemd got %q, %v; want %q", buf[:n], err, want)
		}
	}
	options := Options{API: "unix:" + path, Node: peersample.Config{
		Listen: "127.0.0.1:0", Network: "test", Private: true, StateDir: filepath.Dir(path), Logger: slog.New(slog.DiscardHandler),
	}}
	var attended int
	options.Attend = func(ctx context.Context, node *peersample.Node) {
		<-ctx.Done()
		if _, err := node.Sample(1); !errors.Is(err, peersample.ErrClosed) {
			attended++
		}
	}
	c, err := client.New(options.API)
	check(t, err)
	defer c.Close()

	// The second run shows that the first let go of everything, and that a
	// client outlives a restart.
	for run := range 2 {
		ctx, stop := context.WithCancel(t.Context())
		done := make(chan error, 1)
		go func() { done <- Run(ctx, options) }()
		expect("READY=1")
		if _, err := c.Sample(1); !errors.Is(err, peersample.ErrTooFewPeers) && !errors.Is(err, peersample.ErrCatchingUp) {
			t.Errorf("a lone node gave %v", err)
		}
		stop()
		expect("STOPPING=1")
		check(t, <-done)
		if attended != run+1 {
			t.Error("the node was closed before its attendant had returned")
		}
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("the socket after a stop: %v", err)
		}
	}
}

// socketPath avoids t.TempDir, whose names can be too long for a socket.
func socketPath(t *testing.T) string {
	dir, err := os.MkdirTemp("", "api")
	check(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return filepath.Join(dir, "api.sock")
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
