package view

import (
	"math"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/limit"
	"github.com/tessellate/peersample/internal/node/protocol/reach"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// A peer on standby is alive, but of little use to a client, so its draw is made again. That
// raises every other prefix's chance, the attackers' too. The floor is there to bound that chance:
// no prefix gets more than one seat in as many as are required. So a peer on standby is passed over
// only while that still holds, and is seated otherwise. It can neither halt a node nor weaken its floor.
//
// A try finds a given prefix once in as many times as the memory has prefixes. So the bound holds if
// each try owes required/remembered of a seat. The node keeps that account, so no estimate can weaken it.
// But a network outgrows its floor, and the estimate then raises what is owed to what the right floor would ask.
// A pressed node has nothing to spare.

// allowedDebt is how many seats of a usual view the draws may be short. It outlasts chance, and is a small part of one view.
const allowedDebt = 32

// Where standby takes exactly what can be spared, chance alone would run the debt up. So under slackDebt the
// draws owe a little less: slackShare of the required prefixes, up to mostSlack. Where standby takes more, the debt stays over that.
// Where it takes only a little more, the slack would go on for good. So it is a loan, of up to mostLent seats.
const (
	slackDebt             = allowedDebt - 4
	slackShare, mostSlack = 1.0 / 40, 0.5
	mostLent              = 150
)

// Most answers have been read usualAnswer after their challenge.
const usualAnswer = 750 * time.Millisecond

// The share of winners that are passed over is averaged over about passedOverDraws.
const passedOverDraws = 64

// owe enters a slot's try that has ended. A long shortfall, as in a split, is not made up for afterwards.
func (v *View) owe(i int) {
	owed := v.owed()
	v.slackLent += (v.owedFor(math.Ceil(v.gate.Size.Required())) - owed) * v.weight(i)
	v.debt = min(v.debt+owed*v.weight(i), 2*allowedDebt)
}

// weight returns what a slot's seat counts for in that account. The more seats are in demand, the fewer of the samples each gives.
func (v *View) weight(i int) float64 {
	return v.worth(i) * float64(standingDraws) / float64(v.demanded())
}

// owed returns the part of a seat that one try owes.
func (v *View) owed() float64 {
	needed := math.Ceil(v.gate.Size.Required())
	if v.debt < slackDebt && v.slackLent < mostLent {
		needed -= min(needed*slackShare, mostSlack)
	}
	return v.owedFor(needed)
}

func (v *View) owedFor(needed float64) float64 {
	needed = max(needed, reach.FloorShare*v.gate.Meter.Live())
	return min(1, needed/max(1, v.memory.Population()))
}

// admits enters a try that was answered, and reports whether to seat its winner.
func (v *View) admits(i int, r *exchange.Reply) bool {
	v.owe(i)
	passed := onStandby(r) && v.debt <= allowedDebt && !v.gate.Pressed()
	limit.NoteShare(&v.passedOver, passedOverDraws, passed)
	limit.NoteShare(&v.need.spared, sparedDraws, passed)
	if passed {
		// A silent try is entered seconds after an answered one. So the account lags
		// through a proof's draws, and going by it would give attackers the first rounds. See sparePart.
		return !v.gate.Open()
	}
	v.slackLent = max(v.slackLent-max(v.weight(i)-v.debt, 0), 0)
	v.debt = max(v.debt-v.weight(i), 0)
	v.need.noteWinner()
	return true
}

// sparePart returns the part of a proof's winners on standby that its first view can do without. It goes by the
// tries that have had time for an answer, and takes the rest of those for silent, so it does not lag as the account does.
func (v *View) sparePart(proofFrom time.Duration) float64 {
	if v.gate.Pressed() {
		return 0
	}
	var tries, winners, standby float64
	for i := range standingSlots {
		if s := v.slots[i]; s.drawn >= proofFrom && s.drawn <= v.x.Now()-usualAnswer {
			tries++
			if r := v.winner(i); r != nil {
				if winners++; onStandby(r) {
					standby++
				}
			}
		}
	}
	return (winners - max(tries*v.owed(), reach.FloorShare*winners)) / max(standby, 1)
}

// winner returns the answer that has won a slot's latest draw, or nil.
func (v *View) winner(i int) *exchange.Reply {
	s := v.slots[i]
	if s.search != nil || v.x.Now() >= v.until[i] {
		return s.successor()
	}
	return s.answer()
}

// passOver makes a spare of a first view's winner, with a chance, if it is on standby.
func (v *View) passOver(i int, chance float64) bool {
	r := v.winner(i)
	if r == nil || !onStandby(r) || v.x.Random.Float64() >= chance {
		return false
	}
	if s := v.slots[i]; s.search != nil {
		v.reserve(r, s.ends, s.ends+s.term)
	} else {
		v.reserve(r, v.x.Now(), v.until[i])
	}
	return true
}

func onStandby(r *exchange.Reply) bool { return r.Flags&wire.Standby != 0 }
