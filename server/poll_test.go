package server

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"net/http"
	"net/netip"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/internal/api/endpoint"
	"github.com/tessellate/peersample/internal/node/host/latest"
	"github.com/tessellate/peersample/test/bubble"
)

// Poll echoes the query in every vote but the first, which is declined. Some queries are orders.
func (f *fakeClient) Poll(ctx context.Context, request peersample.PollRequest) (peersample.PollResult, error) {
	if err := request.Validate(); err != nil {
		return peersample.PollResult{}, err
	}
	if string(request.Query) == "be busy" {
		return peersample.PollResult{}, peersample.ErrTooManyPolls
	}
	if string(request.Query) == "be overloaded" {
		return peersample.PollResult{}, peersample.ErrOverloaded
	}
	if string(request.Query) == "be slow" {
		select {
		case <-f.release:
		case <-ctx.Done():
			return peersample.PollResult{}, ctx.Err()
		}
	}
	round, err := f.SampleInto(nil, request.Request)
	result := peersample.PollResult{Query: request.Query, Distinct: round.Distinct, Reach: round.Reach, Partial: round.Partial}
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

// Polls yields each poll's last vote alone first, if asked to.
func (f *fakeClient) Polls(ctx context.Context, schedule peersample.PollSchedule) iter.Seq2[peersample.PollEvent, error] {
	return func(yield func(peersample.PollEvent, error) bool) {
		f.schedules.Add(1)
		defer f.schedules.Add(-1)
		for number, began := uint64(1), time.Now(); ; number++ {
			if schedule.NextQuery != nil {
				schedule.NextQuery()
				schedule.Query = *latest.Of(ctx).Load()
			}
			elapsed := time.Since(began)
			result, err := f.Poll(ctx, schedule.PollRequest)
			if schedule.EachVote && !yield(peersample.PollEvent{Number: number, Elapsed: elapsed, Arrived: &result.Votes[len(result.Votes)-1]}, nil) {
				return
			}
			if !yield(peersample.PollEvent{Number: number, Elapsed: elapsed, PollResult: result, Refusal: err}, nil) {
				return
			}
			select {
			case <-time.After(cmp.Or(schedule.Interval, peersample.DefaultInterval)):
			case <-ctx.Done():
				yield(peersample.PollEvent{}, ctx.Err())
				return
			}
		}
	}
}

func (f *fakeNode) SetReply(context.Context, []byte, time.Duration) error {
	f.replies.Add(1)
	return nil
}

// TakeQueries asks each answer back, from port 1 if it declines and port 2 if not.
func (f *fakeNode) TakeQueries(_ context.Context, answers []peersample.Answer) (queries []peersample.Query, _ error) {
	f.answers.Add(int32(len(answers)))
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
	bubble.Test(t, func(t *testing.T) {
		longest := strings.Repeat("x", peersample.MaxPollBytes)
		result, err := newRig(t).client.Poll(t.Context(), asking(peersample.MaxCount, longest))
		check(t, err)
		if len(result.Votes) != peersample.MaxCount || !errors.Is(result.Votes[0].Err, peersample.ErrDeclined) || string(result.Votes[999].Reply) != longest {
			t.Errorf("%d votes, the first %+v", len(result.Votes), result.Votes[0])
		}
	})
}

func TestPollsKeepTheirRefusalsThroughTheAPI(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		for _, c := range []struct {
			query   string
			refusal *peersample.Refusal
			want    error
		}{
			{"be busy", nil, peersample.ErrTooManyPolls},
			{"be overloaded", nil, peersample.ErrOverloaded},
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
	})
}

func TestSingleVotesReachTheClientBeforeTheirResult(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		events := firstPollEvents(t, newRig(t), 2, peersample.PollSchedule{PollRequest: asking(3, "hi"), EachVote: true})
		if events[0].Number != 1 || events[1].Arrived != nil || !reflect.DeepEqual(*events[0].Arrived, events[1].Votes[2]) {
			t.Errorf("got %+v", events)
		}
	})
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

func TestDaemonSendsNoExpiredVote(t *testing.T) {
	code, reply := postJSON(t, newRig(t).httpClient(t, false), "Poll", `{"count":2,"query":"YmUgb2xk"}`) // be old
	if code != http.StatusServiceUnavailable || !strings.Contains(reply, "expired") {
		t.Errorf("got %d %s", code, reply)
	}
}

func TestScheduleAsksEachNewQuery(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		long := strings.Repeat("x", 100_000)
		script := []string{long, "first", "second", long, "last"}
		schedule := peersample.PollSchedule{PollRequest: asking(2, ""), Interval: 20 * time.Millisecond}
		step := 0
		schedule.NextQuery = func() []byte { return []byte(script[step]) }
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		for event, err := range newRig(t).client.Polls(ctx, schedule) {
			check(t, err)
			if event.Refusal == nil && !bytes.Equal(event.Query, event.Votes[1].Reply) {
				t.Fatalf("the result names %q, and the peers were asked %q", event.Query, event.Votes[1].Reply)
			}
			if string(event.Query) == script[step] || script[step] == long && errors.Is(event.Refusal, peersample.ErrInvalidRequest) {
				step++
			}
			if step == len(script) {
				break
			}
		}
	})
}

func TestStreamThatNobodyReadsStopsPolling(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		if runtime.GOOS != "linux" {
			t.Skip("only Linux says whether a socket has been read")
		}
		r := newRig(t)
		conn, err := bubble.Dial("unix", r.path)
		check(t, err)
		defer conn.Close()
		_, err = io.WriteString(conn, rawCall("StreamPolls", "application/connect+json", envelope(`{"poll":{"count":1},"interval":"0.05s"}`)))
		check(t, err)
		time.Sleep(3 * readerSlack)
		made := r.fake.drawn()
		if most := int(readerSlack/(50*time.Millisecond)) + 2; made > most {
			t.Errorf("%d polls were made, and %d may wait for their reader", made, most)
		}
		go func() { _, _ = io.Copy(io.Discard, conn) }()
		await(t, "the polls go on", func() bool { return r.fake.drawn() > made+2 })
	})
}

// The polls here last until they are released, so the excess can only be refused.
func TestPollsBeyondTheLimitAreRefusedAndHoldNothingUp(t *testing.T) {
	for name, clients := range map[string]int{"by the client": 1, "by the daemon": 8} {
		bubble.Run(t, name, func(t *testing.T) {
			r := newRig(t)
			const excess = 128
			request := asking(2, "be slow")
			request.Timeout = peersample.MaxPollTimeout // the test holds the polls open, and no result may come long after that
			outcomes := make(chan error, endpoint.MaxOpenPolls+excess)
			for range clients {
				r.client = newClient(t, "unix:"+r.path)
				for range cap(outcomes) / clients {
					go func(c *client.Client) {
						_, err := c.Poll(t.Context(), request)
						outcomes <- err
					}(r.client)
				}
			}
			for range excess {
				if err := <-outcomes; !errors.Is(err, peersample.ErrTooManyPolls) {
					t.Fatal(err)
				}
			}
			check(t, r.client.SetReply(t.Context(), nil, 0))
			close(r.fake.release)
			for range endpoint.MaxOpenPolls {
				check(t, <-outcomes)
			}
		})
	}
}

func TestPollThatIsGivenUpFreesItsPlace(t *testing.T) {
	r := newRig(t)
	open := func() int { polls, _ := r.rooms.polls.usage(); return polls }
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	ended := make(chan error)
	go func() { _, err := r.client.Poll(ctx, asking(2, "be slow")); ended <- err }()
	await(t, "the poll is open", func() bool { return open() == 1 })
	cancel()
	if err := <-ended; !errors.Is(err, context.Canceled) {
		t.Error(err)
	}
	await(t, "its place is free", func() bool { return open() == 0 })
}

func TestTakerWithoutAPlaceStillSendsItsAnswers(t *testing.T) {
	r := newRig(t)
	r.rooms.takes.mu.Lock()
	r.rooms.takes.share = 0
	r.rooms.takes.mu.Unlock()
	for range 2 {
		queries, err := r.client.TakeQueries(t.Context(), []peersample.Answer{{ID: 4}})
		if err != nil || len(queries) != 0 {
			t.Errorf("got %v, %v", queries, err)
		}
	}
	if got := r.fake.answers.Load(); got != 2 {
		t.Errorf("%d answers reached the node", got)
	}
}
