package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// The promise is 40 s. Few cuts of 34% take over 20.
func TestShallowestDeepCutsAreNoticedInTime(t *testing.T) {
	t.Parallel()
	late := allowMisses(t, 2)
	for _, c := range []struct {
		askedEvery time.Duration
		percent    int
		limit      time.Duration
	}{
		{time.Second, 34, 20 * time.Second}, {time.Second, 40, 15 * time.Second},
		{Step, 34, 20 * time.Second}, {Step, 37, 20 * time.Second}, {Step, 40, 15 * time.Second},
	} {
		for seed := range uint64(30) {
			s := newSiege(t, 2000, seed)
			s.askEvery(c.askedEvery)
			s.settle(Config{})
			s.blocked = s.prefixes * c.percent / 100
			took := s.passUntil(false, 2*c.limit)
			late.want(took <= c.limit, "%+v, siege %d takes %v", c, s.salt, took)
		}
	}
}

func TestCutOfThreeTenthsCanTakeOverTwentySecondsToNoticeOnASlowLink(t *testing.T) {
	t.Parallel()
	var longest time.Duration
	for seed := uint64(0); seed < 30 && longest <= 20*time.Second; seed++ {
		s := newSiege(t, 2000, seed)
		s.lag = time.Second
		s.settle(Config{})
		s.blocked = s.prefixes * 3 / 10
		longest = max(longest, s.passUntil(false, 2*time.Minute))
	}
	knownbug.Shows(t, "k21-late-notice", longest > 20*time.Second, "it takes %v", longest)
}

// askEvery gives the victim a client.
func (s *siege) askEvery(interval time.Duration) {
	s.each = func() {
		if s.now%interval == 0 {
			s.victim.sample()
		}
	}
}

// Soundings that gave up on a prefix sooner than a slot does would take these dead hosts for a cut.
func TestSoundingsAskEveryHostOfAPrefix(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 1000, 1)
	s.settle(Config{})
	s.blocked = s.prefixes * 12 / 100
	s.each = func() {
		for range 20 {
			dead := beside(s.host(s.random.IntN(s.prefixes)), s.random.IntN(2))
			s.victim.memory.Vouch(s.victim.x.Rules.Of(dead), dead)
		}
	}
	soundings := 0
	s.sent = func(d datagram) {
		if p := d.parse(); p.Kind == wire.Challenge && p.Flags&wire.Seat == 0 {
			soundings++
		}
	}
	if s.passWhile(true, 5*time.Minute); soundings == 0 {
		t.Error("it has made no sounding")
	}
}

// One cut takes 12 s, give or take 2, so only the mean of many shows that a node has become slower.
func TestCutOfAHalfUnderAStaleFloorIsUsuallyNoticedSoon(t *testing.T) {
	t.Parallel()
	const cuts, limit = 20, 14 * time.Second
	s := newSiege(t, 5000, 1)
	s.floor = s.prefixes / 3
	s.tellEveryLie()
	s.settle(Config{})
	var sum time.Duration
	for range cuts {
		s.blocked = s.prefixes / 2
		sum += s.passUntil(false, 40*time.Second)
		s.blocked = 0
		s.passUntil(true, 20*time.Second)
		s.passWhile(true, time.Minute)
	}
	if sum/cuts > limit {
		t.Errorf("it takes %v on average", sum/cuts)
	}
}

func TestCutOfAThirdIsUsuallyNoticedSoonThoughHalfOfTheMemoryIsDead(t *testing.T) {
	t.Parallel()
	const cuts = 16
	var sum time.Duration
	for seed := range uint64(cuts) {
		s := hauntedStart(t, seed, 1)
		s.idle(90 * time.Second)
		s.blocked = s.prefixes * 34 / 100
		sum += s.passUntil(false, 30*time.Second)
	}
	if sum/cuts > 13500*time.Millisecond {
		t.Errorf("it takes %v on average", sum/cuts)
	}
}
