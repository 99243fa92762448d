package server

import (
	"context"
	"iter"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/knownbug"
)

// The idle connections need over four seconds to pass the door.
func TestProbeIsAnsweredBesideIdleConnectionsOfAFewAddresses(t *testing.T) {
	address := serveMetrics(t)
	for n := range 600 {
		conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 99, 0, byte(1+n%4))}}).Dial("tcp", address)
		check(t, err)
		defer conn.Close()
	}
	reply, err := (&http.Client{Timeout: time.Second}).Get("http://" + address + "/healthz")
	if err == nil {
		reply.Body.Close()
	}
	knownbug.Shows(t, "metrics-few-addresses", err != nil, "the probe's error is %v", err)
}

// slowResults has each result come later after its single vote than a reader may leave that unread.
type slowResults struct {
	user
	ready chan<- struct{}
}

func (s slowResults) Polls(ctx context.Context, schedule peersample.PollSchedule) iter.Seq2[peersample.PollEvent, error] {
	return func(yield func(peersample.PollEvent, error) bool) {
		for event, err := range s.user.Polls(ctx, schedule) {
			if event.Votes != nil {
				time.Sleep(readerSlack + readerSlack/10)
				select {
				case s.ready <- struct{}{}:
				default:
				}
			}
			if !yield(event, err) {
				return
			}
		}
	}
}

func TestPollWhoseVotesWereSentHasAnOutcome(t *testing.T) {
	t.Parallel()
	ready := make(chan struct{}, 1)
	r := newRig(t, func(s *service) {
		create := s.users.create
		s.users.create = func() user { return slowResults{create(), ready} }
	})
	receive := r.unbufferedPipe(t, "StreamPolls", `{"poll":{"count":2,"timeout":"0.01s"},"eachVote":true}`)
	<-ready
	time.Sleep(readerSlack)
	vote, next := numberOf(t, receive), numberOf(t, receive)
	knownbug.Shows(t, "votes-without-outcome", next != vote, "after a vote of poll %d came a message of poll %d", vote, next)
}

// The node keeps a caller's rounds independent as it deals them, so each that it deals must be seen.
func TestNoRoundsAreDealtInVainForASlowReaderOfTheGoClient(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	var seen []uint64
	for event, err := range r.client.Rounds(t.Context(), peersample.Request{Count: 1}, peersample.MinInterval) {
		check(t, err)
		if seen = append(seen, event.Number); len(seen) == 3 {
			break
		}
		time.Sleep(time.Second)
	}
	dealt := r.fake.drawn()
	knownbug.Shows(t, "slow-reader-repeats", dealt > 2*len(seen), "%d rounds were dealt, and the reader saw %v", dealt, seen)
}
