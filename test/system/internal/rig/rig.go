//go:build linux

// Package rig builds hosts and links from network namespaces, runs daemons on
// them, and judges by what the daemons' clients get.
package rig

import (
	"flag"
	"testing"
	"time"
)

// The promised times.
const (
	// Recovery is how soon a node serves after a start.
	Recovery = time.Minute
	// Exposure is how soon a reachable node is in another's samples.
	Exposure = 2 * time.Minute
)

var all = flag.Bool("all", false, "fail, not skip, a test that this machine cannot run")

// Lacks ends a test for which something is missing.
func Lacks(t *testing.T, format string, args ...any) {
	t.Helper()
	if *all {
		t.Fatalf(format, args...)
	}
	t.Skipf(format, args...)
}

// Await polls until check returns nil, and fails with its last error at the deadline.
func Await(t *testing.T, deadline time.Time, check func() error) {
	t.Helper()
	for {
		late := time.Now().After(deadline)
		err := check()
		switch {
		case err == nil:
			return
		case late:
			t.Fatalf("out of time: %v", err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// Must ends the test on an error.
func Must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
