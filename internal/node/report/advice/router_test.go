package advice

import (
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

func TestARoutersTableIsNamedOnlyWhereItCanBeFull(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*Facts)
		named  bool
	}{
		"cut off behind a router": {func(*Facts) {}, true},
		"slow to catch up":        {func(s *Facts) { s.Refusal.Reason = core.ErrCatchingUp }, true},
		"just started":            {func(s *Facts) { s.Refusal.Reason, s.Since = core.ErrCatchingUp, s.Now-time.Second }, false},
		"serving":                 {func(s *Facts) { s.Refusal = nil }, false},
		"no router":               {func(s *Facts) { s.BehindNAT = false }, false},
		"only IPv6":               {func(s *Facts) { s.BehindNAT, s.Observed = false, prefix.Host{Hi: 0x2a01 << 48, Port: 1} }, true},
		"a small network":         {func(s *Facts) { s.Floor = 40 }, false},
	} {
		s := settled()
		s.BehindNAT, s.Refusal = true, &core.Refusal{Reason: core.ErrCutOff, Need: 80}
		if c.change(s); strings.Contains(s.Advice(), "connection table") != c.named {
			t.Errorf("%s: %s", name, s.Advice())
		}
	}
}
