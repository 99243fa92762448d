package view

import (
	"slices"
	"time"
)

// Each user wants as many seats as its pace needs. Callers can share seats, so in every tenure the node draws
// only as many as its hungriest caller wants.

const (
	// MostDraws a second are the cap.
	MostDraws = 320
	mostSeats = MostDraws * tenureSeconds
	// The highest demand holds for one to two peakTimes, so that users who ask in bursts find their seats.
	peakTime = 30 * time.Second
	// The steps of a launch on a full host are under slowStep apart.
	slowStep = 3 * time.Second
)

// demand is what all users ask of the view.
type demand struct {
	// users have asked within MaxAge or still own a seat, and unstated stands for all callers that state none.
	users    []*user
	unstated Client
	budget
	// peaks are the most seats that were wanted since peakBegan, and in the peakTime before.
	peaks     [2]int
	peakBegan time.Duration
	// missPeaks are the same for the seats that make up for missed rounds. Those end as soon as no round is missed.
	// Readers miss rounds when the cores are full, and more draws would keep them full.
	missPeaks [2]int
	// ofSeveral is the most seats that a caller with several users wants.
	ofSeveral int
	// weighed is the last step, and slowUntil a tenure after the last slow one.
	weighed, slowUntil time.Duration
}

// DrawsPerSecond returns how many seats a node that serves draws each second. Nothing else decides that.
func (v *View) DrawsPerSecond() int {
	return min(max(v.demanded(), v.need.draws), MostDraws)
}

// demanded is that rate without what the reach calls for, which ends with its cause and so has no peak to hold.
func (v *View) demanded() int {
	return min(max(v.leastDraws, v.seatsWanted()/tenureSeconds), MostDraws)
}

func (d *demand) seatsWanted() int { return slices.Max(d.peaks[:]) + slices.Max(d.missPeaks[:]) }

// withSurplus adds to the seats that a user wants its part of those that are drawn beyond all demand. Samples that rest on more draws vary less.
func (v *View) withSurplus(wants int) int {
	return max(wants, wants*v.DrawsPerSecond()*tenureSeconds/max(v.seatsWanted(), 1))
}

// renewWants returns the most seats that any caller wants, and the most for misses. It forgets the users that have stopped asking.
func (d *demand) renewWants(now time.Duration, c cut) (largest, forMisses int) {
	for _, u := range d.users {
		u.kin.wants, u.kin.forMisses = 0, 0
	}
	d.ofSeveral = 0
	d.users = slices.DeleteFunc(d.users, func(u *user) bool {
		k, missing := u.kin, 0
		u.usage.moveTo(now)
		if u.wants, missing = u.usage.wants(c); u.retired {
			u.wants, missing = min(u.wants, u.usage.picks()), 0
		}
		k.wants, k.forMisses = k.wants+u.wants-missing, k.forMisses+missing
		if largest, forMisses = max(largest, k.wants), max(forMisses, k.forMisses); len(k.users) > 1 {
			d.ofSeveral = max(d.ofSeveral, k.wants+k.forMisses)
		}
		// Only a user tells its kin that a seat of its own has ended, so it stays until all have.
		if now-u.asked > MaxAge && u.owned == 0 {
			u.client.user, k.users = nil, slices.DeleteFunc(k.users, func(other *user) bool { return other == u })
			d.recount(k)
		}
		return u.client.user == nil
	})
	return largest, forMisses
}

// weighDemand renews the peaks.
func (v *View) weighDemand() {
	now := v.x.Now()
	v.cut.note(now, 0)
	wants, missing := v.renewWants(now, v.cut)
	if v.cut.length > 0 {
		wants = max(wants, int(v.cut.stretch(standingSlots)))
	}
	// A standing slot is empty while it replaces a silent prefix. A hand can spare a round's worth.
	// But on a link that soundings have filled, more draws would only empty more slots.
	filled := v.x.Repeating() && now < v.calledOff+peakTime
	if empty := standingSlots - v.standingSeats(); empty > usualRound && now > v.firstDrawn+notice && v.gate.Open() && !filled {
		wants += int(v.cut.stretch(max(int64(empty)-int64(standingSlots*v.cut.length/tenure), 0)))
	}
	if v.need.pressed {
		wants = max(wants, int(drawsPerDoubtful*v.need.doubtful.at(now))*tenureSeconds)
	}
	if v.tooSlow() {
		wants, missing = min(wants, slices.Max(v.peaks[:])), min(missing, slices.Max(v.missPeaks[:]))
	}
	if now-v.peakBegan >= peakTime {
		v.peaks, v.missPeaks, v.peakBegan = [2]int{0, v.peaks[0]}, [2]int{0, v.missPeaks[0]}, now
	}
	v.peaks[0] = max(v.peaks[0], wants)
	if v.missPeaks[0] = max(v.missPeaks[0], missing); missing == 0 {
		v.missPeaks = [2]int{}
	}
	v.dropFirsts(now)
	v.weighNeed()
}

// tooSlow reports whether the host is full, and has lately made a step long. That leaves seats empty and has readers
// miss rounds. More draws for those would keep it full, so demand does not rise, and rounds say what has come too soon.
func (v *View) tooSlow() bool {
	now := v.x.Now()
	if now-v.weighed > slowStep {
		v.slowUntil = now + tenure
	}
	v.weighed = now
	return now < v.slowUntil && v.x.Spare() < idleSpare
}

func (v *View) standingSeats() (seats int) {
	for _, until := range v.until[:standingSlots] {
		if until != vacant {
			seats++
		}
	}
	return seats
}
