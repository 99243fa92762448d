//go:build unix

package daemon

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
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

func TestStaleSocketIsReplaced(t *testing.T) {
	path := socketPath(t)
	crashed, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	check(t, err)
	crashed.SetUnlinkOnClose(false)
	crashed.Close()

	listener, err := listenUnix(path)
	check(t, err)
	defer listener.Close()
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o660 {
		t.Errorf("the socket is %v, %v", info, err)
	}
}

func TestPathInUseIsLeftAlone(t *testing.T) {
	for want, occupy := range map[string]func(path string) (io.Closer, error){
		"another daemon":  func(path string) (io.Closer, error) { return listenUnix(path) },
		"another program": func(path string) (io.Closer, error) { return net.Listen("unix", path) },
		"not a socket":    func(path string) (io.Closer, error) { return os.Create(path) },
	} {
		path := socketPath(t)
		owner, err := occupy(path)
		check(t, err)
		defer owner.Close()
		before, err := os.Stat(path)
		check(t, err)
		if _, err := listenUnix(path); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
		if after, err := os.Stat(path); err != nil || !os.SameFile(before, after) {
			t.Errorf("%s: the path was replaced: %v", want, err)
		}
	}
}
