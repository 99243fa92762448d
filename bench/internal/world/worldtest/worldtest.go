// Package worldtest builds the daemon for the tests of commands that run it.
package worldtest

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// Build returns the path of the daemon. The test must run in a folder of bench/cmd.
func Build(t *testing.T) string {
	t.Helper()
	program := filepath.Join(t.TempDir(), "peersample")
	if out, err := exec.Command("go", "-C", "../../..", "build", "-o", program, "./cmd/peersample").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return program
}
