package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/api/peersample/v1/peersamplev1connect"
	"github.com/tessellate/peersample/internal/node/host/store"
)

// Only both steps together put a clock an hour behind: the first must outlast a
// restart, and the second must reach a running process.
func wallClocksAreStepped(t *testing.T) {
	dir := dirWith(t, "s.toml", `nodes = 12
duration = "10m"
start_within = "0s"
churn = 0
attack = {prefix_share = 0}
fault = [
  {kind = "clock-step", at = "200ms", step = "-3h"},
  {kind = "kill", at = "400ms", for = "200ms"},
  {kind = "clock-step", at = "2s", step = "2h"},
]`)
	l := labCommand(t, dir, "run", "s.toml", "--trace", "--state", "state").start()
	defer l.wait()
	defer l.signalGroup(syscall.SIGINT)
	anHourBehind := func(stamp time.Time) bool { return time.Since(stamp).Round(time.Hour) == time.Hour }

	await(t, "a memory dated an hour ago", func() bool {
		return anHourBehind(savedAt(t, readAll(filepath.Join(dir, "state/*/node0/memory"))))
	})
	workspaces, _ := filepath.Glob(filepath.Join(dir, "state/*"))
	api := apiIn(t, workspaces[0], "node0.sock")
	await(t, "a peer that expired an hour ago", func() bool {
		round, err := api.Sample(t.Context(), &pb.SampleRequest{Count: 1})
		return err == nil && anHourBehind(round.GetPeers()[0].GetExpiresAt().AsTime())
	})
	// A client that went by the machine's clock would discard every round.
	await(t, "each of the lab's clients to accept a round", func() bool {
		rounds := regexp.MustCompile(`"round","node":"[^"]+"`).FindAllString(readAll(filepath.Join(dir, defaultOut, "trace*.jsonl")), -1)
		slices.Sort(rounds)
		return len(slices.Compact(rounds)) == 12
	})
}

// savedAt reads a copy of a memory, since a node locks its directory.
func savedAt(t *testing.T, memory string) time.Time {
	if memory == "" {
		return time.Time{}
	}
	copied, err := store.Open(dirWith(t, "memory", memory), slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer copied.Close()
	m, _ := copied.LoadMemory("peersample-lab")
	return m.SavedAt
}

// apiIn returns a client that checks no expiry. It names the socket through its
// open directory, whose path may be too long for a socket's name.
func apiIn(t *testing.T, dir, socket string) peersamplev1connect.SamplerServiceClient {
	opened, err := os.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { opened.Close() })
	transport := &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", fmt.Sprintf("/proc/self/fd/%d/%s", opened.Fd(), socket))
	}}
	t.Cleanup(transport.CloseIdleConnections)
	return peersamplev1connect.NewSamplerServiceClient(&http.Client{Transport: transport}, "http://localhost")
}
