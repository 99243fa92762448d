package view

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/protocol/memory"
)

// An answer is read a step after it was asked for, and the meter waits for 4 s.
func TestTheLastHostOfAPrefixIsAskedInTimeWhateverTheStep(t *testing.T) {
	for step := 50 * time.Millisecond; step <= 800*time.Millisecond; step += time.Millisecond {
		a := attempt{count: memory.Places}
		var now, alarm time.Duration
		for ; a.asked < a.count; now += step {
			for alarm <= now {
				_, alarm = a.next(now)
			}
		}
		if now > 3750*time.Millisecond {
			t.Fatalf("with steps of %v its answer is read after %v", step, now)
		}
	}
}
