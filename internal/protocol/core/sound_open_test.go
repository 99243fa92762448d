package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/protocol/limit"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// refusesBehindAPolicer reports whether a node that may send so many packets a second refuses once 16% of its peers are silent.
func refusesBehindAPolicer(t *testing.T, packets int) (refused bool) {
	const all, silent = 100, 16
	w := newWorld(t)
	w.floor = 80
	for i := range all + 1 {
		w.start(public(i), Config{Seeds: []prefix.Host{public(0)}})
	}
	victim := w.nodes[1]
	victim.SetServing(false, 0)
	w.await("it serves", time.Minute, func() bool { return victim.Serving(w.now) })
	w.run(30*time.Second, nil)
	policer := limit.NewBucket(w.now, float64(packets), packets)
	w.filter = func(d *datagram) bool {
		return (d.from != victim.host || policer.Take(w.now)) && indexOf(d.from) <= all-silent
	}
	w.run(time.Minute, func() { refused = refused || !victim.Serving(w.now) })
	return refused
}

func TestSoundingsLeaveAThinLinkServing(t *testing.T) {
	t.Parallel()
	if refusesBehindAPolicer(t, 60) {
		t.Error("it refuses with room for 60 packets a second")
	}
	knownbug.Shows(t, "soundings-fill-thin-link", refusesBehindAPolicer(t, 31), "with room for its usual draws it refuses")
}
