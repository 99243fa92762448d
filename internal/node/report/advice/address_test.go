package advice

import (
	"errors"
	"net/netip"
	"strings"
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/presence"
)

func TestAProxyIsBlamedUnlessAStrangerGetsThrough(t *testing.T) {
	for outcome, blamed := range map[presence.Outcome]bool{presence.Pending: true, presence.Unconfirmed: true, presence.Confirmed: false} {
		s := Facts{Rules: new(prefix.Rules)}
		s.Offered, s.Verified, s.Counters.PrivateCallers, s.Counters.Signatures = true, 20, 100, 2000
		s.Probation = outcome
		if got := s.whyUnsampled(); strings.Contains(got, "proxy") != blamed {
			t.Errorf("%v: %q", outcome, got)
		}
	}
}

func TestASeedIsToldWhatKeepsCallersOut(t *testing.T) {
	for words, cause := range map[string]func(*Facts){
		"advertised address": func(s *Facts) { s.Probation = presence.Unconfirmed },
		"advertised name":    func(s *Facts) { s.Proposals.NameErr = errors.New("no such host") },
		"Port mapping":       func(s *Facts) { s.Proposals.Mapping.Problem = "no router" },
	} {
		s := settled()
		s.Offered, s.Seated = false, false
		sound := s.Advice()
		cause(s)
		if !strings.HasSuffix(sound, "once it is ready.") || !strings.HasPrefix(s.Advice(), sound) || !strings.Contains(s.Advice(), words) {
			t.Errorf("%s: %q, and without the fault %q", words, s.Advice(), sound)
		}
	}
}

func TestANodeBehindARewritingNATIsAdvisedBeforeItsTrialEnds(t *testing.T) {
	for outcome, failed := range map[presence.Outcome]bool{presence.Pending: false, presence.Unconfirmed: true} {
		s := settled()
		s.Probation, s.PortRewritten = outcome, true
		if got := s.whyUnsampled(); strings.Contains(got, "not lately confirmed") != failed || !strings.Contains(got, "forward UDP port") {
			t.Errorf("%v: %q", outcome, got)
		}
	}
}

func TestANeighbourIsSuspectedOnlyIfPacketsLeaveByAnotherPort(t *testing.T) {
	for port, suspected := range map[uint16]bool{7946: false, 41_000: true} {
		for _, mapped := range []netip.AddrPort{{}, prefix.V4(0x0b320002, 7946).AddrPort()} {
			s := Facts{Port: 7946}
			s.Observed, s.Proposals.Mapping.Outside = prefix.V4(0x0b320002, port), mapped
			if got := s.whyUnconfirmed(); strings.Contains(got, "another port, and then restart the router") != suspected {
				t.Errorf("seen at port %d, with a mapping of %v: %q", port, mapped, got)
			}
		}
	}
}

func TestANodeOnStandbyIsNotSentToItsPortForLackOfSamples(t *testing.T) {
	for _, standby := range []bool{false, true} {
		s := settled()
		s.Seated, s.Standing.Standby, s.StoodBy, s.Started = false, standby, standby, s.Now-presence.SeatedTime
		if got := s.Advice(); strings.Contains(got, "is open") == standby || strings.Contains(got, "standby") != standby {
			t.Errorf("on standby %v: %q", standby, got)
		}
	}
}
