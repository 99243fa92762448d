package reach

// A newcomer has only its floor, which may be stale. But the peers that it finds in a cut have known the
// whole network, and are refusing. They say so, and a newcomer waits while over warningShare of its draws do.
//
// Attackers who can reach that share alone have too much of the samples anyway. A node
// warns only of what it has counted itself, so a warning is never passed on, and ends with the cut.
//
// Peers that serve under their floor warn too, since the usual draws would not be fair there. But that loss can be borne.
// So a newcomer that is warned says in half of its challenges that it is braced for one, and only peers that
// refuse put a warning in those answers. If few do, it serves as a pressed node, until the other warnings end.
// Peers of release 0.7 ignore that flag, but their lists say whether they serve, which takes a warning back.
const (
	warningShare = 1.0 / 3
	// Warnings have ended under calmShare, which lies between that and the attackers' share, by more than chance.
	calmShare = 0.2
	// warningAnswers are fewer than a proof takes, and enough that an eighth never looks like a third.
	warningAnswers = 160
	// A node that refuses draws slowly, so bracedAnswers must do to tell a loss from a cut.
	bracedAnswers = 64
	// At takenBackAge ticks a try has had its answer and then a list, with a rest at each end of both.
	takenBackAge = 12
	// mostUpheld lists outweigh all earlier ones.
	mostUpheld = 16
	// A cut can lower a node's first size before its peers have noticed. So it stays new for as long again, which is time for that.
	newFor = 2 * firstSize
)

// Warns reports whether the node has counted too few prefixes, and requires more than a newcomer would.
// A braced peer is not told of a loss that the node bears, or is likely to prove that it can.
func (g *Gate) Warns(braced bool) bool {
	if g.Size.Backstop() <= float64(g.Size.Floor()) {
		return false
	}
	if braced {
		return g.cutOff && (g.far == g.advanced || g.Meter.Live() < g.least())
	}
	return g.cutOff || g.Pressed() && g.need.short
}

// Warned reports whether the node refuses for its peers' warnings. They also
// hold back one that seems to be a little short, until its own draws show the cut.
func (g *Gate) Warned() bool { return g.warned || !g.cutOff && !g.Open() && g.hearsWarnings() }

// heard is what the peers have last said. It stands until enough answers say otherwise, so a start or a stop does not clear it.
// Until sure is set, cut is only a guess.
type heard struct{ loss, cut, sure bool }

func (g *Gate) hearsOfLoss() bool { return g.Size.isNew() && g.heard.loss }

func (g *Gate) hearsWarnings() bool { return g.hearsOfLoss() && g.heard.cut }

func (g *Gate) listen() {
	m, h := &g.Meter, &g.heard
	if !g.hearsOfLoss() {
		// Until it knows whether a loss is a cut, a node neither starts nor stops for it.
		h.cut, h.sure = !g.Open(), false
	} else if run, ok := m.latestWith(bracedAnswers, m.bracedAge(), func(t tally) float32 { return t.braced }); ok {
		h.cut, h.sure = run.bracedWarned > warningShare*run.braced, true
	}
	if run, ok := m.latestWith(warningAnswers, usualAnswer, func(t tally) float32 { return t.plain + t.braced }); ok {
		h.loss = run.warned > warningShare*run.plain
		if g.Size.accepted && run.warned > calmShare*run.plain {
			g.Size.calm = 0
		}
	}
	m.bracing = g.hearsOfLoss()
}

// heedWarnings bars a proof while peers warn. A node that falls short of its own usual size is cut off all the same, and says so.
func (g *Gate) heedWarnings() {
	m := &g.Meter
	g.listen()
	if g.warned = g.hearsWarnings(); !g.warned {
		return
	}
	m.barred = m.newest
	if g.warned = g.Size.Usual() == 0 || m.Live() >= g.Needed(); g.warned || g.Open() {
		m.verdict = undecided
	}
}

// isNew reports whether the node has no size to go by, or one from before a restart or a long pause, which may be as stale as its floor.
// Nor has anybody told it that its floor is right, or that what it reaches will do.
func (s *Size) isNew() bool {
	return !s.accepted && !s.Fresh() && (s.Usual() == 0 || s.lately < newFor)
}

// Heard records whether a try's answer held a warning. An extra draw may take another's answer, and so says nothing.
func (m *Meter) Heard(try Try, warning bool) {
	var warned float32
	if warning {
		warned = try.population
	}
	switch {
	case !m.counts(try) || try.extra:
	case try.Braced:
		m.enter(try, tally{braced: try.population, bracedWarned: warned})
	default:
		m.enter(try, tally{plain: try.population, warned: warned})
	}
}

// Checked records whether a peer that has warned a braced try serves. That takes its warning back.
func (m *Meter) Checked(try Try, serves bool) {
	if !serves {
		m.upheld = min(m.upheld+1, mostUpheld)
		return
	}
	if m.upheld = max(m.upheld-1, -mostUpheld); m.counts(try) {
		m.enter(try, tally{bracedWarned: -try.population})
	}
}

// bracedAge waits for the lists, unless most of the latest have upheld their warnings.
func (m *Meter) bracedAge() int64 {
	if m.upheld > 0 {
		return usualAnswer
	}
	return takenBackAge
}

// latestWith returns the latest tries of an age that have so many answers of a kind. It goes by when
// the tries were made, so that answers which are held back and sent together count for no more.
func (m *Meter) latestWith(answers float32, age int64, kind func(tally) float32) (_ tally, found bool) {
	for _, run := range m.runs(age) {
		if kind(run)/run.tried*run.tries >= answers {
			return run, true
		}
	}
	return tally{}, false
}
