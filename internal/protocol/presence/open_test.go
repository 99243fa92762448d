package presence

import (
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

func TestAMovedHomeIsSampledByAMinorityOfOlderPeers(t *testing.T) {
	l := newLine(t, 40, home)
	l.outside, l.forwarded, l.diverted, l.newcomers = withPort(home, 41_000), home, true, 34
	l.run(2 * promised)
	knownbug.Shows(t, "moved-home-among-newcomers", !l.Owns(l.outside, none), "it signs for the only port that 6 of 40 peers can reach: %v", l.Owns(l.outside, none))
}

func TestAMovedHomeIsSampledBehindRandomPorts(t *testing.T) {
	l := newLine(t, 20, none)
	l.scattering, l.forwarded, l.diverted = true, home, true
	l.run(2 * promised)
	knownbug.Shows(t, "moved-behind-random-ports", len(l.sampled) == 0, "it is sampled at %v", l.sampled)
}

func TestAForwardedPortIsConfirmedThoughNoProbeGetsAReply(t *testing.T) {
	l := newLine(t, 20, none)
	l.forwarded, l.probe = home, func([]prefix.Host) {}
	l.run(2 * promised)
	if l.now-l.sampled[home] > step {
		t.Error("it is not sampled")
	}
	_, verdict := l.Verdict()
	knownbug.Shows(t, "open-port-never-confirmed", verdict == Unknown, "it is %v", verdict)
}

func TestAForwardedPortIsConfirmedWhereKnocksShowNothing(t *testing.T) {
	for name, hinder := range map[string]func(*line){
		"its router filters by address": func(l *line) {
			l.byAddress, l.probe = true, func(peers []prefix.Host) { l.NoteProbe(peers[0], true) }
		},
		"its peers' knocks are dropped": func(l *line) { l.outside, l.losesKnocks = withPort(home, 41_000), true },
	} {
		t.Run(name, func(t *testing.T) {
			l := newLine(t, 20, home)
			l.forwarded = home
			hinder(l)
			if l.run(2 * promised); l.now-l.sampled[home] > step {
				t.Error("it is not sampled")
			}
			_, verdict := l.Verdict()
			knownbug.Shows(t, "open-port-never-confirmed", verdict == Unknown, "it is %v", verdict)
		})
	}
}

func TestAForwardedPortIsSampledThoughNoKnockComes(t *testing.T) {
	l := newLine(t, 20, none)
	l.losesKnocks = true
	l.run(promised)
	l.forwarded = home
	l.run(2 * promised)
	knownbug.Shows(t, "open-port-never-confirmed", len(l.sampled) == 0, "it is sampled at %v", l.sampled)
}

func TestAContactOfAnEarlierReleaseDoesNotMakeANodeAnnounceItself(t *testing.T) {
	l := restarted(t, 2000)
	l.knocksUnder = tinyNetwork
	l.run(promised)
	knownbug.Shows(t, "forgetful-contact-passes-for-stranger", len(l.known) > 0, "it is announced at %v", l.known)
}

func TestAContactThatHoldsItsHoleOpenUnseenStaysAContact(t *testing.T) {
	l := newLine(t, 12_000, none)
	l.NoteCall(other)
	l.run(contactPeriod + step)
	l.holes[other] = l.now
	l.arrive(other, home, none)
	_, verdict := l.Verdict()
	knownbug.Shows(t, "patient-liar-opens-closed-home", verdict == Reachable, "it is %v", verdict)
}

func TestAPatientLiarMisleadsNoHomeOfASmallNetwork(t *testing.T) {
	s := newSummoning(t, 2000)
	s.run(contactPeriod / 2)
	s.lie()
	verdict := s.second()
	knownbug.Shows(t, "patient-liar-opens-closed-home", verdict == Reachable && len(s.known) > 0, "it is %v, and announced at %v", verdict, s.known)
}
