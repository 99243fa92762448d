package presence

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// In the first nobody is a stranger, and in the second most are.
var sizes = []int{30, 12_000}

var (
	none  prefix.Host
	own6  = prefix.Host{Hi: 0x2a01 << 48, Lo: 1, Port: port}
	peer6 = prefix.Host{Hi: 0x2a02 << 48, Lo: 1, Port: port}
)

func TestPortIsTestedAgainForEver(t *testing.T) {
	for _, peers := range sizes {
		for _, scattering := range []bool{false, true} {
			l := newLine(t, peers, none)
			l.scattering = scattering
			shown := home
			if scattering {
				shown = none
			}
			for range 2 {
				l.run(20 * time.Minute)
				l.wantUnannounced()
				l.wantOutcome(shown, Unconfirmed)

				l.forwarded = home
				l.run(promised)
				l.wantSampled(home)
				if l.now-l.renewed > promised {
					t.Error("it has not told peers that it is new")
				}
				for range 600 {
					l.run(time.Second)
					l.wantSampled(home)
				}

				l.forwarded = none
				clear(l.holes)
				clear(l.known)
				l.run(promised + time.Second)
				l.wantOutcome(shown, Unconfirmed)
				clear(l.known)
			}
		}
	}
}

func TestWithoutKnocksOneStrangerIsEnoughInASmallNetwork(t *testing.T) {
	l := newLine(t, 30, none)
	l.knocking = false
	l.run(probationTime)
	l.forwarded = home
	l.run(5 * time.Minute)
	l.wantUnannounced()
	l.visit(peerAt(31), home)
	l.wantOutcome(home, Confirmed)
	l.run(time.Hour)
	l.wantSampledAs(home, Pending)
}

// A NAT that filters by IP address alone lets a knock in, and no stranger.
func TestKnockProvesNothingInALargeNetwork(t *testing.T) {
	for peers, want := range map[int]Outcome{tinyNetwork: Confirmed, smallNetwork: Unconfirmed} {
		l := newLine(t, peers, none)
		l.run(5 * time.Minute)
		holder, _ := l.RandomHolder()
		l.knockAt(withPort(holder.Host, 1), home, none)
		l.wantOutcome(home, want)
	}
}

func TestFirewallEndsTheBenefitOfTheDoubt(t *testing.T) {
	l := newLine(t, 12_000, none)
	l.direct = true
	l.run(probationTime)
	if !l.known[home] {
		t.Error("a bound address is not announced on probation")
	}
	l.wantOutcome(home, Unconfirmed)
	if flags := l.PullFlags(l.holders[0].Contact); flags != 0 {
		t.Errorf("it still pulls with %v", flags)
	}
}

func TestOpenHostAsksForHelpOnlyWhereItHasNoStrangers(t *testing.T) {
	for _, peers := range sizes {
		l := newLine(t, peers, home)
		l.direct, l.forwarded = true, home
		l.run(20 * time.Minute)
		l.wantSampled(home)
		if l.flags&^wire.Check != wire.Announce || l.checks > map[int]int{30: 20}[peers] {
			t.Errorf("among %d it has pushed with the flags %b, and %d checks", peers, l.flags, l.checks)
		}
	}
}

func TestClosedNodeAsksSeldom(t *testing.T) {
	l := newLine(t, 12_000, none)
	l.run(probationTime)
	before := l.pushes
	l.run(1000 * time.Second)
	if got := l.pushes - before; got < 100 || got > 300 {
		t.Errorf("it asked %d times in 1,000 s", got)
	}
}

func TestAdvertisedAddressIsItselfTested(t *testing.T) {
	for _, peers := range sizes {
		l := newLine(t, peers, other)
		l.direct, l.forwarded = true, home
		l.run(promised)
		l.wantOutcome(other, Unconfirmed)
		if l.known[other] || l.now-l.sampled[home] > time.Second {
			t.Errorf("among %d peers know %v, and have sampled %v", peers, l.known, l.sampled)
		}

		l.forwarded = other
		l.run(promised)
		l.wantSampled(other)

		l.SetAdvertised(withPort(other, 1))
		l.run(probationTime)
		l.wantOutcome(withPort(other, 1), Unconfirmed)
	}
}

func TestRouterIsBelievedOnlyAboutItsPort(t *testing.T) {
	for _, said := range []prefix.Host{home, other, prefix.V4(0, port), prefix.V4(0xc0a80002, port)} {
		for _, scattering := range []bool{false, true} {
			l := newLine(t, 30, none)
			l.scattering, l.forwarded = scattering, home
			l.SetMapped(said)
			l.run(promised)
			l.wantSampled(home)
			if said != home && (l.named[said] || l.Owns(said, none)) {
				t.Errorf("it has told %v, and signs for %v: %v", l.named, said, l.Owns(said, none))
			}
		}
	}
}

func TestMappedPortWinsOverTheOneThatPacketsLeaveBy(t *testing.T) {
	l := newLine(t, 30, none)
	l.outside, l.forwarded = withPort(home, 40_000), home
	l.SetMapped(prefix.V4(0, port))
	l.run(promised)
	l.wantSampled(home)
}

func TestHomeAddressIsNotToldThroughAVPN(t *testing.T) {
	for _, fair := range []bool{false, true} {
		l := newLine(t, 30, none)
		l.outside, l.forwarded, l.fair = other, home, fair
		l.SetMapped(home)
		l.run(10 * time.Minute)
		l.wantUnannounced()
		if shown, _ := l.Outcome(); len(l.named) > 0 || shown == home {
			t.Errorf("it has told %v, and shows %v", l.named, shown)
		}
	}
}

// A network of homes could otherwise never come far enough for a vote.
func TestMappedAddressIsSampledBeforeAnyVote(t *testing.T) {
	for _, scattering := range []bool{false, true} {
		l := newLine(t, 30, none)
		l.scattering, l.forwarded, l.fair = scattering, home, false
		l.SetMapped(home)
		l.run(5 * time.Second)
		l.wantSampled(home)
	}
}

func TestMappedAddressNeedsNoStrangerInASmallNetwork(t *testing.T) {
	l := newLine(t, 30, none)
	l.knocking = false
	l.run(promised)
	l.forwarded = home
	l.SetMapped(home)
	l.run(probationTime)
	l.wantSampledAs(home, Pending)
}

// Only the vote can show that such a peer lies, and there may be none.
func TestFalseEchoDoesNotStopTheVisits(t *testing.T) {
	l := newLine(t, 30, home)
	l.scattering, l.forwarded, l.fair = true, home, false
	l.Greet(exchange.Contact{Host: other, Observed: home}, false)
	l.run(5 * time.Second)
	l.wantSampled(home)
	l.run(promised)
	l.wantSampled(home)
}

func TestCallerThatKeepsItsHoleOpenNeverBecomesAStranger(t *testing.T) {
	l := newLine(t, 12_000, none)
	l.x.Call(other, &wire.Packet{Kind: wire.Ping})
	for range 30 {
		l.run(time.Minute)
		l.visit(other, home)
	}
	l.wantUnannounced()
}

func TestPeerIsNotSentToAnotherFamily(t *testing.T) {
	l := newLine(t, 30, home)
	l.knockAt(withPort(peer6, 1), own6, own6)
	l.Greet(exchange.Contact{Host: peer6, Observed: own6, Direct: true}, true)
	if l.flags != wire.Announce {
		t.Errorf("it has pushed with the flags %b", l.flags)
	}
}

func TestLiarsCannotMoveTheAddress(t *testing.T) {
	for _, scattering := range []bool{false, true} {
		l := newLine(t, 100, none)
		l.scattering, l.forwarded, l.liars = scattering, home, 25
		for range 1200 {
			l.run(time.Second)
			if l.Owns(other, none) {
				t.Fatal("it signs for the liars' address")
			}
		}
		l.wantSampled(home)
	}
}

// Another node behind the same router may have the forwarded port.
func TestGuessedAddressIsNotTakenForTheNodeItself(t *testing.T) {
	l := newLine(t, 30, none)
	l.scattering = true
	l.run(promised)
	if l.Is(home) {
		t.Error("it would drop its neighbour from every list")
	}
	l.forwarded = home
	l.run(promised)
	if !l.Is(home) {
		t.Error("it does not know its confirmed address")
	}
}

func TestStrangerOfOneFamilyDoesNotOpenTheOther(t *testing.T) {
	l := newLine(t, 12_000, none)
	l.run(promised)
	l.Greet(exchange.Contact{Host: peer6, Observed: own6, Direct: true}, false)
	l.arrive(prefix.Host{Hi: 0x2a03 << 48, Lo: 1, Port: port}, own6, own6)
	l.run(probationTime)
	l.wantUnannounced()
	l.wantOutcome(own6, Confirmed)
}

// Attackers would otherwise fill the filters, and so make everybody look like a contact.
func TestFloodOfStrangersDoesNotCloseTheAddress(t *testing.T) {
	l := newLine(t, 12_000, none)
	l.forwarded = home
	for range 300 {
		for range 5000 {
			l.NoteCaller(prefix.V4(l.random.Uint32(), port))
		}
		l.run(time.Second)
	}
	entered := 0
	for i := range 100 {
		if !l.contacts.has(l.now, peerAt(15_000+i).AnyPort()) {
			entered++
		}
	}
	if entered < 50 {
		t.Errorf("only %d strangers in 100 are known for such", entered)
	}
}

func TestHelpIsRationed(t *testing.T) {
	for peers, knocks := range map[int]bool{30: true, 12_000: false} {
		l := newLine(t, peers, none)
		l.run(time.Second)
		visits := 0
		for range 1000 {
			l.Introduce(other)
			if l.MayVisit(other, peerAt(1)) {
				visits++
			}
		}
		if (len(l.sent) == 0) != knocks || len(l.sent) > 10 || visits == 0 || visits > 5 || len(l.knocks) > 9 || (len(l.knocks) > 0) != knocks {
			t.Errorf("among %d: %d introductions, %d visits and %d knocks", peers, len(l.sent), visits, len(l.knocks))
		}
		if !l.MayVisit(peerAt(2), peerAt(1)) {
			t.Error("one loud caller has used up the help for all")
		}
	}
}
