package view

import (
	"math"

	"github.com/tessellate/peersample/internal/protocol/exchange"
	"github.com/tessellate/peersample/internal/protocol/reach"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// A peer on standby is alive, but of little use to a client, so its draw is made again. That
// raises every other prefix's chance, the attackers' too. The floor is there to bound that chance:
// no prefix gets more than one seat in as many as are required. So a peer on standby is passed over
// only while that still holds, and is seated otherwise. It can neither halt a node nor weaken its floor.
//
// A try finds a given prefix once in as many times as the memory has prefixes. So the bound holds if
// each try owes required/remembered of a seat. The node keeps that account, so no estimate can weaken it.
// But a network outgrows its floor, and the estimate then raises what is owed to what the right floor would ask.

// allowedDebt is how many seats the draws may be short. It outlasts chance, and is a small part of one view.
const allowedDebt = 32

// Where standby takes exactly what can be spared, chance alone would run the debt up. So under slackDebt the
// draws owe a little less: slackShare of the required prefixes, up to mostSlack. Where standby takes more, the debt stays over that.
const (
	slackDebt             = allowedDebt - 4
	slackShare, mostSlack = 1.0 / 40, 0.5
)

// The share of winners that are passed over is averaged over about passedOverDraws.
const passedOverDraws = 64

// owe enters a try that has ended. A long shortfall, as in a split, is not made up for afterwards.
func (v *View) owe() {
	needed := math.Ceil(v.gate.Size.Required())
	if v.debt < slackDebt {
		needed -= min(needed*slackShare, mostSlack)
	}
	needed = max(needed, reach.FloorShare*v.gate.Meter.Live())
	owed := min(1, needed/max(1, v.memory.Population()))
	v.debt = min(v.debt+owed, 2*allowedDebt)
}

// admits enters a try that was answered, and reports whether to seat its winner.
func (v *View) admits(r *exchange.Reply) bool {
	v.owe()
	v.passedOver -= v.passedOver / passedOverDraws
	if onStandby(r) && v.debt <= allowedDebt {
		v.passedOver += 1.0 / passedOverDraws
		// A silent try is entered seconds after an answered one. So the account lags
		// through a proof's draws, and going by it would give attackers the first rounds.
		return !v.gate.Open()
	}
	v.debt = max(v.debt-1, 0)
	return true
}

func onStandby(r *exchange.Reply) bool { return r.Flags&wire.Standby != 0 }
