package plan

import (
	"maps"
	"math"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// Tally counts the prefixes of a set of hosts, as an ideal node would: under an AS map, each AS up to its cap.
type Tally struct {
	rules prefix.Rules
	hosts map[holding]int
	// spans has the prefixes of each AS.
	spans map[uint32]int
}

// holding is one AS's part of one prefix.
type holding struct {
	prefix prefix.Key
	as     uint32
}

// NewTally returns the tally of no hosts.
func NewTally(rules prefix.Rules) Tally { return Tally{rules, map[holding]int{}, map[uint32]int{}} }

func (t Tally) clone() Tally { return Tally{t.rules, maps.Clone(t.hosts), maps.Clone(t.spans)} }

func (t Tally) holdingOf(h prefix.Host) holding { return holding{t.rules.Of(h), t.rules.ASOf(h)} }

// Add counts a host.
func (t Tally) Add(h prefix.Host) {
	at := t.holdingOf(h)
	if t.hosts[at]++; t.hosts[at] == 1 {
		t.spans[at.as]++
	}
}

func (t Tally) remove(h prefix.Host) {
	at := t.holdingOf(h)
	if t.hosts[at]--; t.hosts[at] == 0 {
		delete(t.hosts, at)
		t.spans[at.as]--
	}
}

// Weight returns what each prefix of an AS counts for, under a cap.
func (t Tally) Weight(as uint32, limit float64) float64 {
	if as == 0 {
		return 1
	}
	return min(1, limit/float64(t.spans[as]))
}

// Count returns the number of prefixes under a cap. One that several ASes share counts as the least capped of them.
func (t Tally) Count(limit float64) int {
	if t.rules.AS == nil {
		return len(t.hosts)
	}
	// Every host of a run must derive the same plan, and only whole numbers add up alike in any order.
	const unit = 1 << 30
	weights, sum := map[prefix.Key]int64{}, int64(0)
	for at := range t.hosts {
		weights[at.prefix] = max(weights[at.prefix], int64(unit*t.Weight(at.as, limit)))
	}
	for _, weight := range weights {
		sum += weight
	}
	return int(math.Round(float64(sum) / unit))
}
