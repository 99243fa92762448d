package exchange

import (
	"testing"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/tessellate/peersample/internal/node/protocol/keyring"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/seal"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// keeper returns a voter at the nth address, with the key of a seed. It remembers the first three addresses.
func keeper(n uint32, seed byte) *end {
	cfg := configNumber(uint32(seed))
	cfg.KeySeed, cfg.ServicePort, cfg.ServiceKey = [32]byte{seed}, 9651, make([]byte, 32)
	e := newEndWith(n, cfg)
	e.flags, e.memory = wire.Seals, memory.New(100, e.Random)
	for i := range uint32(3) {
		e.memory.Hear(e.Rules.Of(hostNumber(1+i)), hostNumber(1+i))
	}
	e.KeepKeys(keyring.New(e.memory, e.Random))
	e.SetVotes(true)
	return e
}

func sampler(e *end) *end {
	e.SetVotes(false)
	return e
}

// former returns an end that neither reads short challenges nor takes up offers.
func former(n uint32, seed byte) *end {
	e := keeper(n, seed)
	e.keys.ring = nil
	return e
}

func haveMet(t *testing.T) (asker, peer *end) {
	asker, peer = keeper(1, 1), keeper(2, 2)
	meet(t, asker, peer, 1)
	return asker, peer
}

// formOf returns s for a signature, a for one with an anchor, b for a box and t for a tag or a link.
func formOf(t *testing.T, answer letter) string {
	p := parse(t, answer)
	if _, boxed := p.Box(); boxed {
		return "b"
	} else if p.Short {
		return "t"
	} else if _, anchored := p.Anchor(); anchored {
		return "a"
	}
	return "s"
}

// meet runs so many handshakes, and returns the forms of all their Answers, with a dot for each challenge that got none.
func meet(t *testing.T, asker, peer *end, times int) (forms string) {
	t.Helper()
	for range times {
		got := asker.ask(Request{Kind: wire.Challenge, To: peer.host, Tries: Insist})
		for flying := asker.take(); got.calls == 0; {
			for _, challenge := range flying {
				answers := peer.receive(challenge)
				if len(answers) == 0 {
					forms += "."
				} else if forms += formOf(t, answers[0]); len(answers[0].bytes) > len(challenge.bytes) {
					t.Fatalf("%d bytes drew %d", len(challenge.bytes), len(answers[0].bytes))
				}
				flying = asker.receive(answers...)
			}
			if got.calls == 0 && len(flying) == 0 {
				asker.pass(step)
				flying = asker.take()
			}
		}
		if r := got.reply; r == nil || r.Peer.Key != peer.Signer.Key() || r.Peer.ServicePort != 9651 || r.Peer.ServiceKey != string(peer.ServiceKey) || r.Observed != asker.host {
			t.Fatalf("after %q: %+v", forms, r)
		} else if r.Peer.Session != nil && !votesIn(peer, *r.Peer.Session) {
			t.Fatalf("after %q the key for votes is wrong", forms)
		}
	}
	return forms
}

func votesIn(peer *end, session seal.Session) bool {
	query := &wire.PollPacket{Kind: session.Kind(), Ticket: session.Ticket}
	vote, _ := peer.NewSealer().Seal(query, 0, nil)
	_, opens := seal.NewCaller(peer.network).Open(session, query, &vote)
	return opens
}

func TestAKeptKeyServesUntilEitherEndChanges(t *testing.T) {
	for name, c := range map[string]struct {
		change func(asker, peer *end) *end
		want   string
	}{
		"nothing":               {func(_, peer *end) *end { return peer }, "ttt"},
		"a restart":             {func(_, _ *end) *end { return sampler(keeper(2, 2)) }, "ttt"},
		"an end of voting":      {func(asker, peer *end) *end { sampler(asker); return peer }, "ttt"},
		"a new ID":              {func(_, _ *end) *end { return keeper(2, 3) }, "tbbb"},
		"an earlier release":    {func(_, _ *end) *end { return former(2, 2) }, ".sss"},
		"a longer service key":  {func(_, peer *end) *end { peer.ServiceKey = make([]byte, 33); return peer }, ".btt"},
		"a shorter service key": {func(_, peer *end) *end { peer.ServiceKey = []byte("new"); return peer }, "ttt"},
		"nearly a day":          {func(asker, peer *end) *end { asker.pass(keyring.KeyTime - time.Minute); return peer }, "ttt"},
		"a day":                 {func(asker, peer *end) *end { asker.Begin(24*time.Hour, outbox{asker}); return peer }, "btt"},
		"a freeze":              {func(asker, peer *end) *end { asker.ForgetKeys(); return peer }, "btt"},
		"leaving the memory": {func(asker, peer *end) *end {
			asker.memory.Forget(asker.Rules.Of(peer.host), peer.host, false)
			return peer
		}, "bbb"},
	} {
		asker, peer := keeper(1, 1), keeper(2, 2)
		if first, then := meet(t, asker, peer, 3), meet(t, asker, c.change(asker, peer), 3); first != "btt" || then != c.want {
			t.Errorf("%s: %s, and then %s", name, first, then)
		}
	}
}

func TestOnlyVotersAgreeKeysAndOthersStartChains(t *testing.T) {
	for name, c := range map[string]struct {
		asker, peer *end
		want        string
	}{
		"samplers":                       {sampler(keeper(1, 1)), sampler(keeper(2, 2)), "at"},
		"a sampler, and a voter":         {sampler(keeper(1, 1)), keeper(2, 2), "at"},
		"a voter, and a sampler":         {keeper(1, 1), sampler(keeper(2, 2)), "ss"},
		"voters":                         {keeper(1, 1), keeper(2, 2), "bt"},
		"a sampler, and an unknown host": {sampler(keeper(1, 1)), keeper(9, 2), "ss"},
		"a voter, and an unknown host":   {keeper(1, 1), keeper(9, 2), "bb"},
	} {
		if forms := meet(t, c.asker, c.peer, 2); forms != c.want {
			t.Errorf("%s: %s", name, forms)
		}
	}
}

func TestAHostThatChangesItsIDCostsNoMoreThanWithoutKeysForADay(t *testing.T) {
	for want, asker := range map[string]*end{"atasss" + "at": sampler(keeper(1, 1)), "btbbbb" + "bt": keeper(1, 1)} {
		forms := ""
		for seed := range byte(5) {
			forms += meet(t, asker, keeper(2, 10+seed), 1)
		}
		asker.Begin(24*time.Hour, outbox{asker})
		if forms += meet(t, asker, keeper(2, 2), 2); forms != want {
			t.Errorf("got %s, want %s", forms, want)
		}
	}
}

func TestAnAlteredOrOldProofNeverCountsAndCostsOnlyARepeat(t *testing.T) {
	for _, form := range []string{"b", "t"} {
		var old *wire.Packet
		for name, change := range map[string]func(*wire.Packet){
			"salt or tag":  func(p *wire.Packet) { p.Signature[0]++; p.Tag[0]++ },
			"box or tag":   func(p *wire.Packet) { p.Signature[20]++; p.Tag[15]++ },
			"key":          func(p *wire.Packet) { p.Key = configNumber(3).Signer.Key(); p.Tag = wire.Tag{} },
			"flags":        func(p *wire.Packet) { p.Flags ^= wire.NotServing },
			"service port": func(p *wire.Packet) { p.ServicePort++ },
			"service key":  func(p *wire.Packet) { p.ServiceKey = []byte("other") },
			"challenge":    func(p *wire.Packet) { p.Signature, p.Tag = old.Signature, old.Tag },
			"form":         func(p *wire.Packet) { p.Short = !p.Short },
		} {
			asker, peer := keeper(1, 1), keeper(2, 2)
			if form == "t" {
				meet(t, asker, peer, 1)
			}
			asker.ask(Request{Kind: wire.Challenge, To: peer.host, Tries: Once})
			old = parse(t, peer.receive(asker.take()...)[0])

			got := asker.challenge(peer)
			answer := peer.receive(asker.take()...)[0]
			repeats := asker.receive(altered(t, answer, change))
			if formOf(t, answer) != form || got.calls > 0 {
				t.Errorf("form %s with another %s ended the request", form, name)
			}
			asker.pass(2 * time.Second)
			if asker.receive(peer.receive(append(repeats, asker.take()...)...)...); got.reply == nil {
				t.Errorf("form %s: after another %s the peer was not verified", form, name)
			}
		}
	}
}

// The node has moved, and whoever has its old address knows the ticket and the share, as every peer does.
func TestNobodyElseAnswersUnderAKeptKey(t *testing.T) {
	for name, answer := range map[string]func(challenge letter, share wire.Share) letter{
		"a relay": func(challenge letter, _ wire.Share) letter {
			moved := keeper(3, 2)
			challenge = altered(t, challenge, func(p *wire.Packet) { p.Host = moved.host })
			challenge.to = moved.host
			return moved.receive(challenge)[0]
		},
		"another ID": func(challenge letter, _ wire.Share) letter { return keeper(2, 3).receive(challenge)[0] },
		"a secret of its own from the peer": func(challenge letter, _ wire.Share) letter {
			thief, peer := keeper(3, 3), keeper(2, 2)
			meet(t, thief, peer, 1)
			own, _ := thief.keys.ring.Take(0, thief.Rules.Of(peer.host), peer.host)
			return peer.receive(altered(t, challenge, func(p *wire.Packet) { p.Ticket = own.Ticket }))[0]
		},
		"the box for the same share": func(challenge letter, share wire.Share) letter {
			boxed := keeper(2, 2).receive(altered(t, challenge, func(p *wire.Packet) { p.Short, p.Share = false, share }))[0]
			return altered(t, boxed, func(p *wire.Packet) { p.Short, p.Tag = true, wire.Tag(p.Signature[9:]) })
		},
	} {
		asker, peer := haveMet(t)
		got := asker.challenge(peer)
		forged := answer(asker.take()[0], asker.keys.ring.Share(0).Public)
		forged.from = peer.host
		if asker.receive(forged); formOf(t, forged) != "t" || got.calls > 0 || asker.Counters.BadSignatures != 1 {
			t.Errorf("%s: got %+v", name, got.reply)
		}
	}
}

// The short nonce is all that a short Challenge shows, and its zeros are easy to guess.
func TestEachFormOfAnswerNeedsItsOwnFormOfTheNonce(t *testing.T) {
	asker, peer := haveMet(t)
	got := asker.challenge(peer)
	asker.receive(keeper(2, 3).receive(altered(t, asker.take()[0], func(p *wire.Packet) { p.Short = false }))...)

	stranger := keeper(3, 3)
	keyless := stranger.challenge(peer)
	stranger.receive(peer.receive(altered(t, stranger.take()[0], func(p *wire.Packet) { p.Short, p.Room = true, 100 }))...)
	if got.calls+keyless.calls > 0 || asker.Counters.Unrequested != 1 || stranger.Counters.Unrequested != 1 {
		t.Errorf("got %+v and %+v", got.reply, keyless.reply)
	}
}

func TestAnOfferProvesOnlyTheIDThatTookItUp(t *testing.T) {
	honest := configNumber(2).Signer.Key()
	offerOf := func(challenge letter, answer *wire.Packet) *wire.PollPacket {
		return &wire.PollPacket{Kind: wire.OfferQuery, Nonce: answer.Nonce, Target: challenge.to, Share: parse(t, challenge).Share, Data: wire.NewNetwork("test").AppendTranscript(nil, answer, challenge.to)}
	}
	for name, forge := range map[string]func(challenge letter) letter{
		"another's ID": func(challenge letter) letter {
			return altered(t, keeper(2, 3).receive(challenge)[0], func(p *wire.Packet) { p.Key = honest })
		},
		"the ID's negative": func(challenge letter) letter {
			return altered(t, keeper(2, 2).receive(challenge)[0], func(p *wire.Packet) { p.Key[31] ^= 0x80 })
		},
		"an ID of low order": func(challenge letter) letter {
			return altered(t, keeper(2, 2).receive(challenge)[0], func(p *wire.Packet) {
				// Were it not refused, the session would be zeros.
				p.Key = sign.Key{1}
				cipher, _ := chacha20poly1305.NewX(make([]byte, 32))
				p.SetBox(&wire.PollPacket{Data: cipher.Seal(nil, append(p.Nonce[:], make([]byte, 8)...), make([]byte, 17), wire.AppendSealedQuery(nil, offerOf(challenge, p)))})
			})
		},
		"a relay": func(challenge letter) letter {
			elsewhere := keeper(3, 2)
			challenge = altered(t, challenge, func(p *wire.Packet) { p.Host = elsewhere.host })
			challenge.to = elsewhere.host
			return elsewhere.receive(challenge)[0]
		},
		"the peer's vote": func(challenge letter) letter {
			peer := keeper(2, 2)
			return altered(t, peer.receive(challenge)[0], func(p *wire.Packet) {
				query := offerOf(challenge, p)
				query.Kind, query.Ticket = wire.KeptQuery, seal.TicketOf(query.Share)
				vote, _ := peer.NewSealer().Seal(query, 0, make([]byte, 16))
				p.SetBox(&vote)
			})
		},
	} {
		asker, peer := keeper(1, 1), keeper(2, 2)
		got := asker.challenge(peer)
		forged := forge(asker.take()[0])
		forged.from = peer.host
		if asker.receive(forged); formOf(t, forged) != "b" || got.calls > 0 {
			t.Errorf("%s: got %+v", name, got.reply)
		}
		asker.pass(2 * time.Second)
		if asker.receive(peer.receive(asker.take()...)...); got.reply == nil || got.reply.Peer.Key != honest || got.reply.Peer.Session != nil {
			t.Errorf("after %s the peer was not verified by a signature: %+v", name, got.reply)
		}
	}
}

func TestAFloodOfSharesGetsFewAgreementsAndSpoilsNoKey(t *testing.T) {
	for _, c := range []struct {
		votes             bool
		offers, low, high int
	}{
		{false, 4, 0, 0}, {false, 32, 0, 0}, {false, 300, 0, 0},
		{true, 100, 100, 100}, {true, 120, 70, 100}, {true, 300, 0, 0},
	} {
		asker, peer := haveMet(t)
		peer.SetVotes(c.votes)
		stranger := keeper(3, 3)
		stranger.challenge(peer)
		share, agreed := stranger.take()[0], 0
		const warmUp, seconds = 8, 4
		for i := range (warmUp + seconds) * 4 {
			peer.pass(step)
			for range c.offers / 4 {
				if formOf(t, peer.receive(share)[0]) == "b" && i >= warmUp*4 {
					agreed++
				}
			}
		}
		if forms := meet(t, asker, peer, 2); agreed < c.low*seconds || agreed > c.high*seconds || forms != "tt" {
			t.Errorf("%+v: %d agreements in %d s, and then %s", c, agreed, seconds, forms)
		}
	}
}

func TestABusyNodeGetsAShortChallengeAgainWithItsCookie(t *testing.T) {
	asker, peer := haveMet(t)
	for peer.challenges.AdmitAnyone(peer.Now()) {
		continue
	}
	got := asker.challenge(peer)
	challenge := asker.take()[0]
	cookie := peer.receive(challenge)[0]
	answer := peer.receive(asker.receive(cookie)...)[0]
	if asker.receive(answer); len(cookie.bytes) > len(challenge.bytes) || formOf(t, answer) != "t" || got.reply == nil {
		t.Errorf("%d bytes drew %d, and then %+v", len(challenge.bytes), len(cookie.bytes), got.reply)
	}
}

func TestAHostThatReadsNoShortChallengeIsMissedOnceAtMost(t *testing.T) {
	for _, ask := range []Request{{Tries: Once}, {Tries: Once, Unchecked: true}, {Unchecked: true}} {
		asker, peer := haveMet(t)
		ask.Kind, ask.To, peer = wire.Challenge, peer.host, former(2, 2)
		for first := asker.ask(ask); first.calls == 0; asker.pass(step) {
			asker.receive(peer.receive(asker.take()...)...)
		}
		if forms := meet(t, asker, peer, 1); forms != "s" {
			t.Errorf("after %+v: %s", ask, forms)
		}
	}
}

func TestALateShortAnswerCountsAndKeepsItsKey(t *testing.T) {
	asker, peer := haveMet(t)
	got := asker.ask(Request{Kind: wire.Challenge, To: peer.host, Tries: Insist})
	asker.pass(3 * time.Second)
	if asker.receive(sampler(peer).receive(asker.take()...)...); got.reply == nil || meet(t, asker, peer, 1) != "t" {
		t.Errorf("got %+v", got.reply)
	}
}

func TestAnUncheckedChallengeTakesAnyAnswerAndTrustsNothingInIt(t *testing.T) {
	for _, met := range []int{0, 1} {
		asker, peer := keeper(1, 1), keeper(2, 2)
		meet(t, asker, peer, met)
		got := asker.ask(Request{Kind: wire.Challenge, To: peer.host, Unchecked: true})
		answer := keeper(2, 3).receive(asker.take()...)[0]
		asker.receive(altered(t, answer, func(p *wire.Packet) { p.Nonce[0]++ }))
		if got.calls > 0 {
			t.Error("it needs no nonce")
		}
		asker.receive(altered(t, answer, func(p *wire.Packet) { p.Signature[0]++ }))
		forms := formOf(t, answer) + meet(t, asker, peer, 1)
		if r := got.reply; r == nil || r.Peer.Key != (sign.Key{}) || r.Peer.Session != nil || forms != []string{"sb", "tt"}[met] {
			t.Errorf("forms %s, and %+v", forms, r)
		}
	}
}

func BenchmarkHandshake(b *testing.B) {
	for name, asker := range map[string]*end{"signed": former(1, 1), "boxed": keeper(1, 1), "short": keeper(1, 1), "chained": sampler(keeper(1, 1))} {
		b.Run(name, func(b *testing.B) {
			peer := keeper(2, 2)
			if name == "boxed" {
				peer = keeper(9, 2)
			}
			b.ReportAllocs()
			for b.Loop() {
				peer.Begin(peer.Now()+step, outbox{peer})
				got := asker.challenge(peer)
				if asker.receive(peer.receive(asker.take()...)...); got.reply == nil {
					b.Fatal("no Answer")
				}
			}
		})
	}
}
