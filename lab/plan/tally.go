package plan

import (
	"maps"
	"math"
	"slices"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// Tally counts the prefixes of a set of hosts, as an ideal node would: under an AS map, each AS up to its cap.
type Tally struct {
	rules prefix.Rules
	hosts map[holding]int
	// spans has the prefixes of each AS.
	spans map[uint32]int
	// holders has the ASes of each prefix, in lists that clones share and nobody changes.
	holders map[prefix.Key][]uint32
	// shared has those lists that name several, and lone counts the other prefixes by their AS.
	shared map[prefix.Key][]uint32
	lone   map[uint32]int
}

// holding is one AS's part of one prefix.
type holding struct {
	prefix prefix.Key
	as     uint32
}

// NewTally returns the tally of no hosts.
func NewTally(rules prefix.Rules) Tally {
	return Tally{rules, map[holding]int{}, map[uint32]int{}, map[prefix.Key][]uint32{}, map[prefix.Key][]uint32{}, map[uint32]int{}}
}

func (t Tally) clone() Tally {
	return Tally{t.rules, maps.Clone(t.hosts), maps.Clone(t.spans), maps.Clone(t.holders), maps.Clone(t.shared), maps.Clone(t.lone)}
}

func (t Tally) holdingOf(h prefix.Host) holding { return holding{t.rules.Of(h), t.rules.ASOf(h)} }

// Add counts a host.
func (t Tally) Add(h prefix.Host) {
	at := t.holdingOf(h)
	if t.hosts[at]++; t.hosts[at] == 1 {
		t.spans[at.as]++
		t.hold(at.prefix, append(slices.Clip(t.holders[at.prefix]), at.as))
	}
}

func (t Tally) remove(h prefix.Host) {
	at := t.holdingOf(h)
	if t.hosts[at]--; t.hosts[at] == 0 {
		delete(t.hosts, at)
		t.spans[at.as]--
		t.hold(at.prefix, slices.DeleteFunc(slices.Clone(t.holders[at.prefix]), func(as uint32) bool { return as == at.as }))
	}
}

// hold gives a prefix other ASes.
func (t Tally) hold(key prefix.Key, ases []uint32) {
	if before := t.holders[key]; len(before) == 1 {
		t.lone[before[0]]--
	}
	t.holders[key] = ases
	delete(t.shared, key)
	switch len(ases) {
	case 0:
		delete(t.holders, key)
	case 1:
		t.lone[ases[0]]++
	default:
		t.shared[key] = ases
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
	lacking, sum := map[uint32]int64{}, int64(0) // what a prefix of each capped AS lacks of a unit
	for as, span := range t.spans {
		if float64(span) > limit {
			lacking[as] = unit - int64(unit*t.Weight(as, limit))
			sum -= int64(t.lone[as]) * lacking[as]
		}
	}
	for _, ases := range t.shared {
		least := int64(unit)
		for i := 0; i < len(ases) && least > 0; i++ {
			least = min(least, lacking[ases[i]])
		}
		sum -= least
	}
	sum += int64(len(t.holders)) * unit
	return int(math.Round(float64(sum) / unit))
}
