package exchange

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

func TestSilenceEndsARequestOnce(t *testing.T) {
	for tries, want := range map[Tries]int{Once: 1, Twice: 2, Insist: 4} {
		asker := newEnd(1)
		got := asker.ask(Request{Kind: wire.Ping, To: hostNumber(2), Tries: tries})
		asker.pass(time.Minute)
		if len(asker.sent) != want || got.calls != 1 || got.reply != nil || got.at < 3*time.Second {
			t.Errorf("%d packets for %d, and got %+v", len(asker.sent), want, got)
		}
	}
}

func TestAPatientRequestTakesALateReplyAndStillEnds(t *testing.T) {
	asker, peer := newEnd(1), newEnd(2)
	ping := Request{Kind: wire.Ping, To: peer.host, Tries: Once, Patience: 30 * time.Second}
	late := asker.ask(ping)
	asker.pass(25 * time.Second)
	asker.receive(peer.receive(asker.take()...)...)
	unanswered := asker.ask(ping)
	asker.pass(31 * time.Second)
	if late.reply == nil || unanswered.calls != 1 || len(asker.sent) != 1 {
		t.Errorf("got %+v and %+v, and %d packets for the second", late, unanswered, len(asker.sent))
	}
}

func TestSlowRepliesMakeANodeRepeatLessAndWaitLonger(t *testing.T) {
	asker, peer := newEnd(1), newEnd(2)
	silence := func() (sent int, waited time.Duration) {
		began, got := asker.Now(), asker.ask(Request{Kind: wire.Ping, To: peer.host, Tries: Insist})
		asker.pass(time.Minute)
		return len(asker.take()), got.at - began
	}
	usualSent, usualWait := silence()
	for range latenessReplies {
		asker.ask(Request{Kind: wire.Ping, To: peer.host})
		asker.pass(2 * time.Second)
		asker.receive(peer.receive(asker.take()...)...)
	}
	if sent, waited := silence(); sent >= usualSent || waited <= usualWait {
		t.Errorf("%d tries in %v, against the usual %d in %v", sent, waited, usualSent, usualWait)
	}
}

func TestCookieDoesNotAnswerAChallenge(t *testing.T) {
	asker, peer := newEnd(1), newEnd(2)
	got := asker.challenge(peer)
	cookie := altered(t, peer.receive(asker.take()...)[0], func(p *wire.Packet) { p.Kind = wire.Cookie })
	asker.receive(cookie, cookie)
	asker.pass(time.Minute)
	if got.calls != 1 || got.reply != nil {
		t.Errorf("got %+v", got)
	}
}

func TestOpenRequestsAndTheirQueuesAreBounded(t *testing.T) {
	asker := newEnd(1)
	for range maxRequests {
		asker.ask(Request{Kind: wire.Ping, To: hostNumber(2)})
	}
	extra := asker.ask(Request{Kind: wire.Ping, To: hostNumber(2)})
	if extra.calls != 1 || extra.reply != nil || len(asker.sent) != maxRequests {
		t.Errorf("one too many: got %+v, with %d sent", extra, len(asker.sent))
	}
	if draw := asker.challenge(newEnd(2)); draw.calls != 0 || len(asker.sent) != maxRequests+1 {
		t.Error("pings have left no room for a draw, whose host would be forgotten unasked")
	}
	if awaited := asker.Awaited(nil); len(awaited) != 0 {
		t.Errorf("%d peers are awaited before any overflow", len(awaited))
	}
	asker.Overflowed()
	if awaited := asker.Awaited(nil); len(awaited) != MaxAwaited {
		t.Errorf("%d peers are awaited", len(awaited))
	}
	asker.pass(overflowTime)
	if asker.Overflowing() {
		t.Error("the overflow is never forgotten")
	}
}

func TestFamilyWorksOnlyWhileItReplies(t *testing.T) {
	asker, peer := newEnd(1), newEnd(2)
	asker.challenge(peer)
	answers := peer.receive(asker.take()...)
	before := asker.Replying()
	asker.receive(answers...)
	after := asker.Replying()
	asker.pass(familyTime)
	if before != 0 || after != prefix.IPv4 || asker.Replying() != 0 {
		t.Errorf("the families were %v, %v and %v", before, after, asker.Replying())
	}
}

func TestOnlyFirstWordsAreCalls(t *testing.T) {
	var called []prefix.Host
	cfg := configNumber(1)
	cfg.Called = func(h prefix.Host) { called = append(called, h) }
	e, caller, peer := newEndWith(1, cfg), newEnd(2), newEnd(3)
	caller.challenge(e)
	e.receive(caller.take()...)
	e.challenge(peer)
	if !slices.Equal(called, []prefix.Host{peer.host}) {
		t.Errorf("called %v", called)
	}
}

func TestDroppedPacketsAreCountedByCause(t *testing.T) {
	public, foreign := configNumber(1), configNumber(3)
	public.Rules.Private, foreign.Network = false, "other"
	e, caller, stranger := newEndWith(1, public), newEnd(2), newEndWith(3, foreign)
	caller.challenge(e)
	stranger.challenge(e)
	short := caller.sent[0]
	short.bytes = short.bytes[:len(short.bytes)-1]
	replies := e.receive(caller.sent[0], stranger.sent[0], short)
	if c := e.Counters; len(replies) != 0 || c.PrivateCallers != 1 || c.OtherNetwork != 1 || c.Malformed != 1 {
		t.Errorf("%d replies, and counted %+v", len(replies), c)
	}
}

func TestQueriesToANodeWithoutPollsAreNotCountedAsDropped(t *testing.T) {
	e := newEnd(1)
	poll := func(network string, kind wire.Kind) letter {
		return letter{from: hostNumber(2), to: e.host, bytes: wire.NewNetwork(network).AppendPoll(nil, &wire.PollPacket{Kind: kind})}
	}
	short := poll("test", wire.TicketQuery)
	short.bytes = short.bytes[:len(short.bytes)-1]
	replies := e.receive(poll("test", wire.ShareQuery), poll("test", wire.Retry), poll("other", wire.Retry), short)
	want := Counters{Received: 4, ReceivedBytes: e.Counters.ReceivedBytes, Unrequested: 1, OtherNetwork: 1, Malformed: 1}
	if len(replies) != 0 || e.Counters != want {
		t.Errorf("%d replies, and counted %+v", len(replies), e.Counters)
	}
}
