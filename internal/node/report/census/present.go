package census

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/reach"
)

const (
	// Two runs of draws show a change of size if their counts differ by changeShare, which is more than
	// churn does, and by changeSigmas standard errors beyond that, which chance seldom does at any of a census's hundreds of steps.
	changeShare  = 0.02
	changeSigmas = 5
	// A smaller change goes unseen, and leaves the mean of a run behind by about driftShare.
	driftShare = changeShare / 2
	// A run under shortestRun draws says too little of its own error.
	shortestRun = 40

	// ampleDraws for each prefix miss one in 3,000, and sureDraws one in a million.
	ampleDraws, sureDraws = 8, 14
	// A count is exact once the chance that it has overlooked a prefix is this small.
	overlooked = 0.001
	// mostCounted prefixes get ampleDraws each in 2 minutes. Over a longer time churn would spoil a count.
	mostCounted = int(2*time.Minute/time.Second) * core.DefaultDraws / ampleDraws
)

// present is the network as it is now.
type present struct {
	// start is when it took its present size, or else the time of the oldest draw.
	start core.Instant
	// tries are the draws since then, and winners the answered ones.
	tries, winners []draw
	// live estimates the prefixes that answer, unless they were counted one by one.
	live, liveError int
	counted         bool
	// leastMean is the lower end of the estimate, even then.
	leastMean float64
	// doubted says that the draws are from before the node learned its hosts anew.
	doubted bool
}

// presentOf takes a copy of the recorded draws, which it reorders.
func presentOf(draws []draw, now core.Instant) present {
	draws = settled(draws, now)
	for change := findChange(draws); change > 0; change = findChange(draws) {
		draws = draws[change:]
	}
	return presentIn(draws, now)
}

// afterRelearning drops the draws from which the dead may have hidden live prefixes. Until there
// are later ones the count stands, but any prefix that was silent may be live.
func (p present) afterRelearning(node *core.Status, now core.Instant) present {
	if node.Relearned == 0 || node.Relearned <= p.start {
		return p
	}
	if after := since(p.tries, node.Relearned); len(after) >= shortestRun {
		return presentIn(after, now)
	}
	p.start, p.liveError, p.counted, p.doubted = node.Relearned, max(p.liveError, node.Remembered-p.live), false, true
	return p
}

// afterCut drops a count that the node has since disproved. It needs fewer draws to find a cut than a census does.
func (p present) afterCut(node *core.Status, now core.Instant) present {
	cut := node.Refusal
	if cut == nil || !errors.Is(cut, core.ErrCutOff) || cut.Have >= cut.Need || p.start >= node.Since {
		return p
	}
	// A short run that began just before the cut counts some of both sizes.
	if cut.Need <= p.live || now-p.start < firmTime && cut.Have < p.live-p.liveError {
		if after := since(p.tries, node.Since); len(after) >= shortestRun {
			return presentIn(after, now)
		}
		p.start, p.live, p.liveError, p.counted = node.Since, cut.Have, max(cut.Have, cut.Need-cut.Have), false
	}
	return p
}

// beforeSilence doubts a count that later tries speak against, though too few have settled for another. Those
// may only be slow, so the count stands, but it is not firm and its error reaches down to them.
func (p present) beforeSilence(tries *reach.Meter, now core.Instant) present {
	// On a lossy link, fewer tries are answered than a count one by one would have it.
	sure := min(float64(p.live-p.liveError), p.leastMean)
	if tries == nil || sure <= 0 {
		return p
	}
	if least, fallen := tries.Fallen(sure); fallen {
		p.start, p.liveError, p.counted = max(p.start, now-settleTime), p.live-int(least), false
	}
	return p
}

// presentIn counts from a run of draws.
func presentIn(draws []draw, now core.Instant) present {
	if len(draws) == 0 {
		return present{start: now}
	}
	all := sum(draws)
	p := present{
		start:     draws[0].began,
		tries:     draws,
		winners:   slices.DeleteFunc(slices.Clone(draws), func(d draw) bool { return !d.answered() }),
		live:      round(all.mean()),
		liveError: round(math.Hypot(z95*math.Sqrt(all.variance()/all.n), driftShare*all.mean())),
	}
	if p.leastMean = float64(p.live - p.liveError); canCount(p.live, len(p.winners)) {
		// The memory can drop a prefix at a miss that is not among these draws, and it is then never drawn again.
		latest := p.winners[max(len(p.winners)-sureDraws*p.live, 0)]
		live := stillAnswering(since(draws, latest.began))
		liveAS := map[uint32]bool{}
		for _, d := range p.winners {
			liveAS[d.as] = liveAS[d.as] || live[d.prefix]
		}
		// A capped AS's prefixes are drawn too seldom to tell which are left, and it counts for fewer than are drawn.
		p.winners = slices.DeleteFunc(p.winners, func(d draw) bool { return !live[d.prefix] && (!d.capped || !liveAS[d.as]) })
		if !slices.ContainsFunc(p.winners, func(d draw) bool { return d.capped }) {
			p.live, p.liveError, p.counted = len(live), 0, true
			if answers := float64(len(p.winners)); float64(p.live)*math.Exp(-answers/float64(p.live)) > overlooked {
				p.liveError = 1
			}
		}
	} else if p.live > 0 {
		p.liveError = max(p.liveError, 1) // no estimate is exact
	}
	return p
}

// canCount reports whether so many answered draws have found every live prefix.
func canCount(live, answered int) bool {
	return live > 0 && live <= mostCounted && answered >= ampleDraws*live
}

// stillAnswering returns the prefixes that have answered since they last missed a draw. A draw
// may use an earlier answer again, so one that is answered just after a miss shows nothing.
func stillAnswering(draws []draw) map[prefixID]bool {
	live, missed := map[prefixID]bool{}, map[prefixID]core.Instant{}
	for _, d := range draws {
		if at, found := missed[d.prefix]; !d.answered() {
			delete(live, d.prefix)
			missed[d.prefix] = d.began
		} else if !found || d.began > at+settleTime {
			live[d.prefix] = true
		}
	}
	return live
}

// findChange returns the index of the draw at which the count most clearly changed, or zero if it has not.
func findChange(draws []draw) (change int) {
	var before moments
	after, clearest := sum(draws), 0.0
	for i := range draws {
		// The draws of one step are recorded answers first, so no change lies among them.
		if before.n >= shortestRun && draws[i-1].began < draws[i].began && after.n >= shortestRun && differ(before, after) {
			// This is the least-squares fit of one step.
			gap := before.mean() - after.mean()
			clarity := gap * gap * before.n * after.n
			if clarity > clearest {
				change, clearest = i, clarity
			}
		}
		before.add(&draws[i], 1)
		after.add(&draws[i], -1)
	}
	return change
}

// differ goes by the noisier run, since one in which all or none happened to answer shows no noise.
func differ(a, b moments) bool {
	noise := math.Sqrt(max(a.variance(), b.variance()) * (1/a.n + 1/b.n))
	return math.Abs(a.mean()-b.mean()) > changeShare*a.mean()+changeSigmas*noise
}

// moments sums the populations of a run of draws, and their squares.
type moments struct{ n, sum, squares float64 }

func sum(draws []draw) (m moments) {
	for i := range draws {
		m.add(&draws[i], 1)
	}
	return m
}

func (m *moments) add(d *draw, times float64) {
	population := float64(d.population)
	m.n += times
	m.sum += times * population
	m.squares += times * population * population
}

func (m *moments) mean() float64 { return m.sum / m.n }

func (m *moments) variance() float64 { return max(m.squares/m.n-m.mean()*m.mean(), 0) }
