package core

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// answerOnBeat has attackers hold each answer until just before the next multiple of a
// period, if that is within their challenge's life.
func (s *siege) answerOnBeat(period time.Duration) {
	s.tactic = func(_ prefix.Host, request, _ *wire.Packet) time.Duration {
		if wait := period - (s.now+Rest)%period; request.Kind == wire.Challenge && wait <= 3250*time.Millisecond {
			return wait
		}
		return 0
	}
}

// A seat's times show in when it is first dealt and when it ends. The clients all take the whole view.
// The winners of a first view sit early, which TestHasteBuysAttackersNeitherSamplesNorRounds judges.
func TestNoSeatMovesWithItsAnswer(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{0, 2 * time.Second} {
		s := newSiege(t, 2000, 1)
		s.lag, s.hostile = lag, s.prefixes/4
		s.tactic = func(_ prefix.Host, request, _ *wire.Packet) time.Duration {
			if request.Kind != wire.Challenge {
				return 0
			}
			return 3250 * time.Millisecond
		}
		s.join(Config{})
		s.passUntil(true, time.Minute)
		for _, view := range []string{"first", "second", "third"} {
			// Sums of each seat's start and end after its challenge, and their number, for honest and hostile peers.
			sums, seen := map[bool][3]float64{}, map[Peer]bool{}
			for step := range 20 * time.Second / Step {
				round, _ := s.victim.Sample(s.now, Request{Count: MaxCount}, nil)
				for _, p := range round.Peers[:round.Distinct] {
					if sum := sums[s.isHostile(p.Host)]; !seen[*p] && step > 0 {
						sums[s.isHostile(p.Host)] = [3]float64{sum[0] + (s.now - p.Challenged).Seconds(), sum[1] + (p.Until - p.Challenged).Seconds(), sum[2] + 1}
					}
					seen[*p] = true
					if age := s.now - p.Challenged; age < 3500*time.Millisecond && view != "first" {
						t.Fatalf("lag %v, %s view: a peer is dealt %v after its challenge, while others may still answer", lag, view, age)
					}
				}
				s.step()
			}
			honest, hostile := sums[false], sums[true]
			if gain := hostile[1]/hostile[2] - honest[1]/honest[2]; view != "first" && !(gain < 0.3) {
				t.Errorf("lag %v, %s view: late answers sit %.1f s longer", lag, view, gain)
			}
		}
	}
}

func TestAnswersTimedToAClientsRhythmBuyNoSamples(t *testing.T) {
	t.Parallel()
	for _, every := range []time.Duration{time.Second, 5 * time.Second, 20 * time.Second, time.Minute} {
		for _, lag := range []time.Duration{0, 1500 * time.Millisecond} {
			t.Run(fmt.Sprint(every, lag), func(t *testing.T) {
				t.Parallel()
				// They are one caller's, so that each has other seats.
				s, clients := newSiege(t, 2000, 1), slices.Repeat([]Client{{Kin: new(Kin)}}, 8)
				s.settle(Config{})
				s.lag = lag
				s.answerOnBeat(every)
				var got share
				// With 90 beats, the limit is four standard errors over the attackers' tenth.
				for range max(30*time.Minute, 90*every) / Step {
					if s.step(); s.now%every != 0 {
						continue
					}
					for i := range clients {
						round, _ := s.victim.Sample(s.now, Request{Count: 20, Client: &clients[i]}, nil)
						got.add(round.Peers, s.isHostile)
					}
				}
				got.wantAtMost(t, 11)
			})
		}
	}
}

// Of independent rounds, 1.1% have six or more hostile peers.
func TestAnswersOnABeatDoNotBunchInRounds(t *testing.T) {
	t.Parallel()
	for _, roundsPerStep := range []int{1, 5} {
		s := newSiege(t, 2000, 1)
		s.settle(Config{})
		s.answerOnBeat(5500 * time.Millisecond)
		var spoiled share
		for range 12_000 / roundsPerStep {
			s.step()
			for range roundsPerStep {
				var round share
				round.add(s.victim.sample(), s.isHostile)
				spoiled = share{spoiled.hostile + min(round.hostile/6, 1), spoiled.all + 1}
			}
		}
		spoiled.wantAtMost(t, 1.6)
	}
}

func TestPausesLeaveTheDrawsEven(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 2000, 1)
	s.settle(Config{})
	for range 7 {
		s.pause(6500 * time.Millisecond)
		s.pass(8 * time.Second)
	}
	s.pass(time.Minute)
	for range 14 {
		if draws := s.draws(3 * time.Second); draws < DefaultDraws/2 || draws > 3*DefaultDraws/2 {
			t.Fatalf("it draws %.0f a second", draws)
		}
	}
}

func TestSlowHostKeepsItsShareBesideQuickNeighbours(t *testing.T) {
	t.Parallel()
	s, hosts := newSiege(t, 20, 1), inPrefix(0, 3)
	s.tactic = func(host prefix.Host, _, _ *wire.Packet) time.Duration {
		if host == hosts[0] {
			return 2500 * time.Millisecond
		}
		return 0
	}
	s.settle(Config{Seeds: []prefix.Host{public(19)}, Saved: Snapshot{Hosts: hosts}})
	counts := map[prefix.Host]int{}
	for range 10 * time.Minute / Step {
		s.step()
		for _, p := range s.victim.sample() {
			if indexOf(p.Host) == 0 {
				counts[p.Host]++
			}
		}
	}
	if most := slices.Max(slices.Collect(maps.Values(counts))); counts[hosts[0]] < most*2/3 {
		t.Errorf("the slow host is %v, and the samples are %v", hosts[0], counts)
	}
}

// The second flap spoils the draws that the node has saved up for its proof.
func TestNodeOnASlowLinkServesAgainAfterFlaps(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{1750 * time.Millisecond, 2250 * time.Millisecond} {
		for gap := 6 * time.Second; gap <= 30*time.Second; gap += time.Second {
			s := newSiege(t, 160, 1)
			s.lag = lag
			s.join(Config{})
			s.passUntil(true, time.Minute)
			for i, span := range []time.Duration{5 * time.Second, 10 * time.Second, gap, 4 * time.Second} {
				s.loss = float64(i % 2)
				s.idle(span)
			}
			s.loss = 0
			s.idle(time.Minute)
			s.passWhile(true, time.Second)
		}
	}
}
