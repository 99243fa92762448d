//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/internal/clock"
	"github.com/tessellate/peersample/internal/prefix"
)

const (
	roundSize  = 20
	roundEvery = 250 * time.Millisecond
)

// daemon is one "peersample run" process, its world and its client.
type daemon struct {
	*world
	*client.Client
	cmd *exec.Cmd
}

// start leaves the process to die with ctx.
func start(ctx context.Context, w *world, dir string) (*daemon, error) {
	api := "unix:" + filepath.Join(dir, "api.sock")
	args := []string{
		w.program, "run", "--network", networkName, "--private", "--ipv4-prefix", strconv.Itoa(prefixBits),
		"--listen", "127.255.254.1:0", "--state", dir, "--api", api, "--log-level", "error",
	}
	for seed := range 8 {
		args = append(args, "--seed", w.host(2+seed, 0).String()) // the last is hostile
	}
	if w.cores != "" {
		args = append([]string{"taskset", "-c", w.cores}, args...)
	}
	d := &daemon{world: w, cmd: exec.CommandContext(ctx, args[0], args[1:]...)}
	d.cmd.Stderr, d.cmd.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	var err error
	if d.Client, err = client.New(api); err != nil {
		return nil, err
	}
	if err := d.cmd.Start(); err != nil {
		return nil, err
	}
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		status, err := d.Status(ctx)
		if err == nil {
			w.daemon, err = prefix.Parse(status.GetListen())
			return d, err
		}
		if time.Since(began) > 10*time.Second {
			return nil, err
		}
	}
}

// call asks for count rounds, and returns how long each took.
func (d *daemon) call(ctx context.Context, count int) (waits []time.Duration, err error) {
	ticker := time.NewTicker(roundEvery)
	defer ticker.Stop()
	for ; len(waits) < count; <-ticker.C {
		began := clock.Now()
		if _, err := d.SampleContext(ctx, peersample.Request{Count: roundSize}); err != nil {
			return nil, err
		}
		waits = append(waits, clock.Now()-began)
	}
	return waits, nil
}

// stream reads count rounds, and returns how long after it was due each came.
func (d *daemon) stream(ctx context.Context, count int) (waits []time.Duration, err error) {
	began := time.Now()
	// Ages, cut to milliseconds, bound when each round was drawn. The least
	// bound over all rounds finds the stream's schedule.
	schedule := time.Hour
	for event, err := range d.Rounds(ctx, peersample.Request{Count: roundSize}, roundEvery) {
		due := began.Add(time.Duration(event.Number) * roundEvery)
		waits = append(waits, time.Since(due))
		if err != nil {
			return nil, err
		} else if event.Refusal != nil {
			return nil, event.Refusal
		}
		for _, p := range event.Peers {
			schedule = min(schedule, p.ExpiresAt.Add(p.Age+time.Millisecond-30*time.Second).Sub(due))
		}
		if len(waits) > count {
			break
		}
	}
	for i := range waits {
		waits[i] -= schedule
	}
	return waits[1:], nil // the first also waited for the connection
}

// usage is what a process has cost since it started.
type usage struct {
	cpu time.Duration
	// switches counts the times that one of its threads was given a core.
	switches int64
}

func (d *daemon) usage() (u usage, err error) {
	threads, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", d.cmd.Process.Pid))
	for _, path := range threads {
		var ran, waited, switches int64
		text, err := os.ReadFile(path)
		if err != nil {
			return u, err
		}
		if _, err := fmt.Sscan(string(text), &ran, &waited, &switches); err != nil {
			return u, fmt.Errorf("%s: %w", path, err)
		}
		u = usage{u.cpu + time.Duration(ran), u.switches + switches}
	}
	return u, err
}

// peakKiB returns the most that the process has had resident.
func (d *daemon) peakKiB() (int, error) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", d.cmd.Process.Pid))
	if err != nil {
		return 0, err
	}
	words := strings.Fields(string(text))
	return strconv.Atoi(words[slices.Index(words, "VmHWM:")+1])
}
