package server

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/test/bubble"
)

func TestEveryReasonForAMissingVoteSurvivesTheAPI(t *testing.T) {
	peer := newRig(t).somePeers(t)[0]
	for _, reason := range []error{peersample.ErrNoReply, peersample.ErrDeclined, peersample.ErrBadReply, peersample.ErrNotAwaited} {
		sent := peersample.PollResult{Votes: []peersample.Vote{{Peer: peer, Err: reason}}, Distinct: 1}
		got, err := apiconv.DecodePollResult(apiconv.EncodePollResult(sent))
		if check(t, err); !errors.Is(got.Votes[0].Err, reason) {
			t.Errorf("%v comes back as another error", reason)
		}
	}
}

func TestAResultHasTheQueryThatWasAskedThoughTheCallerReusesItsBytes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		schedule := peersample.PollSchedule{PollRequest: asking(2, "a"), Interval: peersample.MinInterval}
		for event, err := range newRig(t).client.Polls(t.Context(), schedule) {
			if check(t, err); event.Refusal != nil {
				continue
			}
			if string(event.Query) != "a" || string(event.Votes[1].Reply) != "a" {
				t.Fatalf("a vote on %q is given for %q", event.Votes[1].Reply, event.Query)
			}
			if schedule.Query[0]++; schedule.Query[0] == 'd' {
				break
			}
		}
	})
}

// The server's clock moves on by 2 s with each round, which leaves its peers valid.
func TestNoVoteIsSentOverASecondAfterItsPollsTimeout(t *testing.T) {
	r := newRig(t, func(s *service) {
		s.now = func() time.Duration { return time.Duration(s.node.(*fakeNode).drawn()) * 2 * time.Second }
	})
	for timeout, stale := range map[string]bool{"0.9s": true, "1.1s": false} {
		poll := `{"count":2,"timeout":"` + timeout + `"}`
		for method, request := range map[string]string{"Poll": poll, "StreamVotes": `{"poll":` + poll + `}`} {
			_, reply := postJSON(t, r.httpClient(t, false), method, request)
			if strings.Contains(reply, peersample.ErrExpired.Error()) != stale || strings.Contains(reply, `"votes"`) == stale {
				t.Errorf("%s with a timeout of %s: %.80s", method, timeout, reply)
			}
		}
	}
}

func TestTheClientSendsAnyNumberOfAnswers(t *testing.T) {
	for size, count := range map[int]int{0: 3000, 100: 200, peersample.MaxPollBytes: 40} {
		r := newRig(t)
		answers := slices.Repeat([]peersample.Answer{{ID: math.MaxUint64, Reply: make([]byte, size)}}, count)
		if _, err := r.client.TakeQueries(t.Context(), answers); err != nil || int(r.fake.answers.Load()) != count {
			t.Errorf("the node got %d of %d answers of %d bytes: %v", r.fake.answers.Load(), count, size, err)
		}
	}
}
