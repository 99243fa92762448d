package peersample

import (
	"cmp"
	"context"
	"iter"
	"sync"
	"time"

	"github.com/tessellate/peersample/internal/node/host/clock"
	"github.com/tessellate/peersample/internal/node/host/fresh"
	"github.com/tessellate/peersample/internal/node/host/missed"
	"github.com/tessellate/peersample/internal/node/protocol/core"
)

// maxHeld is more rounds than any valid stream has under way.
const maxHeld = int((MaxAhead+leastLate)/MinInterval) + 2

// leastLate is how late a reader may be for a round, however short the interval. A busy host holds
// any process up for several short intervals now and then, and its reader then catches up.
const leastLate = DefaultInterval

// A reader is slow from when it has missed rounds for longer than oneStall, until it has missed none for calmTime.
const oneStall, calmTime = 2 * time.Second, time.Minute

// WhenDue reads a stream ahead, and yields each round when it is due.
//
// It calls early, unless that is nil, with each round as soon as it is known, so
// that the application can dial its peers. The calls come in order from another
// goroutine, and must neither wait for the network nor change the round.
//
// A refusal or an error is yielded at once, and drops every round still held. A
// round is also dropped if one of its peers has under 250 ms left, or if the reader comes so late that the next is due, and 250 ms
// at least. Those that a step of the date expires are drawn again, and shown to early again.
// At an interval of over 750 ms, a source that is a [Sampler] is asked shortly before each round whether it still serves.
//
// A loop that takes less than an interval over each round loses none to a stall of its process or its source
// that leaves them all under 1 s late, and within 3.25 s of their draws.
//
// The source is told of each round that is dropped, also as the loop ends. The rounds of the next seconds may then say TooSoon.
// If the reader goes on missing rounds, the source is also told how many can be held, which costs
// a node a draw a second for each. So the rounds that a slow reader gets from then on are independent too.
// While it is over 5 s late nothing is drawn, and a daemon may give its place to another.
func WhenDue(ctx context.Context, source Streamer, request StreamRequest, early func(Round)) iter.Seq2[Event, error] {
	interval := cmp.Or(request.Interval, DefaultInterval)
	return func(yield func(Event, error) bool) {
		var workers sync.WaitGroup
		turns := clock.TurnsOf(ctx)
		defer func() { defer turns.Take()(); workers.Wait() }()

		// The stream ends only once the rounds that are held have been counted as missed.
		reading, stop := context.WithCancel(context.WithoutCancel(ctx))
		h := &held{interval: interval, changed: clock.NewSignal(), turns: turns, workers: &workers, date: dateOf(source)}
		h.dropped.Patience = fresh.Grace
		began := time.Now()
		gains := clock.Gains(func() time.Duration { return time.Since(began) }, h.date)
		h.passed = func() time.Duration { return time.Since(began) + gains() }
		reading = missed.With(reading, &h.dropped)
		leave := func() {
			h.end(cmp.Or(ctx.Err(), ErrClosed))
			stop()
		}
		defer leave()
		defer context.AfterFunc(ctx, leave)()
		awaitTurn := turns.Take()
		workers.Go(func() {
			awaitTurn()
			h.end(h.read(reading, source, request, early))
		})
		for {
			if h.comeBack(); ctx.Err() != nil {
				leave()
			}
			event, err := h.await()
			if !yield(event, err) || err != nil {
				return
			}
		}
	}
}

// dateOf returns the clock by which a source dates its rounds. An embedded node's is its Config.WallClock.
func dateOf(source Streamer) func() time.Time {
	if embedded, ok := source.(interface{ date() time.Time }); ok {
		return embedded.date
	}
	return time.Now
}

func (n *Node) date() time.Time   { return n.config.WallClock() }
func (c *Client) date() time.Time { return c.node.date() }

// heldRound is a round, and when it is due by time.Now, which no step of its source's date moves.
type heldRound struct {
	Event
	due time.Time
	// Until lastCall it may be handed to a loop that keeps up, though the next is due.
	lastCall time.Time
	// It came on the date came, when passed was as in held.
	came   time.Time
	passed time.Duration
	// spare is how many of the rounds before it may yet be dropped, without its peers coming too soon.
	spare int
	// asking says that its source has yet to tell whether it still serves.
	asking bool
}

// mostHeld returns how many rounds of a stream can be held at once, from when each comes until it is missed.
func mostHeld(request StreamRequest, interval time.Duration) int {
	return int((request.Ahead+request.Early(uint64(max(request.Bunch, 1)))+max(interval, leastLate)-1)/interval) + 1
}

// held keeps the events of a stream that have not been yielded.
type held struct {
	interval time.Duration
	changed  clock.Signal
	dropped  missed.Rounds
	turns    clock.Turns
	workers  *sync.WaitGroup
	date     func() time.Time
	// passed counts each step forward of the date as time, since it may follow a freeze, and no step back.
	passed func() time.Duration

	mu sync.Mutex
	// refusal is the newest one, and precedes rounds.
	refusal Event
	rounds  []heldRound
	// spare is that of the next round to come, which may have been drawn already.
	spare int
	// Rounds have been missed from firstMiss to lastMiss, with no gap of calmTime.
	firstMiss, lastMiss time.Time
	// busySince is when the loop was given its last event, or zero while it waits.
	busySince time.Time
	// back, unless it is nil, is closed when it next does. The stream has not been read since restingSince.
	back         chan struct{}
	restingSince time.Time
	err          error
}

// read returns why the stream has ended. A new stream replaces it if a step of the date has expired the rounds that are
// held, and when the reader begins or ceases to miss rounds.
func (h *held) read(ctx context.Context, source Streamer, request StreamRequest, early func(Round)) error {
	var skipped uint64
	var before time.Duration
	own, allowed, asked := request.Open, 0, waiterFor(source, request)
	resume := func(from Event, due time.Time, elapsed time.Duration) {
		skipped, before = from.Number-1, elapsed
		request.Missed, request.Behind = 0, min(max(request.Ahead-time.Until(due), 0), MaxAhead)
	}
streams:
	for {
		h.expect(allowed)
		for event, err := range source.Stream(ctx, request) {
			if err != nil {
				return err
			}
			caughtUp := time.Duration(event.Number-1)*h.interval > request.Behind
			ahead := request.Ahead + request.Early(event.Number)
			event.Number, event.Elapsed = event.Number+skipped, event.Elapsed+before
			round := h.dated(event, ahead)
			due := round.due
			round.asking = asked != nil
			if wary := h.wary(); wary != (allowed > 0) && caughtUp && event.Refusal == nil && time.Until(due) <= request.Ahead {
				if allowed = 0; wary {
					allowed = mostHeld(request, h.interval)
				}
				request.Open = min(own, maxHeld) + allowed
				h.dropped.Add(1)
				resume(event, due, event.Elapsed)
				continue streams
			}
			if event.Refusal == nil && early != nil {
				early(event.Round)
			}
			if h.add(round, allowed); event.Refusal == nil && asked != nil {
				awaitTurn := h.turns.Take()
				h.workers.Go(func() {
					awaitTurn()
					h.withdrawIfRefused(ctx, asked, event, due)
				})
			}
			if first := h.dropExpired(caughtUp); first.Number > 0 {
				resume(first.Event, first.due, event.Elapsed)
				continue streams
			}
			h.restWhileHung(ctx)
		}
		return ErrClosed
	}
}

// expect precedes a stream whose rounds allow for so many drops.
func (h *held) expect(allowed int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.spare = allowed
}

// wary reports whether the source must allow for every round that is held. One stall is no reason for that.
func (h *held) wary() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.lastMiss.Sub(h.firstMiss) > oneStall && time.Since(h.lastMiss) < calmTime
}

// dropExpired drops all rounds, if it may and the oldest has expired. It then returns that one.
func (h *held) dropExpired(may bool) (first heldRound) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if may && len(h.rounds) > 0 && h.expiring() {
		first = h.rounds[0]
		h.dropWhile(func() bool { return true })
	}
	return first
}

// expiring reports whether the oldest round has too little left to be handed over.
func (h *held) expiring() bool {
	oldest := &h.rounds[0]
	return oldest.Expired(h.date().Add(fresh.Margin)) || oldest.Expired(oldest.came.Add(h.passed()-oldest.passed+fresh.Margin))
}

// dated notes the times of an event that has just come, at most so long before it is due.
func (h *held) dated(event Event, ahead time.Duration) heldRound {
	passed, came := h.passed(), h.date()
	// The date may have been set back since the source has read it.
	if soonest := event.DueAt.Add(-ahead); came.Before(soonest) && !event.DrawnAt.IsZero() {
		came = soonest
	}
	due := time.Now().Add(event.DueAt.Sub(came))
	// That goes by no peer's age, or attackers could choose which rounds are used.
	lastCall := due.Add(min(h.dropped.Patience, event.DrawnAt.Add(core.Lasts-fresh.Margin).Sub(event.DueAt)))
	return heldRound{Event: event, due: due, lastCall: lastCall, came: came, passed: passed}
}

func (h *held) add(round heldRound, allowed int) {
	h.change(func() {
		// The source hears of the drops up to here before it draws the next.
		defer func() { h.spare = allowed }()
		if round.Refusal != nil {
			h.refuse(round.Event)
			return
		}
		round.spare = h.spare
		h.rounds = append(h.rounds, round)
		h.dropWhile(func() bool { return h.err != nil || len(h.rounds) > maxHeld })
		h.dropMissed(time.Now())
	})
}

func (h *held) refuse(event Event) {
	h.refusal = event
	h.dropWhile(func() bool { return true })
}

// dropWhile drops the oldest rounds, and tells their source.
func (h *held) dropWhile(drop func() bool) {
	for ; len(h.rounds) > 0 && drop(); h.rounds = h.rounds[1:] {
		h.dropped.Add(1)
		h.spare--
		for i := range h.rounds {
			h.rounds[i].spare--
		}
	}
}

func (h *held) dropMissed(now time.Time) {
	h.dropWhile(func() bool {
		if !h.missed(now) {
			return false
		}
		if now.Sub(h.lastMiss) >= calmTime {
			h.firstMiss = now
		}
		h.lastMiss = now
		return true
	})
}

// missed reports whether the oldest round is due, and of no more use.
func (h *held) missed(now time.Time) bool {
	oldest := h.rounds[0]
	if oldest.due.After(now) {
		return false
	}
	// The next round may be due though it has not come: after a pause it is still in a socket.
	then := now.Add(-max(0, leastLate-h.interval))
	overtaken := len(h.rounds) > 1 && !h.rounds[1].due.After(then) || !then.Before(oldest.due.Add(h.interval))
	// The process or its source has stood still, and the loop is about to catch up, unless that stall has cost a round already.
	quick := h.busySince.IsZero() || now.Sub(h.busySince) < h.interval
	if quick && now.Before(oldest.lastCall) && oldest.due.After(h.lastMiss) {
		overtaken = false
	}
	// A round that expires while its reader is late says nothing of the others.
	return overtaken || len(oldest.Peers) == 0 || !h.busySince.IsZero() && h.expiring()
}

// restWhileHung keeps a loop that hangs from looking like a prompt reader to its source.
func (h *held) restWhileHung(ctx context.Context) {
	h.mu.Lock()
	if !h.busySince.IsZero() && time.Since(h.busySince) > h.interval+fresh.HungAfter {
		h.back, h.restingSince = make(chan struct{}), time.Now()
	}
	back := h.back
	h.mu.Unlock()
	if back != nil {
		defer h.turns.Take()()
		select {
		case <-back:
		case <-ctx.Done():
		}
	}
}

// comeBack has the stream read again. An event that was not read meanwhile may have withdrawn the rounds that are held.
func (h *held) comeBack() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.dropMissed(time.Now())
	if h.busySince = (time.Time{}); h.back != nil {
		h.dropWhile(func() bool { return time.Since(h.restingSince) >= h.interval })
		close(h.back)
		h.back = nil
	}
}

func (h *held) end(err error) {
	h.change(func() {
		h.err = cmp.Or(h.err, err)
		h.dropWhile(func() bool { return true })
	})
}

func (h *held) change(edit func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	edit()
	h.changed.Raise()
}

func (h *held) await() (Event, error) {
	for {
		event, wait, err := h.take(time.Now())
		if wait == 0 {
			return event, err
		}
		awaitTurn := h.turns.Take()
		select {
		case <-time.After(wait):
		case <-h.changed:
		}
		awaitTurn()
	}
}

// take returns what is to be yielded now, or else how long to wait.
func (h *held) take(now time.Time) (event Event, wait time.Duration, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case h.err != nil:
		return Event{}, 0, h.err
	case h.refusal.Refusal != nil:
		event, h.refusal, h.busySince = h.refusal, Event{}, now
		return event, 0, nil
	}
	if h.dropMissed(now); len(h.rounds) == 0 {
		return Event{}, MaxInterval, nil
	}
	// The date is read often while a round is held, or a step back could hide a step forward.
	h.passed()
	if wait := h.rounds[0].due.Sub(now); wait > 0 {
		return Event{}, min(wait, DefaultInterval), nil
	}
	if h.expiring() || h.rounds[0].asking {
		return Event{}, MinInterval, nil // until it is drawn again, answered for, or overtaken
	}
	if event = h.rounds[0].Event; h.rounds[0].spare < 0 {
		event.TooSoon = event.Distinct
	}
	h.rounds, h.busySince = h.rounds[1:], now
	return event, 0, nil
}
