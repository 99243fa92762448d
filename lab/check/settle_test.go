package check

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/lab/check/sighting"
)

// However few sightings the hosts keep, no sampled node is called starved, and a run with a starved one never passes.
func TestThinningNeitherAccusesNorAcquits(t *testing.T) {
	const hosts, shunned = 4, 7
	for _, starves := range []bool{false, true} {
		w := flatWorld(900, 340*sec)
		d := newIdeal(w)
		want, wantStatus := []string(nil), 0
		if starves {
			d.tamper = func(_ int, _ time.Duration, a *act) { a.shun = w.Nodes[shunned].Host }
			want, wantStatus = []string{w.Nodes[shunned].Host.String()}, 1
		}
		var wholes []*Part
		for host := range hosts {
			wholes = append(wholes, d.part(host, hosts, 2*watched))
		}
		for _, keep := range []int{0, 300, 1200} {
			t.Run(fmt.Sprintf("starves %v, keeps %d", starves, keep), func(t *testing.T) {
				var parts []*Part
				for _, whole := range wholes {
					parts = append(parts, thinnedTo(t, w, whole, keep))
				}
				s := summarize(t, w, parts...)
				if v := s.Verdicts[3]; v.Outcome != NotJudged || len(s.Suspects) == 0 || s.PromisesHeld || s.ExitStatus() != 2 || starves && !slices.Contains(s.Suspects, shunned) {
					t.Fatalf("before settling:\n%s", printed(s))
				}
				for _, whole := range wholes {
					small, err := whole.Settle(s.Suspects)
					if err != nil {
						t.Fatal(err)
					}
					parts = append(parts, small)
				}
				s = summarize(t, w, parts...)
				var got []string
				for _, f := range s.Verdicts[3].Failures {
					got = append(got, f.Node)
				}
				if !slices.Equal(got, want) || s.ExitStatus() != wantStatus || s.PromisesHeld == starves || !s.StarvedExact {
					t.Errorf("after settling:\n%s", printed(s))
				}
			})
		}
	}
}

func thinnedTo(t *testing.T, w *World, whole *Part, keep int) *Part {
	seen, thin := make(sighting.Set, w.seconds()), *whole
	if err := seen.Decode(whole.Sightings, len(w.Nodes)); err != nil {
		t.Fatal(err)
	}
	ranked := seen.Rank(len(w.Nodes), whole.Host.Index, whole.Host.Count, whole.census.worth())
	thin.Sightings, thin.Thinned = sighting.EncodePositions(ranked[:keep]), true
	return &thin
}
