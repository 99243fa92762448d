package advice

import (
	"strings"
	"testing"

	"github.com/tessellate/peersample/internal/protocol/prefix"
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
