//go:build linux

package main

import (
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/bench/internal/world"
	"github.com/tessellate/peersample/bench/internal/world/worldtest"
)

func TestADaemonJoinsAndAnswers(t *testing.T) {
	// With no flood to overflow a socket, no answer is lost on a slow machine.
	o := options{daemons: 1, stream: true, duration: 2 * time.Second}
	o.Options = world.Options{Program: worldtest.Build(t), Nodes: 800, Prefixes: 200, Challenges: 10, Pulls: 2}
	var out strings.Builder
	if err := run(&o, &out); err != nil || !strings.Contains(out.String(), "at least 200 prefixes") || strings.Contains(out.String(), "answered 0 ") {
		t.Errorf("%v\n%s", err, &out)
	}
}
