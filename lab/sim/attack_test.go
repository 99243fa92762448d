package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/lab/check"
)

func TestFloodIsSpreadAmongHonestPackets(t *testing.T) {
	honest, hostile, packet := prefix.V4(1, 1), prefix.V4(2, 2), make([]byte, 8)
	for ago, wantBefore := range map[time.Duration]int{core.Step: 0, core.Step * 6 / 10: 4, 0: 10} {
		node := &probe{}
		st := station{process: process{node: node, edge: check.NewEdge(networkName, false), flooded: 10}}
		w := &worker{station: &st, now: time.Second}
		w.arrived = []letter{appendLetter(nil, &envelope{arrival: w.now - ago, from: honest}, packet)}
		w.spreadFlood()
		for range 10 {
			(*floodOutbox)(w).Send(hostile, prefix.Host{}, packet, 0)
		}
		w.acceptUntil(w.now)
		before := slices.IndexFunc(node.heard, func(h heard) bool { return h.from == honest })
		if before != wantBefore || len(node.heard) != 11 {
			t.Errorf("a packet that arrived %v ago came after %d of %d, want after %d", ago, before, len(node.heard), wantBefore)
		}
	}
}
