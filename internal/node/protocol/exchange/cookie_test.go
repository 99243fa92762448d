package exchange

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

func TestCookieProvesOneAddressForAWhile(t *testing.T) {
	e, caller := newEnd(1), hostNumber(2)
	cookie, otherPort := e.CookieFor(caller), caller
	otherPort.Port++
	if e.Proves(cookie, otherPort) || e.Proves(cookie, hostNumber(3)) || e.Proves(0, caller) || newEnd(4).Proves(cookie, caller) {
		t.Error("a cookie proves what it should not")
	}
	for period, want := range []bool{true, true, false, false} {
		if e.Proves(cookie, caller) != want {
			t.Errorf("after %d periods: want %v", period, want)
		}
		e.pass(cookiePeriod)
	}
}

func TestPullWithoutACookieIsRepeatedWithOne(t *testing.T) {
	asker, peer := newEnd(1), newEnd(2)
	got := asker.ask(Request{Kind: wire.Pull, To: peer.host})
	cookie := peer.receive(asker.take()...)[0]
	if kind := parse(t, cookie).Kind; kind != wire.Cookie {
		t.Fatalf("an unproven source got a packet of kind %d", kind)
	}
	repeats := asker.receive(cookie, cookie)
	if len(repeats) != 1 {
		t.Fatalf("two cookies bought %d pulls", len(repeats))
	}
	asker.receive(peer.receive(repeats...)...)
	if got.reply == nil {
		t.Error("the pull got no list")
	}
}

func TestBusyNodeSignsOnlyForProvenSources(t *testing.T) {
	asker, peer, crowd := newEnd(1), newEnd(2), newEnd(3)
	for range openChallenges {
		crowd.challenge(peer)
	}
	peer.receive(crowd.take()...)

	got := asker.challenge(peer)
	retry := asker.receive(peer.receive(asker.take()...)...)
	if got.calls != 0 || len(retry) != 1 {
		t.Fatalf("without a cookie: got %+v, and sent %d", got, len(retry))
	}
	asker.receive(peer.receive(retry...)...)
	if got.reply == nil {
		t.Error("a proven source got no answer")
	}
}

func TestCookieExpiresAtANodeThatSawNoneMeanwhile(t *testing.T) {
	for now := 2 * cookiePeriod; now < 6*cookiePeriod; now += cookiePeriod {
		e, caller := newEnd(1), hostNumber(2)
		cookie := e.CookieFor(caller)
		e.Begin(now, nil)
		if e.Proves(cookie, caller) {
			t.Errorf("it is good after %v", now)
		}
	}
}

func TestCookieOutlastsARestartButNotItsTimeItsKeyOrItsNetwork(t *testing.T) {
	random, caller := rand.New(rand.NewPCG(1, 2)), hostNumber(2)
	start := func(seed byte, network string, date time.Time) *Exchange {
		cfg := configNumber(uint32(seed))
		cfg.KeySeed, cfg.Network, cfg.WallClock = [32]byte{seed}, network, date
		return New(cfg, random, time.Duration(random.Int64N(int64(time.Hour))))
	}
	for range 100 {
		date, uptime := time.Unix(random.Int64N(1<<32), 0), time.Duration(random.Int64N(int64(time.Hour)))
		first := start(1, "test", date.Add(-uptime))
		first.Begin(first.Now()+uptime, nil)
		cookie := first.CookieFor(caller)
		if !start(1, "test", date.Add(time.Duration(random.Int64N(int64(cookiePeriod))))).Proves(cookie, caller) {
			t.Fatal("a restart has voided it")
		}
		if start(1, "test", date.Add(2*cookiePeriod)).Proves(cookie, caller) || start(2, "test", date).Proves(cookie, caller) || start(1, "other", date).Proves(cookie, caller) {
			t.Fatal("it proves what it should not")
		}
	}
}
