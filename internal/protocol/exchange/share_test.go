package exchange

import (
	"testing"

	"github.com/tessellate/peersample/internal/protocol/wire"
)

func (e *end) shareChallenge(peer *end) *outcome {
	return e.ask(Request{Kind: wire.Challenge, To: peer.host, Shares: true})
}

func TestOneHandshakeServesAHostsDrawsForShareTime(t *testing.T) {
	asker, peer := newEnd(1), newEnd(2)
	first := asker.shareChallenge(peer)
	asker.pass(step)
	second := asker.shareChallenge(peer)
	asker.receive(peer.receive(asker.take()...)...)
	asker.pass(ShareTime - step)
	third := asker.shareChallenge(peer)
	for i, got := range []*outcome{first, second, third} {
		if got.calls != 1 || got.reply == nil || got.reply.Peer.Key != peer.Signer.Key() || got.reply.Peer.Challenged != 0 {
			t.Errorf("asker %d got %+v", i, got)
		}
	}
	if asker.Counters.Challenges != 1 {
		t.Errorf("it sent %d challenges", asker.Counters.Challenges)
	}

	unmarked, other := asker.challenge(peer), asker.shareChallenge(newEnd(3))
	asker.Begin(asker.Now()+1, outbox{asker})
	late := asker.shareChallenge(peer)
	if unmarked.calls+other.calls+late.calls != 0 || len(asker.take()) != 3 {
		t.Errorf("an answer was shared with %+v, %+v or %+v", unmarked, other, late)
	}
}

func TestASharedChallengeGetsEveryTry(t *testing.T) {
	for _, mootAtFirst := range []bool{false, true} {
		asker, moot := newEnd(1), mootAtFirst
		asker.ask(Request{Kind: wire.Challenge, To: hostNumber(2), Shares: true, Tries: Insist, Moot: func() bool { return moot }})
		asker.pass(waits[0] + step)
		second := asker.ask(Request{Kind: wire.Challenge, To: hostNumber(2), Shares: true, Tries: Insist})
		moot = true
		asker.pass(10 * ShareTime)
		if second.calls != 1 || second.reply != nil || len(asker.sent) < len(waits) {
			t.Errorf("moot at first: %v; got %+v after %d tries", mootAtFirst, second, len(asker.sent))
		}
	}
}
