package exchange

import (
	"bytes"
	"testing"

	"github.com/tessellate/peersample/internal/protocol/wire"
)

func TestAnAnswerShowsNothingOfAnotherChallenge(t *testing.T) {
	for _, keyBytes := range []int{0, 32, 48, 49, wire.MaxServiceKey} {
		cfg := configNumber(100)
		cfg.ServiceKey = make([]byte, keyBytes)
		peer := newEndWith(100, cfg)
		var askers []*end
		var challenges []letter
		var outcomes []*outcome
		for i := range uint32(32) {
			asker := newEnd(1 + i)
			outcomes = append(outcomes, asker.ask(Request{Kind: wire.Challenge, To: peer.host, Flags: wire.Wanted * wire.Flags(i/16)}))
			askers, challenges = append(askers, asker), append(challenges, asker.take()...)
		}
		answers := peer.receive(challenges...)
		for _, answer := range answers {
			for _, other := range challenges {
				p := parse(t, other)
				if other.from != answer.to && (bytes.Contains(answer.bytes, p.Nonce[:]) || bytes.Contains(answer.bytes, p.Token[:])) {
					t.Fatalf("key of %d bytes: %v is told a secret of %v", keyBytes, answer.to, other.from)
				}
			}
		}
		for i, asker := range askers {
			pings := asker.receive(answers...)
			if (len(pings) > 0) != (keyBytes > 48) {
				t.Errorf("key of %d bytes: %d more packets", keyBytes, len(pings))
			}
			asker.receive(peer.receive(pings...)...)
			if got := outcomes[i].reply; got == nil || got.Flags != wire.Wanted*wire.Flags(i/16) {
				t.Fatalf("key of %d bytes: challenge %d gave %+v", keyBytes, i, got)
			}
		}
		if got := peer.Counters; got.SentBytes > got.ReceivedBytes {
			t.Errorf("key of %d bytes: %d bytes for %d", keyBytes, got.SentBytes, got.ReceivedBytes)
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
