package view

import (
	"math"
	"time"
)

// A node that is pressed may serve only while it makes the draws that the line rests on: see reach/line.go. It makes
// those whatever its callers ask, and tells the gate what part of them has come.

const (
	// What is asked for is averaged over askedTime, and the draws that failed to come over lackedTime.
	askedTime  = 10 * time.Second
	lackedTime = 5 * time.Second
	usualAsked = 4 * usualRound
	// New names get drawsPerDoubtful more seats for each that was doubtful, which leaves about one sample in 30 so.
	drawsPerDoubtful = 12
	// sparedDraws tell a share to within two points.
	sparedDraws = 256
)

// need is what a node's reach adds to its draws.
type need struct {
	// asked counts samples. It has no say in the verdict.
	asked rate
	// doubtful counts the seats that were dealt to a new name, though its caller may have had them: see surelyNew.
	doubtful rate
	// draws a second are wanted, and pressed says whether the node must stop without them.
	draws   int
	pressed bool
	// worth is the independent samples a second that a caller must get, or zero. Its account counts from began.
	worth float64
	began time.Duration
	// lacked is how many seats a second have lately been short of that, as of the last report.
	lacked   float64
	reported time.Duration
	// spared is the share of the latest winners that were passed over for standby.
	spared float64
}

// NoteAsked counts the distinct peers of a round, or a request that only lacks the proof.
func (v *View) NoteAsked(now time.Duration, samples int) {
	// A round that is larger than the network only repeats itself.
	distinct := min(float64(samples), v.gate.Size.Required())
	v.need.asked.add(now, distinct)
}

// rate is how many there have lately been in a second, as of the latest.
type rate struct {
	perSecond float64
	latest    time.Duration
}

func (r *rate) add(now time.Duration, n float64) { *r = rate{r.at(now) + n/askedTime.Seconds(), now} }

func (r *rate) at(now time.Duration) float64 {
	return r.perSecond * math.Exp(-max(now-r.latest, 0).Seconds()/askedTime.Seconds())
}

func (n *need) noteWinner() { n.lacked -= 1 / lackedTime.Seconds() }

// weighNeed takes the gate's wish, and tells it what part of the wanted draws has lately given seats.
// A link, a router or a processor can hold them back.
func (v *View) weighNeed() {
	n := &v.need
	seconds := (v.x.Now() - n.reported).Seconds()
	// More draws are of no use to callers that take fewer samples than the usual ones give.
	spared := 0.0
	if n.asked.at(v.x.Now()) > float64(standingDraws) {
		spared = n.spared
	}
	wasPressed := n.pressed
	n.reported, n.draws, n.pressed = v.x.Now(), int(math.Ceil(v.gate.Wanted(spared))), v.gate.Pressed()
	if n.worth = v.gate.Pace(); !n.pressed {
		n.worth = min(n.worth, leastWorth*float64(n.draws))
	}
	if n.worth == 0 || n.pressed != wasPressed {
		n.began = v.x.Now()
	}
	if !n.pressed && n.draws > standingDraws {
		// Users of one caller are dealt different seats, so each one's demand must grow as the usual one does.
		n.draws = max(n.draws, n.draws*v.ofSeveral/standingSlots)
	}
	if v.gate.SetReused(0); v.amongFew() && max(n.draws, v.leastDraws) > standingDraws {
		v.gate.SetReused(reuseTime)
	}
	switch {
	case n.pressed:
		n.lacked += seconds * float64(n.draws) / lackedTime.Seconds()
		n.lacked *= math.Exp(-seconds / lackedTime.Seconds())
		v.gate.SetDrawn(min(max(1-n.lacked/float64(n.draws), 0), 1))
	case says(v.hooks.VotesLackRoom):
		// It would make no extra draws, so a start under the floor would end within seconds.
		n.lacked = 0
		v.gate.SetDrawn(0)
	default:
		n.lacked = 0
		v.gate.SetDrawn(1)
	}
}

// isForNeed reports whether an extra try is one of those that the node would make for no caller. Only those
// are counted. With more, a moment's fault would use up the answers that the node may lack, for one caller's greed.
func (v *View) isForNeed() bool {
	needed := max(v.need.draws, v.leastDraws) - standingDraws
	return needed > 0 && (needed >= v.extra.rate || v.x.Random.IntN(v.extra.rate) < needed)
}
