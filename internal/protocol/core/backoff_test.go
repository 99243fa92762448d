package core

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/protocol/wire"
)

// joinTimes returns how long some nodes take to serve once the network has thawed, the quickest
// first, when every step of theirs runs late. It fails if one draws while it backs off.
func joinTimes(t *testing.T, thaw, late time.Duration) (times []time.Duration) {
	for seed := range uint64(12) {
		s := newSiege(t, 300, seed)
		s.blocked = s.prefixes / 2
		s.each = func() { s.victim.RanLate(late) }
		s.join(Config{})
		s.pass(thaw)
		s.blocked = 0
		idle := false
		s.sent = func(d datagram) {
			// Requests that were open may be repeated for a few seconds.
			if idle && s.victim.backsOff() && d.parse().Kind == wire.Challenge {
				t.Fatalf("it draws while it backs off: %s", s.describe())
			}
		}
		began := s.now
		for !s.serving() && s.now-began < time.Minute {
			idle = s.now-s.victim.backoff.unproven > 7*time.Second
			s.step()
		}
		times = append(times, s.now-began)
	}
	slices.Sort(times)
	return times
}

func TestNodesOnAFullHostSpreadTheirViewsAfterAHeal(t *testing.T) {
	t.Parallel()
	const thaw = 90 * time.Second
	usual, full := joinTimes(t, thaw, time.Millisecond), joinTimes(t, thaw, time.Second)
	median, last := len(usual)/2, len(usual)-1
	if full[median] < usual[median]+longestBackoff/4 || full[0] > usual[median]+longestBackoff/4 || full[last] > usual[last]+longestBackoff {
		t.Errorf("on a full host they serve after %v, and otherwise after %v", full, usual)
	}
}

func TestBackoffLeavesTimeForTheFirstMinute(t *testing.T) {
	const started = time.Hour
	for proof, want := range map[time.Duration]time.Duration{
		10 * time.Second: 10*time.Second + longestBackoff,
		40 * time.Second: lastFirstView,
		50 * time.Second: 50 * time.Second,
		90 * time.Second: 90*time.Second + longestBackoff,
	} {
		b := backoff{lateness: mostLate, lot: 1, started: started, unproven: started + proof}
		if b.lasts(started+want) || want > proof && !b.lasts(started+want-Step) {
			t.Errorf("after a proof at %v, the longest wait does not end at %v", proof, want)
		}
	}
}

func TestNodeOnAFullHostSurveysLessAndStillNoticesACut(t *testing.T) {
	t.Parallel()
	challenges := func(late time.Duration) uint64 {
		s := newSiege(t, 600, 1)
		s.settle(Config{})
		s.each = func() { s.victim.RanLate(late) }
		before := s.victim.status().Counters.Challenges
		s.blocked = s.prefixes / 2
		s.pass(notice - s.passUntil(false, notice))
		return s.victim.status().Counters.Challenges - before
	}
	if usual, full := challenges(0), challenges(time.Second); full > usual*3/4 {
		t.Errorf("it sends %d challenges on a full host, and otherwise %d", full, usual)
	}
}

// cutOnSharedHost hides a percentage of the prefixes from a node that serves, and whose steps run late.
func cutOnSharedHost(t *testing.T, seed uint64, percent int) *siege {
	s := newSiege(t, 600, seed)
	s.settle(Config{})
	s.each = func() { s.victim.RanLate(mostLate) }
	s.passWhile(true, 10*time.Second)
	s.blocked = s.prefixes * percent / 100
	return s
}

func TestCutOfAHalfCostsASharedHostNoSurvey(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := cutOnSharedHost(t, seed, 50)
		surveyed, pings := 0, 0
		s.sent = func(d datagram) {
			switch p := d.parse(); {
			case p.Kind == wire.Ping:
				pings++
			case p.Kind == wire.Challenge && p.Flags&wire.Seat == 0 && s.victim.serving:
				surveyed++
			}
		}
		s.passUntil(false, notice)
		if surveyed > 0 || pings > surveyPart {
			t.Errorf("siege %d: it sent %d challenges of surveys, and %d pings", seed, surveyed, pings)
		}
	}
}

func TestShallowestDeepCutIsNoticedInTimeOnASharedHost(t *testing.T) {
	const promised = 20 * time.Second
	t.Parallel()
	for seed := range uint64(12) {
		cutOnSharedHost(t, seed, 30).passUntil(false, promised)
	}
}

func TestNodeThatStopsServingOnASharedHostRestsAWhile(t *testing.T) {
	t.Parallel()
	s := cutOnSharedHost(t, 1, 50)
	s.passUntil(false, notice)
	s.pass(Rest)
	first := s.victim.Pause()
	s.pass(asideTime)
	if later := s.victim.Pause(); first != Rest || later != Step {
		t.Errorf("it pauses for %v, and later for %v", first, later)
	}
}

func TestOneStallDoesNotDelayAJoin(t *testing.T) {
	s := newSiege(t, 300, 1)
	s.join(Config{})
	s.victim.RanLate(time.Hour)
	for range 4 * lateSteps {
		s.victim.RanLate(0)
	}
	if b := s.victim.backoff; b.lasts(b.unproven + Step) {
		t.Errorf("it still backs off: %+v", b)
	}
}

func TestOnlyANodeWithAFullViewRests(t *testing.T) {
	s := newSiege(t, 300, 1)
	s.join(Config{})
	joining := s.victim.Pause()
	s.passUntil(true, time.Minute)
	filling := s.victim.Pause()
	s.pass(restAfter)
	if joining != Step || filling != Step || s.victim.Pause() != Rest {
		t.Errorf("its pauses were %v, %v and %v", joining, filling, s.victim.Pause())
	}
}

func TestNodeThatRefusesRestsOnlyWhileItBacksOff(t *testing.T) {
	s := newSiege(t, 300, 1)
	s.settle(Config{})
	s.blocked = s.prefixes / 2
	s.passUntil(false, notice)
	s.passWhile(false, time.Minute)
	if pause := s.victim.Pause(); pause != Step {
		t.Errorf("in a cut it pauses for %v", pause)
	}
	backedOff := false
	s.each = func() {
		s.victim.RanLate(time.Second)
		if s.victim.backsOff() {
			backedOff = true
			if pause := s.victim.Pause(); pause != Rest {
				t.Fatalf("it backs off, and pauses for %v", pause)
			}
		}
	}
	s.blocked = 0
	s.passUntil(true, time.Minute)
	if !backedOff {
		t.Error("it never backed off")
	}
}

func TestSharedHostPutsASurveyOffForThreeSeconds(t *testing.T) {
	var b backoff
	const doubt = time.Hour
	now := doubt
	for b.surveyRoom(now) == 0 && now < 2*doubt {
		now += Rest
	}
	if now-doubt != 3*time.Second {
		t.Errorf("it begins after %v", now-doubt)
	}
}

func TestNodeThatStopsServingDropsTheRestOfItsSurvey(t *testing.T) {
	s := cutOnSharedHost(t, 1, 50)
	s.passUntil(false, notice)
	s.victim.backoff.unsurveyed = 50
	if tries := s.victim.survey(s.now); tries != 0 {
		t.Errorf("it makes %d more tries", tries)
	}
}
