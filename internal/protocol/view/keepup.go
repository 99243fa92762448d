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

// A user is admitted once its requests, served or refused, have kept up for a trial. But refused requests may be only retries.
// So what a user has asked for in its trials, and has then not taken, is added to the pace that it must show. Nobody is barred.

const (
	// A trial takes longTrial after a stay of under settledTime, since the user may ask only in bursts.
	trialTime, longTrial, settledTime = 4 * time.Second, 45 * time.Second, time.Minute
	// A stay is slack if the user slows down in it, or uses under fewSamples or half. Its host may be busy for a minute,
	// so it takes slackStays in a row to show retries.
	slackStays, fewSamples = 3, 8 * usualRound
	// A pause clears them, unless it begins within lastWork, and so may be the work on the stay's last round. So does retriesTime.
	lastWork, retriesTime = 10 * time.Second, time.Hour
	// A host whose steps are busyLate may itself have slowed the user, so they also end once it is calmerBy times less late. But
	// if that follows the refusal within easedTime, slackStays times in a row, it is the user's rounds that make the host busy.
	busyLate, calmerBy, easedTime = 10 * time.Millisecond, 4, 30 * time.Second
	// Retries for over steadyRetries samples a second come as unevenly as the machine runs, so the rest count twice.
	steadyRetries = 200
	// To refuse a user after a few samples is less fair than to serve it at keptPace. So that
	// will do for the promise's window, if its first sample came under the floor.
	keptPace, keptTime = 18, 5 * time.Minute
	// A user may be leastLag behind, or one lagParts of its stay, up to a tenth of the promise's window.
	leastLag, mostLag = time.Second, 30 * time.Second
	lagParts          = 3
	// The pace that a user is told is a little over the need, so that it makes up for being behind.
	statedOver = 1.05
	// A burst finds no more new seats than the view has gathered. So requests pay for at most
	// mostAhead at once, and then for no more than the draws bring.
	mostAhead = 15 * time.Second
	// Samples that go unused come first off those that paid for nothing, of up to mostUnpaid.
	mostUnpaid = 5 * time.Minute
	mostDealt  = 1 << 20
)

// keepUp is one user's account. The zero value is that of a user who has yet to ask.
type keepUp struct {
	// refused is of its latest request, and served of any.
	asked, admitted, refused, served bool
	// proven is set once its stay has kept up for a trialTime too. slack counts such stays in a row.
	proven bool
	slack  int
	// brief says that its last stay did not settle.
	brief bool
	// samples are those asked for in its trial or stay, less the unused, and widest is the longest pause in that.
	samples, unused float64
	widest          time.Duration
	// shown is how it asked in the last trial that it passed, and retries is the part of that which does not count.
	shown, retries asking
	judged         time.Duration
	// late is how late the host ran at that time, and eased counts the refusals in a row that have calmed it.
	late  time.Duration
	eased int
	// keptUntil is paidUntil at keptPace, which does until keptEnd.
	keptUntil, keptEnd time.Duration
	// since is when its trial or its stay began, and paidUntil how far its requests have kept up.
	since, paidUntil time.Duration
	// last is its latest request, and gap the pause that began its trial. It may take its rounds in bunches that are so far apart.
	last, gap time.Duration
	// emptied is when the view would have had no new seat for it, had it asked for none since.
	emptied time.Duration
	// unpaid is what its requests have been worth beyond what they could pay.
	unpaid time.Duration
	// dealt counts the samples that it may yet report as missed, up to mostDealt.
	dealt int
	habit habit
}

// asking is a rate in samples a second, and the longest pause in it.
type asking struct {
	rate  float64
	pause time.Duration
}

// KeepsUp notes a request for so many samples by a user, or by nil. If the
// user is too slow for a pressed node, it returns the samples a second that would do, in such rounds.
func (v *View) KeepsUp(now time.Duration, c *Client, samples int) (pace int, ok bool) {
	if c == nil {
		c = &v.unstated
	}
	k := &c.keepUp
	k.excuse(now, v.x.MeanLate())
	k.review(now, v.x.MeanLate(), v.gate.Serving(now))
	if v.gate.Open() && !v.gate.Pressed() {
		k.keptEnd, k.brief, k.slack, k.eased, k.retries = now, false, 0, 0, asking{}
	} else if k.admitted && !k.served && v.gate.Pressed() {
		k.keptUntil, k.keptEnd = now+leastLag, now+keptTime
	}
	ok = k.admitted || !v.gate.Pressed()
	k.refused = !ok || !v.gate.Open()
	k.served = k.served || !k.refused
	needed := v.gate.Pace(k.admitted) + k.retries.rate
	// A round that is larger than the network only repeats itself. A usual one counts all the same, since it then leaves nothing to luck.
	counted := min(float64(samples), max(v.gate.Size.Required(), usualRound))
	k.samples += counted
	if !k.refused {
		k.habit.take(now, counted)
	}
	k.keptUntil = min(k.keptUntil+lasting(counted, keptPace), now+mostAhead)
	paid := k.pay(now, lasting(counted, needed))
	k.unpaid = min(k.unpaid+lasting(float64(samples), needed)-paid, mostUnpaid)
	return int(math.Ceil(statedOver * needed * (float64(samples) / counted))), ok
}

// CarryOn gives a user the account of an earlier one, if that is keeping up, and no worse than its own. Each is then judged alone.
func (c *Client) CarryOn(now time.Duration, earlier *Client) {
	if earlier.keepUp.runs(now) && (earlier.keepUp.admitted || !c.keepUp.admitted || !c.keepUp.runs(now)) {
		c.keepUp = earlier.keepUp
	}
}

// NoteUnused takes back samples that a user has not seen.
func (v *View) NoteUnused(c *Client, samples int) {
	if c == nil {
		c = &v.unstated
	}
	k := &c.keepUp
	pace := v.gate.Pace(k.admitted)
	worth := lasting(float64(samples), pace)
	back := max(worth-k.unpaid, 0)
	k.paidUntil -= back
	k.keptUntil -= lasting(float64(samples), keptPace)
	k.unused += float64(samples)
	k.habit.giveBack(float64(samples))
	// Reports come in lumps, so a little is kept for the next.
	k.unpaid, k.samples = min(max(k.unpaid-worth, 0), mostAhead), max(k.samples-float64(samples), 0)
}

// NoteMissed is NoteUnused for a user's own report. A client may count refusals
// as missed, and repeat its count, so only its first report after a refusal counts.
func (v *View) NoteMissed(c *Client, samples int) {
	if c != nil && samples > 0 && c.keepUp.dealt > 0 {
		v.NoteUnused(c, min(samples, c.keepUp.dealt))
		if c.keepUp.dealt = max(c.keepUp.dealt-samples, 0); c.keepUp.refused {
			c.keepUp.dealt = 0
		}
	}
}

func lasting(samples, pace float64) time.Duration {
	return time.Duration(samples / pace * float64(time.Second))
}

// excuse clears the retries that a user has shown on a busy host, once that is calm.
func (k *keepUp) excuse(now, late time.Duration) {
	if k.retries.rate == 0 || k.late < max(busyLate, calmerBy*late) || k.eased >= slackStays {
		return
	}
	if k.retries, k.brief = (asking{}), false; now-k.judged < easedTime {
		k.eased++
	}
}

// review begins a new trial if the user has fallen behind, and admits one whose trial is over.
func (k *keepUp) review(now, late time.Duration, nodeServes bool) {
	trial, pause := trialTime, now-k.last
	k.widest = max(k.widest, pause)
	if pause > k.retries.pause+leastLag && (k.last-k.judged > lastWork || pause > keptTime) || now-k.judged > retriesTime {
		k.retries = asking{}
	}
	if k.brief && k.retries.rate == 0 {
		trial = longTrial
	}
	switch {
	case !k.asked:
		*k = keepUp{asked: true, since: now, keptEnd: now, paidUntil: now, emptied: now - mostAhead, habit: newHabit(now)}
	case k.admitted && now <= k.paidUntil:
		k.proven = now-k.since >= trialTime
	case now < min(k.keptUntil, k.keptEnd):
		// A stumble is not held against it minutes later.
		k.paidUntil = max(k.paidUntil, now-k.lag(now))
	case !k.runs(now):
		// A stay that the node's own stop or stall has ended does not count.
		if k.admitted && !k.refused && nodeServes {
			k.judgeStay(now, late)
		}
		k.begin(now, false)
		if k.keptEnd, k.gap = now, pause; k.gap > mostAhead {
			k.gap = 0
		}
	case now-k.since-k.gap >= trial && now <= k.paidUntil:
		k.shown, k.retries = asking{k.rate(now), k.widest}, asking{}
		k.begin(now, true)
	}
	k.last = now
}

// lag returns how far the user may be behind.
func (k *keepUp) lag(now time.Duration) time.Duration {
	lag := leastLag
	if k.admitted {
		lag += k.shown.pause // its stay may have begun at the end of a bunch
	}
	if k.proven {
		lag = max(lag, min((now-k.since)/lagParts, mostLag))
	}
	return lag
}

// runs reports whether its trial or its stay goes on.
func (k *keepUp) runs(now time.Duration) bool { return k.asked && now <= k.paidUntil+k.lag(now) }

// begin starts a stay or a trial. Refused requests have given no samples, so they pay for nothing ahead.
func (k *keepUp) begin(now time.Duration, admitted bool) {
	k.admitted, k.proven, k.since, k.paidUntil = admitted, false, now, now
	k.unpaid, k.samples, k.unused, k.widest = 0, 0, 0, 0
}

func (k *keepUp) rate(now time.Duration) float64 { return k.samples / (now - k.since).Seconds() }

// judgeStay follows the end of one. A user that took its rounds and then paused has shown nothing about its trial.
func (k *keepUp) judgeStay(now, late time.Duration) {
	took, paused := k.proven && k.samples >= max(fewSamples, k.unused), now-k.last > k.shown.pause+leastLag
	if k.brief = !k.proven || k.last-k.since < settledTime; !k.brief {
		k.slack, k.eased = 0, 0
	}
	if took && paused {
		k.slack = 0
	} else if k.slack++; k.slack >= slackStays && now >= k.habit.trustedUntil {
		untaken := max(k.shown.rate-k.rate(now), 0)
		k.retries, k.judged, k.late = asking{untaken + max(untaken-steadyRetries, 0), k.shown.pause}, now, late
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
	k.paidUntil += lasts
	k.emptied += time.Duration(worthOfDraw * float64(lasts))
	return lasts
}
