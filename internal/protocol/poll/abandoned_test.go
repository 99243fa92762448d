package poll

import (
	"fmt"
	"testing"
	"time"
)

// hurry has polls given up as soon as they start.
type hurry struct {
	*internet
	peers []Peer
}

func newHurry(t *testing.T) hurry {
	w := newInternet(t, 300*time.Millisecond, 0)
	w.carry = func(datagram) {}
	return hurry{w, w.caller.sampled(w.peers[:20]...)}
}

// poll reports whether one could start.
func (h hurry) poll(owner Owner, timeout time.Duration) bool {
	p, err := h.caller.Start(h.now, Request{Peers: h.peers, Places: len(h.peers), Timeout: timeout, Owner: owner, Changed: func() {}})
	if err == nil {
		h.caller.Cancel(h.now, p)
	}
	return err == nil
}

func TestQueriesThatAreGivenUpAreBoundedHoweverManyAsk(t *testing.T) {
	for name, c := range map[string]struct {
		owner func(n int) Owner
		most  int
	}{
		"one client":                 {func(int) Owner { return Owner{} }, mostAbandoned + 20},
		"ever new clients":           {func(n int) Owner { return Owner{Client: n} }, sharedPlaces},
		"ever new processes":         {func(n int) Owner { return Owner{Process: fmt.Sprint(n)} }, sharedPlaces},
		"each takes all that it can": {func(n int) Owner { return Owner{Process: fmt.Sprint(n / 110)} }, mostHeld},
	} {
		h, sent := newHurry(t), 0
		for n := range 10_000 {
			if h.poll(c.owner(n), time.Millisecond) {
				sent += len(h.peers)
			}
		}
		if sent > c.most || sent < c.most-20 {
			t.Errorf("%s: %d queries were sent at once, want about %d", name, sent, c.most)
		}
		held := &h.caller.held
		if held.expire(h.now + longestPatience); held.abandoned+len(held.byProcess)+len(held.lapses) > 0 {
			t.Errorf("%s: a round trip later the node keeps %+v", name, held)
		}
	}
}

// The voter gives up every query too, which is the worst that ending a poll at its quorum can do.
func TestACrowdThatGivesUpItsPollsLeavesAVoterItsShare(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		crowd                        int
		crowdsGap, gap, voterTimeout time.Duration
	}{
		{0, ms, 4 * ms, 250 * ms},
		{15, ms, 20 * ms, 250 * ms},
		{150, 10 * ms, 250 * ms, 250 * ms},
		{300, 10 * ms, 20 * ms, testTimeout},
		{300, 500 * ms, 20 * ms, testTimeout},
	} {
		if refused, _ := voteBesideCrowd(t, c.crowd, c.crowdsGap, c.gap, c.voterTimeout); refused > 0 {
			t.Errorf("%+v: %d polls are refused", c, refused)
		}
	}
}

// Each share is then under two polls, and the voter's last still holds its places when the next is due.
func TestHundredsOfSuchProcessesLeaveAVoterItsShortPolls(t *testing.T) {
	const ms = time.Millisecond
	refused, polls := voteBesideCrowd(t, 300, 500*ms, 250*ms, 250*ms)
	if refused > polls/2 {
		t.Errorf("%d of %d polls are refused", refused, polls)
	}
	if refused > 0 {
		t.Errorf("%d of %d polls are refused", refused, polls)
	}
}

// voteBesideCrowd counts 20 s of a voter's polls, from a second after it and a crowd of processes have begun.
func voteBesideCrowd(t *testing.T, crowd int, crowdsGap, gap, timeout time.Duration) (refused, polls int) {
	h, asked := newHurry(t), 0
	for elapsed := time.Duration(0); elapsed < 21*time.Second; elapsed, h.now = elapsed+time.Millisecond, h.now+time.Millisecond {
		for ; asked < int(elapsed*time.Duration(crowd)/crowdsGap); asked++ {
			h.poll(Owner{Process: fmt.Sprint(asked % crowd)}, time.Millisecond)
		}
		if elapsed%gap != 0 {
			continue
		}
		if started := h.poll(Owner{}, timeout); elapsed >= time.Second {
			if polls++; !started {
				refused++
			}
		}
	}
	return refused, polls
}
