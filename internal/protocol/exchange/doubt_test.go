package exchange

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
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
	var mail []letter
	got := asker.ask(Request{Kind: wire.Challenge, To: peer.host, Tries: Insist})
	for got.calls == 0 {
		peer.Begin(asker.Now(), outbox{peer})
		mail = append(mail, asBatcher(t, peer, asker.take())...)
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

// Two round trips of 2.25 s are too long, so the Ping would have to leave before the Answer has come.
func TestAPeerWithoutTokensIsNotVerifiedOverAVerySlowLink(t *testing.T) {
	asker, peer := newEnd(1), newEnd(2)
	converse(t, asker, peer, 2250*time.Millisecond)
	got := converse(t, asker, peer, 2250*time.Millisecond)
	knownbug.Shows(t, "k71-old-far-peers", got.reply == nil, "the second challenge gives %+v", got.reply)
}
