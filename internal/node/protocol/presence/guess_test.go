package presence

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// meddlers has one peer in seven ping the open port when it is asked to ping the closed one, and the reverse.
func meddlers(open, closed prefix.Host) func(peer, subject prefix.Host) prefix.Host {
	return func(peer, subject prefix.Host) prefix.Host {
		switch {
		case peer.Lo>>16%7 != 0:
			return subject
		case subject == open:
			return none
		case subject == closed:
			return open
		}
		return subject
	}
}

func TestNobodyKeepsAHomeFromItsOpenPort(t *testing.T) {
	source := withPort(home, 41_000)
	for open, closed := range map[prefix.Host]prefix.Host{home: source, source: home} {
		for _, peers := range sizes {
			l := newLine(t, peers, none)
			l.outside, l.forwarded, l.meddle = source, open, meddlers(open, closed)
			for age := time.Duration(0); age < 30*time.Minute; age += step {
				// A stranger comes in at the open port, and names the closed one.
				l.visit(other, open)
				if l.Owns(closed, none) {
					if closed == home {
						t.Fatalf("among %d it signs for a port that it has no evidence of", peers)
					}
					l.NoteChallenge(closed)
				}
				if l.run(step); age >= time.Minute {
					l.wantSampled(open)
				}
			}
		}
	}
}

func TestAGuessIsTestedWhileNoDrawIsFair(t *testing.T) {
	l := newLine(t, 30, none)
	l.outside = withPort(home, 41_000)
	l.run(time.Minute)
	l.fair, l.forwarded = false, home
	l.run(30 * time.Second)
	l.wantSampled(home)
}

func TestAClosedGuessCostsAPacketInFiveSeconds(t *testing.T) {
	l := newLine(t, 100, none)
	l.outside = withPort(home, 41_000)
	l.forwarded = l.outside
	l.run(promised)
	asked := 0
	l.meddle = func(_, subject prefix.Host) prefix.Host {
		asked++
		return subject
	}
	if l.run(10 * time.Minute); asked < 100 || asked > 120 || l.known[home] {
		t.Errorf("it asked %d peers, and they know %v", asked, l.known)
	}
}

// Peers that have come by the forwarded port then see the node there, and others at its source port.
func TestAHomeKeepsItsForwardedPortAloneWhileTheVoteSwings(t *testing.T) {
	for _, peers := range sizes {
		l, source := newLine(t, peers, none), withPort(home, 41_000)
		l.outside, l.forwarded = source, home
		l.run(promised)
		if !l.VotesAt(source, none) {
			t.Errorf("among %d a seat from before the move gets no vote", peers)
		}
		for _, l.outside = range []prefix.Host{home, source, home, source} {
			for range time.Minute / step {
				if l.run(step); !l.Owns(home, none) || l.Owns(source, none) {
					t.Fatalf("among %d it signs for its open port: %v, and for the other: %v", peers, l.Owns(home, none), l.Owns(source, none))
				}
			}
		}
	}
}

func TestAHomeVotesAtItsGuessWhileSeatsOfItsLastRunLast(t *testing.T) {
	for _, peers := range sizes {
		l := newLine(t, peers, none)
		l.outside = withPort(home, 41_000)
		l.run(leaveTime - time.Second)
		// Peers hold seats there from its last run.
		if l.Owns(home, none) || !l.VotesAt(home, none) || l.VotesAt(withPort(home, 1), none) || l.VotesAt(other, none) {
			t.Errorf("among %d it signs for its guess: %v, and votes there: %v", peers, l.Owns(home, none), l.VotesAt(home, none))
		}
		if l.run(time.Second); l.VotesAt(home, none) {
			t.Errorf("among %d it still votes at a port that may be a neighbour's", peers)
		}
	}
}

func TestLoudCallersLeaveAHomeThePingsOfItsGuess(t *testing.T) {
	for _, peers := range []int{14, 100, 1000} {
		l := newLine(t, peers, none)
		asked, granted := 0, 0
		for at := range int(2 * time.Hour / step) {
			l.now += step
			l.x.Begin(l.now, l)
			l.remembered = peers
			// An eighth of the prefixes ask for knocks and visits without a pause.
			for range 2 {
				loud := peerAt(l.random.IntN(peers/8 + 1))
				l.Introduce(loud)
				l.MayVisit(loud, withPort(loud, 1))
			}
			// A home that asks a random peer each second comes to this one so often.
			if at%(peers*int(time.Second/step)) == 0 {
				if asked++; l.MayVisit(withPort(other, 41_000), other) {
					granted++
				}
			}
		}
		if granted < asked*3/4 {
			t.Errorf("among %d it got %d of %d", peers, granted, asked)
		}
	}
}

func TestAttackersCannotMoveAHomeThatIsCutOff(t *testing.T) {
	for _, open := range []prefix.Host{home, withPort(home, 41_000)} {
		l := newLine(t, 12_000, none)
		l.outside, l.forwarded = withPort(home, 41_000), open
		l.run(promised)
		// All who still reply stay away from an open guess, and come by the other port for a closed one.
		l.fair = false
		l.meddle = func(_, _ prefix.Host) prefix.Host {
			return map[bool]prefix.Host{true: other, false: open}[open == home]
		}
		if l.run(10 * time.Minute); l.Address() != open {
			t.Errorf("it has moved from %v to %v", open, l.Address())
		}
	}
}
