package client

import (
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/tessellate/peersample"
)

func TestChosenBunchIsValidAndAtMostDoublesTheLookAhead(t *testing.T) {
	usual := peersample.StreamRequest{Request: peersample.Request{Count: 20}, Interval: peersample.DefaultInterval, Ahead: time.Second}
	if got := cheapestBunch(usual); got != 3 {
		t.Errorf("the usual stream comes in bunches of %d", got)
	}
	rapid.Check(t, func(t *rapid.T) {
		var r peersample.StreamRequest
		r.Count = rapid.IntRange(1, peersample.MaxCount).Draw(t, "count")
		r.Interval = time.Duration(rapid.Int64Range(int64(peersample.MinInterval), int64(time.Second)).Draw(t, "interval"))
		r.Ahead = time.Duration(rapid.Int64Range(0, int64(peersample.MaxAhead)).Draw(t, "ahead"))
		r.Bunch = cheapestBunch(r)
		if err := r.Validate(); err != nil || r.Early(uint64(r.Bunch)) > r.Ahead {
			t.Fatalf("%+v: %v", r, err)
		}
	})
}

func TestBunchesAreSpacedOutAgain(t *testing.T) {
	request := peersample.StreamRequest{Interval: peersample.DefaultInterval, Ahead: time.Second, Bunch: 3}
	for name, c := range map[string]struct {
		number      uint64
		early, want time.Duration
	}{
		"first of a bunch":          {4, 0, 0},
		"second":                    {5, 200 * time.Millisecond, 200 * time.Millisecond},
		"late":                      {5, -time.Second, 0},
		"clock set back":            {6, time.Hour, request.Interval},
		"first, and clock set back": {4, time.Hour, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			began, event := time.Now(), Event{Number: c.number}
			event.DueAt = began.Add(request.Ahead + c.early)
			err := (&Client{WallClock: time.Now}).spaceOut(t.Context(), request, &event)
			if waited := time.Since(began); err != nil || waited != c.want {
				t.Errorf("%s: waited %v, want %v; error %v", name, waited, c.want, err)
			}
		})
	}
}
