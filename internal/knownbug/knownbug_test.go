package knownbug

import "testing"

type recorder struct {
	testing.TB
	failed bool
}

func (r *recorder) Errorf(string, ...any) { r.failed = true }

func TestOnlyABugThatIsGoneFailsItsTest(t *testing.T) {
	for _, shown := range []bool{true, false} {
		r := &recorder{TB: t}
		Shows(r, "example", shown, "saw %d", 1)
		if r.failed == shown {
			t.Errorf("shown %v, failed %v", shown, r.failed)
		}
	}
}
