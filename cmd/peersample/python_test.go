//go:build linux

package main

import (
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"strconv"
	"testing"
	"time"
)

// steppedDaemon answers with a round as it looks after the wall clock was stepped
// while the round was on its way, which takes 50 ms.
func steppedDaemon(t *testing.T, age, step time.Duration) (socket string) {
	socket = filepath.Join(t.TempDir(), "s")
	listener, err := net.Listen("unix", socket)
	if err != nil {
		t.Fatal(err)
	}
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		expiresAt := time.Now().Add(30*time.Second - age - step).UTC().Format(time.RFC3339Nano)
		time.Sleep(50 * time.Millisecond)
		fmt.Fprintf(w, `{"peers":[{"id":"00","address":"192.0.2.1:7946","ageMs":%d,"expiresAt":%q}]}`, age.Milliseconds(), expiresAt)
	})}
	go func() { _ = server.Serve(listener) }() // it ends with Close
	t.Cleanup(func() { server.Close() })
	return socket
}

func TestPythonIgnoresClockSteps(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, time.Hour} {
		execute(t, "python3", pythonExample, steppedDaemon(t, 29950*time.Millisecond, step)).expect(t, 1, "expired")
		execute(t, "python3", pythonExample, steppedDaemon(t, time.Second, step)).expect(t, 0, "192.0.2.1:7946")
	}
}

// splitVoter hears a whole network, then for 5 minutes only every other host of each prefix, and then all again.
// A crowd in one more prefix votes from a new address each time.
const splitVoter = `
import random, sys
sys.path.insert(0, "../../examples/python")
import voter
prefixes, each = map(int, sys.argv[1:])
random.seed(1)
roll = voter.Roll()
def backed(step, polls):
    backing, ever = voter.Backing(), False
    for _ in range(polls):
        drawn = [(random.randrange(prefixes), random.randrange(0, each, step)) for _ in range(18)]
        drawn += [("crowd", random.random()) for _ in range(2)]
        peers = [{"prefix": p, "address": f"{p}.{h}:1"} for p, h in drawn]
        roll.add(peers)
        backing.add(peers)
        ever = ever or backing.enough(roll, prefixes * 4 // 5)
    return ever
print("whole", backed(1, 1200), "split", backed(2, 1200), "healed", backed(1, 1200))
print("bounded", sum(map(len, roll.hosts.values())) <= max(1024, 8 * len(roll.hosts)))
`

func TestPythonVoterMissesTheOtherHalfOfEachPrefix(t *testing.T) {
	for _, network := range [][2]int{{24, 2}, {10, 16}, {10, 80}, {30, 30}, {400, 4}} {
		execute(t, "python3", "-B", "-c", splitVoter, strconv.Itoa(network[0]), strconv.Itoa(network[1])).
			expect(t, 0, "whole True split False healed True", "bounded True")
	}
}
