package exchange

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/protocol/wire"
)

// signedBy returns a letter with its Answer changed, and signed again.
func signedBy(t *testing.T, signer *end, l letter, change func(*wire.Packet)) letter {
	return altered(t, l, func(p *wire.Packet) {
		change(p)
		p.Key, p.Signature = signer.Signer.Key(), signer.Signer.Sign(signer.network.AppendTranscript(nil, p, l.from))
	})
}

// asBatcher returns the replies of a peer that knows no token, and shares its signatures.
func asBatcher(t *testing.T, peer *end, requests []letter) []letter {
	replies := peer.receive(requests...)
	for i, l := range replies {
		if wire.KindOf(l.bytes) == wire.Answer {
			replies[i] = signedBy(t, peer, l, func(p *wire.Packet) { p.Brief, p.Path = false, make([]byte, 16*(len(requests)%3)) })
		}
	}
	return replies
}

func TestWhoeverLearnsANonceCanSetNothing(t *testing.T) {
	const runs = 400
	verified := 0
	for seed := range uint64(runs) {
		random := rand.New(rand.NewPCG(seed, 0))
		asker, peer, thief := newEnd(1), newEnd(2), newEnd(3)
		lossy := seed%2 == 1
		got := asker.ask(Request{Kind: wire.Challenge, To: peer.host, Tries: Insist})
		for got.calls == 0 {
			var mail []letter
			for _, l := range asBatcher(t, peer, asker.take()) {
				if !lossy || random.IntN(4) > 0 {
					mail = append(mail, l)
				}
				if wire.KindOf(l.bytes) != wire.Answer {
					continue
				}
				guess := func(p *wire.Packet) { p.Cookie, p.Host = random.Uint64N(2)*random.Uint64(), thief.host }
				forged := []letter{
					signedBy(t, thief, l, guess),
					signedBy(t, thief, l, func(p *wire.Packet) { guess(p); p.Flags, p.Path = wire.NotServing, p.Nonce[:] }),
					signedBy(t, thief, l, func(p *wire.Packet) { guess(p); p.Brief, p.Token = true, p.Nonce }),
					altered(t, l, guess), // the peer's own signature, which the thief's Answer has too
					altered(t, l, func(p *wire.Packet) { guess(p); p.Kind = wire.Cookie }),
				}
				random.Shuffle(len(forged), func(i, j int) { forged[i], forged[j] = forged[j], forged[i] })
				mail = slices.Concat(forged[:1+random.IntN(4)], mail, forged[4:])
			}
			for _, l := range mail {
				asker.read(l)
			}
			asker.pass(step)
		}
		r := got.reply
		if r == nil && !lossy {
			t.Fatalf("seed %d: forgeries shut the peer out", seed)
		}
		if r == nil {
			continue
		}
		verified++
		if r.Peer.Key != peer.Signer.Key() || r.Flags != 0 || r.Observed != asker.host || !peer.Proves(r.Cookie, asker.host) {
			t.Fatalf("seed %d: took %+v", seed, r)
		}
	}
	if verified < runs*9/10 {
		t.Errorf("the peer was verified in %d of %d runs", verified, runs)
	}
}

// converse runs a challenge of a peer that knows no token, over a link with a round trip.
func converse(t *testing.T, asker, peer *end, roundTrip time.Duration) *outcome {
	return converseInOrder(t, asker, peer, roundTrip, func([]letter) {})
}

// converseInOrder lets the peer reorder the replies of one step.
func converseInOrder(t *testing.T, asker, peer *end, roundTrip time.Duration, reorder func([]letter)) *outcome {
	var mail []letter
	got := asker.ask(Request{Kind: wire.Challenge, To: peer.host, Tries: Insist})
	for got.calls == 0 {
		peer.Begin(asker.Now(), outbox{peer})
		replies := asBatcher(t, peer, asker.take())
		reorder(replies)
		mail = append(mail, replies...)
		asker.Begin(asker.Now()+step, outbox{asker})
		for ; len(mail) > 0 && mail[0].at+roundTrip <= asker.Now(); mail = mail[1:] {
			asker.read(mail[0])
		}
		asker.Advance(true)
	}
	asker.take()
	return got
}

func TestAPeerWithoutTokensIsVerifiedOverASlowLink(t *testing.T) {
	for _, roundTrip := range []time.Duration{step, time.Second, 1750 * time.Millisecond} {
		if got := converse(t, newEnd(1), newEnd(2), roundTrip); got.reply == nil || got.reply.Took != 2*roundTrip {
			t.Errorf("over %v: %+v", roundTrip, got.reply)
		}
	}
	// Two round trips of 2.25 s are too long, so the Ping must leave before the Answer has come.
	asker, peer := newEnd(1), newEnd(2)
	converse(t, asker, peer, 2250*time.Millisecond)
	if got := converse(t, asker, peer, 2250*time.Millisecond); got.reply == nil {
		t.Error("the second challenge failed too")
	}
}

// The fifth release replies to a Ping at once, and signs at the end of its step.
func TestASlowLinkKeepsVerifyingPeersWhoseCookieComesFirst(t *testing.T) {
	for _, roundTrip := range []time.Duration{2250 * time.Millisecond, 3 * time.Second} {
		asker, peer := newEnd(1), newEnd(2)
		converse(t, asker, peer, roundTrip)
		for began := asker.Now(); asker.Now()-began < 80*time.Second; {
			if got := converseInOrder(t, asker, peer, roundTrip, slices.Reverse); got.reply == nil {
				t.Errorf("over %v a challenge failed after %v", roundTrip, asker.Now()-began)
			}
		}
	}
}

// A mark can be wiped once in these 20 draws, which costs one of them.
func TestAVeryFarPeerWithoutTokensIsVerifiedThoughItIsSeldomDrawn(t *testing.T) {
	for _, roundTrip := range []time.Duration{2 * time.Second, 2500 * time.Millisecond, 3 * time.Second} {
		for _, between := range []time.Duration{20 * time.Second, 15 * time.Minute, time.Hour} {
			asker, peer, failed := newEnd(1), newEnd(2), 0
			converse(t, asker, peer, roundTrip)
			for range 20 {
				asker.pass(between)
				if converse(t, asker, peer, roundTrip).reply == nil {
					failed++
				}
			}
			if failed > 1 {
				t.Errorf("over %v, and %v apart, %d of 20 challenges failed", roundTrip, between, failed)
			}
		}
	}
}

func TestOnlyTheFarPeerGoesOnGettingAPingWithItsChallenge(t *testing.T) {
	asker, far := newEnd(1), newEnd(2)
	converse(t, asker, far, 2250*time.Millisecond)
	sends := func(to *end) int {
		asker.take()
		asker.ask(Request{Kind: wire.Challenge, To: to.host})
		return len(asker.take())
	}
	if toFar, toOther := sends(far), sends(newEnd(3)); toFar != 2 || toOther != 1 {
		t.Errorf("the far peer gets %d packets, and another %d", toFar, toOther)
	}
	if asker.pass(farTime); sends(far) != 1 {
		t.Error("the far peer is marked for ever")
	}
}

func TestACookieThatIsRenewedMidwayCostsOnlyTime(t *testing.T) {
	for before := step; before <= time.Second; before += step {
		asker := newEnd(1)
		asker.pass(cookiePeriod - before)
		if got := converse(t, asker, newEnd(2), 2*step); got.reply == nil {
			t.Errorf("a challenge %v before the renewal failed", before)
		}
	}
}
