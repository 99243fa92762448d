package clock

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

func TestTimeThatEitherClockShowsCountsAndNeverRunsBack(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	steady, wall := time.Hour, time.Unix(1_800_000_000, 0)
	now := CountingLeaps(func() time.Duration { return steady }, func() time.Time { return wall })
	for range 10_000 {
		ran := time.Duration(random.Int64N(int64(time.Second)))
		step := []time.Duration{0, time.Second, 45 * time.Second, 9000 * time.Hour, -time.Second, -9000 * time.Hour}[random.IntN(6)]
		before := now()
		steady, wall = steady+ran, wall.Add(ran+step)
		if got, want := now()-before, ran+min(max(step, 0), longestGain); got != want {
			t.Fatalf("%v and a step of %v count as %v, want %v", ran, step, got, want)
		}
	}
}

func TestShortFreezesAddUp(t *testing.T) {
	wall := time.Unix(1_800_000_000, 0)
	now := CountingLeaps(func() time.Duration { return 0 }, func() time.Time { return wall })
	for frozen := time.Duration(0); frozen < time.Minute; frozen += slack / 3 {
		if got := now(); got < frozen-slack {
			t.Fatalf("%v count as %v", frozen, got)
		}
		wall = wall.Add(slack / 3)
	}
}

func TestAPauseBetweenTheTwoReadingsCountsOnce(t *testing.T) {
	var steady, pause time.Duration
	now := CountingLeaps(func() time.Duration { return steady }, func() time.Time {
		steady, pause = steady+pause, 0
		return time.Unix(1_800_000_000, 0).Add(steady)
	})
	pause = 5 * time.Second
	if first, second := now(), now(); first != 5*time.Second || second != first {
		t.Errorf("it reads %v and %v", first, second)
	}
}

func TestAFreezeCountsBeforeEitherClockIsSet(t *testing.T) {
	const frozen = 45 * time.Second
	wall := time.Unix(1_800_000_000, 0)
	now := CountingLeaps(func() time.Duration { return 0 }, func() time.Time { return wall })
	thawed := now()
	wall = wall.Add(frozen)
	knownbug.Shows(t, "frozen-machine-serves-stale", thawed < now(), "%v of %v count until the date is set", thawed, now())
}
