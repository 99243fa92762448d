package advice

import (
	"errors"
	"strings"
	"testing"

	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/presence"
)

func TestAProxyIsBlamedUnlessAStrangerGetsThrough(t *testing.T) {
	for reachability, blamed := range map[presence.Reachability]bool{presence.Unknown: true, presence.Unreachable: true, presence.Reachable: false} {
		s := Facts{Rules: new(prefix.Rules)}
		s.Offered, s.Verified, s.Counters.PrivateCallers, s.Counters.Signatures = true, 20, 100, 2000
		s.Reachability = reachability
		if got := s.whyUnsampled(); strings.Contains(got, "proxy") != blamed {
			t.Errorf("%v: %q", reachability, got)
		}
	}
}

func TestASeedIsToldWhatKeepsCallersOut(t *testing.T) {
	for words, cause := range map[string]func(*Facts){
		"advertised address": func(s *Facts) { s.Reachability = presence.Unreachable },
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

func TestANodeBehindARewritingNATIsCalledUnreachableOnlyAfterItsTrial(t *testing.T) {
	for reachability, failed := range map[presence.Reachability]bool{presence.Unknown: false, presence.Unreachable: true} {
		s := settled()
		s.Reachability, s.PortRewritten = reachability, true
		if got := s.whyUnsampled(); strings.Contains(got, "cannot reach") != failed || !strings.Contains(got, "forward UDP port") {
			t.Errorf("%v: %q", reachability, got)
		}
	}
}

func TestANeighbourIsSuspectedOnlyIfPacketsLeaveByAnotherPort(t *testing.T) {
	for port, suspected := range map[uint16]bool{7946: false, 41_000: true} {
		s := Facts{Port: 7946}
		s.Observed = prefix.V4(0x0b320002, port)
		if got := s.whyUnreachable(); strings.Contains(got, "another port, and then restart the router") != suspected {
			t.Errorf("seen at port %d: %q", port, got)
		}
	}
}
