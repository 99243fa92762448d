package census

import (
	"math"

	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/quota"
)

// The cap on an AS falls with the floor, and the count with the cap.
//
// How often a provider was drawn is mostly luck. If that chose the providers which are over a cap, the lucky would
// lose their luck and the others keep theirs, and each lower cap would take more. So the choice goes by how many
// of a provider's prefixes the node knows, and by the share of them that answers.

// The root of a number of draws has a standard error of a half. No provider's falls short by luckSigmas of those.
const luckSigmas = 4.0

// leastStep is the share of a floor by which a further step must lower it. A smaller one is within a firm count's error.
const leastStep = 0.02

// provider is what the draws say of an AS.
type provider struct {
	// counted is its part of the count, by the draws that it won, and weight what its live prefixes weigh in the memory.
	counted, weight float64
	// These count draws.
	tries, answers float64
	// answered has the prefixes that were tried, and found counts those that answered.
	answered map[prefix.Key]bool
	found    float64
}

type providers map[uint32]*provider

func (s *Snapshot) providers(r *Report, now *present, rules *prefix.Rules) providers {
	all := providers{}
	for _, d := range now.tries {
		as := rules.ASOf(d.host)
		if as == 0 {
			continue
		}
		if all[as] == nil {
			all[as] = &provider{answered: map[prefix.Key]bool{}}
		}
		all[as].tries++
		all[as].answered[rules.Of(d.host)] = false
	}
	for _, d := range now.winners {
		if p := all[rules.ASOf(d.host)]; p != nil {
			p.answers++
			p.answered[rules.Of(d.host)] = true
		}
	}
	for _, seen := range r.Sightings {
		if p := all[rules.ASOf(hostAt(seen.Addr))]; p != nil {
			p.counted += seen.Prefixes
		}
	}
	remembered := make(map[prefix.Key]bool, len(s.subject.Prefixes))
	for _, key := range s.subject.Prefixes {
		remembered[key] = true
	}
	for as, p := range all {
		p.weigh(s.subject.Providers[as], remembered, quota.Cap(float64(s.subject.Required)))
	}
	return all
}

// weigh sets the weight of a provider of which so many prefixes are known, at a node with this cap.
func (p *provider) weigh(known float64, remembered map[prefix.Key]bool, limit float64) {
	untried := known
	for key, answered := range p.answered {
		if answered {
			p.found++
		}
		if remembered[key] {
			untried--
		}
	}
	p.weight = min(p.found+max(untried, 0)*p.found/float64(len(p.answered)), limit)
	if known > limit {
		// Draws then favour its proven prefixes, so those that were tried say little of the others.
		p.weight = limit * p.answers / p.tries
	}
	// Its hosts may be in prefixes that others answer for. So it weighs no more than the worst of luck could hide.
	unlucky := math.Sqrt(p.answers) + luckSigmas/2
	p.weight = min(p.weight, unlucky*unlucky*p.counted/max(p.answers, 1))
}

// excess returns how much of the count is over a floor's cap. A provider that shares prefixes
// with others has a smaller part of the count than its weight, and so has less to lose.
func (all providers) excess(floor int) (over float64) {
	limit := quota.Cap(float64(floor))
	for _, p := range all {
		// One whose dead keep it under the cap will have all of that, if enough of its prefixes live.
		if p.weight > 0 && max(p.weight, p.found) > limit {
			over += p.counted * (1 - limit/p.weight)
		}
	}
	return max(over, 0)
}

// LeftUnder returns the share of its report's count that would be left under a lower floor, at a node with these rules.
// It is zero if the census has too few draws to tell.
func (s *Snapshot) LeftUnder(r *Report, rules *prefix.Rules, floor int) float64 {
	if !r.firm() {
		return 0
	}
	now := s.present()
	return 1 - s.providers(r, &now, rules).excess(floor)/float64(max(r.LivePrefixes, 1))
}

// underItsOwnCap lowers a floor until it is right for what its own cap leaves of a count, as far as a census can tell.
// Where nearly all providers are at the cap, every floor is about right, and steps within the error would go on to the least.
func (all providers) underItsOwnCap(live, floor int) int {
	for {
		right := core.RightFloor(live - round(all.excess(floor)))
		if float64(right) >= (1-leastStep)*float64(floor) {
			return min(right, floor)
		}
		floor = right
	}
}
