package reach

// A newcomer has only its floor, which may be stale. But the peers that it finds in a cut have known the
// whole network, and are refusing. They say so, and a newcomer waits while over warningShare of its draws do.
//
// Attackers who can reach that share alone have too much of the samples anyway. A node
// warns only of what it has counted itself, so a warning is never passed on, and ends with the cut.
const (
	warningShare = 1.0 / 3
	// Warnings have ended under calmShare, which lies between that and the attackers' share, by more than chance.
	calmShare = 0.2
	// warningAnswers are fewer than a proof takes, and enough that an eighth never looks like a third.
	warningAnswers = 160
	// A cut can lower a node's first size before its peers have noticed. So it stays new for as long again, which is time for that.
	newFor = 2 * firstSize
)

// Warns reports whether the node is cut off or pressed, and requires more than a newcomer would.
func (g *Gate) Warns() bool {
	return (g.cutOff || g.need.pressed) && g.Size.Backstop() > float64(g.Size.Floor())
}

// Warned reports whether the node refuses for its peers' warnings. They also
// hold back one that seems to be a little short, until its own draws show the cut.
func (g *Gate) Warned() bool { return g.warned || !g.cutOff && !g.Open() && g.hearsWarnings() }

func (g *Gate) hearsWarnings() bool { return g.Size.isNew() && g.Meter.isWarned(warningShare) }

// heedWarnings bars a proof while peers warn. A node that falls short of its own usual size is cut off all the same, and says so.
func (g *Gate) heedWarnings() {
	m := &g.Meter
	if g.Size.accepted && m.isWarned(calmShare) {
		g.Size.calm = 0
	}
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

// Warned records that a try's answer held a warning.
func (m *Meter) Warned(try Try) {
	if m.counts(try) {
		m.enter(try, tally{warned: try.population})
	}
}

// isWarned goes by when the tries were made, so that answers which are held back and sent together count for no more.
func (m *Meter) isWarned(share float32) bool {
	for _, run := range m.runs(usualAnswer) {
		if run.share()*float64(run.tries) >= warningAnswers {
			return run.warned > share*run.answered
		}
	}
	return false
}
