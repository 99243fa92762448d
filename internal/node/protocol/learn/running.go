package learn

// In a launch attackers may say that they serve, and send half of the lists. So fewUnready of those are enough to tell one.
const fewUnready = 0.25

// senders counts the lists that have come, and those from peers that were catching up.
type senders struct{ all, unready float64 }

func (s *senders) note(caughtUp bool) {
	if s.all++; !caughtUp {
		s.unready++
	}
}

// Latecomer reports whether the node starts after the launch, and has seen how large the network is.
func (l *Learner) Latecomer() bool {
	return !l.hasServed && l.senders.unready < fewUnready*l.senders.all && l.mostKeepersRead()
}

// mostKeepersRead reports whether the lists of the present readings are too many to be all attackers', who answer first.
func (l *Learner) mostKeepersRead() bool {
	lead := 0
	for i := range l.sectors {
		for _, in := range l.sectors[i].lanes {
			if in.read {
				lead++
			} else if !in.keeper.IsZero() {
				lead--
			}
		}
	}
	return lead > 0
}
