package poll

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// office is a node whose application answers each query, among callers that ask again after 331 and 496 ms.
type office struct {
	*world
	node *node
	// each is what the application takes over a query, and pause what it adds to its next batch.
	each, pause time.Duration
	// lose says whether a query's first reply is lost.
	lose func() bool
	// open has when each honest query that has had no reply was asked.
	open                     map[wire.Nonce]time.Duration
	lost                     map[wire.Nonce]bool
	asked, answered, handled int
}

// newOffice has the application work for a time. Callers wait for timeout.
func newOffice(t *testing.T, each, timeout, span time.Duration) *office {
	o := &office{world: newWorld(t), each: each, lose: func() bool { return false }, open: map[wire.Nonce]time.Duration{}, lost: map[wire.Nonce]bool{}}
	o.node = o.start(public(0))
	o.carry = func(d datagram) {
		nonce := parse(t, d).Nonce
		switch began, open := o.open[nonce]; {
		case !open || o.now-began > timeout:
		case !o.lost[nonce] && o.lose():
			o.lost[nonce] = true
		default:
			delete(o.open, nonce)
			o.answered++
		}
	}
	o.work(nil, o.now+span+MaxTimeout)
	return o
}

func (o *office) work(done []Query, until time.Duration) {
	for _, query := range done {
		o.node.Answer(o.now, query.ID, nil, false)
	}
	taken := o.node.Take(o.now)
	o.handled += len(taken)
	if o.now < until {
		o.after(max(o.pause+time.Duration(len(taken))*o.each, time.Millisecond), func() { o.work(taken, until) })
	}
	o.pause = 0
}

// every calls do once in each period of a time.
func (o *office) every(period, span time.Duration, do func()) {
	for at := period; at <= span; at += period {
		o.after(at, do)
	}
}

func (o *office) ask(from prefix.Host) {
	query := o.node.queryFrom(from)
	nonce := parse(o.t, query).Nonce
	o.open[nonce] = o.now
	o.asked++
	for _, wait := range []time.Duration{0, longestPatience, longestPatience * 3 / 2} {
		o.after(wait, func() {
			if _, open := o.open[nonce]; open {
				o.node.receive(query)
			}
		})
	}
}

func (o *office) askFromAnywhere() { o.ask(public(1 + o.random.IntN(300))) }

func (o *office) wantShare(least float64) {
	o.t.Helper()
	o.finish()
	share := float64(o.answered) / float64(o.asked)
	if o.t.Logf("%.1f%% of the votes come in time", 100*share); share < least {
		o.t.Errorf("want %.0f%%: %+v", 100*least, o.node.Counters)
	}
}

func TestAPauseOfTheApplicationCostsNoVoteThatIsStillAwaited(t *testing.T) {
	const span = 30 * time.Second
	for _, pause := range []time.Duration{300 * time.Millisecond, time.Second, 2 * time.Second} {
		o := newOffice(t, 2*time.Millisecond, MaxTimeout, span)
		o.every(time.Second/80, span, o.askFromAnywhere)
		o.every(5*time.Second, span, func() { o.pause = pause })
		o.wantShare(1)
		if o.handled != o.asked {
			t.Errorf("the application was handed %d queries for %d", o.handled, o.asked)
		}
	}
}

func TestABurstThatTheApplicationClearsInTimeIsNotShed(t *testing.T) {
	const span = 15 * time.Second
	for burst, each := range map[int]time.Duration{200: 100 * time.Microsecond, 400: 5 * time.Millisecond, 900: time.Millisecond} {
		o := newOffice(t, each, MaxTimeout, span)
		o.every(3*time.Second, span, func() {
			for range burst {
				o.ask(public(1))
			}
		})
		o.wantShare(1)
	}
}

func TestOneAddressDoesNotStopTheRepeatsOfOthers(t *testing.T) {
	const span = 20 * time.Second
	// The application has time for all of the smaller bursts, and for half of the larger.
	for _, burst := range []int{100, 500} {
		o := newOffice(t, 2*time.Millisecond, 700*time.Millisecond, span)
		o.lose = func() bool { return o.random.IntN(5) == 0 }
		o.every(time.Second/80, span, o.askFromAnywhere)
		o.every(500*time.Millisecond, span, func() {
			for range burst {
				o.node.receive(o.node.queryFrom(public(1000)))
			}
		})
		o.wantShare(0.995)
	}
}

// Callers that poll on one beat leave the application nothing fresh for most of it.
func TestASlowApplicationIsNotLeftIdleBetweenBursts(t *testing.T) {
	const span = 20 * time.Second
	for each, capacity := range map[time.Duration]float64{20 * time.Millisecond: 0.625, 50 * time.Millisecond: 0.25} {
		o := newOffice(t, each, 500*time.Millisecond, span)
		o.every(250*time.Millisecond, span, func() {
			for range 20 {
				o.askFromAnywhere()
			}
		})
		o.wantShare(0.9 * capacity)
	}
}

func TestTheAnswerToAWaitingQueryGoesToItsCallersNewPort(t *testing.T) {
	w := newWorld(t)
	n, sent, moved := w.start(public(0)), w.capture(), public(1)
	moved.Port++
	n.Take(w.now)
	first := n.queryFrom(public(1))
	again := parse(t, first)
	again.Cookie = n.cookieFor(moved)
	n.receive(first)
	n.receive(datagram{moved, n.host, testWire.AppendPoll(nil, again)})
	for _, query := range n.Take(w.now) {
		n.Answer(w.now, query.ID, nil, false)
	}
	if len(*sent) != 1 || (*sent)[0].to != moved {
		t.Errorf("sent %v", *sent)
	}
}
