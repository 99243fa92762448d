// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
package knownbug

import (
	"fmt"
	"testing"
)

// Shows passes only while the bug shows, so that whoever ends the bug must turn the test into a plain one.
//
// The name is that of the bug's file in journal/bugs/open, without ".md". The format and its arguments say what
// the test saw. A test that cannot set its case up should fail in the usual way.
func Shows(t testing.TB, name string, shown bool, format string, args ...any) {
	t.Helper()
	seen := fmt.Sprintf(format, args...)
	if !shown {
		t.Errorf("the known bug %s no longer shows (%s): assert the right behaviour here, take it out of the known issues, and move its file to journal/bugs/closed", name, seen)
		return
	}
	t.Logf("expected failure, %s: %s", name, seen)
}
