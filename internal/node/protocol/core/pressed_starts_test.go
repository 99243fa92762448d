package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// The floor is outgrown, so only its peers tell a newcomer of the loss.
func TestRestartsAndJoinsAmongPressedPeersServeWithinAMinute(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ floor, waves int }{{78, 4}, {78, 1}, {60, 2}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			w, cfg := newWorld(t), Config{Seeds: []prefix.Host{public(0), public(1)}}
			w.floor = c.floor
			var left []*node
			for i := range 101 {
				left = append(left, w.start(public(i), cfg))
			}
			w.run(150*time.Second, nil)
			for _, n := range left[78:] {
				n.down = true
			}
			left = left[:78]
			w.run(time.Minute, nil)
			for wave := range c.waves {
				for i := wave; i < len(left); i += c.waves {
					old := left[i]
					old.down, old.cfg.Saved, old.cfg.Downtime = true, old.Snapshot(), time.Second
					left[i] = w.start(old.host, old.cfg)
				}
				w.run(8*time.Second, nil)
			}
			w.await("all serve", 52*time.Second, func() bool { return allServe(left) })
			newcomer := w.start(public(100), cfg)
			w.await("a newcomer serves", time.Minute, func() bool { return newcomer.Serving(w.now) })
			left = append(left, newcomer)
			w.run(2*time.Minute, func() {
				if !allServe(left) || !newcomer.status().Pressed {
					t.Fatalf("all serve: %v; the newcomer draws for the loss: %v", allServe(left), newcomer.status().Pressed)
				}
			})
			for i := 78; i < 100; i++ {
				w.start(public(i), cfg)
			}
			w.await("its draws end with the loss", 3*time.Minute, func() bool { return newcomer.Serving(w.now) && !newcomer.status().Pressed })
		})
	}
}

// A proof can be unlucky with its answers, and so can the next seconds.
func TestNodeInALossServesWithinAMinuteOfEveryFault(t *testing.T) {
	t.Parallel()
	late := allowMisses(t, 1)
	for seed := range uint64(8) {
		o := newOutage(t, 12_000, seed+*sweepSeed)
		serves := func(fault any) {
			took := o.passUntil(true, 90*time.Second)
			late.want(took <= time.Minute, "siege %d takes %v after %v", o.salt, took, fault)
		}
		o.settle(Config{})
		o.lose(24)
		o.during(time.Minute)
		for _, fault := range []time.Duration{70 * time.Second, 10 * time.Second, 5 * time.Minute, 20 * time.Second} {
			o.passes = func() bool { return false }
			o.during(fault)
			o.passes = nil
			serves(fault)
			if !late.want(o.during(10*time.Second).isFilled(1), "siege %d stops again after %v", o.salt, fault) {
				o.passUntil(true, 90*time.Second)
			}
		}
		o.victim.down = true
		o.run(10*time.Second, nil)
		o.victim.down = false
		serves("a stall")
	}
}

// Peers of release 0.8 state no size. They warn while they lack a fifth of theirs.
func TestNewcomerAmongOlderPeersWaitsWhileTheyWarn(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		o, warn := newOutage(t, 1000, *sweepSeed+seed), true
		o.lag = Step * time.Duration(seed/2)
		o.honest = func(_ int, _, reply *wire.Packet) time.Duration {
			if reply.Kind == wire.Answer && warn {
				reply.Flags |= wire.Warning
			}
			return 0
		}
		o.lose(22)
		o.join(Config{MinPrefixes: 600 + o.random.IntN(200)})
		o.passWhile(false, 2*time.Minute)
		warn = false
		o.passUntil(true, time.Minute)
		o.passWhile(true, 2*time.Minute)
	}
}

// Whether their answers are prompt depends on the length of the node's steps, as on a full link it does on the load.
func TestSlowLinkInALossIsNotTakenForAFullOne(t *testing.T) {
	t.Parallel()
	// With the last, only a few answers are prompt, and those collapse.
	for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 8008} {
		o := newOutage(t, 2000, *sweepSeed+seed)
		o.lag = Step * time.Duration(3+seed%5)
		o.honest = func(int, *wire.Packet, *wire.Packet) time.Duration { return Step * time.Duration(o.random.IntN(2)) }
		o.settle(Config{})
		o.lose(22)
		o.during(time.Minute)
		o.passes = func() bool { return false }
		o.during(20 * time.Second)
		o.passes = nil
		o.passUntil(true, time.Minute)
	}
}
