package reach

// A newcomer has only its floor, which may be stale. But the peers that it finds in a cut have known the
// whole network, and are refusing. They say so, and a newcomer waits while over warningShare of its draws do.
//
// Attackers who can reach that share alone have too much of the samples anyway. A node
// warns only of what it has counted itself, so a warning is never passed on, and ends with the cut.
const (
	warningShare = 1.0 / 3
	// warningAnswers are fewer than a proof takes, and enough that an eighth never looks like a third.
	warningAnswers = 160
)

// Warns reports whether the node is cut off, and requires more than a newcomer would.
func (g *Gate) Warns() bool { return g.cutOff && g.Size.Backstop() > float64(g.Size.Floor()) }

// Warned reports whether the node refuses for its peers' warnings.
func (g *Gate) Warned() bool { return g.warned }

// isNew reports whether the node has only its floor to go by, and nobody has told it that that will do.
func (s *Size) isNew() bool { return s.usual == 0 && !s.accepted }

// Warned records that a try's answer held a warning.
func (m *Meter) Warned(try Try) {
	if try.tick >= m.first() {
		m.at(try.tick).warned += try.population
	}
}

// isWarned goes by when the tries were made, so that answers which are held back and sent together count for no more.
func (m *Meter) isWarned() bool {
	for _, run := range m.runs(usualAnswer) {
		if run.share()*float64(run.tries) >= warningAnswers {
			return run.warned > warningShare*run.answered
		}
	}
	return false
}
