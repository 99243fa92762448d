package presence

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// wantNeverConfirmed runs for ten minutes, and calls each every second.
func (l *line) wantNeverConfirmed(each func()) {
	l.t.Helper()
	for second := range 600 {
		l.run(time.Second)
		each()
		if at, outcome := l.Outcome(); outcome == Confirmed {
			l.t.Fatalf("among %d, %v is confirmed after %d s", l.peers, at, second)
		}
	}
}

func TestOldFlowsDoNotPassForAForwardedPort(t *testing.T) {
	for name, propose := range forwardings {
		t.Run(name, func(t *testing.T) {
			for _, peers := range []int{14, 300} {
				for _, scattering := range []bool{false, true} {
					l := newLine(t, peers, none)
					l.outside, l.forwarded, l.scattering = withPort(home, 41_000), home, scattering
					propose(l)
					l.run(time.Minute)
					for range 300 {
						l.run(time.Second)
						l.wantSampled(l.forwarded)
					}
					l.forwarded, l.lingering = none, l.forwarded
					l.run(promised)
					l.wantNeverConfirmed(func() {})
					l.forwarded = l.lingering
					l.run(promised)
					l.wantSampled(l.forwarded)
				}
			}
		})
	}
}

func TestPeersThatCalledFirstDoNotKeepAnOpenPortUnconfirmed(t *testing.T) {
	for _, forwarded := range []prefix.Host{home, withPort(home, 4000), other} {
		for _, scattering := range []bool{false, true} {
			for calledFirst := 10; calledFirst <= 50; calledFirst += 10 {
				l := newLine(t, 100, forwarded)
				l.outside, l.forwarded, l.scattering, l.calledFirst = withPort(home, 41_000), forwarded, scattering, calledFirst
				l.run(promised)
				l.wantSampled(forwarded)
			}
		}
	}
}

func TestALiarConfirmsNoClosedPortOfTheRouter(t *testing.T) {
	for name, c := range map[string]struct {
		advertised, mapped prefix.Host
		scattering         bool
	}{
		"advertised":             {advertised: home},
		"advertised, scattering": {advertised: home, scattering: true},
		"advertised, other port": {advertised: withPort(home, 4000)},
		"mapped":                 {mapped: withPort(home, 4000)},
	} {
		t.Run(name, func(t *testing.T) {
			for _, peers := range sizes {
				l := newLine(t, peers, c.advertised)
				l.outside, l.scattering = withPort(home, 41_000), c.scattering
				l.SetMapped(c.mapped)
				// A tenth of the peers come by their holes wherever they are asked to.
				l.meddle = func(peer, subject prefix.Host) prefix.Host {
					return map[bool]prefix.Host{true: l.seenBy(peer), false: subject}[peer.Lo>>16%10 == 0]
				}
				l.run(5 * time.Second) // until the vote has found the router
				l.wantNeverConfirmed(func() {
					l.arrive(peerAt(0), l.candidate(), none)
					l.NoteChallenge(l.candidate())
				})
				l.forwarded = l.candidate()
				l.run(promised)
				l.wantSampled(l.forwarded)
			}
		})
	}
}

func TestAnAddressElsewhereStaysConfirmedThoughPeersGrantNoMoreVisits(t *testing.T) {
	l := newLine(t, 30, other)
	l.forwarded, l.known[other] = other, true
	l.meddle = func(_, _ prefix.Host) prefix.Host { return none }
	l.run(30 * time.Second)
	for range 600 {
		l.run(time.Second)
		l.wantSampled(other)
	}
}

func TestForgedPingsDoNotMoveAHome(t *testing.T) {
	for _, peers := range sizes {
		l := newLine(t, peers, none)
		l.outside, l.forging, l.unattesting = withPort(home, 41_000), true, peers/10
		l.forwarded = l.outside
		for range 600 {
			if l.run(time.Second); l.Owns(home, none) {
				t.Fatalf("among %d it signs for its closed port", peers)
			}
		}
		l.wantSampled(l.outside)
	}
}

func TestAHomeFindsItsForwardedPortThoughSomePeersGiveNoReceipt(t *testing.T) {
	for old := 0; old <= 20; old += 10 {
		l := newLine(t, 100, none)
		l.outside, l.forwarded, l.unattesting = withPort(home, 41_000), home, old
		l.run(promised)
		for range 30 {
			l.wantSampled(home)
			l.run(10 * time.Second)
		}
	}
}

func TestAPortIsFoundBehindARouterThatSoonGivesEachFlowAnother(t *testing.T) {
	for _, advertise := range []prefix.Host{none, home} {
		l := newLine(t, 12_000, advertise)
		l.scattering, l.fleeting, l.forwarded = true, true, home
		l.run(time.Minute)
		l.wantSampled(home)
	}
}

func TestAnOpenHomeThatRestartsAnnouncesItselfAtOnce(t *testing.T) {
	l := newLine(t, 12_000, none)
	l.forwarded, l.forgetful = home, true
	if l.run(15 * time.Second); !l.announces() {
		t.Error("it waits for a peer that is sure")
	}
}

func TestOnlyANodeThatHasNotedEveryCallerIsSureOfAStranger(t *testing.T) {
	l := newLine(t, 30, none)
	want := func(flags wire.Flags) {
		t.Helper()
		if got := l.MetFlags(other); got != flags {
			t.Errorf("it says %#x", got)
		}
	}
	want(0)
	l.run(contactPeriod / 2)
	want(wire.Unmet)
	for i := range notedStrangers {
		l.NoteCaller(peerAt(100 + i))
	}
	l.NoteCaller(other)
	want(0)
	l.run(contactPeriod / 2)
	want(wire.Unmet)
	l.NoteCaller(other)
	want(wire.Met)
}
