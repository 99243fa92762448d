package server

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/tessellate/peersample"
)

const seedVariable = "TEST_SEED"

func loopbackNode(number int, dir string, seeds ...string) peersample.Config {
	return peersample.Config{
		Listen: fmt.Sprintf("127.%d.0.1:0", number), Network: "test", Private: true, Seeds: seeds,
		StateDir: filepath.Join(dir, fmt.Sprint(number)), Logger: slog.New(slog.DiscardHandler),
	}
}

func serveRealNode(path, seed string) {
	node, err := peersample.Start(context.Background(), loopbackNode(100, filepath.Dir(path), seed))
	if err != nil {
		panic(err)
	}
	server, err := Start(node, Config{API: "unix:" + path, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		panic(err)
	}
	fmt.Println("listening")
	panic(<-server.Failed())
}

func TestStallShorterThanAheadCostsNoRound(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for a network to form")
	}
	t.Parallel()
	var seeds []string
	for i := range 14 {
		node, err := peersample.Start(t.Context(), loopbackNode(i+1, t.TempDir(), seeds...))
		check(t, err)
		defer node.Close()
		seeds = append(seeds, node.Status().Listen.String())[:1]
	}
	path := socketPath(t)
	daemon, started := spawn(t, daemonVariable+"="+path, seedVariable+"="+seeds[0])
	started()
	c := newClient(t, "unix:"+path)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	check(t, c.WaitReady(ctx))

	var number uint64
	for event, err := range c.Stream(ctx, peersample.StreamRequest{Request: twenty, Ahead: peersample.MaxAhead}) {
		check(t, err)
		if number++; event.Number != number || len(event.Peers) != 20 || !event.DueAt.After(time.Now()) {
			t.Fatalf("at %v, in place of round %d: %+v", time.Now(), number, event)
		}
		for _, p := range event.Peers {
			if !p.ExpiresAt.After(event.DueAt) || !p.KeepUntil.After(event.DueAt) {
				t.Fatalf("a round due at %v has %+v", event.DueAt, p)
			}
		}
		switch number {
		case 2:
			check(t, daemon.Signal(syscall.SIGSTOP))
			time.Sleep(peersample.MaxAhead / 2)
			check(t, daemon.Signal(syscall.SIGCONT))
		case 16:
			return
		}
	}
}

// A deadline for the request would run on through the pause, and end before the daemon could read.
func TestACallThatAPauseInterruptsIsAnswered(t *testing.T) {
	if testing.Short() {
		t.Skip("waits out a pause")
	}
	t.Parallel()
	path := socketPath(t)
	daemon, started := spawn(t, daemonVariable+"="+path)
	started()
	conn, err := net.Dial("unix", path)
	check(t, err)
	defer conn.Close()
	call := rawCall("Sample", "application/json", `{"count":1}`)
	_, err = io.WriteString(conn, call[:10])
	check(t, err)
	time.Sleep(time.Second)
	check(t, daemon.Signal(syscall.SIGSTOP))
	time.Sleep(11 * time.Second)
	check(t, daemon.Signal(syscall.SIGCONT))
	time.Sleep(200 * time.Millisecond)
	_, err = io.WriteString(conn, call[10:])
	check(t, err)
	reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
	check(t, err)
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		t.Error(reply.Status)
	}
}
