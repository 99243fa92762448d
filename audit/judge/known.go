package judge

// mark names the open bug, in journal/bugs, that a check of a trial can fail by, at up to so many nodes.
type mark struct {
	trial, check, bug string
	nodes             int
}

var marks = []mark{
	{"links", "recovers and keeps serving", "k62-leap-halts", 1},
	{"links", "80 samples a second", "k62-leap-halts", 1},
}

// markKnown gives the verdicts of a trial their bugs.
func markKnown(trial string, verdicts []*Verdict) {
	for _, v := range verdicts {
		for _, m := range marks {
			if m.trial == trial && m.check == v.Name && v.Failures > 0 && len(v.failed) <= m.nodes {
				v.Bug = m.bug
			}
		}
	}
}
