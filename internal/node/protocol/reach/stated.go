package reach

import (
	"math"
	"slices"
)

// A newcomer has only its floor, which may be stale, and a node that was off may have missed a growth. But its
// peers have known the whole network, and each states its usual size in its answers. The node goes by the largest
// size that over a third of them state. Attackers who are so many have too much of the samples anyway.
//
// A peer states only what it has seen itself, and the node saves nothing that it is told. So a size is never passed on,
// and a lie ends with the cut in which it was believed.
const (
	believedShare = 1.0 / 3
	// A count can show less than there are. To doubt costs a node that refuses only time, so it believes waryShare.
	waryShare = 0.25
	// A size is believed until under keptPart of that share state it, so that chance does not let a node serve now and then.
	// For one that refuses that is 15%, which is five standard errors under a third, and still more than attackers are.
	keptPart = 0.6
	// mostAnswers are fewer than a proof takes, and enough that an eighth never looks like a third. Under fewestAnswers say nothing.
	mostAnswers, fewestAnswers = 160, 64
	// statedDraws hold those answers even if most of the memory is dead.
	statedDraws = 512
	// Attackers answer first, and in a deep cut alone. So the third is of at least leastAnswered of the prefixes that the node requires.
	leastAnswered = 0.75
	// Peers of release 0.8 state no size, but warn while they lack a fifth of theirs.
	// A node that has no size takes that for warnedTimes its memory, which it can't meet.
	warnedTimes = 1.5
)

// statements keep what peers have answered to the latest of the usual draws. They go by
// when those were made, so answers that are held back and sent together count for no more.
type statements struct {
	draws [statedDraws]statement
	// made numbers the draws from 1. Those up to void no longer count.
	made, void uint64
}

type statement struct {
	// tick is that of the draw, and wraps.
	tick, size uint16
	answered   bool
	// population is that of the memory that it was made from.
	population float32
}

func (s *statements) draw(tick int64, population float32) (nth uint64) {
	s.made++
	s.draws[s.made%statedDraws] = statement{tick: uint16(tick), population: max(population, 1)}
	return s.made
}

func (s *statements) holds(nth uint64) bool { return nth > s.void && s.made-nth < statedDraws }

// revise returns the size to believe in place of another, at a tick. Required is how many prefixes the node requires.
// It believes what over a share of the answers state.
func (s *statements) revise(believed float64, tick int64, required, share float64) float64 {
	var sizes [mostAnswers]uint16
	var answers, more, asMany int
	// due is how many answers that many would have given.
	due := 0.0
	for nth := s.made; s.holds(nth) && answers < mostAnswers; nth-- {
		if d := s.draws[nth%statedDraws]; uint16(tick)-d.tick >= usualAnswer {
			if due += required / float64(d.population); d.answered {
				sizes[answers] = d.size
				answers++
				if size := float64(d.size); size > believed {
					more++
				} else if size == believed {
					asMany++
				}
			}
		}
	}
	all := max(float64(answers), leastAnswered*due)
	believing, keeping := int(share*all), int(keptPart*share*all)
	if answers < fewestAnswers || more <= believing && (more+asMany > keeping || believed == 0) {
		return believed
	}
	slices.Sort(sizes[:])
	statedByOver := func(count int) float64 {
		if count >= answers {
			return 0
		}
		return float64(sizes[mostAnswers-1-count])
	}
	return min(max(believed, statedByOver(believing)), statedByOver(keeping))
}

// listen takes in what peers have stated.
func (g *Gate) listen() {
	m, s := &g.Meter, &g.Size
	if s.afresh {
		m.statements.void, s.afresh = m.statements.made, false
		if !g.Open() {
			m.barred = m.newest // it must not start before it has heard its peers again
		}
	}
	share := waryShare
	if g.Open() {
		share = believedShare
	}
	s.stated = m.statements.revise(s.stated, m.newest, s.ownRequired(), share)
}

// Heard records the size that a try's answer has stated, or zero, and whether it held a warning in place of that.
func (g *Gate) Heard(try Try, size uint16, warning bool) {
	if g.noteSpeed(try); warning && g.Size.usual == 0 {
		size = uint16(min(warnedTimes*try.population, math.MaxUint16))
	}
	if s := &g.Meter.statements; s.holds(try.nth) {
		d := &s.draws[try.nth%statedDraws]
		d.size, d.answered = size, true
	}
}

// Warns reports whether a newcomer of release 0.8 is to be warned: the node has counted too few prefixes for its own usual size.
// A braced one is not told of a loss that the node bears, or is likely to prove that it can.
func (g *Gate) Warns(braced bool) bool {
	own := g.Size.ownRequired()
	if own <= float64(g.Size.Floor()) || g.Meter.Short() >= own {
		return false
	}
	if braced {
		return g.cutOff && g.Meter.Live() < g.lineWith(1)
	}
	return g.cutOff || g.Pressed() && g.Meter.Live() < own
}
