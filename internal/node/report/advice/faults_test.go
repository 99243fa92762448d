package advice

import (
	"strings"
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/poll"
	"github.com/tessellate/peersample/internal/node/protocol/presence"
)

func TestNoFaultHidesAnother(t *testing.T) {
	type fault struct {
		words string
		cause func(*Facts)
	}
	// In the order in which they are to be named.
	faults := []fault{
		{"this node's key", func(s *Facts) { s.Counters.DuplicateKey = 1 }},
		{"overflowed", func(s *Facts) { s.Strained = true }},
		{"MTU", func(s *Facts) { s.Counters.PingsAnswered, s.Counters.PullsLost = 9, 9 }},
		{"state directory, or check", func(s *Facts) { s.DiskError = "full" }},
		{},
		{"make it quicker", func(s *Facts) { s.Bottleneck = poll.Application }},
		{"only 35% of their votes", func(s *Facts) { s.Polling.Votes, s.Polling.MissingVotes = 350, 650 }},
	}
	for _, faults[4] = range []fault{
		{"right for a seed", func(s *Facts) { s.Offered = false }},
		{"not lately confirmed", func(s *Facts) { s.Probation = presence.Unconfirmed }},
		{"standby", func(s *Facts) { s.Standing.Standby = true }},
	} {
		for present := range 1 << len(faults) {
			s := settled()
			for i, f := range faults {
				if present>>i&1 == 1 {
					f.cause(s)
				}
			}
			rest := s.Advice()
			for i, f := range faults {
				_, after, named := strings.Cut(rest, f.words)
				if named != (present>>i&1 == 1) {
					t.Fatalf("faults %b, and %q: %s", present, f.words, s.Advice())
				} else if named {
					rest = after
				}
			}
		}
	}
}

func TestOnlyVotesThatWereLatelyMissingAreNamed(t *testing.T) {
	for _, c := range []struct {
		earlier, now poll.Counters
		named        bool
	}{
		{poll.Counters{}, poll.Counters{Votes: 840, MissingVotes: 160}, true},
		{poll.Counters{}, poll.Counters{Votes: 860, MissingVotes: 140}, false},
		{poll.Counters{}, poll.Counters{MissingVotes: 20}, false},
		{poll.Counters{MissingVotes: 9000}, poll.Counters{Votes: 1000, MissingVotes: 9000}, false},
		{poll.Counters{Votes: 90_000}, poll.Counters{Votes: 90_000, MissingVotes: 500}, true},
	} {
		s := settled()
		s.Earlier.Polling, s.Polling = c.earlier, c.now
		if got := s.Advice(); strings.Contains(got, "of their votes") != c.named || strings.Contains(got, "Nothing to do") == c.named {
			t.Errorf("from %+v to %+v: %s", c.earlier, c.now, got)
		}
	}
}

func TestAHostThatSendsNothingIsNamed(t *testing.T) {
	for failed, named := range map[uint64]bool{0: false, 300: false, 900: true} {
		s := settled()
		s.Refusal, s.Verified = &core.Refusal{}, 0
		s.Counters.Sent, s.TransportErrors = 1000, failed
		if strings.Contains(s.Advice(), "given by listen") != named {
			t.Errorf("with %d of 1,000 refused: %s", failed, s.Advice())
		}
	}
}
