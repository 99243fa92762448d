package node

import (
	"context"
	"errors"
	"iter"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/host/fresh"
	"github.com/tessellate/peersample/test/harness"
)

var twentyAhead = peersample.StreamRequest{Request: peersample.Request{Count: 20}, Ahead: peersample.MaxAhead}

func pull[Event any](t *testing.T, events iter.Seq2[Event, error]) func() (Event, error) {
	next, stop := iter.Pull2(events)
	t.Cleanup(stop)
	return func() (Event, error) {
		event, err, _ := next()
		return event, err
	}
}

func TestStreamComesAheadAndIsValidWhenDue(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		n := m.Cluster(40)[1]
		next, began := pull(t, n.Stream(t.Context(), twentyAhead)), time.Now()
		for i := range 240 {
			event, err := next()
			due := began.Add(time.Duration(i)*peersample.DefaultInterval + peersample.MaxAhead)
			if err != nil || len(event.Peers) != 20 || event.Number != uint64(i+1) || !event.DueAt.Equal(due) || time.Until(due) != peersample.MaxAhead {
				t.Fatalf("event %d came %v ahead as %+v, error %v", i, time.Until(due), event, err)
			}
			for _, p := range event.Peers {
				if !p.ExpiresAt.After(due) || p.KeepUntil.Before(due.Add(fresh.VotingTime)) || p.KeepUntil.After(due.Add(time.Minute)) {
					t.Fatalf("in a round due at %v: %+v", due, p)
				}
			}
		}
	})
}

func TestBunchedRoundsComeTogetherAndAreDueInTurn(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		const bunch = 3
		request := peersample.StreamRequest{Request: peersample.Request{Count: 20}, Ahead: peersample.MaxAhead - (bunch-1)*peersample.DefaultInterval, Bunch: bunch}
		next, began := pull(t, m.Cluster(40)[1].Stream(t.Context(), request)), time.Now()
		for i := range 240 {
			event, err := next()
			sent, due := time.Duration(i-i%bunch)*peersample.DefaultInterval, began.Add(time.Duration(i)*peersample.DefaultInterval+request.Ahead)
			if err != nil || len(event.Peers) != 20 || event.Number != uint64(i+1) || !event.DueAt.Equal(due) || time.Since(began) != sent {
				t.Fatalf("event %d came after %v as %+v, error %v", i, time.Since(began), event, err)
			}
			for _, p := range event.Peers {
				if !p.ExpiresAt.After(due) || p.KeepUntil.Before(due.Add(fresh.VotingTime)) {
					t.Fatalf("in a round due at %v: %+v", due, p)
				}
			}
		}
		for _, request.Bunch = range []int{-1, bunch + 1} {
			if err := request.Validate(); !errors.Is(err, peersample.ErrInvalidRequest) {
				t.Errorf("a bunch of %d: %v", request.Bunch, err)
			}
		}
	})
}

func TestStallShorterThanAheadCostsNoRound(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		next := pull(t, m.Cluster(10)[1].Stream(t.Context(), twentyAhead))
		for want := range uint64(30) {
			if event, _ := next(); event.Number != want+1 || time.Until(event.DueAt) <= 0 {
				t.Fatalf("round %d came for %d, %v ahead", event.Number, want+1, time.Until(event.DueAt))
			}
			if want == 3 {
				time.Sleep(peersample.MaxAhead - time.Millisecond)
			}
		}
		time.Sleep(time.Minute)
		if event, _ := next(); event.Number < 250 || time.Since(event.DueAt) >= peersample.DefaultInterval || len(event.Peers) != 20 {
			t.Errorf("after a long stall came round %d, %v late", event.Number, time.Since(event.DueAt))
		}
	})
}

func TestStreamCarriesRefusalsAndEndsWithAnError(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		n := m.Start(harness.Address(0), harness.Member())
		ctx, cancel := context.WithCancel(t.Context())
		first, second := pull(t, n.Stream(ctx, twentyAhead)), pull(t, n.Stream(t.Context(), twentyAhead))
		for _, next := range []func() (peersample.Event, error){first, first, second} {
			if event, err := next(); err != nil || !errors.Is(event.Refusal, peersample.ErrTooFewPeers) {
				t.Fatalf("%+v, error %v", event, err)
			}
		}
		cancel()
		_, firstErr := first()
		harness.CloseNode(t, n.Node)
		if _, err := second(); !errors.Is(firstErr, context.Canceled) || !errors.Is(err, peersample.ErrClosed) {
			t.Errorf("the streams ended with %v and %v", firstErr, err)
		}
		one := peersample.Request{Count: 1}
		for want, bad := range map[string]peersample.StreamRequest{
			"count is 0": {}, "must not be negative": {Request: one, Ahead: -1}, "at most 3s": {Request: one, Ahead: peersample.MaxAhead + 1},
			"interval is 1ms": {Request: one, Interval: time.Millisecond}, "interval is -1s": {Request: one, Interval: -time.Second},
		} {
			_, err := pull(t, n.Stream(t.Context(), bad))()
			if harness.WantText(t, err, want); !errors.Is(err, peersample.ErrInvalidRequest) {
				t.Error(err)
			}
		}
	})
}

func TestStreamIntoUsesOnlyABufferThatFits(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		n, buffer := m.Cluster(10)[1], make([]peersample.Peer, 20)
		for size, fits := range map[int]bool{19: false, 20: true} {
			next := pull(t, n.StreamInto(t.Context(), buffer[:0:size], twentyAhead))
			for range 2 {
				if event, err := next(); err != nil || len(event.Peers) != 20 || (&event.Peers[0] == &buffer[0]) != fits {
					t.Fatalf("with room for %d: %+v, error %v", size, event, err)
				}
			}
		}
	})
}
