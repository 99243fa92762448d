package blackbox

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

// watchLoad writes, for each second of the run, the load average and how late a
// sleeper woke at worst, and how long any thread of a daemon waited for a core.
// A reader can then tell a daemon's stall from the machine's.
func watchLoad(ctx context.Context, path string, began time.Time, duration int, longestWait func() time.Duration) error {
	const nap = 20 * time.Millisecond
	var text strings.Builder
	text.WriteString("second load stall_ms wait_ms\n")
	woke := time.Now()
	for second := range duration {
		// The readings take time too, and on a starved host nearly all of it.
		stall := time.Since(woke)
		for time.Since(began) < time.Duration(second+1)*time.Second {
			if !sleep(ctx, nap) {
				return nil
			}
			stall, woke = max(stall, time.Since(woke)-nap), time.Now()
		}
		averages, err := os.ReadFile("/proc/loadavg")
		if err != nil {
			return err
		}
		load, _, _ := strings.Cut(string(averages), " ")
		fmt.Fprintln(&text, second, load, stall.Milliseconds(), longestWait().Milliseconds())
	}
	return os.WriteFile(path, []byte(text.String()), 0o644)
}

// longestWait gives the most that a thread of the processes has waited for a core since the last call.
func longestWait(pids *sync.Map, waited map[string]time.Duration) (longest time.Duration) {
	for _, pid := range pids.Range {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid)) // the pattern is sound
		for _, path := range threads {
			var ran, all time.Duration
			text, _ := os.ReadFile(path) // the process may be gone
			if _, err := fmt.Sscan(string(text), &ran, &all); err == nil {
				longest, waited[path] = max(longest, all-waited[path]), all
			}
		}
	}
	return longest
}
