package core

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// history holds a client's rounds, as the numbers of their prefixes.
type history [][]int

func (h *history) take(s *siege, client *Client, count int) {
	s.t.Helper()
	round, err := s.victim.Sample(s.now, Request{Count: count, Client: client}, nil)
	if err != nil {
		s.t.Fatal(err)
	}
	h.add(round)
}

func (h *history) add(round Round) {
	var numbers []int
	for _, p := range round.Peers[:round.Distinct] {
		numbers = append(numbers, indexOf(p.Host))
	}
	*h = append(*h, numbers)
}

func common(a, b []int) (n int) {
	for _, i := range a {
		if slices.Contains(b, i) {
			n++
		}
	}
	return n
}

// shared returns how many peers a round shares with the one so many before, on average.
func (h history) shared(apart int) float64 {
	sum := 0
	for i := apart; i < len(h); i++ {
		sum += common(h[i-apart], h[i])
	}
	return float64(sum) / float64(len(h)-apart)
}

// variety returns the prefixes in the 20 rounds from the first on, as a share of what independent draws would hold.
func (h history) variety(first, prefixes int) float64 {
	all := slices.Concat(h[first : first+20]...)
	slices.Sort(all)
	return float64(len(slices.Compact(all))) / (float64(prefixes) * (1 - math.Pow(1-20/float64(prefixes), 20)))
}

// record returns the rounds of an ordinary client of a full-size network, from its first on.
func record(t *testing.T, seed uint64, length time.Duration) (h history) {
	s, client := newSiege(t, 12_000, seed), new(Client)
	s.loss = 0.02
	s.tellEveryLie()
	s.join(Config{})
	s.passUntil(true, time.Minute)
	for range length / Step {
		h.take(s, client, 20)
		s.step()
	}
	return h
}

func TestAnyTwentyRoundsAreAsVariedAsIndependentDraws(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		h := record(t, seed, 2*time.Minute)
		for first := range len(h) - 20 {
			if variety := h.variety(first, 12_000); variety < 0.96 {
				t.Errorf("siege %d: those from round %d on hold %.1f%% as many prefixes", seed, first, 100*variety)
				break
			}
		}
	}
}

func TestRoundsOfASmallNetworkShareAsManyPeersAsIndependentOnes(t *testing.T) {
	t.Parallel()
	const size, rounds = 20, 20
	// Among 400 prefixes luck moves one run by a point, so several are pooled. About 103 are dealt by both rules in turn.
	for prefixes, runs := range map[int]uint64{30: 1, 60: 1, 100: 1, 103: 1, 400: 8} {
		pooled := 0.0
		for run := range runs {
			shared, pairs := 0, 0
			s, client := newSiege(t, prefixes, 1+run), new(Client)
			s.settle(Config{})
			var h history
			for range 15 * time.Minute / Step {
				h.take(s, client, size)
				s.step()
			}
			for i := rounds; i < len(h); i++ {
				for apart := 1; apart < rounds; apart++ {
					shared, pairs = shared+(rounds-apart)*common(h[i], h[i-apart]), pairs+rounds-apart
				}
			}
			excess := float64(shared*prefixes)/float64(pairs*size*size) - 1
			if pooled += excess / float64(runs); math.Abs(excess) > 0.03 {
				t.Errorf("among %d prefixes, those of run %d share %+.1f%% against chance", prefixes, run, 100*excess)
			}
		}
		if math.Abs(pooled) > 0.015 {
			t.Errorf("among %d prefixes, the pairs among 20 rounds share %+.1f%% against chance", prefixes, 100*pooled)
		}
	}
}

func TestRoundIsNoCopyOfAnEarlierOne(t *testing.T) {
	t.Parallel()
	h, copies := record(t, 1, 5*time.Minute), 0
	for i, round := range h {
		if slices.ContainsFunc(h[max(0, i-120):i], func(earlier []int) bool { return common(round, earlier) > 10 }) {
			copies++
		}
	}
	if copies > len(h)/1000 {
		t.Errorf("%d of %d rounds share over half their peers with an earlier one", copies, len(h))
	}
}

// Three quarters of the peers vote yes, and a round succeeds with 15 of 20. Streaks of 20
// are too rare to count, but repeats already show in streaks of 12, tried under many votes.
func TestLuckyStreaksAreAsRareAsWithIndependentRounds(t *testing.T) {
	t.Parallel()
	const length, success = 12, 0.6172
	h, random := record(t, 1, 5*time.Minute), newWorld(t).random
	streaks, trials := 0, 0
	for range 500 {
		yes, streak := make([]bool, 12_000), 0
		for i := range yes {
			yes[i] = random.IntN(4) > 0
		}
		for _, round := range h {
			votes := 0
			for _, i := range round {
				if yes[i] {
					votes++
				}
			}
			if trials, streak = trials+1, streak+1; votes < 15 {
				streak = 0
			} else if streak >= length {
				streaks++
			}
		}
	}
	if ratio := float64(streaks) / float64(trials) / math.Pow(success, length); ratio < 0.5 || ratio > 1.5 {
		t.Errorf("a streak is %.2f times as likely", ratio)
	}
}

func TestAnotherClientDoesNotMakeRoundsRepeat(t *testing.T) {
	t.Parallel()
	for name, client := range map[string]func() *Client{"their own": func() *Client { return new(Client) }, "shared": func() *Client { return nil }} {
		t.Run(name, func(t *testing.T) {
			s := newSiege(t, 12_000, 1)
			s.settle(Config{})
			for _, other := range []struct{ count, times int }{{1, 1}, {20, 1}, {105, 1}, {190, 2}, {380, 1}, {400, 1}, {420, 1}, {440, 1}, {20, 20}, {20, 22}, {1000, 1}} {
				var h, others history
				mine, theirs := client(), client()
				for range 30 * time.Second / Step {
					h.take(s, mine, 20)
					for range other.times {
						others.take(s, theirs, other.count)
					}
					s.step()
				}
				// A client of its own is not touched at all.
				if limit := map[bool]float64{true: 2, false: 0.2}[mine == nil]; h.shared(1) > limit {
					t.Errorf("beside %+v, successive rounds share %.1f peers", other, h.shared(1))
				}
			}
		})
	}
}

func TestPeerDealtAheadIsStillValidWhenDue(t *testing.T) {
	t.Parallel()
	for _, draws := range []int{MinDraws, DefaultDraws, MaxDraws} {
		s := newSiege(t, 2000, 1)
		s.settle(Config{DrawsPerSecond: draws})
		s.lag, s.loss = 2500*time.Millisecond, 0.3
		var oldest time.Duration
		for step := range 2 * time.Minute / Step {
			if s.step(); step%100 == 99 {
				s.pause(5 * time.Second)
			}
			for _, p := range s.victim.sample() {
				if oldest = max(oldest, s.now-p.Challenged); s.now >= p.Until || p.Until-p.Challenged > MaxAge {
					t.Fatalf("at %v it dealt %+v", s.now, p)
				}
			}
		}
		if oldest == 0 || oldest+MaxAhead >= Validity {
			t.Errorf("at %d draws a second the oldest peer was challenged %v ago", draws, oldest)
		}
	}
}

func TestHandshakesComeAtAnEvenPace(t *testing.T) {
	t.Parallel()
	for set, draws := range map[int]int{0: 20, MinDraws: 20, 19: 20, 30: 30, 41: 40, MaxDraws: 40} {
		s := newSiege(t, 5000, 1)
		s.join(Config{DrawsPerSecond: set})
		s.victim.needed = byAPoll
		s.passUntil(true, time.Minute)
		s.passWhile(true, 2*time.Minute)
		start := s.victim.status().Counters.Challenges
		for range 30 {
			before := s.victim.status().Counters.Challenges
			s.pass(3 * time.Second)
			if sent := int(s.victim.status().Counters.Challenges - before); sent < 3*draws/2 || sent > 9*draws/2 {
				t.Fatalf("at %d draws a second it sent %d challenges in three", draws, sent)
			}
		}
		if rate := float64(s.victim.status().Counters.Challenges-start) / 90; math.Abs(rate/float64(draws)-1) > 0.03 {
			t.Errorf("it sends %.1f challenges a second, not %d", rate, draws)
		}
	}
}

func TestRoundRepeatsNoPrefixUntilAllAreUsed(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ prefixes, count, distinct int }{{9, 20, 9}, {30, 20, 20}, {30, 1, 1}, {30, MaxCount, 30}} {
		s := newSiege(t, c.prefixes, 1)
		s.settle(Config{})
		round, err := s.victim.Sample(s.now, Request{Count: c.count}, nil)
		seen := map[prefix.Key]bool{}
		for _, p := range round.Peers[:round.Distinct] {
			seen[p.Prefix] = true
		}
		if len(round.Peers) != c.count || round.Distinct != c.distinct || len(seen) != c.distinct {
			t.Errorf("%+v: %d peers, %d said distinct, %d distinct, %v", c, len(round.Peers), round.Distinct, len(seen), err)
		}
		if _, err := s.victim.Sample(s.now, Request{Count: c.count, MinDistinct: c.prefixes + 1}, nil); !errors.Is(err, ErrTooFewPeers) {
			t.Errorf("%+v: asked for more prefixes than there are, it says %v", c, err)
		}
	}
}

func TestClientsOfAnyPaceAreServedFairly(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ count, everySteps int }{{1, 1}, {20, 8}, {200, 1}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			s, client := newSiege(t, 2000, 1), new(Client)
			s.settle(Config{})
			var got share
			for step := range int(10 * time.Minute / Step) {
				if s.step(); step%c.everySteps == 0 {
					round, _ := s.victim.Sample(s.now, Request{Count: c.count, Client: client}, nil)
					got.add(round.Peers, s.isHostile)
				}
			}
			got.wantAtMost(t, 12)
		})
	}
}

// Many slots then share a prefix, and all but one are skipped in a round.
func TestRoundsOfASmallNetworkRepeatNoMoreThanIndependentOnes(t *testing.T) {
	t.Parallel()
	s, client := newSiege(t, 100, 1), new(Client)
	s.settle(Config{})
	var h history
	for range 5 * time.Minute / Step {
		h.take(s, client, 20)
		s.step()
	}
	if due := 20.0 * 20 / 100; h.shared(1) > 1.15*due {
		t.Errorf("successive rounds share %.1f peers, and independent ones %.1f", h.shared(1), due)
	}
}

// A view that is short brings each peer back sooner than 20 rounds after its last sample.
func TestViewIsWholeHoweverTheStepsFall(t *testing.T) {
	t.Parallel()
	const prefixes, rounds = 12_000, 400
	s := newSiege(t, prefixes, 1)
	s.join(Config{})
	s.victim.needed = briefly
	s.passUntil(true, time.Minute)
	s.pass(3 * time.Minute)
	held := 0
	for range rounds {
		s.step()
		if s.advanced == s.now {
			s.advanced -= Step * time.Duration(s.random.IntN(2))
		}
		if _, err := s.victim.Sample(s.now, Request{Count: 20, Client: &s.victim.client, Needed: briefly}, nil); err != nil {
			t.Fatal(err)
		}
		for peer := range s.victim.view.Holders() {
			if s.now < peer.Until {
				held++
			}
		}
	}
	if got, slots := float64(held)/rounds, s.victim.view.Slots(); got < float64(slots)-0.5 {
		t.Errorf("it holds %.1f of its %d slots on average", got, slots)
	}
}
