package judge

import (
	"testing"

	"github.com/tessellate/peersample/audit/record"
)

func TestOnlyAFreezeThatCompletesAHangExcusesHealthz(t *testing.T) {
	for _, c := range []struct {
		frozen, askedAfter float64
		excused            bool
	}{{9.9994, 0.047, true}, {32, 0.2, true}, {9.2, 0.047, false}, {32, 0.3, false}} {
		n := node{pauses: []span{{100, 100 + c.frozen}}}
		asked := 100 + c.frozen + c.askedAfter
		if n.justWoke(&record.Event{T: asked, Call: &record.Call{Asked: asked}}) != c.excused {
			t.Errorf("wrong for %+v", c)
		}
	}
}
