package census

import (
	"math"
	"time"

	"github.com/tessellate/peersample/internal/node/policy/floor"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// A silent draw does not prove that a prefix has gone. Its packets may have been lost, and hosts that have left can
// hide the living for many minutes: they fill a prefix's places in the memory, or take a part of their AS's cap.
// So a count errs only downwards, and that is the unsafe side for a floor. This file bounds that error.

const (
	// evidence is how long a count must have been low before nothing can be hiding behind it.
	evidence = time.Duration(maxPoints) * pointEvery
	// A prefix has gone once it has missed goneMisses draws in a row, or gossip has not brought it back within returnTime.
	goneMisses = 3
	returnTime = 30 * time.Second
	// A crowd has left capped ASes if their dead take over one draw in desertedOdds.
	desertedOdds = 50
)

// doubts returns how many prefixes may be live beyond the count, and how many of those that it has counted one by one may have gone.
func (s *Snapshot) doubts(p *present) (hidden, forgotten int) {
	inCaps := s.silentInCaps(p)
	unseen := inCaps + p.silentByLoss()
	if node := &s.subject; !s.halted() && (node.Relearned != 0 && s.now-node.Relearned < evidence || inCaps*desertedOdds > p.live) {
		// It has seen a crowd leave, and can't tell which prefixes that has emptied. A halted node has learned them anew.
		unseen = math.MaxInt
	}
	if p.counted {
		hidden, forgotten = s.justSilent(p)
	}
	return max(min(unseen, s.highest()-p.live), hidden), forgotten
}

// halted reports whether the node has refused for long enough to have set its dead aside.
func (s *Snapshot) halted() bool {
	return s.subject.Refusal != nil && s.now-s.subject.Since >= firmTime
}

// highest returns the most prefixes that were live in the last hour, up to the size that the node goes by.
// That size stands in for the time before its start.
func (s *Snapshot) highest() int {
	size := int(float64(max(s.subject.Required, s.subject.Floor)) / core.FloorShare)
	if len(s.points) < maxPoints {
		return size
	}
	var most float32
	for _, p := range s.points {
		most = max(most, p.live)
	}
	return min(size, round(float64(most)))
}

// suggest judges the floor. A node that serves has no reason for haste, and so lowers it only on an hour's evidence.
func (s *Snapshot) suggest(r *Report) (_ floor.Verdict, unsure bool) {
	// A halted node draws so seldom that it advises before its error is within firmError. The excess must not lower the floor.
	most := max(r.LivePrefixes+r.HiddenPrefixes, int(float64(r.LivePrefixes+r.LiveError)*(1-firmError)))
	if !s.halted() {
		most = max(most, s.highest())
	}
	return atLeast(r.Verdict(), core.RightFloor(most), s.halted())
}

// silentInCaps returns the weight that the dead take in capped ASes which still answer. The living there may fill the whole cap.
func (s *Snapshot) silentInCaps(p *present) int {
	answering, silent := map[uint32]bool{}, 0
	for _, d := range p.winners {
		if d.capped {
			answering[s.rules.ASOf(d.host)] = true
		}
	}
	if len(answering) == 0 {
		return 0
	}
	for _, d := range p.tries {
		if !d.answered() && answering[s.rules.ASOf(d.host)] {
			silent++
		}
	}
	return round(float64(p.live) * float64(silent) / float64(len(p.winners)))
}

// silentByLoss returns what lost packets take from an estimate. A prefix was live at every draw before its last
// answer, so the misses among those draws show how often a live one seems silent.
func (p *present) silentByLoss() int {
	if p.counted {
		return 0
	}
	var answered, missed float64
	lastAnswer := map[prefixID]core.Instant{}
	for _, d := range p.winners {
		lastAnswer[d.prefix] = d.began
	}
	for _, d := range p.tries {
		switch {
		case d.began+settleTime >= lastAnswer[d.prefix]: // a draw so soon after can use an earlier answer again
		case d.answered():
			answered++
		default:
			missed++
		}
	}
	// A large network has few such draws, so this goes by the top of their interval.
	return round(float64(p.live) * (missed + z95*math.Sqrt(missed)) / max(answered, 1))
}

// justSilent counts the prefixes that may only have lost some packets: those that a count one by one leaves out,
// and those that it has though the memory has dropped them. Not every challenge is a draw, so no draw need show that.
func (s *Snapshot) justSilent(p *present) (left, forgotten int) {
	type record struct {
		misses int
		last   core.Instant
	}
	// Only those that have answered are in it, so ghosts cast no doubt.
	records := map[prefix.Key]record{}
	for _, d := range settled(s.draws, s.now) {
		key := s.rules.Of(d.host)
		if r, known := records[key]; d.answered() {
			records[key] = record{0, d.began}
		} else if known {
			records[key] = record{r.misses + 1, d.began}
		}
	}
	remembered, counted := map[prefix.Key]bool{}, map[prefix.Key]bool{}
	for _, key := range s.subject.Prefixes {
		remembered[key] = true
	}
	for _, d := range p.winners {
		counted[s.rules.Of(d.host)] = true
	}
	for key, r := range records {
		switch {
		case counted[key] && !remembered[key]:
			forgotten++
		case !counted[key] && r.misses < goneMisses && (remembered[key] || s.now-r.last < settleTime+returnTime):
			left++
		}
	}
	return left, forgotten
}

// atLeast raises a verdict's suggestion. It reports whether that is then too high for the count, so that no floor can be advised yet.
// A halt must be ended first, so hosts with only IPv4 then have no say.
func atLeast(v floor.Verdict, least int, halted bool) (_ floor.Verdict, unsure bool) {
	if v.Action == floor.Choose && !halted {
		return v, false
	}
	right := core.RightFloor(v.Live)
	v.Suggested = max(right, least)
	raised := floor.Judge(v.Suggested, v.Live)
	return v, least > right && (raised.TooHigh || !halted && floor.ShutsOutIPv4(least, v.IPv4))
}
