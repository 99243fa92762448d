package driver

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/poll"
)

// gathered runs a schedule for ten minutes, at a node that is asked so many times as often as it asks.
// It returns the mean wait of a packet that comes at any time, the longest, and the wake-ups a second.
func gathered(request poll.Request, interval time.Duration, times float64) (mean, longest time.Duration, wakeUps float64) {
	return gatheredIf(true, request, interval, times)
}

// gatheredIf can also have every poll end before its repeat.
func gatheredIf(repeats bool, request poll.Request, interval time.Duration, times float64) (mean, longest time.Duration, wakeUps float64) {
	const repeatAfter, span = 331 * time.Millisecond, 10 * time.Minute
	var d demand
	var v voting
	var counters poll.Counters
	var squares float64
	request.Peers = make([]poll.Peer, 20)
	for now, next := core.Instant(0), core.Instant(0); now < span; {
		if now >= next {
			d.noteOwn(now, &request)
			next += interval
		}
		counters.Replies = uint64(20 * times * float64(now) / float64(interval))
		v.due, v.gather = now+interval-(now+10*interval-repeatAfter)%interval, d.pause(now, &counters)
		if !repeats {
			v.due = poll.Never
		}
		v.noteAlarm(next)
		pause := v.fit(v.gather, now)
		now, longest, squares, wakeUps = now+pause, max(longest, pause), squares+pause.Seconds()*pause.Seconds(), wakeUps+1/span.Seconds()
	}
	return time.Duration(squares / 2 / span.Seconds() * float64(time.Second)), longest, wakeUps
}

// If that holds for each node, it holds for any network.
func TestANodeAddsUnderTenMillisecondsOfWaitingForEachVoteThatItAsksFor(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		interval, times := time.Duration(rapid.IntRange(50, 1000).Draw(t, "ms"))*time.Millisecond, rapid.Float64Range(0, 10).Draw(t, "times")
		mean, longest, _ := gathered(poll.Request{Timeout: 700 * time.Millisecond}, interval, times)
		// Pauses of poll.GatherTime are stretched a little to meet a timer.
		if added := time.Duration((1 + times) * float64(mean-(poll.GatherTime+slack/8)/2)); added > 10*time.Millisecond || longest > longestGather {
			t.Errorf("it adds %v, and its longest pause is %v", added, longest)
		}
	})
}

func TestAVoterWakesLessOftenTheLessItIsAsked(t *testing.T) {
	for times, most := range map[float64]float64{0: 21.5, 1: 26.5, 4: 32} {
		if _, _, wakeUps := gathered(poll.Request{Timeout: 700 * time.Millisecond}, 250*time.Millisecond, times); wakeUps > most {
			t.Errorf("asked %v times as often as it asks, it wakes %.1f times a second", times, wakeUps)
		}
	}
}

func TestANodeWhosePollsHaveLittleTimeGathersNoLonger(t *testing.T) {
	for _, request := range []poll.Request{{Timeout: 500 * time.Millisecond}, {Timeout: time.Second, Urgent: true}} {
		if _, longest, _ := gathered(request, 250*time.Millisecond, 0); longest > poll.GatherTime+slack {
			t.Errorf("%+v: it paused for %v", request, longest)
		}
	}
}

func TestANodeThatHasStoppedPollingAnswersPromptlyAgain(t *testing.T) {
	var d demand
	d.noteOwn(0, &poll.Request{Timeout: time.Second, Peers: make([]poll.Peer, 400)})
	if pause := d.pause(0, new(poll.Counters)); pause <= poll.GatherTime {
		t.Fatalf("it pauses for %v while it polls", pause)
	}
	var pause time.Duration
	for now := time.Second; now < core.Validity; now += time.Second {
		pause = d.pause(now, new(poll.Counters))
	}
	if pause != poll.GatherTime {
		t.Errorf("it pauses for %v", pause)
	}
}

// A hasty node's pauses are cut short by its polls' timers, so the allowance must count from those.
func TestAFastScheduleAddsNoMoreWaitingThanASlowOne(t *testing.T) {
	for _, times := range []float64{0, 1, 4} {
		for _, ms := range []int{40, 50, 80, 100, 125, 250} {
			interval := time.Duration(ms) * time.Millisecond
			patient, _, _ := gatheredIf(false, poll.Request{Timeout: time.Second}, interval, times)
			hasty, _, _ := gatheredIf(false, poll.Request{Timeout: time.Second, Urgent: true}, interval, times)
			if added := time.Duration((1 + times) * float64(patient-hasty)); added.Round(time.Millisecond) > 10*time.Millisecond {
				t.Errorf("polling every %d ms, and asked %v times as often, it adds %v", ms, times, added)
			}
		}
	}
}
