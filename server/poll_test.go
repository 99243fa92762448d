package server

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"net/http"
	"net/netip"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
)

// Poll echoes the query in every vote but the first, which is declined. Some queries are orders.
func (f *fakeNode) Poll(_ context.Context, request peersample.PollRequest) (peersample.PollResult, error) {
	if err := request.Validate(); err != nil {
		return peersample.PollResult{}, err
	}
	if string(request.Query) == "be busy" {
		return peersample.PollResult{}, peersample.ErrTooManyPolls
	}
	round, err := f.draw(request.Request)
	result := peersample.PollResult{Distinct: round.Distinct, Reach: round.Reach, Partial: round.Partial}
	for i, peer := range round.Peers {
		vote := peersample.Vote{Peer: peer, Reply: request.Query}
		if i == 0 {
			vote.Reply, vote.Err = nil, peersample.ErrDeclined
		}
		if string(request.Query) == "be old" {
			vote.Peer.ExpiresAt = time.Now()
		}
		result.Votes = append(result.Votes, vote)
	}
	return result, err
}

// Polls makes one poll, whose last vote it first yields alone if asked to.
func (f *fakeNode) Polls(ctx context.Context, schedule peersample.PollSchedule) iter.Seq2[peersample.PollEvent, error] {
	return func(yield func(peersample.PollEvent, error) bool) {
		result, err := f.Poll(ctx, schedule.PollRequest)
		if schedule.EachVote && !yield(peersample.PollEvent{Number: 7, Arrived: &result.Votes[len(result.Votes)-1]}, nil) {
			return
		}
		if yield(peersample.PollEvent{Number: 7, PollResult: result, Refusal: err}, nil) {
			<-ctx.Done()
			yield(peersample.PollEvent{}, ctx.Err())
		}
	}
}

func (f *fakeNode) SetReply(context.Context, []byte, time.Duration) error { return nil }

// TakeQueries asks each answer back, from port 1 if it declines and port 2 if not.
func (f *fakeNode) TakeQueries(_ context.Context, answers []peersample.Answer) (queries []peersample.Query, _ error) {
	for _, answer := range answers {
		from := map[bool]string{true: "192.0.2.1:1", false: "192.0.2.1:2"}[answer.Decline]
		queries = append(queries, peersample.Query{ID: answer.ID, From: netip.MustParseAddrPort(from), Data: answer.Reply})
	}
	return queries, nil
}

func asking(count int, query string) peersample.PollRequest {
	return peersample.PollRequest{Request: peersample.Request{Count: count}, Query: []byte(query)}
}

func firstPollEvents(t *testing.T, r *rig, count int, schedule peersample.PollSchedule) (events []peersample.PollEvent) {
	for event, err := range r.client.Polls(t.Context(), schedule) {
		check(t, err)
		events = append(events, event)
		if len(events) == count {
			break
		}
	}
	return events
}

func TestAPollInJSONHasAReplyOrAnErrorForEachPeer(t *testing.T) {
	r := newRig(t)
	for body, wants := range map[string][]string{
		`{"count":2,"query":"aGk=","timeout":"0.5s"}`: {`"error":"declined"}`, `"reply":"aGk="}`, `"votes":[{"peer":{"id":`},
		`{"count":2}`: {`"reply":""}`},
	} {
		code, reply := postJSON(t, r.httpClient(t, false), "Poll", body)
		for _, want := range wants {
			if code != http.StatusOK || !strings.Contains(strings.ReplaceAll(reply, " ", ""), want) {
				t.Errorf("%s: want %s, got %d %s", body, want, code, reply)
			}
		}
	}
}

func TestTheLargestPollReachesTheClientWhole(t *testing.T) {
	longest := strings.Repeat("x", peersample.MaxPollBytes)
	result, err := newRig(t).client.Poll(t.Context(), asking(peersample.MaxCount, longest))
	check(t, err)
	if len(result.Votes) != peersample.MaxCount || !errors.Is(result.Votes[0].Err, peersample.ErrDeclined) || string(result.Votes[999].Reply) != longest {
		t.Errorf("%d votes, the first %+v", len(result.Votes), result.Votes[0])
	}
}

func TestPollsKeepTheirRefusalsThroughTheAPI(t *testing.T) {
	r := newRig(t)
	for _, c := range []struct {
		query   string
		refusal *peersample.Refusal
		want    error
	}{
		{"be busy", nil, peersample.ErrTooManyPolls},
		{"be old", nil, client.ErrExpired},
		{"", &peersample.Refusal{Reason: peersample.ErrCutOff}, peersample.ErrCutOff},
	} {
		r.fake.refuse(c.refusal)
		_, alone := r.client.Poll(t.Context(), asking(2, c.query))
		scheduled := firstPollEvents(t, r, 1, peersample.PollSchedule{PollRequest: asking(2, c.query)})[0]
		for _, err := range []error{alone, scheduled.Refusal} {
			if !errors.Is(err, c.want) {
				t.Errorf("got %v, want %v", err, c.want)
			}
		}
	}
}

func TestSingleVotesReachTheClientBeforeTheirResult(t *testing.T) {
	events := firstPollEvents(t, newRig(t), 2, peersample.PollSchedule{PollRequest: asking(3, "hi"), EachVote: true})
	if events[0].Number != 7 || events[1].Arrived != nil || !reflect.DeepEqual(*events[0].Arrived, events[1].Votes[2]) {
		t.Errorf("got %+v", events)
	}
}

func TestTheLongestAnswersFitARequest(t *testing.T) {
	r := newRig(t)
	answer := `{"id":"18446744073709551615","decline":false,"reply":"` + strings.Repeat("A", 1366) + `=="}`
	body := `{"answers":[` + strings.Repeat(answer+",", 7) + answer + `]}`
	if code, reply := postJSON(t, r.httpClient(t, false), "TakeQueries", body); code != http.StatusOK {
		t.Errorf("%d %s", code, reply)
	}
	queries, err := r.client.TakeQueries(t.Context(), []peersample.Answer{{ID: 4, Decline: true}, {ID: 5, Reply: []byte("yes")}})
	check(t, err)
	if len(queries) != 2 || queries[0].From.Port() != 1 || queries[1].ID != 5 || !bytes.Equal(queries[1].Data, []byte("yes")) {
		t.Errorf("got %+v", queries)
	}
}
