// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
package knownbug

import (
	"fmt"
	"os"
	"testing"
)

// Shows reports whether a bug has shown. Many do so only on some seeds or schedules, so one that has not fails its test
// only if KNOWN_BUGS is "must-show". Run the tests so after a fix, to find those that should become plain ones.
//
// The name is that of the bug's file in journal/bugs/open, without ".md". The format and its arguments say what
// the test saw. A test that cannot set its case up should fail in the usual way.
func Shows(t testing.TB, name string, shown bool, format string, args ...any) {
	t.Helper()
	seen := fmt.Sprintf(format, args...)
	switch {
	case shown:
		t.Logf("expected failure, %s: %s", name, seen)
	case os.Getenv("KNOWN_BUGS") == "must-show":
		t.Errorf("the known bug %s no longer shows (%s): assert the right behaviour here, take it out of the known issues, and move its file to journal/bugs/closed", name, seen)
	default:
		t.Logf("unexpected pass, %s: %s", name, seen)
	}
}
