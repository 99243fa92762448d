package clock

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestEveryStepForwardIsAGainAndNoStepBackHidesOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	steady, wall := time.Hour, time.Unix(1_800_000_000, 0)
	gains := Gains(func() time.Duration { return steady }, func() time.Time { return wall })
	for range 10_000 {
		ran := time.Duration(random.Int64N(int64(time.Second)))
		step := []time.Duration{0, time.Second, 45 * time.Second, 9000 * time.Hour, -time.Second, -9000 * time.Hour}[random.IntN(6)]
		before := gains()
		steady, wall = steady+ran, wall.Add(ran+step)
		if got, want := gains()-before, min(max(step, 0), longestGain); got != want {
			t.Fatalf("%v and a step of %v gain %v, want %v", ran, step, got, want)
		}
	}
}

func TestShortFreezesAddUp(t *testing.T) {
	wall := time.Unix(1_800_000_000, 0)
	gains := Gains(func() time.Duration { return 0 }, func() time.Time { return wall })
	for frozen := time.Duration(0); frozen < time.Minute; frozen += slack / 3 {
		if got := gains(); got < frozen-slack {
			t.Fatalf("%v count as %v", frozen, got)
		}
		wall = wall.Add(slack / 3)
	}
}

func TestAPauseBetweenTheTwoReadingsIsNoGain(t *testing.T) {
	var steady, pause time.Duration
	gains := Gains(func() time.Duration { return steady }, func() time.Time {
		steady, pause = steady+pause, 0
		return time.Unix(1_800_000_000, 0).Add(steady)
	})
	for range 3 {
		pause = 5 * time.Second
		if got := gains(); got != 0 {
			t.Errorf("it has gained %v", got)
		}
	}
}
