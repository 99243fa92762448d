package netfile

import (
	"fmt"
	"testing"
)

func TestANewFloorAfterAMoveNeverLowersThatOfNodesWhichHaveNotMoved(t *testing.T) {
	for _, c := range []struct {
		family         string
		values         map[string]any
		unmoved, moved int
	}{
		{"ipv4", map[string]any{"min-prefixes": 80}, 160, 80},
		{"ipv4", map[string]any{"min-prefixes": 200}, 200, 200},
		{"both", map[string]any{"min-prefixes": 200}, 160, 200},
		{"ipv4", map[string]any{"min-prefixes": 150, "moved-min-prefixes": 100}, 150, 100},
		{"ipv4", map[string]any{"min-prefixes": 80, "moved-min-prefixes": nil}, 80, 0},
		{"ipv4", map[string]any{"serial": 2}, 160, 112},
	} {
		text, err := Edit(fmt.Appendf(nil, "family = %q\nmin-prefixes = 160\nmoved-min-prefixes = 112\n", c.family), c.values)
		if err != nil {
			t.Fatal(err)
		}
		if f, err := Parse(text); err != nil || f.MinPrefixes != c.unmoved || f.MovedMinPrefixes != c.moved {
			t.Errorf("%+v gives %s, %v", c, text, err)
		}
	}
}
