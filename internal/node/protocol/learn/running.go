package learn

// In a launch attackers may say that they serve, and send half of the lists. So it takes fewUnready of them to tell one.
const fewUnready = 0.25

// senders counts the lists that have come, and those from peers that were catching up.
type senders struct{ all, unready float64 }

func (s *senders) note(caughtUp bool) {
	if s.all++; !caughtUp {
		s.unready++
	}
}

// Latecomer reports whether the node starts after the launch: it has served in an earlier run, or nearly all lists come from peers that do.
func (l *Learner) Latecomer() bool {
	return !l.hasServed && (l.disk.taken || l.senders.unready < fewUnready*l.senders.all)
}
