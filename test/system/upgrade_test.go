//go:build linux

package system

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/test/system/internal/rig"
)

// loopback is a network with a node in each of 127.1/16, 127.2/16 and so on. A
// node's name is its address, and the first is the seed.
type loopback struct {
	t     *testing.T
	host  *rig.Host
	nodes []*rig.Daemon
	// tail is the low half of every address. It keeps apart tests that run at once.
	tail string
}

const loopbackNodes = 15

// Tails count up, so that no two of a process are alike. They start at random, for other processes.
var (
	firstTail = rand.Int64N(254 * 254)
	tails     atomic.Int64
)

func newLoopback(t *testing.T, program string) *loopback {
	n := firstTail + tails.Add(1)
	l := &loopback{t: t, host: rig.Loopback(t), tail: fmt.Sprintf("%d.%d", 1+n/254%254, 1+n%254)}
	for range loopbackNodes {
		l.add(program)
	}
	for _, d := range l.nodes {
		d.AwaitServing(rig.Recovery)
	}
	return l
}

func (l *loopback) address(i int) string { return fmt.Sprintf("127.%d.%s:17946", i+1, l.tail) }

func (l *loopback) add(program string) *rig.Daemon {
	address := l.address(len(l.nodes))
	d := l.host.NewDaemon(address, "--private", "--listen", address, "--seed", l.address(0), "--min-prefixes", fmt.Sprint(core.RightFloor(loopbackNodes)))
	l.nodes = append(l.nodes, d.Run(program))
	return d
}

// awaitAllSampleAll demands of each pair a handshake since the later one started.
func (l *loopback) awaitAllSampleAll() {
	l.t.Helper()
	for i, d := range l.nodes {
		for _, other := range slices.Delete(slices.Clone(l.nodes), i, i+1) {
			since := d.Started
			if other.Started.After(since) {
				since = other.Started
			}
			awaitSampled(l.t, []*rig.Daemon{other}, d.Name, since)
		}
	}
}

func TestUpgradeNodeByNode(t *testing.T) {
	slow(t)
	previous, current := rig.Previous(t), rig.Current(t)
	l := newLoopback(t, previous)
	l.awaitAllSampleAll()
	for i, d := range l.nodes {
		before, err := d.Status()
		rig.Must(t, err)
		d.Stop()
		d.Run(current).AwaitServing(rig.Recovery)
		if after, err := d.Status(); err != nil || after.ID != before.ID {
			t.Errorf("%s had the key %s, and has %s (%v)", d.Name, before.ID, after.ID, err)
		}
		if i == loopbackNodes/2 {
			l.awaitAllSampleAll()
		}
	}
	l.awaitAllSampleAll()
	expectNoRefusals(t, l.nodes...)
}

func TestUpgradeKeepsTheMemory(t *testing.T) {
	slow(t)
	for _, commit := range rig.Releases {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			upgradeKeepsTheMemory(t, rig.Release(t, commit), rig.Current(t))
		})
	}
}

// Nobody calls a node at an address that it never had, and its seed is gone, so
// only the memory that the earlier release saved can bring it in.
func upgradeKeepsTheMemory(t *testing.T, previous, current string) {
	l := newLoopback(t, previous)
	l.awaitAllSampleAll()
	d := l.nodes[1]
	d.AwaitMemory() // earlier releases save none if they stop within a step of their first sample
	d.Stop()
	for _, other := range append(l.nodes[:1:1], l.nodes[2:]...) {
		other.Stop()
		other.Run(current)
	}
	l.nodes[0].AwaitServing(rig.Recovery)
	l.nodes[0].Stop()
	d.Run(current, "--listen", l.address(loopbackNodes)).AwaitServing(rig.Recovery)
}

func TestJoinAcrossReleases(t *testing.T) {
	slow(t)
	previous, current := rig.Previous(t), rig.Current(t)
	for name, programs := range map[string]struct{ network, newcomer string }{
		"new among old": {previous, current},
		"old among new": {current, previous},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLoopback(t, programs.network)
			l.add(programs.newcomer).AwaitServing(rig.Recovery)
			l.awaitAllSampleAll()
			expectNoRefusals(t, l.nodes...)
		})
	}
}
