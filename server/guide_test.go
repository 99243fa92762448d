package server

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/bubble"
)

// guidesVoter returns the two halves of a voter, word for word as docs/integrating.md has them.
func guidesVoter(ctx context.Context, node peersample.Voter, record func([]byte, map[string]int)) (ask, answer func() error) {
	currentQuestion := func() []byte { return []byte("which?") }
	preference := func([]byte) ([]byte, bool) { return []byte("blue"), true }
	keep := func(work func() error) error {
		for {
			err := work()
			if ctx.Err() != nil || errors.Is(err, peersample.ErrClosed) ||
				errors.Is(err, peersample.ErrInvalidRequest) || errors.Is(err, peersample.ErrReplyStands) {
				return err
			}
			slog.Warn("waiting for the daemon", "error", err)
			time.Sleep(time.Second)
		}
	}
	ask = func() error {
		schedule := peersample.PollSchedule{NextQuery: currentQuestion}
		schedule.Count = 20
		return keep(func() error {
			for event, err := range node.Polls(ctx, schedule) {
				tally := map[string]int{} // stays empty after a refusal or an error, which ends a streak
				for _, vote := range event.Votes {
					if vote.Err == nil {
						tally[string(vote.Reply)]++
					}
				}
				if record(event.Query, tally); err != nil {
					return err
				}
			}
			return nil
		})
	}
	answer = func() error {
		return keep(func() error {
			return peersample.AnswerQueries(ctx, node, func(q peersample.Query) (reply []byte, ok bool) {
				return preference(q.Data) // false declines the query
			})
		})
	}
	return ask, answer
}

// askedNode has a query for each take.
type askedNode struct{ *fakeNode }

func (n askedNode) TakeQueries(ctx context.Context, _ []peersample.Answer) ([]peersample.Query, error) {
	sleep(ctx, time.Second)
	return n.fakeNode.TakeQueries(ctx, []peersample.Answer{{ID: 1}})
}

func TestTheGuidesVoterOutlastsItsDaemonsRestarts(t *testing.T) {
	words := func(path string) string {
		text, err := os.ReadFile(path)
		check(t, err)
		return strings.Join(strings.Fields(string(text)), " ")
	}
	snippets, own := 0, words("guide_test.go")
	for _, block := range regexp.MustCompile("```go (.*?) ```").FindAllStringSubmatch(words("../docs/integrating.md"), -1) {
		if strings.Contains(own, block[1]) {
			snippets++
		}
	}
	if snippets != 3 {
		t.Errorf("this test has %d of the guide's three snippets", snippets)
	}
	bubble.Test(t, func(t *testing.T) {
		path, ended := socketPath(t), make(chan error, 2)
		c := newClient(t, "unix:"+path)
		var votes atomic.Int32
		ask, answer := guidesVoter(t.Context(), c, func(_ []byte, tally map[string]int) { votes.Add(int32(len(tally))) })
		go func() { ended <- ask() }()
		go func() { ended <- answer() }()
		for start := range 3 {
			time.Sleep(time.Duration(start) * time.Second)
			r := newRigAt(t, path, func(s *service) { s.node = askedNode{s.node.(*fakeNode)} })
			votes.Store(0)
			time.Sleep(5 * time.Second)
			if r.stop(); votes.Load() == 0 || r.fake.answers.Load() < 2 {
				t.Errorf("after start %d it has %d tallies, and has made %d takes", start, votes.Load(), r.fake.answers.Load())
			}
		}
		check(t, c.Close())
		for range 2 {
			if err := <-ended; !errors.Is(err, peersample.ErrClosed) {
				t.Errorf("it ends with %v", err)
			}
		}
	})
}
