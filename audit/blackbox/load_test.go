package blackbox

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStallDuringTheReadingsIsRecorded(t *testing.T) {
	for _, stall := range []time.Duration{0, 300 * time.Millisecond, 4500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			const from, duration = 2, 10
			path, readings := filepath.Join(t.TempDir(), "load.txt"), 0
			err := watchLoad(t.Context(), path, time.Now(), duration, func() time.Duration {
				if readings++; readings == from {
					time.Sleep(stall)
				}
				return 0
			})
			text, _ := os.ReadFile(path)
			rows := strings.Split(strings.TrimSpace(string(text)), "\n")[1:]
			if err != nil || len(rows) != duration {
				t.Fatalf("%d rows: %v", len(rows), err)
			}
			for _, row := range rows {
				var second, load, ms float64
				_, err := fmt.Sscan(row, &second, &load, &ms)
				if stalled := from <= second && second < from+stall.Seconds(); err != nil || stalled != (ms >= 250) {
					t.Errorf("with a stall of %v from %d s: %q", stall, from, row)
				}
			}
		})
	}
}
