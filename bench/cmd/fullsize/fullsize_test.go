//go:build linux

package main

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestADaemonJoinsAndAnswers(t *testing.T) {
	program := filepath.Join(t.TempDir(), "peersample")
	build := exec.Command("go", "-C", "../../..", "build", "-o", program, "./cmd/peersample")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	// With no flood to overflow a socket, no answer is lost on a slow machine.
	o := options{program: program, daemons: 1, nodes: 800, prefixes: 200, challenges: 10, pulls: 2, duration: 2 * time.Second}
	var out strings.Builder
	if err := run(&o, &out); err != nil || !strings.Contains(out.String(), "at least 200 prefixes") || strings.Contains(out.String(), "answered 0 ") {
		t.Errorf("%v\n%s", err, &out)
	}
}
