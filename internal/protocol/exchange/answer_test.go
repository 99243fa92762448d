package exchange

import (
	"testing"

	"github.com/tessellate/peersample/internal/protocol/wire"
)

func TestOneSignatureAnswersManyChallenges(t *testing.T) {
	const challenges = 32
	for _, c := range []struct{ keyBytes, kindsOfFlags, signatures int }{
		{0, 1, 2},
		{0, 2, 4},
		{32, 1, 8},
		{wire.MaxServiceKey, 1, challenges},
	} {
		cfg := configNumber(2)
		cfg.ServiceKey = make([]byte, c.keyBytes)
		asker, peer := newEnd(1), newEndWith(2, cfg)
		flagsOf := func(i int) wire.Flags { return wire.Wanted * wire.Flags(i%c.kindsOfFlags) }
		var outcomes []*outcome
		for i := range challenges {
			outcomes = append(outcomes, asker.ask(Request{Kind: wire.Challenge, To: peer.host, Flags: flagsOf(i)}))
		}
		asker.receive(peer.receive(asker.take()...)...)
		for i, got := range outcomes {
			if got.reply == nil || got.reply.Flags != flagsOf(i) {
				t.Fatalf("%+v: challenge %d gave %+v", c, i, got.reply)
			}
		}
		if got := peer.Counters; int(got.Signatures) != c.signatures || got.SentBytes > got.ReceivedBytes {
			t.Errorf("%+v: %d signatures, and %d bytes for %d", c, got.Signatures, got.SentBytes, got.ReceivedBytes)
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
