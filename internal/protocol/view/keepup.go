package view

import (
	"math"
	"time"
)

// Under the floor attackers are so near to 15% that only many samples keep luck from taking them over it. A caller has no more
// independent samples than it takes. So a pressed node serves a user only while that user keeps up with the pace that the reach
// calls for. Each user is judged alone, and nothing here reaches the gate or another user. All unstated callers are one user.
//
// The account is kept in time: a request pays for as long as its samples last at that pace.

const (
	// A user is admitted once its requests, served or refused, have kept up for trialTime.
	trialTime = 4 * time.Second
	// One that retries fast but takes its rounds slowly passes every trial, and shows itself only once it is served.
	// To refuse it then would leave it a few samples, which are the least fair. So a stay that begins under the floor lasts for the promise's window.
	leastStay = 5 * time.Minute
	// A user may be leastLag behind, or one lagParts of its stay, up to a tenth of the promise's window.
	leastLag, mostLag = time.Second, 30 * time.Second
	lagParts          = 3
	// A burst finds no more new seats than the view has gathered. So requests pay for at most
	// mostAhead at once, and then for no more than the draws bring.
	mostAhead = 15 * time.Second
	// Samples that go unused come first off those that paid for nothing, of up to mostUnpaid.
	mostUnpaid = 5 * time.Minute
)

// keepUp is one user's account. The zero value is that of a user who has yet to ask.
type keepUp struct {
	// refused is of its latest request.
	asked, admitted, refused bool
	// keptUntil is the soonest that its stay may end.
	keptUntil time.Duration
	// since is when its trial or its stay began, and paidUntil how far its requests have kept up.
	since, paidUntil time.Duration
	// last is its latest request, and gap the pause that began its trial. It may take its rounds in bunches that are so far apart.
	last, gap time.Duration
	// emptied is when the view would have had no new seat for it, had it asked for none since.
	emptied time.Duration
	// unpaid is what its requests have been worth beyond what they could pay, since it last had any taken back.
	unpaid time.Duration
	// dealt counts its samples since it last reported any as missed.
	dealt int
}

// KeepsUp notes a request for so many samples by a user, or by nil. If the
// user is too slow for a pressed node, it returns the samples a second that would do, in such rounds.
func (v *View) KeepsUp(now time.Duration, c *Client, samples int) (pace int, ok bool) {
	if c == nil {
		c = &v.unstated
	}
	k := &c.keepUp
	k.review(now)
	if v.gate.Open() && !v.gate.Pressed() {
		k.keptUntil = now
	} else if k.admitted && k.refused && v.gate.Pressed() {
		k.keptUntil = now + leastStay
	}
	ok = k.admitted || !v.gate.Pressed()
	k.refused = !ok || !v.gate.Open()
	needed := v.gate.Pace(k.admitted)
	// A round that is larger than the network only repeats itself. A usual one counts all the same, since it then leaves nothing to luck.
	counted := min(float64(samples), max(v.gate.Size.Required(), usualRound))
	paid := k.pay(now, lasting(counted, needed))
	k.unpaid = min(k.unpaid+lasting(float64(samples), needed)-paid, mostUnpaid)
	return int(math.Ceil(needed * (float64(samples) / counted))), ok
}

// NoteUnused takes back samples that a user has not seen.
func (v *View) NoteUnused(c *Client, samples int) {
	if c == nil {
		c = &v.unstated
	}
	k := &c.keepUp
	k.paidUntil -= max(lasting(float64(samples), v.gate.Pace(k.admitted))-k.unpaid, 0)
	k.unpaid = 0
}

// NoteMissed is NoteUnused for a user's own report. A client may count refusals
// as missed, and repeat its count, so no more are taken back than were dealt meanwhile.
func (v *View) NoteMissed(c *Client, samples int) {
	if c != nil && samples > 0 && c.keepUp.dealt > 0 {
		v.NoteUnused(c, min(samples, c.keepUp.dealt))
		c.keepUp.dealt = 0
	}
}

func lasting(samples, pace float64) time.Duration {
	return time.Duration(samples / pace * float64(time.Second))
}

// review begins a new trial if the user has fallen behind, and admits one whose trial is over.
func (k *keepUp) review(now time.Duration) {
	lag := leastLag
	if k.admitted {
		lag = min(max((now-k.since)/lagParts, leastLag), mostLag)
	}
	switch {
	case !k.asked:
		*k = keepUp{asked: true, since: now, keptUntil: now, paidUntil: now, emptied: now - mostAhead}
	case now < k.keptUntil:
		// A stumble is not held against it minutes later.
		k.paidUntil = max(k.paidUntil, now-lag)
	case now > k.paidUntil+lag:
		k.admitted, k.since, k.paidUntil = false, now, now
		if k.gap = now - k.last; k.gap > mostAhead {
			k.gap = 0
		}
	case !k.admitted && now-k.since >= trialTime+k.gap && now <= k.paidUntil:
		// Refused requests have given no samples, so they pay for nothing ahead.
		k.admitted, k.since, k.paidUntil = true, now, now
	}
	k.last = now
}

func (k *keepUp) pay(now, lasts time.Duration) (paid time.Duration) {
	ahead := mostAhead
	if !k.admitted {
		// Or one burst would pass a whole trial.
		ahead = min(max(lasts, k.gap)+leastLag, mostAhead)
	}
	k.emptied = max(k.emptied, now-time.Duration(worthOfDraw*float64(mostAhead)))
	lasts = min(lasts, time.Duration(float64(now-k.emptied)/worthOfDraw), max(now+ahead-k.paidUntil, 0))
	k.paidUntil += lasts
	k.emptied += time.Duration(worthOfDraw * float64(lasts))
	return lasts
}
