package exchange

import (
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/keyring"
	"github.com/tessellate/peersample/internal/node/protocol/seal"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

func haveChain(t *testing.T) (asker, peer *end) {
	asker, peer = sampler(keeper(1, 1)), sampler(keeper(2, 2))
	meet(t, asker, peer, 1)
	return asker, peer
}

func TestAChainServesItsMeetingsAndIsThenRenewed(t *testing.T) {
	asker, peer := haveChain(t)
	links := strings.Repeat("t", seal.Links)
	if forms := meet(t, asker, peer, 2*seal.Links+2); forms != links+"a"+links+"a" {
		t.Error(forms)
	}
}

func TestAChainServesUntilEitherEndChanges(t *testing.T) {
	flagged := func(flags wire.Flags) func(_, peer *end) *end {
		return func(_, peer *end) *end { peer.flags |= flags; return peer }
	}
	for name, c := range map[string]struct {
		change func(asker, peer *end) *end
		want   string
	}{
		"a restart":           {func(_, _ *end) *end { return keeper(2, 2) }, "ttt"},
		"flags that pass":     {flagged(wire.Wanted | wire.HasFile | wire.SameFile | wire.Warning), "ttt"},
		"NotServing":          {flagged(wire.NotServing), "tatt"},
		"Standby":             {flagged(wire.Standby), "tatt"},
		"another service key": {func(_, peer *end) *end { peer.ServiceKey = []byte("new"); return peer }, "tatt"},
		"no room for a path":  {func(_, peer *end) *end { peer.ServiceKey = make([]byte, 49); return peer }, ".sss"},
		"a new ID":            {func(_, _ *end) *end { return keeper(2, 3) }, "tass"},
		"an earlier release":  {func(_, _ *end) *end { return former(2, 2) }, ".sss"},
		"a first poll":        {func(asker, peer *end) *end { asker.SetVotes(true); return keeper(2, 2) }, "btt"},
		"nearly a day":        {func(asker, peer *end) *end { asker.pass(keyring.KeyTime - time.Minute); return peer }, "ttt"},
		"a day":               {func(asker, peer *end) *end { asker.pass(keyring.KeyTime); return peer }, "att"},
		"a freeze":            {func(asker, peer *end) *end { asker.ForgetKeys(); return peer }, "att"},
		"a long pause":        {func(asker, peer *end) *end { asker.Begin(chainPause+1, outbox{asker}); return peer }, "att"},
	} {
		asker, peer := haveChain(t)
		if forms := meet(t, asker, c.change(asker, peer), 3); forms != c.want {
			t.Errorf("%s: %s", name, forms)
		}
	}
}

// The attacker is on the path. It has read every packet, has dropped some, and could ask the peer until that left its address.
func TestNoLinkCanBeHadBeforeItsChallengeIsSent(t *testing.T) {
	asker, peer := sampler(keeper(1, 1)), sampler(keeper(2, 2))
	var shown, harvest []wire.Tag
	for meeting := range 6 {
		got := asker.ask(Request{Kind: wire.Challenge, To: peer.host, Tries: Insist})
		challenge := asker.take()[0]
		answer := peer.receive(challenge)[0]
		if p := parse(t, challenge); p.Short {
			shown = append(shown, wire.Tag(p.Ticket))
		} else {
			shown = append(shown, wire.Tag(p.Nonce))
		}
		if meeting == 0 || meeting%2 == 1 {
			if asker.receive(answer); got.reply == nil {
				t.Fatalf("meeting %d has failed", meeting)
			}
		}
		for _, link := range shown {
			for number := range byte(seal.Links + 2) {
				link[0] = number
				for _, l := range peer.receive(altered(t, challenge, func(p *wire.Packet) { p.Short, p.Room, p.Ticket = true, 100, wire.Ticket(link) })) {
					harvest = append(harvest, parse(t, l).Tag)
				}
			}
		}
	}

	got := asker.challenge(peer)
	answer := peer.receive(asker.take()[0])[0]
	for _, link := range harvest {
		for _, link[0] = range []byte{link[0], parse(t, answer).Tag[0]} {
			asker.receive(altered(t, answer, func(p *wire.Packet) { p.Tag = link }))
		}
	}
	if got.calls > 0 || int(asker.Counters.BadSignatures) != 2*len(harvest) {
		t.Fatalf("of %d links one has counted: %+v", len(harvest), got.reply)
	}
	if asker.receive(answer); got.reply == nil || got.reply.Peer.Key != peer.Signer.Key() {
		t.Errorf("the peer's own has not: %+v", got.reply)
	}
}

// The node has moved, and whoever has its old address sees each challenge.
func TestNobodyElseAnswersWithALink(t *testing.T) {
	for name, answer := range map[string]func(challenge letter) letter{
		"a relay": func(challenge letter) letter {
			moved := keeper(3, 2)
			challenge = altered(t, challenge, func(p *wire.Packet) { p.Host = moved.host })
			challenge.to = moved.host
			return moved.receive(challenge)[0]
		},
		"another ID": func(challenge letter) letter { return keeper(2, 3).receive(challenge)[0] },
		"a tag": func(challenge letter) letter {
			return keeper(2, 2).receive(altered(t, challenge, func(p *wire.Packet) { p.Flags &^= wire.Chained }))[0]
		},
		"the challenger's link": func(challenge letter) letter {
			return altered(t, keeper(2, 2).receive(challenge)[0], func(p *wire.Packet) { p.Tag = wire.Tag(parse(t, challenge).Ticket) })
		},
		"a node that has stopped serving": func(challenge letter) letter {
			stopped := keeper(2, 2)
			stopped.flags |= wire.NotServing
			return altered(t, stopped.receive(challenge)[0], func(p *wire.Packet) { p.Flags &^= wire.NotServing })
		},
	} {
		asker, peer := haveChain(t)
		got := asker.challenge(peer)
		forged := answer(asker.take()[0])
		forged.from = peer.host
		if asker.receive(forged); formOf(t, forged) != "t" || got.calls > 0 || asker.Counters.BadSignatures != 1 {
			t.Errorf("%s: got %+v", name, got.reply)
		}
	}
}

// The attacker wants its own chain taken for the peer's: in the path of a true signature, or ahead of the true Answer.
func TestAnAnchorCountsOnlyUnderThePeersSignature(t *testing.T) {
	asker, peer, impostor := sampler(keeper(1, 1)), keeper(2, 2), keeper(2, 3)
	got := asker.challenge(peer)
	challenge := asker.take()[0]
	answer, own := peer.receive(challenge)[0], parse(t, impostor.receive(challenge)[0])
	forged := altered(t, answer, func(p *wire.Packet) { p.Path = own.Path })
	asker.receive(forged)
	// A neighbour's leaf is signed too, and that neighbour has chosen it.
	plain := altered(t, challenge, func(p *wire.Packet) { p.Flags &^= wire.Chained })
	asker.receive(altered(t, peer.receive(plain, altered(t, plain, func(p *wire.Packet) { p.Nonce[1]++ }))[0], func(p *wire.Packet) { p.Anchored = true }))
	if asker.receive(answer, forged); got.reply == nil || asker.Counters.BadSignatures != 2 {
		t.Fatalf("got %+v", got.reply)
	}
	later := asker.challenge(peer)
	if asker.receive(impostor.receive(asker.take()...)...); later.calls > 0 || meet(t, asker, peer, 1) != "t" {
		t.Errorf("got %+v", later.reply)
	}
}

func TestChallengesWithAndWithoutChainsAreAnsweredInAnyOrder(t *testing.T) {
	const callers = 7
	for _, serviceKey := range []int{0, 16, 32, 48, 64} {
		for chained := range 1 << callers {
			peer := keeper(2, 2)
			peer.ServiceKey = make([]byte, serviceKey)
			var askers []*end
			var challenges []letter
			for i := range callers {
				asker := sampler(keeper(uint32(10+i), 1))
				if chained>>i&1 == 0 {
					asker.keys.ring = nil
				}
				asker.challenge(peer)
				askers, challenges = append(askers, asker), append(challenges, asker.take()...)
			}
			answers := peer.receive(challenges...)
			for i, asker := range askers {
				asker.receive(answers...)
				if want := chained>>i&1 == 1 && serviceKey < 64; len(asker.requests.open) > 0 || want && meet(t, asker, peer, 1) != "t" {
					t.Fatalf("caller %d of %b, beside a service key of %d bytes", i, chained, serviceKey)
				}
			}
		}
	}
}

// A voter of release 0.8 sets the flag 0x01, and a later release may set any.
func TestNoFlagOfASignedAnswerIsTakenForAnAnchor(t *testing.T) {
	for flags := range 256 {
		asker, peer, stranger := sampler(keeper(1, 1)), former(2, 2), newEnd(3)
		peer.flags = wire.Flags(flags)
		got := asker.challenge(peer)
		stranger.challenge(peer)
		answers := peer.receive(append(asker.take(), stranger.take()...)...)
		if asker.receive(answers...); len(parse(t, answers[0]).Path) == 0 || got.reply == nil || meet(t, asker, peer, 1) != "s" {
			t.Fatalf("with the flags %#x: %+v", flags, got.reply)
		}
	}
}

func TestAFloodStartsFewChainsAndSpoilsNone(t *testing.T) {
	asker, peer := haveChain(t)
	stranger := sampler(keeper(3, 3))
	stranger.challenge(peer)
	challenge, started := stranger.take()[0], 0
	const steps = 60
	for range steps {
		peer.pass(step)
		for range 100 {
			peer.read(challenge)
		}
		for _, answer := range peer.receive() {
			started += strings.Count(formOf(t, answer), "a")
		}
	}
	if most := chainBurst + chainRate*steps/4; started > most || started < most-chainRate || meet(t, asker, peer, 2) != "tt" {
		t.Errorf("%d chains, of at most %d", started, most)
	}
}
