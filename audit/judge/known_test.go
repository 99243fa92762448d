package judge

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestAMarkNeedsAnOpenBugAndCoversOnlyItsNodes(t *testing.T) {
	for _, m := range marks {
		if text, err := os.ReadFile("../../journal/bugs/" + m.bug + ".md"); !regexp.MustCompile(`\A# .*\n+Open\b`).Match(text) {
			t.Errorf("%s is not open: %v", m.bug, err)
		}
		for _, c := range []struct {
			trial, want string
			nodes       int
		}{{m.trial, "KNOWN", m.nodes}, {m.trial, "FAIL", m.nodes + 1}, {"another", "FAIL", 1}, {m.trial, "NOT JUDGED", 0}} {
			v := newVerdict(m.check)
			for range c.nodes {
				v.fail(new(node), 1, "it fails")
			}
			if markKnown(c.trial, []*Verdict{v}); !strings.HasPrefix(v.String(), c.want) || v.Held() {
				t.Errorf("%+v: %v", c, v)
			}
		}
	}
}
