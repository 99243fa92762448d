package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// isYoung is runsAlready for peers that state no size yet, and whose lists have the flags.
func (s *siege) isYoung(lists wire.Flags) {
	s.runsAlready()
	honest := s.honest
	s.honest = func(i int, request, reply *wire.Packet) time.Duration {
		delay := honest(i, request, reply)
		if reply.Facts.Size = 0; request.Kind == wire.Pull {
			reply.Flags |= lists
		}
		return delay
	}
}

// Release 0.9.2 takes 8.5 to 11.5 s for these joins, and 7.5 s for a restart.
func TestStartsInAYoungNetworkTakeSeconds(t *testing.T) {
	t.Parallel()
	for name, median := range map[string]time.Duration{"join": 8750 * time.Millisecond, "restart": 5500 * time.Millisecond} {
		for _, prefixes := range []int{24, 600, 12_000} {
			t.Run(fmt.Sprint(name, "/", prefixes), func(t *testing.T) {
				t.Parallel()
				var took []time.Duration
				for seed := range uint64(9) {
					s, cfg := newSiege(t, prefixes, seed), Config{}
					s.loss = 0.02
					s.isYoung(0)
					if s.tellEveryLie(); name == "restart" {
						cfg.Saved.Hosts, cfg.Downtime = s.decayedDisk(1).Hosts, time.Second
					}
					s.boot(cfg)
					took = append(took, s.passUntil(true, 45*time.Second))
				}
				slices.Sort(took)
				if t.Log(took); took[len(took)/2] > median {
					t.Errorf("the median is over %v", median)
				}
			})
		}
	}
}

// Attackers say that they serve. All the nodes of a host would sprint at once.
func TestNoNodeSprintsInALaunch(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		s := newSiege(t, 3000, seed)
		s.isYoung(wire.CatchingUp)
		s.boot(Config{})
		s.each = func() {
			if s.victim.view.Sprinting() {
				t.Fatalf("siege %d: it sprints: %s", seed, s.describe())
			}
		}
		s.passUntil(true, time.Minute)
	}
}

// The disk and the floor are from when the network had half its size, and the attackers were all there. No peer can tell of that by
// a size. The share of so many first views has a standard error of 0.2 points, and a sprint would give them 11 to 11.6%.
func TestNoHasteInAYoungNetworkMissesItsGrowth(t *testing.T) {
	t.Parallel()
	for _, late := range []time.Duration{0, 1500 * time.Millisecond} {
		var first share
		for seed := range uint64(70) {
			s := newSiege(t, 1500, seed)
			s.isYoung(0)
			honest := s.honest
			s.honest = func(i int, request, reply *wire.Packet) time.Duration {
				return honest(i, request, reply) + late*time.Duration(oneIf(request.Kind == wire.Pull))
			}
			s.tell(lies[0])
			s.boot(Config{Saved: Snapshot{Hosts: s.decayedDisk(1).Hosts[:s.prefixes/2]}, MinPrefixes: s.floor / 2, Downtime: time.Second})
			s.passUntil(true, time.Minute)
			got := s.pass(10 * time.Second)
			first = share{first.hostile + got.hostile, first.all + got.all}
		}
		first.wantAtMost(t, 10.7)
	}
}
