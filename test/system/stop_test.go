//go:build linux

package system

import (
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample/test/system/internal/rig"
)

func TestADaemonThatStopsAtItsFirstSampleHasSavedItsMemory(t *testing.T) {
	slow(t)
	l := newLoopback(t, rig.Current(t))
	var stops sync.WaitGroup
	for range 6 {
		d := l.add(rig.Current(t))
		stops.Go(func() {
			for ; time.Since(d.Started) < rig.Recovery; time.Sleep(10 * time.Millisecond) {
				if s, _ := d.Status(); s.Serving {
					break
				}
			}
			d.Stop()
		})
	}
	stops.Wait()
	for _, d := range l.nodes[loopbackNodes:] {
		d.AwaitMemory()
	}
}
