package driver

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/poll"
)

// A wake-up costs a voter more than the packets that it finds, but each vote waits for one at both ends: for half
// a pause, on average. So a node that polls may pause for longer than poll.GatherTime, by an allowance for each vote that
// it asks for. It spreads that over all the votes that it holds up, its own and others'. A network's mean vote is then later
// by the allowance, whatever its shape, and the nodes that are seldom asked sleep longest: journal/gathering-by-demand.md.
//
// Callers can only make a node's pauses shorter, and never shorter than those of a node that does not poll.

const (
	allowance = 9500 * time.Microsecond
	// longestGather bounds a single pause. With patientTimeout there is still time for a repeat to the farthest peer.
	longestGather  = 60 * time.Millisecond
	patientTimeout = 331*time.Millisecond + 300*time.Millisecond + longestGather
	// Queries are counted for demandTime, and then half are forgotten. A node with under leastOwn polls only now and then.
	demandTime, leastOwn = 2 * time.Second, 100
	// A poll's two timers cut any node's pauses short. So their mean is less by timersCut, a third of the square of
	// poll.GatherTime, for each poll a second. The allowance has room for that up to usualPolls a second.
	timersCut, usualPolls = 320 * time.Microsecond, 4
	// slack is how much later than is wished a step may come, to spare another.
	slack = poll.GatherTime / 8
	// mostCredit is about what three of the longest pauses spend.
	mostCredit = 0.003
)

// demand says how long a voter may let packets gather. The driver's mu guards it.
type demand struct {
	// own and others count queries, and polls its own polls. seen is the core's count of the others' at the last review.
	own, others float64
	polls       float64
	seen        uint64
	reviewAt    core.Instant
	// hastyUntil follows a poll whose caller waits for the deciding vote, or has little time. Its peers probably do too.
	hastyUntil core.Instant
	// extra is how much longer than poll.GatherTime the mean pause may be.
	extra time.Duration
}

func (d *demand) noteOwn(now core.Instant, request *poll.Request) {
	d.own, d.polls = d.own+float64(len(request.Peers)), d.polls+1
	if request.Urgent || request.Timeout < patientTimeout {
		d.hastyUntil, d.extra = now+core.Validity, 0
	}
}

// pause is for each step, and returns how long packets may gather on average.
func (d *demand) pause(now core.Instant, counters *poll.Counters) time.Duration {
	if now >= d.reviewAt {
		asked := counters.Replies + counters.ShedQueries
		d.others, d.seen, d.extra = d.others+float64(asked-d.seen), asked, 0
		if now >= d.hastyUntil && d.own >= leastOwn {
			cut := float64(timersCut) * max(d.polls/(2*demandTime).Seconds()-usualPolls, 0)
			d.extra = time.Duration(max(2*float64(allowance)*d.own/(d.own+d.others)-cut, 0))
		}
		d.own, d.others, d.polls, d.reviewAt = d.own/2, d.others/2, d.polls/2, now+demandTime
	}
	return poll.GatherTime + d.extra
}

// voting is the loop's part in polls. While a node votes, its loop steps as often as their demand needs,
// and runs the sampler's timers only as often as it otherwise would.
type voting struct {
	// active is set while polls are in use.
	active bool
	// due is when the polls' timers, or an alarm, next are.
	due core.Instant
	// gather is the mean pause that demand allows.
	gather time.Duration
	// credit is what the pauses until the last step have been shorter than that, each times its length, in seconds squared.
	credit float64
	last   core.Instant
}

func (v *voting) patient() bool { return v.gather > poll.GatherTime }

// longest returns about the most that a single pause takes.
func (v *voting) longest() time.Duration {
	if v.patient() {
		return longestGather
	}
	return poll.GatherTime
}

// noteAlarm lets a timer that is due just before an alarm wait for that.
func (v *voting) noteAlarm(at core.Instant) {
	if at < v.due || v.patient() && at-v.due <= 2*slack {
		v.due = at
	}
}

// fit returns how long to pause after a step that began at a time, so that the next timer needs no wake-up of its own.
// A patient node divides the time until then evenly: into one step fewer than its pause would need, while it has credit.
func (v *voting) fit(pause time.Duration, began core.Instant) time.Duration {
	passed := began - v.last
	v.credit, v.last = min(max(v.credit+passed.Seconds()*(v.gather-passed).Seconds(), -mostCredit), mostCredit), began
	if v.patient() && pause == v.gather && v.due > began && v.due < began+poll.MaxTimeout {
		until := v.due - began
		steps := (until-1)/pause + 1
		if v.credit > 0 && until <= (steps-1)*longestGather {
			steps--
		}
		return until / steps
	}
	if v.due <= began+pause+min(pause/8, slack) {
		return v.due - began
	}
	return pause
}
