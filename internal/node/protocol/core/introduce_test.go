package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// Otherwise a node whose advertised address comes to life is not sampled there within the two minutes.
func TestADeadAddressThatIsIntroducedIsTriedAgainEachMinute(t *testing.T) {
	t.Parallel()
	w, caller, dead := newWorld(t), public(100), public(101)
	w.knocking = true // or the founders would compete for the ration
	n := w.found(14)[0]
	tried := w.now
	w.at[dead] = func(datagram) { tried = w.now }
	for range 300 {
		n.push(caller, wire.Introduce, dead)
		if w.run(time.Second, nil); w.now-tried > 65*time.Second {
			t.Fatal("it has not been tried for 65 s")
		}
	}
}
