package presence

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

func TestAForwardedPortIsFoundThoughPacketsLeaveByOneOther(t *testing.T) {
	for _, peers := range sizes {
		l := newLine(t, peers, none)
		l.outside = withPort(home, 41_000)
		for _, open := range []prefix.Host{home, l.outside, home} {
			l.forwarded = none
			clear(l.holes)
			clear(l.known)
			l.run(promised + time.Second)
			clear(l.known)
			l.run(10 * time.Minute)
			l.wantUnannounced()
			l.wantOutcome(l.outside, Unconfirmed)

			l.forwarded = open
			l.run(promised)
			for range 300 {
				l.run(time.Second)
				l.wantSampled(open)
			}
		}
	}
}

// runWithIPv6 has a stranger, a contact and its knock reach the node by IPv6 each second.
func (l *line) runWithIPv6(duration time.Duration) {
	for range duration / time.Second {
		l.Greet(exchange.Contact{Host: peer6, Observed: own6, Direct: true}, false)
		l.arrive(prefix.Host{Hi: 0x2a03 << 48, Lo: l.random.Uint64(), Port: port}, own6, own6)
		l.NoteCall(peer6)
		l.knockAt(withPort(peer6, 1), own6, own6)
		l.run(time.Second)
	}
}

func TestAnAddressThatTheHostHasLostIsNotShown(t *testing.T) {
	for _, peers := range sizes {
		l := newLine(t, peers, none)
		l.knocking = false
		l.runWithIPv6(5 * time.Minute)
		l.wantOutcome(own6, Confirmed)
		l.run(promised + time.Second)
		l.wantOutcome(home, Unconfirmed)
	}
}

func TestIPv6DoesNotHideADeadMapping(t *testing.T) {
	for _, peers := range sizes {
		l := newLine(t, peers, none)
		l.scattering, l.forwarded = true, home
		l.SetMapped(home)
		if l.runWithIPv6(promised); l.Unreached() {
			t.Errorf("among %d a mapping that works is unreached", peers)
		}
		l.forwarded = none
		if l.runWithIPv6(promised + time.Second); !l.Unreached() {
			t.Errorf("among %d a dead mapping is not noticed", peers)
		}
		l.wantOutcome(own6, Confirmed)
	}
}

func TestAFirewalledHostOfASmallNetworkFailsItsTrial(t *testing.T) {
	for _, advertise := range []prefix.Host{none, home} {
		l := newLine(t, 30, advertise)
		l.direct = true
		l.run(promised)
		for range 600 {
			l.run(time.Second)
			l.wantOutcome(home, Unconfirmed)
		}
		l.forwarded = home
		l.run(promised)
		l.wantSampled(home)
	}
}

func TestAHelperThatKnocksSendsNoContactInAStrangersPlace(t *testing.T) {
	for _, peers := range []int{30, tinyNetwork - 1} {
		l := newLine(t, peers, none)
		l.run(time.Second)
		l.sent = nil
		if l.Introduce(other); len(l.sent) > 0 || len(l.knocks) != 1 {
			t.Errorf("among %d: %d introductions and %d knocks", peers, len(l.sent), len(l.knocks))
		}
	}
}

// restarted returns a node whose router still lets in all the peers of its last run.
func restarted(t *testing.T, peers int) *line {
	l := newLine(t, peers, none)
	for i := range l.peers {
		l.holes[peerAt(i)] = l.now
	}
	return l
}

func TestAContactOfTheLastRunConfirmsNoAddress(t *testing.T) {
	for _, peers := range []int{tinyNetwork, 2 * tinyNetwork, smallNetwork - 1} {
		l := restarted(t, peers)
		for range 900 {
			l.run(time.Second)
			if _, outcome := l.Outcome(); outcome == Confirmed {
				t.Fatalf("among %d it is confirmed", peers)
			}
		}
		l.forwarded = home
		l.visit(other, home)
		l.wantOutcome(home, Confirmed)
	}
}

func TestAContactOfTheLastRunDoesNotKeepANodeAnnounced(t *testing.T) {
	l := restarted(t, 2*tinyNetwork)
	l.run(10 * time.Minute)
	clear(l.known)
	l.Renew()
	l.run(time.Minute)
	l.wantUnannounced()
}

func TestAChallengeOfTheGuessDoesNotTakeAnOpenAddress(t *testing.T) {
	for _, peers := range sizes {
		l := newLine(t, peers, none)
		l.outside = withPort(home, 41_000)
		l.forwarded = l.outside
		l.run(promised)
		for range 300 {
			// It comes in at the open port, and names the other.
			if l.Owns(home, none) {
				t.Fatalf("among %d it signs for a port that it has no reason to try", peers)
			}
			l.NoteChallenge(home)
			l.run(time.Second)
			l.wantSampled(l.outside)
		}
	}
}

func TestALiarWhoNamesTheInsideAddressStopsNoCanvass(t *testing.T) {
	l := newLine(t, 30, none)
	l.fair = false
	for range 20 {
		l.Greet(exchange.Contact{Host: other, Observed: prefix.V4(0xc0a80102, port), Direct: true}, false)
		l.run(time.Second)
	}
	if shown, _ := l.Outcome(); !l.Canvassing(24) || shown.Scope() == prefix.Private {
		t.Errorf("it shows %v, and canvasses: %v", shown, l.Canvassing(24))
	}
}

func TestAStrangerWhoNamesTheGuessDoesNotMoveANewHome(t *testing.T) {
	for _, peers := range sizes {
		for late := time.Duration(0); late < 50*time.Second; late += 7 * time.Second {
			l, open := newLine(t, peers, none), withPort(home, 41_000)
			l.outside, l.forwarded, l.fair = open, open, false
			l.drawnFrom = l.now + late + time.Minute
			for age := time.Duration(0); age < promised; age += step {
				l.fair = age >= late
				// The stranger's challenge comes in at the open port.
				if l.Owns(home, none) {
					t.Fatalf("among %d, %v after its start, it signs for the closed port", peers, age)
				}
				l.run(step)
			}
			l.wantSampled(open)
		}
	}
}

func TestAMappingIsNotRemadeWhereIPv4IsNotUsed(t *testing.T) {
	l := newLine(t, 30, none)
	l.x.Routed = prefix.IPv6
	l.SetMapped(home)
	l.Greet(exchange.Contact{Host: peer6, Observed: own6, Direct: true}, false)
	if l.runAmongIPv6(2*promised, 0, none); l.Unreached() {
		t.Error("a mapping that nobody has tried is taken for dead")
	}
}

func TestTheNewestOfManyTemporaryAddressesIsAnnounced(t *testing.T) {
	l, at := newLine(t, 30, none), own6
	for range 16 {
		at.Lo++
		peer := exchange.Contact{Host: peer6, Observed: at, Direct: true}
		l.Greet(peer, false)
		if l.knockAt(withPort(peer6, 1), at, at); l.PullFlags(peer) == 0 {
			t.Fatalf("%v is not announced", at)
		}
	}
}

func TestALiarStopsNoCanvassInAPrivateNetwork(t *testing.T) {
	l := newLine(t, 30, none)
	l.fair, l.x.Rules.Private = false, true
	for range 40 {
		l.Greet(exchange.Contact{Host: other, Observed: prefix.V4(0xc0a80102, port), Direct: true}, false)
		l.run(time.Second)
		l.Canvassing(24)
	}
	if !l.Owns(home, none) {
		t.Error("it has not learned its address")
	}
}
