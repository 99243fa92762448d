package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// amongACrowd returns a siege of 1,000 prefixes at 50 providers, which a crowd has joined there.
func amongACrowd(t *testing.T, crowd int, seed uint64) *siege {
	s := newSiege(t, 1000, seed)
	s.hostile, s.prefixes = 0, 1000+crowd
	s.settle(Config{
		Rules: prefix.Rules{AS: byIndex(func(i int) int { return i % 50 })}, Seeds: []prefix.Host{s.host(999)},
		MinReach: floorAlone,
	})
	s.pass(time.Minute)
	return s
}

// longestRefusal calls each with the time so far, before every step of 5 minutes.
func (s *siege) longestRefusal(each func(time.Duration)) (longest time.Duration) {
	for start, served := s.now, s.now; s.now < start+5*time.Minute; {
		each(s.now - start)
		if s.pass(Step); s.serving() {
			served = s.now
		}
		longest = max(longest, s.now-served)
	}
	return longest
}

func (s *siege) wantNoLongRefusal(each func(time.Duration)) {
	s.t.Helper()
	if longest := s.longestRefusal(each); longest > time.Minute {
		s.t.Errorf("it has refused for %v in a row", longest)
	}
}

// A fresh start learns the part of a crowd that has yet to leave, so it takes another to be rid of that.
func TestACrowdThatLeavesSlowlyStopsNoNodeForAMinute(t *testing.T) {
	t.Parallel()
	for seed, crowd := range []int{1000, 3000} {
		for _, span := range []time.Duration{30 * time.Second, time.Minute, 90 * time.Second, 150 * time.Second} {
			t.Run(fmt.Sprint(crowd, " in ", span), func(t *testing.T) {
				t.Parallel()
				s := amongACrowd(t, crowd, uint64(seed))
				s.wantNoLongRefusal(func(since time.Duration) { s.prefixes = 1000 + int(time.Duration(crowd)*max(span-since, 0)/span) })
			})
		}
	}
}

func TestACrowdThatLeavesSoonAfterACutStopsNoNodeForAMinute(t *testing.T) {
	t.Parallel()
	const heal = 30 * time.Second
	for seed, later := range []time.Duration{20 * time.Second, 40 * time.Second} {
		s := amongACrowd(t, 1000, uint64(seed))
		var to prefix.Host
		s.sent = func(d datagram) { to = d.to }
		s.wantNoLongRefusal(func(since time.Duration) {
			s.passes = func() bool { return since >= heal || indexOf(to)/50%5 == 4 }
			if since >= heal+later {
				s.prefixes = 1000
			}
		})
	}
}

func TestACrowdWhoseRestLeavesDuringAFreshStartStopsNoNodeForAMinute(t *testing.T) {
	t.Parallel()
	onSeeds(t, "", 5, func(t *testing.T, seed uint64) {
		s := amongACrowd(t, 8000, seed)
		s.prefixes = 4000
		s.wantNoLongRefusal(func(time.Duration) {
			if s.victim.past.rejoined > s.now && s.victim.memory.Len() > 2000 {
				s.prefixes = 1000
			}
		})
		if s.prefixes != 1000 {
			t.Error("there was no fresh start, so the rest never left")
		}
	})
}
