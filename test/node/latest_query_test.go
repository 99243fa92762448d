package node

import (
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/host/latest"
	"github.com/tessellate/peersample/test/harness"
)

// A busy machine can hold a schedule up anywhere. So the query changes whenever the node reads the date, and is that date.
func TestNoPollHasAQueryThatWasReplacedBeforeItWasAsked(t *testing.T) {
	harness.AmongPuppets(t, 40, func(t *testing.T, p *harness.Puppets) {
		var mu sync.Mutex
		var readings time.Duration
		query := new(latest.Query)
		p.Date.Store(new(func() time.Time {
			mu.Lock()
			defer mu.Unlock()
			readings++
			date := time.Now().Add(readings)
			query.Store(new(date.AppendFormat(nil, time.RFC3339Nano)))
			return date
		}))
		schedule := peersample.PollSchedule{PollRequest: harness.AskTwenty, NextQuery: func() []byte { return *query.Load() }}
		next := harness.PullPolls(t, p.Polls(latest.With(t.Context(), query), schedule))
		for range 8 {
			event, err := next()
			harness.WantNoError(t, err)
			if set, err := time.Parse(time.RFC3339Nano, string(event.Query)); err != nil || set.Before(event.AskedAt) {
				t.Fatalf("poll %d has the query of %q, though it changed at %v", event.Number, event.Query, event.AskedAt)
			}
		}
	})
}
