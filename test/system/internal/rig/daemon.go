//go:build linux

package rig

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// Daemon is "peersample run" with a state directory that outlasts a restart, and
// a client that asks for a round four times a second.
type Daemon struct {
	*Process
	*client
	// Name is for messages, and Started is the time of the latest start.
	Name    string
	Started time.Time
	// Stderr replaces the log file at the next start.
	Stderr io.Writer

	host  *Host
	dir   string
	flags []string
}

// NewDaemon prepares a daemon with an empty disk. Its log is shown if the test fails.
func (h *Host) NewDaemon(name string, flags ...string) *Daemon {
	h.t.Helper()
	dir, err := os.MkdirTemp(scratch, "")
	Must(h.t, err)
	log, err := os.Create(filepath.Join(dir, "log"))
	Must(h.t, err)
	socket := filepath.Join(dir, "api.sock")
	d := &Daemon{client: newClient(socket), Name: name, Stderr: log, host: h, dir: dir}
	d.flags = append([]string{"run", "--network", "rig", "--state", filepath.Join(dir, "state"), "--api", "unix:" + socket}, flags...)
	h.t.Cleanup(func() {
		d.stopAsking()
		_ = log.Close()
		if h.t.Failed() {
			h.t.Logf("log of %s:\n%s", name, d.Log())
		}
	})
	return d
}

// Run starts the given build, with any flags that only this run has, and
// returns once its API answers.
func (d *Daemon) Run(program string, flags ...string) *Daemon {
	d.host.t.Helper()
	cmd := exec.Command(program, slices.Concat(d.flags, flags)...)
	cmd.Stderr = d.Stderr
	cmd.Env = append(cmd.Environ(), "PEERSAMPLE_ASMAP_SHA256=none") // early releases have no such flag
	d.Started, d.Process = time.Now(), d.host.Start(cmd)
	d.AwaitStatus(Recovery, "its API answers", func(Status) bool { return true })
	d.startAsking()
	return d
}

// Stop ends the daemon as a service manager would, and demands a clean exit.
func (d *Daemon) Stop() {
	d.host.t.Helper()
	d.stopAsking()
	if err := d.End(syscall.SIGTERM); err != nil {
		d.host.t.Fatalf("%s: %v", d.Name, err)
	}
}

// AwaitMemory fails unless the daemon saves its memory soon after its start.
func (d *Daemon) AwaitMemory() {
	d.host.t.Helper()
	Await(d.host.t, d.Started.Add(Recovery), func() error {
		_, err := os.Stat(filepath.Join(d.dir, "state", "memory"))
		return err
	})
}

// Log returns what all of its runs have logged.
func (d *Daemon) Log() string {
	text, _ := os.ReadFile(filepath.Join(d.dir, "log"))
	return string(text)
}

// AwaitStatus fails unless the status is as wanted within a time of the start.
func (d *Daemon) AwaitStatus(within time.Duration, what string, wanted func(Status) bool) (s Status) {
	d.host.t.Helper()
	Await(d.host.t, d.Started.Add(within), func() (err error) {
		if s, err = d.Status(); err != nil {
			return fmt.Errorf("%s: %w", d.Name, err)
		}
		if !wanted(s) {
			return fmt.Errorf("%s: want that %s within %v, got %+v", d.Name, what, within, s)
		}
		return nil
	})
	return s
}

// AwaitAdvice fails unless the advice has all the words within a time of the start.
func (d *Daemon) AwaitAdvice(within time.Duration, words ...string) Status {
	d.host.t.Helper()
	return d.AwaitStatus(within, fmt.Sprintf("the advice has %q", words), func(s Status) bool {
		for _, word := range words {
			if !strings.Contains(s.Advice, word) {
				return false
			}
		}
		return true
	})
}

// AwaitServing fails unless its client gets a round within a time of the start.
func (d *Daemon) AwaitServing(within time.Duration) {
	d.host.t.Helper()
	Await(d.host.t, d.Started.Add(within), func() error {
		if d.served() {
			return nil
		}
		s, _ := d.Status()
		return fmt.Errorf("%s gives no samples %v after its start: %+v", d.Name, within, s)
	})
}
