package client

import (
	"context"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

func TestPollsThatOpenLateGiveNoSingleVotes(t *testing.T) {
	t.Parallel()
	const wanted = 4
	schedule := quickPolls
	schedule.EachVote = true
	// The pause uses up the time for single votes, and leaves nearly all that a result has beyond that.
	d := &eagerDaemon{firstPause: schedule.Timeout + staleAfter/2 + tick/10}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var results, singles int
	began := time.Now()
	for event, err := range d.client(t).Polls(ctx, schedule) {
		switch {
		case err != nil:
			t.Fatal(err)
		case event.Arrived != nil:
			singles++
		case event.Refusal == nil:
			results++
		}
		if results == wanted {
			break
		}
	}
	if singles > 0 && time.Since(began) > d.firstPause+staleAfter/2+(wanted-2)*tick {
		t.Skip("the machine may have stalled until an event was stale, which opens another stream")
	}
	knownbug.Shows(t, "polls-opened-late", singles < wanted*votesEach/2, "%d results came with %d single votes", results, singles)
}
