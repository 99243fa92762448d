package presence

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// Peers would reach such an address through the holes of the node's own calls, and count it for newcomers, who can't.
func TestInASmallNetworkOnlyAnAddressThatAKnockHasReachedIsAnnounced(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 40 {
		l := newLine(t, fewestPeers<<random.IntN(9)+random.IntN(fewestPeers), none)
		l.random = rand.New(rand.NewPCG(random.Uint64(), 0))
		switch random.IntN(3) {
		case 0:
			l.direct = true
		case 1:
			l.SetAdvertised(home)
		default:
			l.SetMapped(home)
		}
		l.run(time.Duration(random.Int64N(int64(4 * time.Minute))))
		l.Renew()
		l.run(promised)
		l.wantUnannounced()
		l.wantOutcome(home, Unconfirmed)

		l.forwarded = home
		l.run(promised)
		l.wantSampled(home)
	}
}

func TestAnOpenAddressWaitsOnlyForItsFirstKnock(t *testing.T) {
	for _, peers := range []int{2, 30, 2000} {
		l := newLine(t, peers, none)
		l.direct, l.forwarded = true, home
		l.run(time.Second)
		l.wantSampled(home)
	}
}

func TestAPublicAddressIsAnnouncedWhereNoKnockIsToBeHad(t *testing.T) {
	for name, c := range map[string]struct {
		peers  int
		set    func(*line)
		within time.Duration
	}{
		"peers do not knock":            {30, func(l *line) { l.knocking = false }, time.Second},
		"a lone seed's knocks are lost": {1, func(l *line) { l.losesKnocks = true }, launchWait + time.Second},
	} {
		l := newLine(t, c.peers, none)
		l.direct, l.forwarded = true, home
		c.set(l)
		if l.run(c.within); !l.known[home] {
			t.Errorf("%s: it is not announced", name)
		}
	}
}

// Every memory is small at first, so all lists say that their senders knock.
func TestTheLaunchOfALargeNetworkAwaitsNoKnock(t *testing.T) {
	l := newLine(t, 30, none)
	l.direct, l.losesKnocks = true, true
	l.run(time.Second)
	if l.Advance(l.peers, 9000, true); l.PullFlags(l.holders[0].Contact) == 0 {
		t.Error("it is not announced")
	}
}

func TestAnAddressThatIsClosedLaterIsStillVerifiedThroughItsHoles(t *testing.T) {
	l := newLine(t, 30, none)
	l.direct, l.forwarded = true, home
	l.run(promised)
	l.forwarded = none
	l.run(10 * time.Minute)
	l.wantOutcome(home, Unconfirmed)
	knownbug.Shows(t, "closed-later-stays-counted", l.now-l.sampled[home] < time.Second, "it last answered %v ago", l.now-l.sampled[home])
}

// A newcomer's first lists are its seeds', whose firewalls may drop their knocks. One announcement is for good.
func TestAFewPeersThatCannotKnockHaveNoClosedAddressAnnounced(t *testing.T) {
	for mute := 1; mute <= 5; mute++ {
		l := newLine(t, 14, none)
		l.direct = true
		for range mute {
			l.NoteList(wire.OnePort)
			l.draw()
		}
		l.run(promised)
		l.wantUnannounced()
	}
}

// idle passes time in which no peer replies.
func (l *line) idle(span time.Duration, each func()) {
	for end := l.now + span; l.now < end; each() {
		l.now += time.Second
		l.x.Begin(l.now, l)
		l.Advance(l.remembered, l.required, false)
	}
}

func TestANodeAsksForKnocksHoweverLateItsSeedComes(t *testing.T) {
	for _, late := range []time.Duration{0, 70 * time.Second, time.Hour} {
		l := newLine(t, 1, none)
		l.direct, l.forwarded = true, home
		l.idle(late, func() {})
		l.run(time.Second)
		l.wantSampled(home)
	}
}

func TestAnOutageIsNotBlamedOnAnOpenPort(t *testing.T) {
	for _, outage := range []time.Duration{30 * time.Second, 135 * time.Second, time.Hour} {
		l := newLine(t, 14, none)
		l.direct, l.forwarded = true, home
		check := func() {
			if _, outcome := l.Outcome(); outcome == Unconfirmed {
				t.Fatalf("an outage of %v has it unconfirmed", outage)
			}
		}
		l.run(100 * time.Second)
		l.idle(outage, check)
		for range 120 {
			l.run(time.Second)
			check()
		}
		l.wantSampled(home)
	}
}

// A node forgets silent hosts until it has noticed its cut.
func TestAMemoryThatShrinksIsNoLaunch(t *testing.T) {
	l := newLine(t, 14, none)
	l.direct = true
	l.run(promised)
	l.peers = 3
	l.run(promised)
	l.wantUnannounced()
}
