package main

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/lab/check"
	"github.com/tessellate/peersample/lab/report"
	"github.com/tessellate/peersample/lab/testbed"
)

// testbedFlags are what run and host have in common.
type testbedFlags struct {
	scenarioFlags
	state, nodeProgram, lie string
	plainFlood              bool
}

func (f *testbedFlags) register(cmd *cobra.Command) {
	f.scenarioFlags.register(cmd)
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		named, _ := splitAtDash(cmd, args)
		if len(named) > 1 {
			return fmt.Errorf(`unexpected argument %q: your program's command goes after "--"`, named[1])
		}
		return nil
	}
	cmd.Flags().StringVar(&f.lie, "lie", "", "the attackers' vote in your program's polls, as `text` (default: the query itself)")
	cmd.Flags().StringVar(&f.state, "state", "", "keep the nodes' state directories and logs in this `directory` (default: temporary)")
	cmd.Flags().StringVar(&f.nodeProgram, "node-program", "", "run the nodes from this `file`, a build of peersample-lab with another release's daemon")
	cmd.Flags().BoolVar(&f.plainFlood, "plain-flood", false, "give every flood packet its own datagram, at a far higher cost while nodes join")
}

func splitAtDash(cmd *cobra.Command, args []string) (before, after []string) {
	if dash := cmd.ArgsLenAtDash(); dash >= 0 {
		return args[:dash], args[dash:]
	}
	return args, nil
}

// takeProgram gives config the user's program, if there is one, and adds it to the command that replays the run.
func (f *testbedFlags) takeProgram(config *testbed.Config, program []string) error {
	switch {
	case len(program) == 0 && (f.lie != "" || f.cmd.ArgsLenAtDash() >= 0):
		return errors.New(`give your program's command after "--"`)
	case len(program) == 0:
		return nil
	case len(f.lie) > peersample.MaxPollBytes:
		return fmt.Errorf("--lie has %d bytes, and the limit is %d", len(f.lie), peersample.MaxPollBytes)
	case f.lie != "":
		config.Command += " --lie " + shellWord(f.lie)
	}
	config.Program, config.Lie = program, []byte(f.lie)
	config.Command += " --"
	for _, word := range program {
		config.Command += " " + shellWord(word)
	}
	_, err := exec.LookPath(program[0])
	return err
}

// play completes config from the flags and plays this host's share of the run.
func (f *testbedFlags) play(args []string, config testbed.Config) (result *testbed.Result, err error) {
	args, program := splitAtDash(f.cmd, args)
	if config.Scenario, err = f.load(args); err != nil {
		return nil, err
	}
	config.Command, config.NodeProgram = f.replay("run", config.Scenario), f.nodeProgram
	if err := f.takeProgram(&config, program); err != nil {
		return nil, err
	}
	config.OutDir, config.Trace, config.StateDir, config.PlainFlood = f.out, f.trace, f.state, f.plainFlood
	stop, err := f.startProfile()
	if err != nil {
		return nil, err
	}
	defer stop()
	line := newProgressLine(f.cmd.ErrOrStderr())
	defer line.end()
	config.Progress = func(p testbed.Progress) { line.show(describe(p)) }
	return testbed.Run(f.cmd.Context(), config)
}

func describe(p testbed.Progress) string {
	if p.Elapsed < 0 && p.Others > 0 {
		return fmt.Sprintf("starting in %v; heard from %d of %d other hosts", -p.Elapsed.Round(time.Second), p.Heard, p.Others)
	} else if p.Elapsed < 0 {
		return fmt.Sprintf("starting in %v", -p.Elapsed.Round(time.Second))
	}
	return fmt.Sprintf("%4.0fs of %.0fs  %d nodes up, %d serving  %d samples, %.1f%% hostile", p.Elapsed.Seconds(), p.Duration.Seconds(),
		p.Up, p.Serving, p.Samples, 100*float64(p.Hostile)/float64(max(1, p.Samples)))
}

// mishaps reports what went wrong that no promise covers.
func mishaps(cmd *cobra.Command, result *testbed.Result) error {
	if result.Crashes > 0 {
		return fmt.Errorf("%d node processes crashed; --state keeps their logs", result.Crashes)
	}
	if result.Failures > 0 {
		fmt.Fprintf(cmd.OutOrStdout(), "The run failed, since your program did. Starts that ended badly: %d. See the notes above.\n", result.Failures)
		return errBroken
	}
	return nil
}

func newRunCommand() *cobra.Command {
	var flags testbedFlags
	cmd := &cobra.Command{
		Use:   "run [SCENARIO] [-- PROGRAM [ARG]...]",
		Short: "Run a scenario with real node processes on this machine",
		Long: "Start one daemon process for each node, the attackers and a client for each node,\n" +
			"on an emulated network. Apply churn and faults, and judge each promise.\n\n" +
			"A PROGRAM runs beside each daemon, and votes in place of the lab's client. It is killed and\n" +
			"started again with its node. In its arguments {api} becomes the daemon's API, {index} the\n" +
			"node's number, and {state} a folder on its disk. Its output goes to programINDEX.log among\n" +
			"the results. If it ends by itself with a status other than 0, the run fails.",
		Example: "  peersample-lab run flood --nodes 100 --duration 1m\n" +
			"  peersample-lab run voting --nodes 40 -- python3 -u voter.py {api}",
		RunE: func(cmd *cobra.Command, args []string) error {
			result, err := flags.play(args, testbed.Config{Hosts: testbed.Loopback(1)})
			if err != nil {
				return err
			}
			summary, err := check.Summarize(result.World, result.Part)
			if err != nil {
				return err
			}
			if err := report.Write(flags.out, summary); err != nil {
				return err
			}
			return errors.Join(conclude(cmd, summary, flags.out), mishaps(cmd, result))
		},
	}
	flags.register(cmd)
	addMeasuresFlag(cmd)
	return cmd
}

func newHostCommand() *cobra.Command {
	var flags testbedFlags
	var config testbed.Config
	var hostsFile, startAt, bind string
	var port uint16
	cmd := &cobra.Command{
		Use:   "host [SCENARIO] --hosts FILE --index I --start-at TIME [-- PROGRAM [ARG]...]",
		Short: "Run this host's share of a scenario on many hosts",
		Long: "Run this host's share of the nodes, attackers and clients, and write its part of the\n" +
			"results. Give every host the same command, apart from --index. Hosts need no\n" +
			"coordinator, only clocks that agree. Judge the parts with the report command.",
		Example: "  peersample-lab host tessellate --hosts hosts.txt --index 3 --start-at 2027-01-04T18:30:00Z",
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if config.StartAt, err = parseStart(startAt); err != nil {
				return err
			}
			if config.Bind, err = netip.ParseAddr(bind); err != nil && bind != "" {
				return fmt.Errorf("--bind %q is not an IP address", bind)
			}
			if config.Hosts, err = readHosts(cmd, hostsFile, port); err != nil {
				return fmt.Errorf("hosts file %s: %w", hostsFile, err)
			}
			result, err := flags.play(args, config)
			if err != nil {
				return err
			}
			for _, note := range result.Part.Host.Notes {
				fmt.Fprintln(cmd.OutOrStdout(), "note:", note)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "host %d of %d was %.0f%% busy; its part of the results is in %s\n",
				config.Index, len(config.Hosts), 100*result.Part.Host.CPUShare, filepath.Clean(flags.out))
			return mishaps(cmd, result)
		},
	}
	flags.register(cmd)
	cmd.Flags().StringVar(&hostsFile, "hosts", "", "`file` with one NAME or ADDRESS a line, each with an optional :PORT")
	cmd.Flags().IntVar(&config.Index, "index", 0, "this host's place in the hosts file, from 0")
	cmd.Flags().StringVar(&startAt, "start-at", "", "`time` at which the run starts: RFC 3339, or Unix seconds")
	cmd.Flags().Uint16Var(&port, "port", testbed.DefaultPort, "first UDP port of the hosts whose line gives none")
	cmd.Flags().StringVar(&bind, "bind", "", "`IP` to listen on (default: this host's address in the hosts file)")
	cmd.Flags().DurationVar(&config.Gather, "gather", 0, "let packets for other hosts wait this long, to leave in bursts and share datagrams")
	cmd.Flags().BoolVar(&config.Relay, "relay", false, "let gathered packets pass through a third host, so that hundreds of hosts need few datagrams")
	for _, name := range []string{"hosts", "index", "start-at"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	return cmd
}

// parseStart takes no relative time, which would differ from host to host.
func parseStart(text string) (time.Time, error) {
	t, err := time.Parse(time.RFC3339, text)
	if seconds, notNumber := strconv.ParseUint(text, 10, 62); notNumber == nil {
		t, err = time.Unix(int64(seconds), 0), nil
	}
	switch {
	case err != nil:
		return t, fmt.Errorf("--start-at %q: want a time such as 2027-01-04T18:30:00Z, or Unix seconds", text)
	case time.Until(t).Abs() > 24*time.Hour:
		return t, fmt.Errorf("--start-at %q is more than a day from now", text)
	}
	return t, nil
}

func readHosts(cmd *cobra.Command, path string, port uint16) ([]netip.AddrPort, error) {
	if port == 0 {
		return nil, errors.New("--port must be from 1 to 65535")
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	hosts, err := testbed.ParseHosts(string(text), port)
	if err != nil {
		return nil, err
	}
	return testbed.ResolveHosts(cmd.Context(), net.DefaultResolver, hosts)
}

func newChildCommand(name string, play func(argument string) error) *cobra.Command {
	return &cobra.Command{
		Use:    name,
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE:   func(_ *cobra.Command, args []string) error { return play(args[0]) },
	}
}
