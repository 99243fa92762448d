package poll

import (
	"testing"
	"time"
)

// offer starts a poll at the default timeout, and reports whether the node has let it.
func (n *node) offer(peers []*node) bool {
	_, err := n.Start(n.world.now, Request{Peers: n.sampled(peers...), Places: len(peers), Timeout: usualTimeout, Changed: func() {}})
	n.advance()
	return err == nil
}

func TestOverloadedPeersLeaveFourPollsASecondOfAnySize(t *testing.T) {
	w, refused := newInternet(t, fastestRoundTrip, 0), 0.0
	for _, peer := range w.peers {
		peer.steps.overloaded = true
	}
	for i := range 40 {
		w.after(time.Duration(i)*time.Second/4, func() { refused += oneIf(!w.caller.offer(w.peers[:100])) })
	}
	w.finish()
	if refused > 0 {
		t.Errorf("%v of 40 polls are refused", refused)
	}
}

// Two peers of 20 say that they are overloaded. They hold most of their votes until the others have settled, and withhold the rest.
func TestATenthOfThePeersSlowsNoPollsByTimingItsVotes(t *testing.T) {
	w, votes, refused := newInternet(t, fastestRoundTrip, 0), 0, 0.0
	for _, peer := range w.peers {
		peer.steps.overloaded = isHostile(peer.host)
	}
	w.carry = func(d datagram) {
		if d.from == w.caller.host || !isHostile(d.from) {
			w.deliverAfter(fastestRoundTrip/2, d)
		} else if votes++; votes%100 < 62 {
			w.deliverAfter(400*time.Millisecond, d)
		}
	}
	for i := range 4 * 50 {
		w.after(time.Duration(i/50)*2500*time.Millisecond, func() { refused += oneIf(!w.caller.offer(w.peers[:roundSize])) })
	}
	// The caller reads all that has come before it runs its timers, as the driver does.
	carry := w.carry
	w.carry = func(d datagram) {
		if d.to == w.caller.host && !isHostile(d.from) {
			w.caller.Receive(w.now, d.from, d.to, d.data)
		} else {
			carry(d)
		}
	}
	for at := GatherTime; at < 10*time.Second; at += GatherTime {
		w.after(at, w.caller.advance)
	}
	w.finish()
	if refused > 0 {
		t.Errorf("%v of 200 polls are refused", refused)
	}
}

func TestASilentRoundIsAskedAgainWhileThereIsTime(t *testing.T) {
	w := newInternet(t, 300*time.Millisecond, 0)
	carry := w.carry
	w.capture()
	w.after(420*time.Millisecond, func() { w.carry = carry })
	got := w.vote(1, MaxTimeout, unchanged)
	if got.votes < 1 {
		t.Errorf("%.0f%% of the votes come", 100*got.votes)
	}
}

func TestALonePollIsAskedAgainThoughTheLastFoundTheLinkDown(t *testing.T) {
	w := newInternet(t, 300*time.Millisecond, 0)
	carry := w.carry
	w.capture()
	w.vote(1, MaxTimeout, unchanged)
	w.after(time.Second, func() { w.carry = carry })
	if got := w.vote(1, MaxTimeout, unchanged); got.votes < 1 {
		t.Errorf("%.0f%% of the votes come", 100*got.votes)
	}
}

func TestThePollsThatWaitedOutAFreezeAreNotRefusedButLastingLatenessIs(t *testing.T) {
	w, due := newInternet(t, fastestRoundTrip, 0), time.Hour
	w.capture()
	refusedInALongStep := func() (refused float64) {
		w.caller.BeginStep(w.now, due)
		for range 30 {
			w.now += 5 * time.Millisecond
			w.caller.Receive(w.now, public(1), w.caller.host, nil)
			refused += oneIf(!w.caller.offer(w.peers[:roundSize]))
		}
		w.caller.EndStep(w.now)
		due = w.now
		return refused
	}
	w.now += 3 * time.Second
	if refused := refusedInALongStep() + refusedInALongStep(); refused > 0 {
		t.Errorf("%v of 60 polls are refused", refused)
	}
	if refusedInALongStep()+refusedInALongStep()+refusedInALongStep() == 0 {
		t.Error("none is refused, though the steps stay late")
	}
}

func TestAnApplicationThatPausesOftenGetsOverAStall(t *testing.T) {
	const span = 80 * time.Second
	o, early := newOffice(t, 0, usualTimeout, span), uint64(0)
	o.every(time.Second/80, span, o.askFromAnywhere)
	o.every(time.Second, span, func() { o.pause = 400 * time.Millisecond })
	o.after(2500*time.Millisecond, func() { o.pause = 3500 * time.Millisecond })
	o.after(span-10*time.Second, func() { early = o.node.Counters.ShedQueries })
	o.finish()
	shed := o.node.Counters.ShedQueries - early
	if shed > 0 {
		t.Errorf("%d queries are shed over a minute later", shed)
	}
}

func TestBurstsUnderTheOpenRateAreAnswered(t *testing.T) {
	const span = 8 * time.Second
	o := newOffice(t, 0, usualTimeout, span)
	o.every(500*time.Millisecond, span, func() {
		for range 450 {
			o.node.receive(o.node.queryFrom(public(1)))
		}
	})
	o.finish()
	shed := o.node.Counters.ShedQueries
	if shed > 0 {
		t.Errorf("%d queries are shed", shed)
	}
}

func TestALateReplyIsNotTakenForALostOne(t *testing.T) {
	w, cut := newInternet(t, fastestRoundTrip, 0).behindPoorLink(50*time.Millisecond), false
	w.caller.poll(Request{Peers: w.caller.sampled(w.peers[:roundSize]...), Timeout: 150 * time.Millisecond})
	for at := time.Duration(0); at < usualTimeout; at += 10 * time.Millisecond {
		w.after(at, func() {
			cut = cut || w.caller.BurstCut()
			w.caller.advance()
		})
	}
	w.finish()
	if cut {
		t.Errorf("replies after 120 ms start the spacing: %v", cut)
	}
}

func TestOverloadedPeersLeaveFourPollsASecondBesideASlowClient(t *testing.T) {
	for _, slow := range []time.Duration{time.Second, 2 * time.Second, 3 * time.Second} {
		const span = 30 * time.Second
		w, made := newInternet(t, fastestRoundTrip, 0), 0.0
		for _, peer := range w.peers {
			peer.steps.overloaded = true
		}
		for _, gap := range []time.Duration{time.Second / 4, slow} {
			for at := gap / 10; at < 2*span; at += gap {
				w.after(at+time.Duration(w.random.Int64N(int64(GatherTime))), func() {
					_, err := w.caller.Start(w.now, Request{Peers: w.caller.sampled(w.peers[:200]...), Places: 200, Timeout: usualTimeout, Owner: Owner{Client: gap}, Changed: func() {}})
					made += oneIf(err == nil && at >= span)
					w.caller.advance()
				})
			}
		}
		if w.finish(); made < 4*span.Seconds() {
			t.Errorf("beside one poll in %v, it makes %v in %v", slow, made, span)
		}
	}
}
