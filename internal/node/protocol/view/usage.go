package view

import "time"

const (
	// A user's demand is kept for a tenure, in beats. Its pace is what it takes in a window of a quarter of that.
	beats       = 20
	beat        = tenure / beats
	windows     = 4
	windowBeats = beats / windows

	// A hand has the seats of the rounds of a window, so that each gives about four samples. But it has
	// at most fastHand full rounds, and at least leastHand, which leaves a choice beside those that rest. Open rounds make that grow as the rest does.
	// A larger fastHand makes streaks of over 20 rounds rarer, and costs a draw a second for each round: see journal/dealing-by-demand.md.
	leastHand = restRounds + 2
	fastHand  = 32
	// An even pace may have unevenRounds more in one window than in the next.
	unevenRounds = 2
	// A hand grows by the share of its picks that give no sample, beyond chancePicks. Nor do so many in a window show a rise in pace.
	chancePicks = 4
	// How many there are varies by more than the least hand can spare, so that has a margin of a
	// quarter of them. Misses come a round at a time and so vary more, for which it has half of those besides.
	spentPerMargin, missedPerMargin = 4, 2

	// Seats that are picked at random must be more than are used, or the last would end before their turn.
	// So each pick beyond the first round needs reservePerPick more, up to mostReserve. That also has the draws rise early.
	reservePerPick = 8
	mostReserve    = standingSlots / 2
)

// usage is what a user has lately asked for.
type usage struct {
	// tallies has the present beat first, and began is when that began.
	tallies [beats]tally
	began   time.Duration
}

// tally has the seats that were picked, the samples that count as rest and those that were missed, the largest round, and the most rounds that were open.
type tally struct{ picks, samples, missed, largest, open int32 }

func (u *usage) moveTo(now time.Duration) {
	if passed := (now - u.began) / beat; passed > 0 {
		gone := min(passed, beats)
		copy(u.tallies[gone:], u.tallies[:])
		clear(u.tallies[:gone])
		u.began = now - (now-u.began)%beat
	}
}

func (u *usage) note(count, picks, samples, open int) {
	t := &u.tallies[0]
	*t = tally{t.picks + int32(picks), t.samples + int32(samples), t.missed, max(t.largest, int32(count)), max(t.open, int32(open))}
}

// miss takes samples off the latest ones.
func (u *usage) miss(samples int) {
	for i := range u.tallies {
		t := &u.tallies[i]
		missed := min(samples, int(t.samples))
		t.samples, t.missed, samples = t.samples-int32(missed), t.missed+int32(missed), samples-missed
	}
}

func (u *usage) picks() (sum int) {
	for _, t := range &u.tallies {
		sum += int(t.picks)
	}
	return sum
}

// wants returns how many seats the user needs, and how many of those make up for its missed rounds. Usually it needs
// a hand. If it picks fewer seats than that in a tenure, or never lets them rest, it needs a new one for each pick.
func (u *usage) wants(c cut) (seats, forMisses int) {
	var picks, samples, missed, windowPicks, windowSamples, latestPicks, mostSamples int64
	full, open := usualRound, int64(0)
	for i, t := range &u.tallies {
		picks, samples, missed, full = picks+int64(t.picks), samples+int64(t.samples), missed+int64(t.missed), max(full, int(t.largest))
		open = max(open, int64(t.open))
		windowPicks, windowSamples = windowPicks+int64(t.picks), windowSamples+int64(t.samples)
		if i >= windowBeats {
			left := u.tallies[i-windowBeats]
			windowPicks, windowSamples = windowPicks-int64(left.picks), windowSamples-int64(left.samples)
		}
		// The present beat has only begun, so the window before it counts as the latest too.
		if i <= windowBeats {
			latestPicks = max(latestPicks, windowPicks)
		}
		mostSamples = max(mostSamples, windowSamples)
	}
	round := int64(full)
	needed := max(picks, windows*(latestPicks-chancePicks)) + min(reservePerPick*max(picks-round, 0), mostReserve)
	if needed = min(needed, mostSeats); samples+missed == 0 {
		return int(needed), 0
	}
	least := leastHand * round * (restRounds + 1 + open) / (restRounds + 1)
	hand := max(min(mostSamples-unevenRounds*round, fastHand*round), least)
	// Picks that give no sample will go on as they have begun. Misses come in bunches, so
	// those among a user's first few rounds must not be taken for a share of all that follow.
	span, dealt := max(samples, leastHand*round), samples+missed
	with := func(missed int64) int {
		spent := max(picks-chancePicks-dealt, 0)*(span+missed)/dealt + missed
		margin := spent/spentPerMargin + missed/missedPerMargin
		return int(min(needed, c.stretch(max(hand*(span+spent), least*(span+spent+margin)))/span))
	}
	seats = with(missed)
	return seats, seats - with(0)
}
