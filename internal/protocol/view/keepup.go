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

// A user is admitted once its requests, served or refused, have kept up for a trial. One that asks fast only for a while, or only
// while it is refused, passes that too. So each stay of under settledTime makes its next trial longer.
// The last is only for one that has taken hardly any rounds, and any pause ends it.
var trials = [...]time.Duration{4 * time.Second, 12 * time.Second, 45 * time.Second, time.Hour}

const (
	settledTime = time.Minute
	// To refuse a user after a few samples is less fair than to serve it at keptPace. So that
	// will do for the promise's window, if its first sample came under the floor.
	keptPace, keptTime = 18, 5 * time.Minute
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
	// refused is of its latest request, and served of any.
	asked, admitted, refused, served bool
	// shortStays counts those in a row, and paid is what the present one's requests have.
	shortStays int
	paid       time.Duration
	// keptUntil is paidUntil at keptPace, which does until keptEnd.
	keptUntil, keptEnd time.Duration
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
	k.review(now, v.gate.Serving(now))
	if v.gate.Open() && !v.gate.Pressed() {
		k.keptEnd, k.shortStays = now, 0
	} else if k.admitted && !k.served && v.gate.Pressed() {
		k.keptUntil, k.keptEnd = now+leastLag, now+keptTime
	}
	ok = k.admitted || !v.gate.Pressed()
	k.refused = !ok || !v.gate.Open()
	k.served = k.served || !k.refused
	needed := v.gate.Pace(k.admitted)
	// A round that is larger than the network only repeats itself. A usual one counts all the same, since it then leaves nothing to luck.
	counted := min(float64(samples), max(v.gate.Size.Required(), usualRound))
	k.keptUntil = min(k.keptUntil+lasting(counted, keptPace), now+mostAhead)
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
	pace := v.gate.Pace(k.admitted)
	back := max(lasting(float64(samples), pace)-k.unpaid, 0)
	k.paidUntil -= back
	k.keptUntil -= lasting(back.Seconds()*pace, keptPace)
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
func (k *keepUp) review(now time.Duration, nodeServes bool) {
	lag := leastLag
	if k.admitted {
		lag = min(max((now-k.since)/lagParts, leastLag), mostLag)
	}
	switch {
	case !k.asked:
		*k = keepUp{asked: true, since: now, keptEnd: now, paidUntil: now, emptied: now - mostAhead}
	case now < min(k.keptUntil, k.keptEnd):
		// A stumble is not held against it minutes later.
		k.paidUntil = max(k.paidUntil, now-lag)
	case now > k.paidUntil+lag:
		k.countStay(nodeServes)
		k.admitted, k.since, k.paidUntil, k.keptEnd = false, now, now, now
		if k.gap = now - k.last; k.gap > mostAhead {
			k.gap = 0
		}
	case !k.admitted && now-k.since-k.gap >= trials[k.shortStays] && now <= k.paidUntil:
		// Refused requests have given no samples, so they pay for nothing ahead.
		k.admitted, k.since, k.paidUntil, k.paid = true, now, now, 0
	}
	k.last = now
}

// countStay follows the end of one, or of a trial that has failed. A stay that the node's own stop or stall has ended does not count.
func (k *keepUp) countStay(nodeServes bool) {
	switch {
	case !k.admitted || k.refused || !nodeServes:
		k.shortStays = min(k.shortStays, len(trials)-2)
	case k.last-k.since >= settledTime:
		k.shortStays = 0
	case k.shortStays < len(trials)-2 || k.paid < trials[0]:
		k.shortStays++
	}
}

func (k *keepUp) pay(now, lasts time.Duration) (paid time.Duration) {
	ahead := mostAhead
	if !k.admitted {
		// Or one burst would pass a whole trial.
		ahead = min(max(lasts, k.gap)+leastLag, mostAhead)
	}
	k.emptied = max(k.emptied, now-time.Duration(worthOfDraw*float64(mostAhead)))
	lasts = min(lasts, time.Duration(float64(now-k.emptied)/worthOfDraw), max(now+ahead-k.paidUntil, 0))
	k.paidUntil, k.paid = k.paidUntil+lasts, k.paid+lasts
	k.emptied += time.Duration(worthOfDraw * float64(lasts))
	return lasts
}
