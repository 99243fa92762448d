package client

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/node/host/clock"
	"github.com/tessellate/peersample/internal/node/host/fresh"
	"github.com/tessellate/peersample/internal/node/host/missed"
	"github.com/tessellate/peersample/internal/node/protocol/core"
)

// stock has the rounds of a stream that have been asked for, and not yet handed over. The daemon draws each when it is asked.
type stock struct {
	client  *Client
	request peersample.StreamRequest
	end     *pipeEnd
	// theirs counts the rounds that the loop has dropped, if it is that of WhenDue.
	theirs *missed.Rounds
	// changed is raised when there is news that can't wait for the next turn.
	changed clock.Signal
	opened  time.Duration

	mu sync.Mutex
	// asked are on their way, and held have come. Only the first of those can be a refusal.
	asked, held []stocked
	// origin is no later than the moment from which the daemon counts Elapsed.
	origin moment
	// trip is how long the latest took to come, and shortest the least that any did.
	trip, shortest time.Duration
	// drops counts the rounds that were drawn and not used. The daemon has been told of so many, and the last event came after so many.
	drops, told, shown int
	// The lead may grow from calmSince on.
	calmSince time.Duration
	err       error
}

// stocked is an event, whose round was drawn no sooner than drawn.
type stocked struct {
	Event
	drawn moment
	// trip is how much later that can have been, and within is how long afterwards the round may be due or be handed over.
	trip, within time.Duration
	// due is when it was asked for to be due.
	due time.Duration
	// drops is the stock's count when the round was asked for.
	drops int
}

// open sends the request, which asks for the first round.
func (s *stock) open() {
	s.origin = s.client.now()
	s.opened, s.calmSince, s.shortest = s.origin.at, s.origin.at, peersample.MaxAhead
	s.asked = []stocked{{drawn: s.origin, within: s.request.Ahead + fresh.Grace, due: math.MaxInt64}}
	_ = s.end.send(apiconv.EncodePacedRequest(s.request)) // the first read finds any failure
}

// ask orders so many rounds. The first will be due at a time.
func (s *stock) ask(count uint64, due time.Duration) {
	now := s.client.now()
	for range count {
		s.asked = append(s.asked, stocked{drawn: now, within: min(due-now.at, peersample.MaxAhead) + fresh.Grace, due: due, drops: s.drops})
		due += s.request.Interval
	}
	s.end.ask(int(count), s.drops-s.told)
	s.told = s.drops
}

// receive reads whatever the daemon sends, even while the loop is busy, so that no refusal waits in a buffer.
// When the stream ends, it tells the daemon of the rounds that were not used.
func (s *stock) receive(ctx context.Context) {
	var err error
	for m := new(pb.StreamRoundsResponse); err == nil; m.Reset() {
		var event Event
		if err = s.end.receiveEvent(ctx, m); err != nil {
			break
		}
		if event, err = apiconv.DecodeEvent(m); err == nil {
			s.add(event, clock.Now())
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.err = err
	s.end.leave(s.drops - s.told + s.theirs.Take() + s.rounds() + len(s.asked))
	s.changed.Raise()
}

func (s *stock) add(event Event, now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.asked) == 0 {
		return
	}
	a := s.asked[0]
	s.asked = slices.Delete(s.asked, 0, 1)
	// A round that a stalled daemon draws late is younger than its request. The daemon says by how much, unless this machine has stood still.
	if a.drawn.gains != s.origin.gains {
		s.origin = moment{gains: a.drawn.gains}
	}
	s.trip = now - a.drawn.at
	s.shortest = min(s.shortest, s.trip)
	s.origin.at = min(max(s.origin.at, a.drawn.at-event.Elapsed), now-event.Elapsed)
	a.Event, a.drawn.at = event, s.origin.at+event.Elapsed
	a.trip = now - a.drawn.at
	if event.Refusal != nil {
		s.drops, s.held, s.calmSince = s.drops+s.rounds(), nil, max(s.calmSince, now)
	}
	if s.held = append(s.held, a); len(s.held) == 1 {
		s.changed.Raise()
	}
}

// rounds counts those that are held.
func (s *stock) rounds() int {
	if len(s.held) > 0 && s.held[0].Refusal != nil {
		return len(s.held) - 1
	}
	return len(s.held)
}

// hearOfDrops takes the loop's report.
func (s *stock) hearOfDrops(now time.Duration) {
	if drops := s.theirs.Take(); drops > 0 {
		s.drops, s.calmSince = s.drops+drops, now+waryTime
	}
}

// take returns a refusal, or the oldest round that is still good if its turn has come. Its Elapsed is a reading of clock.Now.
func (s *stock) take(now, turn time.Duration) (_ Event, ok bool) {
	for len(s.held) > 0 && (turn <= now || s.held[0].Refusal != nil) {
		a, due := s.held[0], turn+s.request.Ahead
		s.held = slices.Delete(s.held, 0, 1)
		if now > due+fresh.Grace {
			due = now
		}
		dueAt := s.client.dateOf(due)
		if a.Refusal == nil && !s.vet(&a, due, dueAt) {
			s.drops, s.calmSince = s.drops+1, now+waryTime
			if a.drops <= s.shown {
				continue
			}
			a.Event = Event{Refusal: ErrExpired} // it was itself asked for in place of one that was dropped
		}
		a.DueAt, a.Elapsed, s.shown = dueAt, a.drawn.at, s.drops
		return a.Event, true
	}
	return Event{}, false
}

// longestLead returns how long before its turn a round may be drawn. That is over longestHold only if the daemon is too far for less.
func (s *stock) longestLead() time.Duration {
	return min(max(longestHold, s.shortest+s.shortest/4), peersample.MaxAhead-s.request.Ahead)
}

// vet dates a round by this client's clock, and reports whether it may be used.
func (s *stock) vet(a *stocked, due time.Duration, dueAt time.Time) bool {
	a.DrawnAt = dueAt.Add(a.drawn.at - due)
	for p := range peersOf(a.Round) {
		p.KeepUntil = a.DrawnAt.Add(p.KeepUntil.Sub(p.ExpiresAt) + core.Validity - p.Age + a.trip)
	}
	// After a pause, the node may long have begun to refuse.
	if !s.client.admit(peersOf(a.Round), a.drawn, a.DrawnAt) || a.Expired(dueAt) || max(due, clock.Now()) > a.drawn.at+a.within {
		return false
	}
	// A round that takes a later turn than it was asked for must still leave time to dial.
	if due > a.due && due-s.request.Ahead-a.drawn.at > s.longestLead() {
		return false
	}
	if a.drops != s.drops {
		a.TooSoon = a.Distinct // the node counted on a round before it that was then dropped
	}
	a.Round = apiconv.RestoreRepeats(a.Round, s.request.Count)
	return true
}
