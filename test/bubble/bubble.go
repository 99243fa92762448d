// Package bubble runs the API's server and clients in virtual time, over sockets in memory. A test of how promptly
// something comes belongs here, since no stall of the machine can reach it.
//
// Goroutines that wake at one instant run in any order, so a test must hold for each.
package bubble

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample/internal/api/endpoint"
	"github.com/tessellate/peersample/internal/node/host/clock"
)

// longest is the deadline of every wait in a bubble.
const longest = 2 * time.Hour

// opening is the date at which each test begins. It is later than the process's start, from which some packages count.
var opening = time.Date(2100, time.January, 1, 0, 0, 0, 0, time.UTC)

func init() {
	clock.Virtual = func() time.Duration { return time.Since(opening) + 24*time.Hour }
	endpoint.Dial = DialContext
	endpoint.Virtual = func(at endpoint.Endpoint) (listener net.Listener, err error) {
		if Inside() {
			listener, err = Listen(at.Network, at.Address)
		}
		return listener, err
	}
}

// Test runs a test in a bubble. What outlives its cleanups has a minute to end.
func Test(t *testing.T, test func(*testing.T)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(opening))
		name := t.Name()
		deadline := time.AfterFunc(longest, func() { panic(name + " has not ended") })
		t.Cleanup(func() {
			deadline.Stop()
			time.Sleep(time.Minute)
		})
		test(t)
	})
}

// Run runs a subtest in a bubble of its own.
func Run(t *testing.T, name string, test func(*testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) { Test(t, test) })
}

// Inside reports whether the caller is in a bubble, whose dates have no monotonic reading.
func Inside() bool {
	now := time.Now()
	return now == now.Round(0) //nolint:staticcheck // Equal would ignore that reading
}
