package census

import (
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// In a large network two nodes draw few of the same prefixes, and how many is luck. But a node that does
// not reach a prefix either has not heard of it, or finds it silent whenever it draws it. The first is known
// for every prefix, and the second happens to none that is in reach. So a few dozen common draws tell.

// Known is all that a node knows of single prefixes. Only Compare reads it.
type Known struct {
	// Prefixes has two varints for each: how far its key is from the one before, and its outcome.
	Prefixes []byte `json:"prefixes"`
	// Held is the share of the prefixes that it has heard of for which the node has room.
	Held float64 `json:"held"`
}

// An outcome is untried, silent, or else twice the draws that a prefix has answered, plus one if it was capped.
type outcome uint64

const (
	untried outcome = iota
	silent
)

func (o outcome) draws() float64 { return float64(o / 2) }

const (
	// wholeMemory is the share of its count that a node knows, unless it is just learning the network anew.
	wholeMemory = 0.9
	// leastHeld is room for one prefix of all that there can be.
	leastHeld = 1.0 / (1 << prefix.KeyBits)
)

// known returns nil if that would understate what the node reaches.
func (s *Snapshot) known(p *present) *Known {
	all := make(map[prefix.Key]outcome, len(s.subject.Prefixes))
	for _, key := range s.subject.Prefixes {
		all[key] = untried
	}
	live, hopeful := stillAnswering(p.tries), 0
	for _, d := range p.tries {
		all[s.rules.Of(d.host)] = silent
	}
	for _, d := range p.winners {
		if key := s.rules.Of(d.host); live[d.prefix] {
			if all[key] = all[key]&^1 + 2; d.capped {
				all[key]++
			}
		}
	}
	k, last := &Known{Prefixes: []byte{}, Held: s.subject.Held}, prefix.Key(0)
	for _, key := range slices.Sorted(maps.Keys(all)) {
		k.Prefixes = binary.AppendUvarint(binary.AppendUvarint(k.Prefixes, uint64(key-last)), uint64(all[key]))
		if last = key; all[key] != silent {
			hopeful++
		}
	}
	if p.doubted || float64(hopeful) < wholeMemory*s.subject.Held*float64(p.live) {
		return nil
	}
	return k
}

// outcomes returns nil for a census that does not say.
func (k *Known) outcomes() (map[prefix.Key]outcome, error) {
	if k == nil {
		return nil, nil //nolint:nilnil // that is no fault
	}
	damaged := errors.New("the field known is damaged: save the whole output of peersample census --json")
	if sound := k.Held >= leastHeld && k.Held <= 1; !sound {
		return nil, damaged
	}
	all, key := map[prefix.Key]outcome{}, prefix.Key(0)
	for rest := k.Prefixes; len(rest) > 0; {
		var pair [2]uint64
		for i := range pair {
			var size int
			if pair[i], size = binary.Uvarint(rest); size <= 0 {
				return nil, damaged
			}
			rest = rest[size:]
		}
		key += prefix.Key(pair[0])
		all[key] = outcome(pair[1])
	}
	return all, nil
}

// overlap divides some prefixes that have answered one node by what another knows of them.
type overlap struct {
	// These are weights.
	all, answered, silent, untried float64
	// These count the first node's draws and prefixes, and those prefixes that the other has drawn too.
	draws, prefixes, common float64
}

// missesKnown is misses for two censuses that say what they know. Capped prefixes are seldom drawn by both, so they
// are judged apart, and each weighs as much as it was drawn.
func (r *compared) missesKnown(other *compared) (share, margin float64) {
	var parts [2]overlap
	for key, theirs := range other.outcomes {
		if theirs > silent {
			own, known := r.outcomes[key]
			parts[theirs%2].add(theirs, own, known)
		}
	}
	draws, reached := parts[0].draws+parts[1].draws, 0.0
	if draws == 0 {
		return 0, 1
	}
	for _, o := range parts {
		if o.all > 0 {
			unit := o.draws / draws / o.all / r.Known.Held
			answering, doubt := o.answering()
			reached += unit * (o.answered + answering*o.untried)
			margin = math.Hypot(margin, unit*doubt*o.untried)
		}
	}
	drawing := z95 * standardError(reached*r.Known.Held, int(parts[0].prefixes+parts[1].prefixes)) / r.Known.Held
	// One of theirs may be its own, which a node does not draw.
	return max(1-reached-1/float64(max(other.LivePrefixes, 1)), 0), math.Hypot(margin, drawing*math.Sqrt(1-other.chance()))
}

func (o *overlap) add(theirs, own outcome, known bool) {
	weight := 1.0
	if theirs%2 == 1 {
		weight = theirs.draws()
	}
	o.all, o.draws, o.prefixes = o.all+weight, o.draws+theirs.draws(), o.prefixes+1
	switch {
	case !known:
	case own == untried:
		o.untried += weight
	case own == silent:
		o.silent, o.common = o.silent+weight, o.common+1
	default:
		o.answered, o.common = o.answered+weight, o.common+1
	}
}

// answering returns the share of the common prefixes that answered both, and the longer side of Wilson's interval
// around it. Unlike a standard error, that does not vanish when none of a few was silent.
func (o *overlap) answering() (share, margin float64) {
	if o.common == 0 {
		return 1, 1
	}
	share = o.answered / (o.answered + o.silent)
	pull := z95 * z95 / o.common
	return share, (pull*math.Abs(share-0.5) + math.Sqrt(pull*share*(1-share)+pull*pull/4)) / (1 + pull)
}
