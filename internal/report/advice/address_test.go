package advice

import (
	"errors"
	"strings"
	"testing"

	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/presence"
)

func TestAProxyIsBlamedOnlyIfItHidesMostCallers(t *testing.T) {
	for answered, blamed := range map[uint64]bool{0: true, 50: true, 300: false, 2000: false} {
		s := Facts{Rules: new(prefix.Rules)}
		s.Offered, s.Verified, s.Counters.PrivateCallers, s.Counters.Signatures = true, 20, 100, answered
		if got := s.whyUnsampled(); strings.Contains(got, "proxy") != blamed {
			t.Errorf("with %d public callers answered: %q", answered, got)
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
