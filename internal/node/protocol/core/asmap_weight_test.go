package core

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/quota"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// providers describes a mapped network: so many hostile and honest ASes, with so many prefixes each.
type providers struct{ floor, hostile, hostileEach, honest, honestEach int }

// randomProviders returns a network of about a size as counted, of which attackers have about a tenth.
func randomProviders(random *rand.Rand, size int) providers {
	p := providers{floor: RightFloor(size), hostileEach: []int{1, 3, 40}[random.IntN(3)], honestEach: []int{1, 2, 6}[random.IntN(3)]}
	p.hostile = max(int(float64(size)/10/p.counts(1, p.hostileEach)), 1)
	p.honest = 1 + int((float64(size)-p.counts(p.hostile, p.hostileEach))/p.counts(1, p.honestEach))
	return p
}

func (p providers) counts(systems, each int) float64 {
	return float64(systems) * min(float64(each), quota.Cap(float64(p.floor)))
}

// due returns the attackers' percent of the count, beside so many honest providers.
func (p providers) due(honest int) float64 {
	hostile := p.counts(p.hostile, p.hostileEach)
	return 100 * hostile / (hostile + p.counts(honest, p.honestEach))
}

// serve returns a siege whose victim serves under a confirmed floor.
func (p providers) serve(t *testing.T, seed uint64) *siege {
	s := newSiege(t, p.hostile*p.hostileEach+p.honest*p.honestEach, seed)
	s.hostile, s.floor = p.hostile*p.hostileEach, p.floor
	s.join(Config{MinReach: floorAlone, Rules: prefix.Rules{AS: byIndex(func(i int) int {
		if i < s.hostile {
			return i / p.hostileEach
		}
		return p.hostile + (i-s.hostile)/p.honestEach
	})}})
	s.passUntil(true, time.Minute)
	s.pass(time.Minute)
	return s
}

func TestAProviderWeighsTheSameInTheCountAndInRoundsOfAnySize(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	networks := []providers{{52, 5, 40, 59, 1}, {50, 6, 1, 45, 2}}
	for _, size := range []int{9, 14, 25, 40, 55, 63, 75, 90, 130, 200, 500} {
		networks = append(networks, randomProviders(random, size))
	}
	for seed, p := range networks {
		for _, fault := range []string{"none", "loss", "standby"} {
			t.Run(fmt.Sprint(p, fault), func(t *testing.T) {
				t.Parallel()
				s, away := p.serve(t, uint64(seed)), (p.honest-MinPeers)/6
				switch fault {
				case "loss":
					s.blocked = away * p.honestEach
				case "standby":
					s.honest = func(i int, _, reply *wire.Packet) time.Duration {
						if i < s.hostile+away*p.honestEach && reply.Kind == wire.Answer {
							reply.Flags |= wire.Standby
						}
						return 0
					}
				default:
					away = 0
				}
				s.pass(time.Minute)
				for _, size := range []int{8, 20, 40, 1000} {
					// Luck moves a share by about 4% of itself. Small rounds use fewer draws, so they take longer.
					got, due := s.take(size, 5*time.Minute*time.Duration(max(24/size, 1)), s.isHostile).percent(), p.due(p.honest-away)
					if t.Logf("rounds of %d: %.2f of what is due", size, got/due); got > 1.12*due || got < 0.88*due {
						t.Errorf("attackers count for %.1f%%, and get %.1f%% of rounds of %d", due, got, size)
					}
				}
			})
		}
	}
}

func TestAProviderWeighsTheSameInTheCountAndAmongNeighbours(t *testing.T) {
	t.Parallel()
	for _, p := range []providers{{8, 1, 40, 9, 1}, {19, 2, 40, 21, 1}, {37, 4, 40, 41, 1}, {50, 6, 1, 45, 2}, {60, 7, 1, 45, 6}, {72, 5, 40, 81, 1}} {
		t.Run(fmt.Sprint(p), func(t *testing.T) {
			t.Parallel()
			got := map[int]*share{32: {}, MaxNeighbours: {}}
			for seed := range uint64(24) {
				s := p.serve(t, seed)
				// Each new set of slots has its own secrets. With five, the limit is four standard errors over what is due.
				for _, fills := range []time.Duration{time.Minute, 25 * time.Second, 25 * time.Second, 25 * time.Second, 25 * time.Second} {
					s.victim.neighbours = nil
					s.victim.KeepNeighbours(MaxNeighbours)
					s.passWhile(true, fills)
					for count, sum := range got {
						for _, host := range s.neighbourhood(count) {
							sum.add([]*Peer{{Host: host}}, s.isHostile)
						}
					}
				}
			}
			for _, sum := range got {
				sum.wantAtMost(t, 1.2*p.due(p.honest))
			}
		})
	}
}
