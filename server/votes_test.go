package server

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/test/bubble"
)

// Votes yields what Poll returns, bit by bit. Some queries are orders.
func (f *fakeClient) Votes(ctx context.Context, request peersample.PollRequest) iter.Seq2[peersample.PollEvent, error] {
	return func(yield func(peersample.PollEvent, error) bool) {
		f.schedules.Add(1)
		defer f.schedules.Add(-1)
		result, err := f.Poll(ctx, request)
		if err != nil {
			yield(peersample.PollEvent{}, err)
			return
		}
		result.Quorum, result.TooSoon = request.Quorum, request.Missed
		if !yield(peersample.PollEvent{Asked: new(result.Round())}, nil) {
			return
		}
		for _, vote := range result.Votes {
			if !yield(peersample.PollEvent{Arrived: &vote}, nil) {
				return
			}
		}
		switch string(request.Query) {
		case "never end":
			<-ctx.Done()
			err = ctx.Err()
		case "expire":
			result.Votes[0].Peer.ExpiresAt = time.Now()
		}
		yield(peersample.PollEvent{PollResult: result}, err)
	}
}

// wayToVote makes one poll, and passes on its events until use returns false.
type wayToVote func(ctx context.Context, request peersample.PollRequest, use func(peersample.PollEvent) bool) error

func waysToVote(t testing.TB, r *rig) map[string]wayToVote {
	grpc, plain := r.grpc(t), r.httpClient(t, false)
	decode := func(m *pb.StreamVotesResponse, request peersample.PollRequest) peersample.PollEvent {
		event, err := apiconv.DecodeVotesEvent(m)
		if check(t, err); m.GetResult().GetAgreed() != nil {
			event.Quorum = request.Quorum
		}
		return event
	}
	return map[string]wayToVote{
		"Go": func(ctx context.Context, request peersample.PollRequest, use func(peersample.PollEvent) bool) error {
			for event, err := range r.client.Votes(ctx, request) {
				if err != nil || !use(event) {
					return err
				}
			}
			return nil
		},
		"gRPC": func(ctx context.Context, request peersample.PollRequest, use func(peersample.PollEvent) bool) error {
			ctx, cancel := context.WithCancel(ctx)
			stream, err := grpc.StreamVotes(ctx, &pb.StreamVotesRequest{Poll: apiconv.EncodePollRequest(request)})
			check(t, err)
			defer stream.Close()
			defer cancel()
			for stream.Receive() {
				if !use(decode(stream.Msg(), request)) {
					return nil
				}
			}
			return stream.Err()
		},
		"JSON": func(_ context.Context, request peersample.PollRequest, use func(peersample.PollEvent) bool) error {
			body, _ := apiconv.JSON("").Marshal(&pb.StreamVotesRequest{Poll: apiconv.EncodePollRequest(request)})
			response, err := plain.Post(serviceURL+"StreamVotes", "application/json", strings.NewReader(string(body)))
			check(t, err)
			defer response.Body.Close()
			lines := bufio.NewScanner(response.Body)
			for lines.Buffer(nil, 1<<20); lines.Scan(); {
				m := new(pb.StreamVotesResponse)
				if apiconv.JSON("").Unmarshal(lines.Bytes(), m) != nil {
					return fmt.Errorf("%d %s", response.StatusCode, lines.Text())
				}
				if !use(decode(m, request)) {
					break
				}
			}
			return lines.Err()
		},
	}
}

func TestEveryInterfaceGivesTheRoundThenEachVoteThenTheResult(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for name, way := range waysToVote(t, newRig(t)) {
			for _, request := range []peersample.PollRequest{asking(20, "blue"), asking(20, ""), asking(peersample.MaxCount, "red")} {
				request.Quorum = request.Count - 1
				var events []peersample.PollEvent
				check(t, way(t.Context(), request, func(event peersample.PollEvent) bool {
					events = append(events, event)
					return true
				}))
				if reply, ok := events[len(events)-1].Agreed(); len(events) != request.Count+2 || !ok || string(reply) != string(request.Query) {
					t.Fatalf("%s: %d events, and %q for %q", name, len(events), reply, request.Query)
				}
				for i, peer := range events[0].Asked.Peers {
					if vote := events[i+1].Arrived; vote.Peer.Addr != peer.Addr || errors.Is(vote.Err, peersample.ErrDeclined) != (i == 0) {
						t.Fatalf("%s: vote %d is %+v", name, i, vote)
					}
				}
			}
		}
	})
}

func TestVotesComeBeforeThePollEndsAndStoppingEndsIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		for name, way := range waysToVote(t, r) {
			for range 300 { // more than may be open
				votes := 0
				check(t, way(t.Context(), asking(20, "never end"), func(event peersample.PollEvent) bool {
					if event.Asked == nil {
						votes++
					} else if event.Asked.TooSoon > 0 {
						t.Fatalf("%s: stopping has been reported as a miss", name)
					}
					return votes < 15
				}))
			}
			await(t, "the node's polls have ended", func() bool { return r.fake.schedules.Load() == 0 })
		}
	})
}

func TestAPollThatFailsEndsItsVotesWithTheReason(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		minority := asking(20, "")
		minority.Quorum = 10
		for name, way := range waysToVote(t, newRig(t)) {
			for _, c := range []struct {
				request      peersample.PollRequest
				events       int
				status, want string
			}{
				{minority, 0, "400", "from 11 to 20"},
				{asking(20, "be busy"), 0, "429", "too_many_polls"},
				{asking(20, "be old"), 0, "503", "expired"},
				{asking(20, "expire"), 21, "200", "expired"},
			} {
				events := 0
				err := way(t.Context(), c.request, func(peersample.PollEvent) bool { events++; return true })
				if text := fmt.Sprint(err); events != c.events || !strings.Contains(text, c.want) || name == "JSON" && !strings.HasPrefix(text, c.status+` {"code"`) {
					t.Errorf("%s: %d events and %v, want %d and %s", name, events, err, c.events, c.want)
				}
			}
		}
	})
}

func TestABadRequestForVotesInPlainJSONGetsItsReason(t *testing.T) {
	plain := newRig(t).httpClient(t, false)
	for body, want := range map[string]string{"": "count is 0", `{"count":20}`: "unknown field", strings.Repeat(" ", 3*maxRequestBytes): "over 16384 bytes"} {
		if status, reply := postJSON(t, plain, "StreamVotes", body); status/100 != 4 || !strings.Contains(reply, want) {
			t.Errorf("got %d %s, want %q", status, reply, want)
		}
	}
}

func TestTheClientGivesNoVoteThatHasGrownOldInItsSocketAndReportsTheMiss(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		way, events := waysToVote(t, r)["Go"], 0
		err := way(t.Context(), asking(20, ""), func(peersample.PollEvent) bool {
			if events++; events == 3 {
				r.client.WallClock = func() time.Time { return time.Now().Add(time.Minute) }
			}
			return true
		})
		if events != 3 || !errors.Is(err, peersample.ErrExpired) {
			t.Errorf("%d events, and %v", events, err)
		}
		r.client.WallClock = time.Now
		check(t, way(t.Context(), asking(20, ""), func(event peersample.PollEvent) bool {
			if event.Asked.TooSoon != 1 {
				t.Errorf("%d misses were reported", event.Asked.TooSoon)
			}
			return false
		}))
	})
}

func TestTheMetricsHaveTheDurationsOfPolls(t *testing.T) {
	reply := httptest.NewRecorder()
	metricsHandler(newRig(t).service).ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	if want := `peersample_poll_duration_seconds_bucket{le="0.69"} 0`; !strings.Contains(reply.Body.String(), want) {
		t.Errorf("no %s in\n%s", want, reply.Body)
	}
}

// BenchmarkVotes times what each interface adds to a poll of 20, with both its ends and no network.
func BenchmarkVotes(b *testing.B) {
	for name, way := range waysToVote(b, newRig(b)) {
		for end, last := range map[string]int{"result": 22, "own-rule": 16} {
			b.Run(name+"/"+end, func(b *testing.B) {
				for b.Loop() {
					events := 0
					check(b, way(b.Context(), asking(20, "blue"), func(event peersample.PollEvent) bool {
						events++
						return events < last || event.Votes != nil
					}))
				}
			})
		}
	}
}
