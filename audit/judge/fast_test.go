package judge

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tessellate/peersample/audit/record"
)

// fastWorld has one node take independent rounds under a name, and another unnamed ones, while a tenth of its peers are away in turn.
func fastWorld(trial string) *world {
	w, random := &world{calls: true}, rand.New(rand.NewPCG(1, 2))
	w.add(0, record.Trial, -1).Reason = trial
	const other = 41
	w.add(0, record.Up, 0)
	w.add(0, record.Up, other)
	for tick := 1; tick < 5000; tick++ {
		var peers []string
		for _, i := range random.Perm(36)[:roundSize] {
			peers = append(peers, host(1+(i+tick/400*4)%40))
		}
		if tick%5 == 0 {
			w.round(float64(tick)/25, other, peers)
			continue
		}
		w.round(float64(tick)/25, 0, peers)
		w.last().ID = "Sample"
	}
	return w
}

// bringSeatsBack has every fourth round take up to half of the one before.
func bringSeatsBack(w *world) {
	var last []string
	count := 0
	w.change(record.Round, 0, 0, forever, func(e *record.Event) {
		if e.ID == "" {
			return
		}
		for k := 0; count%4 == 1 && k < roundSize/2; k++ {
			if !slices.Contains(e.Peers, last[k]) {
				put(e, k, last[k])
			}
		}
		last, count = e.Peers, count+1
	})
}

func TestEachFaultOfTheFastWorldIsFound(t *testing.T) {
	findEach(t, fastWorld, map[string][]fault{record.FastTrial: {
		{"seats that come back", "independent rounds under kills", "more than chance", bringSeatsBack},
		{"a seat too soon", "no seat comes too soon", "1 seats too soon", edit(record.Round, 0, 21, 21.1, func(e *record.Event) { e.Call.Answer.TooSoon = 1 })},
	}})
}
