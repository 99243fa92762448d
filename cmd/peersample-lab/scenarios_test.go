package main

import (
	"strings"
	"testing"

	"github.com/tessellate/peersample/lab/scenario"
)

func TestEveryBuiltinIsListedWithWhatItIsAbout(t *testing.T) {
	status, output := labCommand(t, t.TempDir(), "scenarios").start().wait()
	for _, name := range scenario.Builtins() {
		s, err := scenario.Load(name, scenario.Overrides{})
		if err != nil || status != 0 || !strings.Contains(output, "\n"+name+" ") || !strings.Contains(output, s.About) {
			t.Fatalf("%s is missing (%v):\n%s", name, err, output)
		}
	}
}
