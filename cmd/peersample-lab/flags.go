package main

import (
	"errors"
	"fmt"
	"os"
	"runtime/pprof"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tessellate/peersample/lab/scenario"
)

const (
	defaultScenario = "flood"
	defaultOut      = "lab-out"
)

// scenarioFlags are what run, host and sim have in common.
type scenarioFlags struct {
	cmd        *cobra.Command
	overrides  scenario.Overrides
	seed       uint64
	out        string
	trace      bool
	cpuProfile string
}

func (f *scenarioFlags) register(cmd *cobra.Command) {
	f.cmd = cmd
	cmd.Args = cobra.MaximumNArgs(1)
	cmd.ValidArgsFunction = cobra.FixedCompletions(scenario.Builtins(), cobra.ShellCompDirectiveDefault)
	cmd.Long += "\n\nSCENARIO is a TOML file or a built-in name (default " + defaultScenario + "):\n  " + strings.Join(scenario.Builtins(), ", ")
	flags := cmd.Flags()
	flags.IntVar(&f.overrides.Nodes, "nodes", 0, "number of honest nodes (default: the scenario's)")
	flags.StringVar(&f.overrides.Layout, "layout", "", "take the addresses from this layout `file`")
	flags.StringVar(&f.overrides.ASMap, "asmap", "", "give every node the AS map in this `file`")
	flags.Uint64Var(&f.seed, "seed", 0, "seed of every random choice in the plan (default: the scenario's)")
	flags.DurationVar(&f.overrides.Duration, "duration", 0, "length of the run, such as 90s or 7m (default: the scenario's)")
	flags.StringVar(&f.out, "out", defaultOut, "`directory` for the results")
	flags.BoolVar(&f.trace, "trace", false, "also record every handshake and round, for an independent check")
	flags.StringVar(&f.cpuProfile, "cpuprofile", "", "write a CPU profile of this process to this `file`")
}

// load returns the scenario that args names, with the flags applied.
func (f *scenarioFlags) load(args []string) (*scenario.Scenario, error) {
	given := f.cmd.Flags().Changed
	switch {
	case given("nodes") && f.overrides.Nodes < 1:
		return nil, errors.New("--nodes must be at least 1")
	case given("duration") && f.overrides.Duration <= 0:
		return nil, errors.New("--duration must be at least 1s")
	case f.out == "":
		return nil, errors.New("--out needs a directory")
	case given("seed"):
		f.overrides.Seed = &f.seed
	}
	name := defaultScenario
	if len(args) > 0 {
		name = args[0]
	}
	return scenario.Load(name, f.overrides)
}

// replay returns the command line that repeats a run with the named subcommand.
func (f *scenarioFlags) replay(subcommand string, s *scenario.Scenario) string {
	line := fmt.Sprintf("peersample-lab %s %s", subcommand, shellWord(s.Name))
	if f.overrides.Layout != "" {
		line += " --layout " + shellWord(f.overrides.Layout)
	} else if s.Layout == nil {
		line += fmt.Sprintf(" --nodes %d", s.Nodes)
	}
	if f.overrides.ASMap != "" {
		line += " --asmap " + shellWord(f.overrides.ASMap)
	}
	return line + fmt.Sprintf(" --seed %d --duration %v", s.Seed, s.Duration)
}

func shellWord(text string) string {
	if text != "" && !strings.ContainsAny(text, " \t\n'\"\\$`&|;<>()*?[]#~!{}") {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

func (f *scenarioFlags) startProfile() (stop func(), err error) {
	if f.cpuProfile == "" {
		return func() {}, nil
	}
	file, err := os.Create(f.cpuProfile)
	if err != nil {
		return nil, fmt.Errorf("--cpuprofile: %w", err)
	}
	if err := pprof.StartCPUProfile(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return func() {
		pprof.StopCPUProfile()
		_ = file.Close() // a profile is a diagnostic, and must not change the exit status
	}, nil
}
