package client

import (
	"sync/atomic"
	"testing"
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

func TestBunchIsSpacedOutAndOutlivesAClockStep(t *testing.T) {
	request := peersample.StreamRequest{Request: peersample.Request{Count: 2}, Interval: peersample.DefaultInterval, Ahead: 2 * time.Second, Bunch: 3}
	for _, step := range []time.Duration{0, 2 * time.Hour, -2 * time.Hour} {
		began := time.Now()
		c := scripted(t, dueIn(request.Ahead, 1, nil), dueIn(request.Ahead+request.Interval, 2, nil), dueIn(request.Ahead+2*request.Interval, 3, nil))
		// The clock is stepped while the second round is held.
		var stepped atomic.Int64
		c.WallClock = func() time.Time { return time.Now().Round(0).Add(time.Duration(stepped.Load())) }
		for event, err := range c.Stream(t.Context(), request) {
			if err != nil || event.Refusal != nil {
				t.Fatalf("step %v: event %d has %v, %v", step, event.Number, event.Refusal, err)
			}
			left, early := event.DueAt.Sub(c.WallClock()), request.Early(event.Number)
			if left <= 0 || left > request.Ahead || time.Since(began) < early-100*time.Millisecond || !event.Peers[1].ExpiresAt.After(event.DueAt) {
				t.Errorf("step %v: after %v came %+v, due in %v", step, time.Since(began), event, left)
			}
			stepped.Store(int64(step))
			if event.Number == 3 {
				break
			}
		}
	}
}
