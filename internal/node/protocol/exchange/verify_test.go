package exchange

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

func TestAnswerProvesKeyAddressAndService(t *testing.T) {
	cfg := configNumber(2)
	cfg.ServicePort, cfg.ServiceKey = 9651, []byte("validator")
	asker, peer := newEnd(1), newEndWith(2, cfg)
	asker.pass(time.Minute)
	got := asker.challenge(peer)
	asker.pass(2 * time.Second)
	retry := asker.take()[1]
	asker.receive(peer.receive(retry)...)

	// The age counts from the first try, whichever was answered.
	want := Peer{
		Host: peer.host, Prefix: asker.Rules.Of(peer.host), Challenged: time.Minute,
		Key: peer.Signer.Key(), ServicePort: 9651, ServiceKey: "validator",
	}
	if got.reply == nil || got.reply.Peer != want {
		t.Fatalf("got %+v, want %+v", got.reply, want)
	}
	if got.reply.Observed != asker.host || !got.reply.Direct || !peer.Proves(got.reply.Cookie, asker.host) {
		t.Errorf("the contact is %+v", got.reply.Contact)
	}
}

func TestAlteredAnswerNeitherCountsNorSpoilsTheRealOne(t *testing.T) {
	for name, change := range map[string]func(*wire.Packet){
		"nonce":        func(p *wire.Packet) { p.Nonce[0]++ },
		"key":          func(p *wire.Packet) { p.Key = configNumber(3).Signer.Key() },
		"signature":    func(p *wire.Packet) { p.Signature[40]++ },
		"flags":        func(p *wire.Packet) { p.Flags ^= wire.NotServing },
		"service port": func(p *wire.Packet) { p.ServicePort++ },
		"service key":  func(p *wire.Packet) { p.ServiceKey = []byte("other") },
		"path":         func(p *wire.Packet) { p.Path = make([]byte, len(wire.Nonce{})) },
	} {
		asker, peer := newEnd(1), newEnd(2)
		got := asker.challenge(peer)
		answer := peer.receive(asker.take()...)[0]
		asker.receive(altered(t, answer, change))
		if got.calls != 0 {
			t.Errorf("an answer with another %s ended the request", name)
		}
		asker.receive(answer, answer)
		if got.calls != 1 || got.reply == nil {
			t.Errorf("after another %s, the real answer gave %+v", name, got)
		}
	}
}

func TestRelayCannotPassAsThePeer(t *testing.T) {
	asker, relay, peer := newEnd(1), newEnd(2), newEnd(3)
	got := asker.challenge(relay)
	relayed := altered(t, asker.take()[0], func(p *wire.Packet) { p.Host = peer.host })
	relayed.to = peer.host
	answer := peer.receive(relayed)[0]
	asker.receive(answer)
	answer.from = relay.host
	asker.receive(answer)
	if got.calls != 0 || asker.Counters.Unrequested != 1 || asker.Counters.BadSignatures != 1 {
		t.Errorf("got %+v, and counted %+v", got, asker.Counters)
	}
}

// countingScheme counts the signatures that it checks.
type countingScheme struct {
	sign.Ed25519
	checked *int
}

func (s countingScheme) Verify(claims []sign.Signed) {
	*s.checked += len(claims)
	s.Ed25519.Verify(claims)
}

func TestASharedSignatureIsCheckedOnceAndCoversOnlyItsOwnTree(t *testing.T) {
	checked, cfg := 0, configNumber(1)
	cfg.Scheme = countingScheme{checked: &checked}
	asker, peer := newEndWith(1, cfg), newEnd(2)
	first, second, astray, renamed := asker.challenge(peer), asker.challenge(peer), asker.challenge(peer), asker.challenge(peer)
	answers := peer.receive(asker.take()...)
	answers[2] = altered(t, answers[2], func(p *wire.Packet) { p.Path = nil })
	answers[3] = altered(t, answers[3], func(p *wire.Packet) { p.Key = configNumber(3).Signer.Key() })
	asker.receive(answers...)
	if first.reply == nil || second.reply == nil || astray.calls+renamed.calls > 0 || checked != 3 {
		t.Errorf("%d checks gave %+v, %+v, %+v and %+v", checked, first, second, astray, renamed)
	}
}

func TestOwnKeyIsNeverOffered(t *testing.T) {
	asker := newEnd(1)
	for duplicates, peer := range []*end{asker, newEndWith(2, configNumber(1))} {
		got := asker.challenge(peer)
		asker.receive(peer.receive(asker.take()...)...)
		if got.reply.Flags&wire.NotServing == 0 || asker.Counters.DuplicateKey != uint64(duplicates) {
			t.Errorf("%v: flags %b, and %d duplicates", peer.host, got.reply.Flags, asker.Counters.DuplicateKey)
		}
	}
}

func TestAnswersWaitOnlyBrieflyForCompany(t *testing.T) {
	for answers, want := range map[int]time.Duration{1: batchWait, batchSize: step} {
		asker, peer := newEnd(1), newEnd(2)
		asker.challenge(peer)
		asker.receive(peer.receive(asker.take()...)...) // the last batch
		var last *outcome
		for range answers {
			last = asker.challenge(peer)
		}
		for _, answer := range peer.receive(asker.take()...) {
			asker.read(answer)
		}
		asker.pass(time.Minute)
		if last.reply == nil || last.at != want {
			t.Errorf("%d answers: got %+v", answers, last)
		}
	}
}
