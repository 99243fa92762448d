package exchange

import (
	"bytes"
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

var serviceKeySizes = []int{0, 16, 32, 48, 49, wire.MaxServiceKey}

func endWithServiceKey(keyBytes int) *end {
	cfg := configNumber(100)
	cfg.ServiceKey = make([]byte, keyBytes)
	return newEndWith(100, cfg)
}

// checkAnswers wants a valid Answer to each challenge, with no secret of another, and counts the signatures.
func checkAnswers(t *testing.T, peer *end, challenges, answers []letter) int {
	t.Helper()
	signatures, open := map[sign.Signature]bool{}, map[wire.Nonce]letter{}
	for _, l := range challenges {
		open[parse(t, l).Nonce] = l
	}
	for _, l := range answers {
		p := parse(t, l)
		claim := []sign.Signed{{Key: p.Key, Signature: p.Signature, Message: peer.network.AppendTranscript(nil, p, peer.host)}}
		peer.Scheme.Verify(claim)
		if asked := open[p.Nonce]; !claim[0].Valid || asked.from != l.to || p.Host != l.to || len(l.bytes) > len(asked.bytes) {
			t.Fatalf("%v is sent %+v", l.to, p)
		}
		delete(open, p.Nonce)
		signatures[p.Signature] = true
		for _, other := range challenges {
			if q := parse(t, other); q.Nonce != p.Nonce && (bytes.Contains(l.bytes, q.Nonce[:]) || bytes.Contains(l.bytes, other.bytes[17:33])) {
				t.Fatalf("%v is told a secret of %v", l.to, other.from)
			}
		}
	}
	if len(open) > 0 {
		t.Fatalf("%d challenges have no answer", len(open))
	}
	return len(signatures)
}

func TestAnAnswerShowsNothingOfAnotherChallenge(t *testing.T) {
	for _, keyBytes := range serviceKeySizes {
		peer := endWithServiceKey(keyBytes)
		var askers []*end
		var challenges []letter
		var outcomes []*outcome
		for i := range uint32(32) {
			asker := newEnd(1 + i)
			outcomes = append(outcomes, asker.ask(Request{Kind: wire.Challenge, To: peer.host, Flags: wire.Wanted * wire.Flags(i%2)}))
			askers, challenges = append(askers, asker), append(challenges, asker.take()...)
		}
		answers := peer.receive(challenges...)
		if got, want := checkAnswers(t, peer, challenges, answers), 32>>((wire.MaxServiceKey-keyBytes)/16); got != want {
			t.Errorf("key of %d bytes: %d signatures, want %d", keyBytes, got, want)
		}
		for i, asker := range askers {
			if more := asker.receive(answers...); len(more) > 0 {
				t.Errorf("key of %d bytes: %d more packets", keyBytes, len(more))
			}
			if got := outcomes[i].reply; got == nil || got.Flags != wire.Wanted*wire.Flags(i%2) {
				t.Fatalf("key of %d bytes: challenge %d gave %+v", keyBytes, i, got)
			}
		}
	}
}

func TestTheAnswerToOneChallengeOfATreeAnswersNoOther(t *testing.T) {
	asker, thief, peer := newEnd(1), newEnd(3), newEnd(2)
	got := asker.challenge(peer)
	thief.challenge(peer)
	stolen := peer.receive(append(asker.take(), thief.take()...)...)[1]
	stolen.to = asker.host
	asker.receive(stolen, altered(t, stolen, func(p *wire.Packet) { p.Nonce = wire.Nonce(p.Path) }))
	if got.calls > 0 || asker.Counters.Unrequested != 2 {
		t.Errorf("got %+v, and counted %+v", got.reply, asker.Counters)
	}
}

// A busy node's Cookie repeats the echo.
func TestWhoeverLearnsAChallengesEchoCannotAnswerIt(t *testing.T) {
	asker, thief, peer := newEnd(1), newEnd(3), newEnd(2)
	got := asker.challenge(peer)
	challenge := asker.take()[0]
	stolen := altered(t, challenge, func(p *wire.Packet) { p.Nonce = p.Echo() })
	stolen.to = thief.host
	forged := thief.receive(stolen)[0]
	forged.from = peer.host
	if asker.receive(forged); got.calls > 0 {
		t.Errorf("got %+v", got.reply)
	}
	if asker.receive(peer.receive(challenge)...); got.reply == nil || got.reply.Peer.Key != peer.Signer.Key() {
		t.Errorf("the peer's own Answer gave %+v", got.reply)
	}
}

func TestChallengesForManyAddressesAreAllAnsweredFromBoundedRoom(t *testing.T) {
	asker, peer := newEnd(1), newEnd(2)
	const targets = 3*maxBatches + 1
	for i := range uint32(targets) {
		asker.ask(Request{Kind: wire.Challenge, To: hostNumber(10 + i)})
		l := asker.take()[0]
		l.to = peer.host
		if peer.read(l); len(peer.answerer.batches) > maxBatches {
			t.Fatalf("%d batches are open", len(peer.answerer.batches))
		}
	}
	if answers := peer.receive(); len(answers) != targets {
		t.Errorf("%d answers", len(answers))
	}
}

func TestAPullIsPaddedOnlyForACrawlAndNeverAmplifies(t *testing.T) {
	for _, c := range []struct {
		flags wire.Flags
		size  int
	}{{wire.Crawl, wire.PullSize}, {0, wire.PingSize}} {
		asker, peer := newEnd(1), newEnd(2)
		got := asker.ask(Request{Kind: wire.Pull, To: peer.host, Flags: c.flags})
		pull := asker.take()[0]
		refusal := peer.receive(pull)[0]
		if len(pull.bytes) != c.size || wire.KindOf(refusal.bytes) != wire.Cookie || len(refusal.bytes) > c.size {
			t.Errorf("%+v: %d bytes without a cookie get %d", c, len(pull.bytes), len(refusal.bytes))
		}
		if asker.receive(peer.receive(asker.receive(refusal)...)...); got.reply == nil {
			t.Errorf("%+v: no list", c)
		}
	}
}

func TestEachAddressOfANodeIsSignedApart(t *testing.T) {
	asker, peer, second := newEnd(1), newEnd(2), newEnd(3)
	first, other := asker.challenge(peer), asker.challenge(second)
	challenges := asker.take()
	challenges[1].to = peer.host
	answers := peer.receive(challenges...)
	answers[1].from = second.host
	asker.receive(answers...)
	if first.reply == nil || other.reply == nil {
		t.Errorf("got %+v and %+v", first, other)
	}
}
