package core

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// statedReaches runs for a time, and returns the least and the most that its rounds state, partial ones included.
func (s *siege) statedReaches(duration time.Duration) (least, most float64) {
	least = 1
	for range duration / Step {
		s.step()
		round, err := s.victim.Sample(s.now, Request{Count: 20, AllowPartial: true}, nil)
		if err == nil {
			least, most = min(least, round.Reach), max(most, round.Reach)
		}
	}
	if most == 0 {
		s.t.Fatalf("siege %d: it gave no round", s.salt)
	}
	return least, most
}

// The tries that end a proof are few, and were picked for being the worst of many runs.
func TestStatedReachDoesNotOvershootInACut(t *testing.T) {
	t.Parallel()
	for _, left := range []int{11, 24, 36} {
		for seed := range uint64(60) {
			s := newSiege(t, 60, seed)
			s.join(Config{})
			s.passUntil(true, time.Minute)
			s.pass(time.Minute + Step*time.Duration(seed))
			s.blocked = s.prefixes - left
			truth := float64(left) / float64(s.prefixes)
			if least, _ := s.statedReaches(30 * time.Second); least < truth-0.13 {
				t.Errorf("siege %d: it states %.2f of %.2f", seed, least, truth)
			}
		}
	}
}

// A node's clones answer its pings, and it learns only from a challenge that they have its key.
func TestStatedReachLeavesOutHostsThatOnlyAnswerPings(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		s := newSiege(t, 60, seed)
		s.hostile = 24
		s.tactic = func(_ prefix.Host, request, reply *wire.Packet) time.Duration {
			if request.Kind == wire.Challenge {
				reply.Flags |= wire.NotServing
			}
			return 0
		}
		s.join(Config{})
		s.pass(time.Minute)
		if _, most := s.statedReaches(3 * time.Minute); most > 0.6+0.12 {
			t.Errorf("siege %d: it states %.2f of 0.6", seed, most)
		}
	}
}

// A small memory forgets the lost before its tries disprove the floor.
func TestSmallNetworkCountsWhatACutHasLeft(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ prefixes, left, within int }{{15, 6, 3}, {29, 9, 5}, {60, 20, 10}} {
		for seed := range uint64(20) {
			s := newSiege(t, c.prefixes, seed)
			s.settle(Config{})
			s.blocked = c.prefixes - c.left
			s.passUntil(false, notice)
			s.pass(5 * time.Second)
			for range 30 * time.Second / Step {
				s.step()
				quoted, stated := s.victim.refusal(s.now).Have, s.victim.status().Live
				if min(quoted, stated) < c.left-c.within || max(quoted, stated) > c.left+c.within {
					t.Fatalf("siege %d: its refusal quotes %d: %s", seed, quoted, s.describe())
				}
			}
		}
	}
}

// firstCounts returns what the first refusal quotes in each of many cuts, and what status states then, in order.
func firstCounts(t *testing.T, prefixes, left int) (counts, stated []int) {
	for seed := range uint64(150) {
		s := newSiege(t, prefixes, seed)
		s.join(Config{})
		s.passUntil(true, time.Minute)
		s.serve(30 * time.Second) // with no caller, since the fewest draws give the worst counts
		s.blocked = prefixes - left
		s.passUntil(false, notice)
		counts, stated = append(counts, s.victim.refusal(s.now).Have), append(stated, s.victim.status().Live)
	}
	slices.Sort(counts)
	slices.Sort(stated)
	return counts, stated
}

func TestFirstRefusalOfACutUsuallyQuotesAboutWhatIsLeft(t *testing.T) {
	t.Parallel()
	for prefixes, left := range map[int]int{29: 9, 60: 20, 300: 100} {
		counts, stated := firstCounts(t, prefixes, left)
		if median := stated[len(stated)/2]; median < left || median > left+prefixes/10 {
			t.Errorf("status has a median of %d, where %d of %d are left", median, left, prefixes)
		}
		if median := counts[len(counts)/2]; median < left-prefixes/20 || median > left+prefixes/20 {
			t.Errorf("the median count is %d, where %d of %d are left", median, left, prefixes)
		}
	}
}
