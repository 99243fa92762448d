package judge

import (
	"math"
	"slices"

	"github.com/tessellate/peersample/audit/record"
)

const (
	// Consensus counts on so many rounds in a row being independent.
	streak = 20
	// Rounds so many seconds apart share no seating.
	farApart = 32
	// Rounds of a streak may share this many times the prefixes that those do.
	mostSharing = 1.25
)

// independent compares the prefixes that a usual client's rounds share, at each distance
// inside a streak, with those that rounds far apart share by chance.
func (r *run) independent() *Verdict {
	v := newVerdict("independent rounds")
	var near [streak]int
	far := 0
	for _, n := range r.nodes {
		var rounds []*record.Event
		n.each(record.Round, func(e *record.Event) { rounds = append(rounds, e) })
		for i := 0; i < len(rounds); i += streak {
			later := farRound(rounds[i:])
			if later == nil {
				continue
			}
			v.Checked++
			far += r.shared(rounds[i], later)
			for distance := 1; distance < streak; distance++ {
				near[distance] += r.shared(rounds[i], rounds[i+distance])
			}
		}
	}
	most := slices.Max(near[:])
	distance, pairs := slices.Index(near[:], most), float64(v.Checked)
	v.notef("rounds %d apart share most: %.2f prefixes, against %.2f by chance", distance, float64(most)/pairs, float64(far)/pairs)
	if float64(most) > mostSharing*float64(far) {
		v.fail(r.nodes[0], 0, "over all nodes, rounds %d apart share %.2f times the prefixes that chance gives", distance, float64(most)/float64(far))
	}
	return v
}

// farRound gives the round that is far from the first, at 4 or 20 a second. A greedy client, or one that was refused meanwhile, has none.
func farRound(rounds []*record.Event) *record.Event {
	for _, pace := range []int{4, 20} {
		if i := farApart * pace; i < len(rounds) && math.Abs(rounds[i].T-rounds[0].T-farApart) <= farApart-maxAge {
			return rounds[i]
		}
	}
	return nil
}

func (r *run) shared(a, b *record.Event) (count int) {
	for _, p := range a.Peers {
		prefix := r.prefix(p)
		if slices.ContainsFunc(b.Peers, func(q string) bool { return r.prefix(q) == prefix }) {
			count++
		}
	}
	return count
}
