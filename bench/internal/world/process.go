//go:build linux

package world

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Process is the ID of a running process.
type Process int

// Usage is what a process has cost since it started.
type Usage struct {
	CPU time.Duration
	// Switches counts the times that one of its threads was given a core.
	Switches int64
}

// Usage adds up the process's threads.
func (p Process) Usage() (u Usage, err error) {
	threads, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", p))
	for _, path := range threads {
		var ran, waited, switches int64
		text, err := os.ReadFile(path)
		if err != nil {
			return u, err
		}
		if _, err := fmt.Sscan(string(text), &ran, &waited, &switches); err != nil {
			return u, fmt.Errorf("%s: %w", path, err)
		}
		u = Usage{u.CPU + time.Duration(ran), u.Switches + switches}
	}
	return u, err
}

// Faults counts the process's minor page faults.
func (p Process) Faults() (int64, error) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", p))
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(strings.Fields(string(text))[9], 10, 64)
}

// PeakKiB returns the most that the process has had resident.
func (p Process) PeakKiB() (int, error) { return p.statusKiB("VmHWM:") }

// OwnKiB returns what the process has resident apart from files, such as its program, which all daemons of a host share.
func (p Process) OwnKiB() (int, error) { return p.statusKiB("RssAnon:") }

func (p Process) statusKiB(name string) (int, error) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p))
	if err != nil {
		return 0, err
	}
	words := strings.Fields(string(text))
	return strconv.Atoi(words[slices.Index(words, name)+1])
}
