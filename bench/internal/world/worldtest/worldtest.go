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
	return BuildIn(t, "../../../cmd/peersample")
}

// BuildIn returns the path of the program in a folder.
func BuildIn(t *testing.T, folder string) string {
	t.Helper()
	program := filepath.Join(t.TempDir(), filepath.Base(folder))
	if out, err := exec.Command("go", "-C", folder, "build", "-o", program).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return program
}
