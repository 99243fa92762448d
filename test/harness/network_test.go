package harness

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestNoNodeStepsJustAfterAwaitReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const last = 200
		var steps atomic.Int64
		defer time.Sleep(time.Minute) // until the steps end
		go func() {
			for range last {
				time.Sleep(250 * time.Millisecond)
				steps.Add(1)
			}
		}()
		for seen := int64(0); seen < last; {
			earlier := seen
			Await(t, time.Second, "a step", func() bool { seen = steps.Load(); return seen > earlier })
			if synctest.Wait(); steps.Load() != seen {
				t.Fatalf("step %d came at the instant of Await's return", steps.Load())
			}
		}
	})
}
