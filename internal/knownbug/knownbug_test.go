package knownbug

import "testing"

type recorder struct {
	testing.TB
	failed bool
}

func (r *recorder) Errorf(string, ...any) { r.failed = true }

func TestOnlyABugThatMustShowAndIsGoneFailsItsTest(t *testing.T) {
	for _, mode := range []string{"", "must-show"} {
		t.Setenv("KNOWN_BUGS", mode)
		for _, shown := range []bool{true, false} {
			r := &recorder{TB: t}
			Shows(r, "example", shown, "saw %d", 1)
			if r.failed != (mode != "" && !shown) {
				t.Errorf("in the mode %q: shown %v, failed %v", mode, shown, r.failed)
			}
		}
	}
}
