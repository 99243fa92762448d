package blackbox

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"
)

// watchLoad writes, for each second of the run, the load average and how late a
// sleeper woke at worst. A reader can then tell a daemon's stall from the machine's.
func watchLoad(ctx context.Context, path string, began time.Time, duration int) error {
	const nap = 20 * time.Millisecond
	var text strings.Builder
	text.WriteString("second load stall_ms\n")
	for second := range duration {
		var stall time.Duration
		for time.Since(began) < time.Duration(second+1)*time.Second {
			asleep := time.Now()
			if !sleep(ctx, nap) {
				return nil
			}
			stall = max(stall, time.Since(asleep)-nap)
		}
		averages, err := os.ReadFile("/proc/loadavg")
		if err != nil {
			return err
		}
		load, _, _ := strings.Cut(string(averages), " ")
		fmt.Fprintln(&text, second, load, stall.Milliseconds())
	}
	return os.WriteFile(path, []byte(text.String()), 0o644)
}
