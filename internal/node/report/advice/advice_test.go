package advice

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/presence"
	"github.com/tessellate/peersample/internal/node/report/census"
)

func settled() *Facts {
	return &Facts{
		Status: core.Status{Offered: true, Verified: 300, Live: 750, Usual: 750, Floor: 600, Families: prefix.IPv4 | prefix.IPv6, Callers: presence.Callers{Seated: true, LastSeated: time.Hour}},
		Now:    time.Hour, Rules: &prefix.Rules{},
	}
}

func TestAdviceNamesTheCause(t *testing.T) {
	// Just after a cut, Live still counts peers from the other side.
	cut := func(s *Facts, have, need int) {
		s.Refusal = &core.Refusal{Reason: core.ErrCutOff, Have: have, Need: need}
	}
	for want, change := range map[string]func(*Facts){
		"Nothing to do": func(*Facts) {},
		"Too few prefixes answer, and min-prefixes asks for 600": func(s *Facts) { cut(s, 70, 600) },
		"filled this host's router":                              func(s *Facts) { cut(s, 750, 800); s.Choked = true },
		"once more draws have proved":                            func(s *Facts) { cut(s, 750, 800) },
		"than the 800 that are required":                         func(s *Facts) { s.Pressed, s.Live, s.Required = true, 750, 800 },
		"Too few of the usual 1500":                              func(s *Facts) { cut(s, 700, 1000); s.Usual = 1500 },
		"700 prefixes that this node's peers have seen":          func(s *Facts) { cut(s, 400, s.Floor+1); s.Usual, s.Stated = 0, 700 },
		"get IPv4 working":                                       func(s *Facts) { cut(s, 70, 600); s.Families = prefix.IPv6 },
		"run peersample reset-reach once":                        func(s *Facts) { cut(s, 700, 1200); s.Usual = 1500 },
		"shown that 600 prefixes answer":                         func(s *Facts) { s.Refusal = &core.Refusal{Reason: core.ErrCatchingUp} },
		"clones do not sample each other":                        func(s *Facts) { cut(s, 36, 48); s.Counters.DuplicateKey = 1 },
		"no such host":                                           func(s *Facts) { s.Proposals.NameErr = errors.New("no such host") },
		"the router said no":                                     func(s *Facts) { s.Proposals.Mapping.Problem = "the router said no" },
		"with 900 unasked":                                       func(s *Facts) { s.Signals.Flood, s.Signals.UnaskedPerSecond = true, 900 },
		"grown by 12%":                                           func(s *Facts) { s.Signals.SuddenGrowth, s.Signals.Growth = true, 0.12 },
		"AS64496, gets 7.0%": func(s *Facts) {
			s.Signals = census.Signals{LargeHolder: true, Holder: "AS64496", HolderShare: 0.07}
		},
		"port-mapping. The floor of 600 is under 70%": func(s *Facts) { s.Probation, s.Live = presence.Unconfirmed, 900 },
	} {
		s := settled()
		if change(s); !strings.Contains(s.Advice(), want) {
			t.Errorf("no %q in: %s", want, s.Advice())
		}
	}
}

func TestAdviceEndsWithItsCause(t *testing.T) {
	var h History
	s := settled()
	s.Counters.PrivateCallers = 100
	for now := time.Duration(0); now <= 3*historySpan; now += 5 * time.Second {
		s.Earlier = h.Earlier
		if got := strings.Contains(s.Advice(), "proxy"); now == 0 && !got || now > 2*historySpan && got {
			t.Fatalf("after %v: %s", now, s.Advice())
		}
		h.Note(now, Counts{Counters: s.Counters})
	}
}
