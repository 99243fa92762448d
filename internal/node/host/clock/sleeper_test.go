package clock

import (
	"testing"
	"time"
)

func TestSleepersSleepUntilStopped(t *testing.T) {
	system, err := NewSleeper()
	if err != nil {
		t.Fatal(err)
	}
	for name, s := range map[string]Sleeper{"system": system, "go": NewGoSleeper()} {
		for _, d := range []time.Duration{1, time.Microsecond, 5 * time.Millisecond, 1, 2 * time.Millisecond} {
			if began := Now(); !s.Sleep(d) || Now()-began < d {
				t.Fatalf("%s: slept %v of %v", name, Now()-began, d)
			}
		}
		time.AfterFunc(time.Millisecond, s.Wake)
		during := s.Sleep(time.Hour)
		if s.Wake(); !during || !s.Sleep(time.Hour) {
			t.Fatalf("%s: a woken sleep failed", name)
		}
		if began := Now(); !s.Sleep(time.Millisecond) || Now()-began < time.Millisecond {
			t.Fatalf("%s: one Wake ended two sleeps", name)
		}
		time.AfterFunc(time.Millisecond, s.Stop)
		if s.Sleep(time.Hour) || s.Sleep(2*time.Hour) {
			t.Fatalf("%s: a sleep succeeded after Stop", name)
		}
	}
}
