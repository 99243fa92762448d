package learn

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// A node reads a list a second. Liars write a tenth, and one honest list names the newcomer.
func TestLiarsCannotHideAHostByNamingItsOtherPorts(t *testing.T) {
	hidden := 0
	for when := 60; when < 160; when++ {
		r, newcomer := newRig(t), host(firstGhost, 0)
		r.prove(hosts(0, 10, 0))
		r.needs.Met = true
		lie := newcomer
		for i := range when * int(time.Second/step) {
			if r.hearAReply(); i%int(10*time.Second/step) == 0 {
				lie.Port++
				r.takeList([]prefix.Host{lie})
			} else {
				r.takeList(nil)
			}
		}
		r.pinged = nil
		if r.takeList([]prefix.Host{newcomer}); !slices.Contains(r.pinged, newcomer) {
			hidden++
		}
	}
	if hidden > 0 {
		t.Errorf("it is hidden from %d of 100 nodes", hidden)
	}
}
