package presence

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// announces reports whether the node would now ask a peer to remember it.
func (l *line) announces() bool { return l.PullFlags(l.holders[len(l.holders)-1].Contact) != 0 }

func TestAHomeIsAnnouncedJustWhileItsPortIsOpenInAnyHistory(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		size := func() int { return []int{30, 1000, 1060, 2000, 3500, 5000, 12_000}[random.IntN(7)] }
		l := restarted(t, size())
		for turn := range 8 {
			switch random.IntN(4) {
			case 0:
				l.peers = size()
			case 1:
				l.outside = peerAt(21_000 + turn)
				clear(l.holes)
			case 2:
				l.SetMapped(l.outside)
			}
			open := random.IntN(2) == 0
			if turn > 0 && !open {
				clear(l.holes) // or those who came while it was open would still get in
			}
			l.forwarded = map[bool]prefix.Host{true: l.outside}[open]
			l.run(promised + 15*time.Second)
			if turn == 0 {
				l.run(promised) // the last run's holes let peers in
			}
			_, outcome := l.Outcome()
			if l.announces() != open || (outcome != Unconfirmed) != open {
				t.Fatalf("seed %d, turn %d, among %d: open is %t, but it is %v, and announces: %t", seed, turn, l.peers, open, outcome, l.announces())
			}
		}
	}
}

func TestAmongEarlierReleasesAnOpenHomeOutlastsAGrowthAndAClosedOneIsNotConfirmed(t *testing.T) {
	l := newLine(t, 1000, none)
	l.knocksUnder, l.forwarded = tinyNetwork, home
	l.run(promised)
	for l.peers = 1060; l.now < l.started+20*time.Minute; {
		if l.run(time.Second); !l.announces() {
			t.Fatal("an open home has stopped announcing itself")
		}
	}
	l.visit(other, home)
	l.wantOutcome(home, Confirmed)
	l.forwarded = none
	l.run(promised)
	l.wantOutcome(home, Pending)
}

func TestAContactOfTheLastRunIsNoStrangerInATinyNetwork(t *testing.T) {
	l := restarted(t, 55)
	l.direct = true
	l.visit(peerAt(0), home)
	if l.wantNeverConfirmed(func() {}); l.Callers().HadStranger {
		t.Error("it has seen a stranger")
	}
}

func TestAnAdvertisedIPv6AddressLeavesAHomeItsIPv4Share(t *testing.T) {
	for _, peers := range sizes {
		l := newLine(t, peers, own6)
		l.forwarded = home
		l.run(promised)
		if l.wantOutcome(own6, Unconfirmed); l.now-l.sampled[home] > time.Second {
			t.Errorf("among %d it is not sampled", peers)
		}
	}
}

// runAmongIPv6 draws holders of which only a share are IPv4. Those see the node at seen.
func (l *line) runAmongIPv6(duration time.Duration, share float64, seen prefix.Host) {
	for end := l.now + duration; l.now < end; l.now += step {
		l.x.Begin(l.now, l)
		l.Advance(l.peers, 0.8*float64(l.peers), true)
		contact := exchange.Contact{Host: peer6, Observed: own6, Direct: true}
		if l.random.Float64() < share {
			contact = exchange.Contact{Host: l.anyPeer(), Observed: seen}
		}
		l.holders = append(l.holders[max(0, len(l.holders)-slots):], exchange.Reply{Contact: contact, Peer: exchange.Peer{Host: contact.Host, Challenged: l.now - 5500*time.Millisecond}})
		l.noteReply(contact)
	}
}

func TestAQuarterOfTheHoldersCanGiveAHomeItsAddressAndAttackersCannot(t *testing.T) {
	l := newLine(t, 1000, none)
	if l.runAmongIPv6(6*time.Hour, 0.15, other); l.Owns(other, none) {
		t.Fatal("it signs for the liars' address")
	}
	if !l.Canvassing(800) {
		t.Error("it does not canvass, though the holders can't vote")
	}
	l = newLine(t, 1000, none)
	if l.runAmongIPv6(promised, 0.24, home); !l.Owns(home, none) {
		t.Error("it has not learned its address")
	}
	if l.runAmongIPv6(promised, 0.24, other); !l.Owns(other, none) {
		t.Error("it has not followed its address")
	}
}

func TestAnOpenHostOfATinyNetworkIsSoonConfirmed(t *testing.T) {
	l := newLine(t, 30, none)
	l.direct, l.forwarded = true, home
	l.run(time.Second)
	l.wantSampled(home)
}

func TestAPortThatIsForwardedLateIsFoundWhereNobodyKnocks(t *testing.T) {
	for _, peers := range []int{9, 20, 500, 2000, smallNetwork - 1} {
		l := restarted(t, peers)
		l.knocking, l.onePort = false, true
		for range 120 {
			l.run(time.Second)
			if _, outcome := l.Outcome(); outcome != Pending {
				t.Fatalf("among %d a port that can't be tested is called %v", peers, outcome)
			}
		}
		l.forwarded = home
		if l.run(promised); l.now-l.sampled[home] > time.Second || !l.announces() {
			t.Errorf("among %d it is not sampled", peers)
		}
	}
}

func TestAContactOfTheLastRunDoesNotMakeANodeAnnounceItself(t *testing.T) {
	for _, peers := range []int{30, tinyNetwork, 2000, smallNetwork, 12_000} {
		l := restarted(t, peers)
		l.run(15 * time.Minute)
		l.wantUnannounced()
	}
}

func TestANewHomeAmongEarlierReleasesGoesByItsFirstStranger(t *testing.T) {
	l := newLine(t, 14, none)
	l.knocking, l.forwarded = false, home
	l.run(30 * time.Second)
	l.wantSampled(home)
}
