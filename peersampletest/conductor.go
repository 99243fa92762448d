package peersampletest

import (
	"cmp"
	"container/heap"
	"sync"
	"testing/synctest"
	"time"
)

// conductor runs one thing at a time. It gives the next cue only when every goroutine of the bubble waits,
// so neither Go's scheduler nor the order of timers that are due together has any say.
type conductor struct {
	epoch time.Time
	// added tells of a cue while the conductor sleeps.
	added chan struct{}

	// mu guards the cues, and the lanes' fields.
	mu    sync.Mutex
	cues  cues
	lanes int
}

func (c *conductor) now() time.Duration { return time.Since(c.epoch) }

// cue is something to do. Those of one instant go by lane and then by ticket, and not by who came first.
type cue struct {
	at     time.Duration
	lane   *lane
	ticket uint64
	do     func()
	// place is in the heap, or is -1.
	place int
}

// playUntil gives the cues before a time.
func (c *conductor) playUntil(end time.Duration) {
	timer := time.NewTimer(end - c.now())
	defer timer.Stop()
	for synctest.Wait(); c.now() < end; synctest.Wait() {
		do, next := c.next()
		if do != nil {
			do()
			continue
		}
		timer.Reset(min(next, end) - c.now())
		select {
		case <-timer.C:
		case <-c.added:
		}
	}
}

// next takes a cue that is due, or says when one will be.
func (c *conductor) next() (do func(), at time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	select {
	case <-c.added:
	default:
	}
	for now := c.now(); len(c.cues) > 0; {
		first := c.cues[0]
		if first.at > now {
			return nil, first.at
		}
		if heap.Pop(&c.cues); !first.lane.paused {
			return first.do, now
		}
		first.lane.held = append(first.lane.held, first)
	}
	return nil, 1 << 62
}

// add needs mu.
func (c *conductor) add(q *cue) {
	heap.Push(&c.cues, q)
	select {
	case c.added <- struct{}{}:
	default:
	}
}

// lane has the cues of one node's goroutines, or those of the timetable.
type lane struct {
	*conductor
	rank    int
	tickets uint64
	// While it is paused, its cues are held as they fall due.
	paused bool
	held   []*cue
}

func (c *conductor) newLane() *lane {
	c.lanes++
	return &lane{conductor: c, rank: c.lanes}
}

// schedule has the conductor do something at a time.
func (l *lane) schedule(at time.Duration, do func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.tickets++
	l.add(&cue{at: at, lane: l, ticket: l.tickets, do: do})
}

// take is a clock.Turns.
func (l *lane) take() (awaitTurn func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.tickets++
	ticket := l.tickets
	return func() {
		turn := make(chan struct{})
		l.mu.Lock()
		l.add(&cue{at: l.now(), lane: l, ticket: ticket, do: func() { close(turn) }})
		l.mu.Unlock()
		<-turn
	}
}

func (l *lane) setPaused(paused bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, q := range l.held {
		l.add(q)
	}
	l.paused, l.held = paused, nil
}

// sleeper is a clock.Sleeper for a node's loop, which wakes by a cue.
type sleeper struct {
	*lane
	alarm          cue
	turn           chan struct{}
	woken, stopped bool
}

func (l *lane) newSleeper() *sleeper {
	s := &sleeper{lane: l, turn: make(chan struct{})}
	// Its ticket is the last, so that a step finds all that the node's callers have asked at that instant.
	s.alarm = cue{lane: l, ticket: 1 << 63, place: -1, do: func() { s.turn <- struct{}{} }}
	return s
}

func (s *sleeper) Sleep(span time.Duration) bool {
	s.mu.Lock()
	if s.alarm.at = s.now(); !s.woken && !s.stopped {
		s.alarm.at += span
	}
	s.add(&s.alarm)
	s.mu.Unlock()
	<-s.turn
	s.mu.Lock()
	defer s.mu.Unlock()
	s.woken = false
	return !s.stopped
}

func (s *sleeper) Wake() { s.hurry(&s.woken) }
func (s *sleeper) Stop() { s.hurry(&s.stopped) }

func (s *sleeper) hurry(why *bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if *why = true; s.alarm.place >= 0 {
		heap.Remove(&s.cues, s.alarm.place)
		s.alarm.at = s.now()
		s.add(&s.alarm)
	}
}

// cues is a heap.Interface.
type cues []*cue

func (h cues) Len() int { return len(h) }

func (h cues) Less(i, j int) bool {
	a, b := h[i], h[j]
	return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.lane.rank, b.lane.rank), cmp.Compare(a.ticket, b.ticket)) < 0
}

func (h cues) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i, j
}

func (h *cues) Push(x any) {
	q := x.(*cue)
	q.place, *h = len(*h), append(*h, q)
}

func (h *cues) Pop() any {
	last := (*h)[len(*h)-1]
	last.place, *h = -1, (*h)[:len(*h)-1]
	return last
}
