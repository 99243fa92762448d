//go:build linux

package world

import (
	"cmp"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/internal/node/protocol/core"
)

// Daemon is one "peersample run" process, its world and its client.
type Daemon struct {
	*world
	*client.Client
	Process
	API  string
	stop func()
	// args start the process, and kill ends it.
	args []string
	kill func()
	// votes is that of the Options.
	votes bool
	// Aged is closed once the daemon has reached its Age, and runs in real time.
	Aged <-chan struct{}
	// Launched is when the latest process was started.
	Launched time.Time
}

// Start returns once a daemon's process exists. Each index has a world of its own.
func Start(ctx context.Context, o *Options, index int, dir string) (*Daemon, error) {
	w, err := newWorld(o, uint64(index))
	if err != nil {
		return nil, err
	}
	d := &Daemon{world: w, API: "unix:" + filepath.Join(dir, "api.sock"), votes: o.Votes}
	args := []string{
		"run", "--network", NetworkName, "--min-prefixes", strconv.Itoa(core.RightFloor(o.Prefixes)),
		"--listen", w.daemon.String(), "--state", dir, "--api", d.API, "--log-level", "error",
	}
	if !o.Public {
		args = append(args, "--private", "--ipv4-prefix", strconv.Itoa(loopbackBits))
	}
	for seed := range 8 {
		args = append(args, "--seed", w.hostIn(2+seed, 0).String()) // the last is hostile
	}
	if d.Client, err = client.New(d.API); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	d.args, d.stop = o.commandLine(args...), func() { _ = d.Close(); cancel(); d.kill() }
	ours, theirs, err := newClockLine(o.Age)
	if err = cmp.Or(err, d.launch(ctx, theirs)); err != nil {
		d.Stop()
		return nil, err
	}
	aged := make(chan struct{})
	d.Aged = aged
	go func() {
		w.age(ours)
		close(aged)
		w.run(ctx)
	}()
	return d, nil
}

// commandLine runs the program with these arguments and the options' own.
func (o *Options) commandLine(args ...string) []string {
	line := slices.Concat([]string{o.Program}, args, o.Args)
	if o.Cores != "" {
		return append([]string{"taskset", "-c", o.Cores}, line...)
	}
	return line
}

func command(ctx context.Context, line []string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, line[0], line[1:]...)
	cmd.Stderr, cmd.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// Application returns a command that runs a program beside the daemon, with the path of the API's socket.
func (d *Daemon) Application(ctx context.Context, program string) *exec.Cmd {
	return d.Beside(ctx, program, strings.TrimPrefix(d.API, "unix:"))
}

// Beside returns a command that runs on the daemon's cores.
func (d *Daemon) Beside(ctx context.Context, program string, args ...string) *exec.Cmd {
	beside := Options{Program: program, Cores: d.Cores}
	return command(ctx, beside.commandLine(args...))
}

// launch hands the process its end of the clock's line, if it is to age.
func (d *Daemon) launch(ctx context.Context, clockLine *os.File) error {
	ctx, cancel := context.WithCancel(ctx)
	cmd := command(ctx, d.args)
	// An earlier release ignores the variable, where it would refuse the flag.
	cmd.Env = slices.Concat(cmd.Environ(), d.Environment, []string{"PEERSAMPLE_ASMAP_SHA256=none", "PEERSAMPLE_VOTES=" + strconv.FormatBool(d.votes)})
	if clockLine != nil {
		defer clockLine.Close()
		cmd.ExtraFiles, cmd.Env = []*os.File{clockLine}, append(cmd.Env, "BENCH_AGES=1")
	}
	d.kill = func() { cancel(); _ = cmd.Wait() } // it was killed
	d.Launched = time.Now()
	if err := cmd.Start(); err != nil {
		return err
	}
	d.Process = Process(cmd.Process.Pid)
	return nil
}

// Restart kills the daemon, and starts another on its disk and its address.
func (d *Daemon) Restart(ctx context.Context) error {
	d.kill()
	return d.launch(ctx, nil)
}

// Stop kills the daemon, and ends its world.
func (d *Daemon) Stop() { d.stop() }

// Traffic is what the daemon has sent and received since it started.
type Traffic struct {
	// Honest and Hostile count the gossip that was sent to it.
	Honest, Hostile                          int64
	PacketsIn, PacketsOut, BytesIn, BytesOut int64
}

// Traffic reads the world's counters.
func (d *Daemon) Traffic() Traffic {
	return Traffic{d.honest.Load(), d.hostile.Load(), d.packetsIn.Load(), d.packetsOut.Load(), d.bytesIn.Load(), d.bytesOut.Load()}
}
