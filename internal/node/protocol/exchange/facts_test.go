package exchange

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

func TestEveryFormOfAnswerStatesTheFacts(t *testing.T) {
	for name, ends := range map[string][2]*end{"shared signatures": {newEnd(1), newEnd(2)}, "boxed, and then short": {keeper(1, 1), keeper(2, 2)}} {
		asker, peer := ends[0], ends[1]
		asker.StateSize(wire.Terms{Unit: 7}, 0)
		peer.StateSize(wire.Terms{Unit: 7}, 900)
		start := peer.Clock(0)
		for second := range uint32(4) {
			asked := []*outcome{asker.challenge(peer), asker.challenge(peer)}
			asker.receive(peer.receive(asker.take()...)...)
			for _, got := range asked {
				if want := (wire.Facts{Clock: start + second*wire.ClockTicks, Size: 900}); got.reply == nil || got.reply.Facts != want {
					t.Fatalf("%s, at %d s: %+v, want %+v", name, second, got.reply, want)
				}
			}
			peer.pass(time.Second)
		}
	}
}

func TestASizeIsStatedOnlyOnTheChallengersTerms(t *testing.T) {
	for terms, want := range map[wire.Terms]uint16{{Unit: 7, ShrunkAt: 2}: 65535, {Unit: 7, ShrunkAt: 3}: 65535, {Unit: 7, ShrunkAt: 4}: 0, {Unit: 8, ShrunkAt: 3}: 0} {
		asker, peer := newEnd(1), newEnd(2)
		asker.StateSize(terms, 0)
		peer.StateSize(wire.Terms{Unit: 7, ShrunkAt: 3}, 70000)
		got := asker.challenge(peer)
		if asker.receive(peer.receive(asker.take()...)...); got.reply.Facts != (wire.Facts{Clock: peer.Clock(0), Size: want}) {
			t.Errorf("%+v: %+v", terms, got.reply.Facts)
		}
	}
}

func TestAChallengerThatCannotReadFactsGetsThePlainMark(t *testing.T) {
	asker, peer := newEnd(1), newEnd(2)
	peer.StateSize(wire.Terms{}, 900)
	asker.challenge(peer)
	challenge := altered(t, asker.take()[0], func(p *wire.Packet) { p.Flags &^= wire.WantsFacts })
	if answer := peer.receive(challenge)[0]; [6]byte(answer.bytes[2:]) != [6]byte(challenge.bytes[2:]) {
		t.Errorf("the header is %x", answer.bytes[:8])
	}
}

func TestAnAnswerOfAnotherNetworkProvesNothing(t *testing.T) {
	config := configNumber(2)
	config.Network = "other"
	asker, peer := newEnd(1), newEndWith(2, config)
	got := asker.challenge(peer)
	challenge := asker.take()[0]
	challenge.bytes = wire.NewNetwork("other").AppendMarshal(nil, parse(t, challenge))
	answers := peer.receive(challenge)
	if asker.receive(answers...); len(answers) != 1 || got.calls != 0 || asker.Counters.BadSignatures != 1 {
		t.Errorf("%d answers ended the challenge %d times, with %d bad signatures", len(answers), got.calls, asker.Counters.BadSignatures)
	}
}
