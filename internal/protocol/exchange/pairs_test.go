package exchange

import (
	"testing"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/tessellate/peersample/internal/protocol/seal"
	"github.com/tessellate/peersample/internal/protocol/sign"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// signedBefore is how many of the handshakes that follow each other at once are signed.
const signedBefore = 1

// smallEnd returns an end in a small network, at the nth address and with the key of a seed.
func smallEnd(n uint32, seed byte) *end {
	cfg := configNumber(uint32(seed))
	cfg.KeySeed, cfg.ServicePort, cfg.ServiceKey = [32]byte{seed}, 9651, make([]byte, wire.MaxServiceKey)
	e := newEndWith(n, cfg)
	e.flags = wire.Seals
	e.SetPrefixes(100)
	return e
}

func isBoxed(t *testing.T, answer letter) bool {
	_, boxed := parse(t, answer).Box(wire.TicketQuery)
	return boxed
}

// meet runs so many handshakes, and returns s for each that was signed and b for each that was boxed.
func meet(t *testing.T, asker, peer *end, times int) (forms string) {
	t.Helper()
	for range times {
		got := asker.challenge(peer)
		answer := peer.receive(asker.take()...)[0]
		if asker.receive(answer); got.reply == nil || got.reply.Peer.Key != peer.Signer.Key() || got.reply.Peer.ServicePort != 9651 {
			t.Fatalf("after %q: %+v", forms, got.reply)
		}
		forms += map[bool]string{false: "s", true: "b"}[isBoxed(t, answer)]
	}
	return forms
}

func TestAPeerThatIsMetAgainSealsUntilEitherEndChanges(t *testing.T) {
	for name, c := range map[string]struct {
		change func(asker, peer *end) *end
		want   string
	}{
		"nothing":                      {func(_, peer *end) *end { return peer }, "bbbb"},
		"a restart":                    {func(_, _ *end) *end { return smallEnd(2, 2) }, "bbbb"},
		"a new key":                    {func(_, _ *end) *end { return smallEnd(2, 3) }, "sbbb"},
		"time":                         {func(asker, peer *end) *end { asker.pass(pairTime); asker.SetPrefixes(100); return peer }, "sbbb"},
		"growth, as the asker sees it": {func(asker, peer *end) *end { asker.SetPrefixes(fewPrefixes + 1); return peer }, "ssss"},
		"growth, as the peer sees it":  {func(_, peer *end) *end { peer.SetPrefixes(fewPrefixes + 1); return peer }, "ssss"},
	} {
		asker, peer := smallEnd(1, 1), smallEnd(2, 2)
		if first, then := meet(t, asker, peer, 4), meet(t, asker, c.change(asker, peer), 4); first != "sbbb" || then != c.want {
			t.Errorf("%s: %s, and then %s", name, first, then)
		}
	}
}

func TestAnAlteredOrOldBoxNeverCountsAndCostsOnlyARepeat(t *testing.T) {
	for _, before := range []int{signedBefore, signedBefore + 2} {
		var old letter
		for name, change := range map[string]func(*wire.Packet){
			"salt":         func(p *wire.Packet) { p.Signature[0]++ },
			"box":          func(p *wire.Packet) { p.Signature[20]++ },
			"key":          func(p *wire.Packet) { p.Key = configNumber(3).Signer.Key() },
			"key's sign":   func(p *wire.Packet) { p.Key[31] ^= 0x80 },
			"flags":        func(p *wire.Packet) { p.Flags ^= wire.Seals },
			"service port": func(p *wire.Packet) { p.ServicePort++ },
			"service key":  func(p *wire.Packet) { p.ServiceKey = []byte("other") },
			"challenge":    func(p *wire.Packet) { p.Signature = parse(t, old).Signature },
		} {
			asker, peer := smallEnd(1, 1), smallEnd(2, 2)
			meet(t, asker, peer, before-1)
			asker.challenge(peer)
			old = peer.receive(asker.take()...)[0]
			asker.receive(old)

			got := asker.challenge(peer)
			answer := peer.receive(asker.take()...)[0]
			if asker.receive(altered(t, answer, change)); !isBoxed(t, answer) || got.calls > 0 {
				t.Errorf("meeting %d: a box with another %s ended the request", before+1, name)
			}
			asker.pass(2 * time.Second)
			if asker.receive(peer.receive(asker.take()...)...); got.reply == nil {
				t.Errorf("meeting %d: after another %s the peer was not verified", before+1, name)
			}
		}
	}
}

// The node has moved, and whoever has its old address relays to the new one, or has a session of its own with it.
func TestNobodyElseAnswersUnderARememberedKey(t *testing.T) {
	for _, before := range []int{signedBefore, signedBefore + 1} {
		for name, answer := range map[string]func(challenge letter) letter{
			"a relay": func(challenge letter) letter {
				moved := smallEnd(3, 2)
				challenge = altered(t, challenge, func(p *wire.Packet) { p.Host = moved.host })
				challenge.to = moved.host
				return moved.receive(challenge)[0]
			},
			"another key": func(challenge letter) letter {
				other := smallEnd(2, 3)
				id := other.Signer.Key()
				challenge = altered(t, challenge, func(p *wire.Packet) { p.Offer = append(append([]byte{p.Offer[0]}, id[:]...), p.Offer[1+len(id):]...) })
				return altered(t, other.receive(challenge)[0], func(p *wire.Packet) { p.Key = configNumber(2).Signer.Key() })
			},
			"the peer's vote": func(challenge letter) letter {
				peer := smallEnd(2, 2)
				query, _ := parse(t, challenge).OfferTo(peer.Signer.Key())
				query.ForAnswer = false
				return altered(t, peer.receive(challenge)[0], func(p *wire.Packet) {
					query.Data = peer.network.AppendTranscript(nil, p, peer.host)
					vote, _ := seal.NewResponder(peer.network, peer.KeySeed).Seal(&query, 0, nil)
					p.SetBox(&vote)
				})
			},
		} {
			asker, peer := smallEnd(1, 1), smallEnd(2, 2)
			meet(t, asker, peer, before)
			got := asker.challenge(peer)
			forged := answer(asker.take()[0])
			forged.from = peer.host
			if asker.receive(forged); !isBoxed(t, forged) || got.calls > 0 || asker.Counters.BadSignatures != 1 {
				t.Errorf("meeting %d, %s: got %+v", before+1, name, got.reply)
			}
		}
	}
}

func TestAFloodOfSharesGetsFewAgreementsAndSpoilsNoTicket(t *testing.T) {
	asker, stranger, peer := smallEnd(1, 1), smallEnd(3, 3), smallEnd(2, 2)
	meet(t, asker, peer, signedBefore+1)
	meet(t, stranger, peer, signedBefore)
	stranger.challenge(peer)
	share, agreed := stranger.take()[0], 0
	const seconds, perSecond = 10, 500
	for i := range seconds * perSecond {
		if i%perSecond == 0 {
			peer.pass(time.Second)
		}
		if isBoxed(t, peer.receive(share)[0]) {
			agreed++
		}
	}
	if forms := meet(t, asker, peer, 2); agreed > 2048+8*seconds || forms != "bb" {
		t.Errorf("%d agreements, and then %s", agreed, forms)
	}
}

func TestPairsAreBoundedAndStillFollowANewKey(t *testing.T) {
	asker, peer := smallEnd(1, 1), smallEnd(2, 2)
	meet(t, asker, peer, signedBefore+1)
	for i := range uint32(2 * maxPairs) {
		host := hostNumber(9)
		host.Port = uint16(i)
		asker.pairs.keep(host, pair{})
	}
	if forms := meet(t, asker, smallEnd(2, 3), 4); len(asker.pairs.known) > maxPairs || forms != "sbbb" {
		t.Errorf("%d pairs, and %s", len(asker.pairs.known), forms)
	}
}

// voterEnd returns an end that is polling, in a large network.
func voterEnd(n uint32, seed byte) *end {
	e := smallEnd(n, seed)
	e.SetPrefixes(fewPrefixes + 1)
	e.LendSealer()
	e.NotePoll()
	return e
}

func TestVotersAgreeAtTheirFirstMeetingAndOnlyWhileTheyPoll(t *testing.T) {
	asker, peer := voterEnd(1, 1), voterEnd(2, 2)
	forms := meet(t, asker, peer, 1)
	got := asker.challenge(peer)
	asker.receive(peer.receive(asker.take()...)...)
	opener, sealer, session := asker.pairs.caller, peer.LendSealer(), *got.reply.Peer.Session
	query := &wire.PollPacket{Kind: wire.TicketQuery, Ticket: session.Ticket}
	reply, _ := sealer.Seal(query, 0, nil)
	if _, opens := opener.Open(session, query, &reply); !opens {
		t.Error("the handshake has left no key for votes")
	}
	query.ForAnswer = true
	reply, _ = sealer.Seal(query, 0, nil)
	query.ForAnswer = false
	if _, opens := opener.Open(session, query, &reply); opens {
		t.Error("an Answer's box passes as a vote")
	}

	sampler := smallEnd(3, 3)
	sampler.SetPrefixes(fewPrefixes + 1)
	forms += meet(t, asker, sampler, 1) + meet(t, sampler, peer, 1)
	asker.pass(pollingTime)
	asker.SetPrefixes(fewPrefixes + 1)
	if forms += meet(t, asker, peer, 1); forms != "bsss" || asker.pairs.share != (seal.Share{}) {
		t.Errorf("with a voter, to and from a sampler, and after the polls: %s", forms)
	}
}

func TestAnOfferToAnyoneProvesOnlyTheIDThatTookItUp(t *testing.T) {
	honest := configNumber(2).Signer.Key()
	for name, forge := range map[string]func(challenge letter) letter{
		"another's ID": func(challenge letter) letter {
			return altered(t, voterEnd(2, 3).receive(challenge)[0], func(p *wire.Packet) { p.Key = honest })
		},
		"the ID's negative": func(challenge letter) letter {
			return altered(t, voterEnd(2, 2).receive(challenge)[0], func(p *wire.Packet) { p.Key[31] ^= 0x80 })
		},
		"an ID of low order": func(challenge letter) letter {
			return altered(t, voterEnd(2, 2).receive(challenge)[0], func(p *wire.Packet) {
				// Were it not refused, the session would be zeros.
				query, _ := parse(t, challenge).OfferTo(honest)
				p.Key = sign.Key{1}
				query.Data = wire.NewNetwork("test").AppendTranscript(nil, p, challenge.to)
				cipher, _ := chacha20poly1305.NewX(make([]byte, 32))
				p.SetBox(&wire.PollPacket{Data: cipher.Seal(nil, append(query.Nonce[:], make([]byte, 8)...), make([]byte, 33), wire.AppendSealedQuery(nil, &query))})
			})
		},
		"a relay": func(challenge letter) letter {
			elsewhere := voterEnd(3, 2)
			challenge = altered(t, challenge, func(p *wire.Packet) { p.Host = elsewhere.host })
			challenge.to = elsewhere.host
			return elsewhere.receive(challenge)[0]
		},
	} {
		asker, peer := voterEnd(1, 1), voterEnd(2, 2)
		got := asker.challenge(peer)
		forged := forge(asker.take()[0])
		forged.from = peer.host
		asker.receive(forged)
		if !isBoxed(t, forged) || got.calls > 0 {
			t.Errorf("%s: got %+v", name, got.reply)
		}
		asker.pass(2 * time.Second)
		if asker.receive(peer.receive(asker.take()...)...); got.reply == nil || got.reply.Peer.Key != honest {
			t.Errorf("after %s the peer was not verified", name)
		}
	}
}

func TestAVoterSignsForAFloodOfShares(t *testing.T) {
	asker, peer := voterEnd(1, 1), voterEnd(2, 2)
	asker.challenge(peer)
	share, agreed := asker.take()[0], 0
	for range 40 {
		peer.pass(step)
		for range singlesPerSecond {
			if isBoxed(t, peer.receive(share)[0]) {
				agreed++
			}
		}
	}
	if agreed > 2*singlesPerSecond {
		t.Errorf("%d agreements in 10 s", agreed)
	}
}

func TestOnlyAHostThatIsMetAgainSoonIsOfferedAnAgreement(t *testing.T) {
	asker, peer, forms := smallEnd(1, 1), smallEnd(2, 2), ""
	for _, gap := range []time.Duration{soonTime, soonTime, soonTime / 2, soonTime, 0} {
		forms += meet(t, asker, peer, 1)
		asker.pass(gap)
	}
	if forms != "sssbb" {
		t.Errorf("got %s", forms)
	}
}
