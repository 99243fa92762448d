package core

import "time"

// A jury acquits when quorum of its jurors name few prefixes that the node lacks. Attackers
// in a tenth of the prefixes can force another jury once in 3,000 times. In three
// tenths of a memory they can acquit it as seldom.
const (
	jurors = 24
	quorum = 16
	// No verdict against the memory is given before fewestHeard, so that honest jurors are among them.
	fewestHeard = 18
	// It lapses if no news has proved live in proofTime, which is enough for the slowest
	// audit. The node may not reach all that its peers do, as with a broken IPv6 route.
	proofTime = 8 * time.Second
)

// jury tests a memory that the node did not just build: the network may have grown since.
//
// A crawl alone can't show that. Attackers answer first, and their stale lists can
// spend all its credit before one honest list is in. So the jurors are chosen before
// anyone is asked, as the winners of the next draws, and the slow ones are waited for.
type jury struct {
	trial hearing
	// unseated is how many draws are still to be made jurors.
	unseated int
	// lapses is when the verdicts lapse, or never if there has been none since live news last came.
	lapses Instant
}

func (c *Core) startTrial() {
	c.lapses = never
	c.conveneJury()
}

func (c *Core) conveneJury() {
	c.trial, c.unseated = hearing{serial: c.trial.serial + 1}, 0
	if c.pool.Len() >= MinPeers {
		c.trial.open, c.trial.needed, c.unseated = jurors, quorum, jurors
	}
}

func (c *Core) onTrial() bool { return c.trial.needed > 0 && c.now < c.lapses && !c.accepted }

// pickJuror makes whoever wins a slot's search a juror, if one is needed.
func (c *Core) pickJuror(s *slot) {
	if c.unseated > 0 && c.phase == catchingUp && s.trial != c.trial.serial {
		s.trial = c.trial.serial
		c.unseated--
	}
}

// hearJuror pulls from a slot's winner if it is a juror, and reports whether it is.
func (c *Core) hearJuror(s *slot, peer informant) bool {
	juror := s.trial == c.trial.serial && c.onTrial()
	if s.trial = 0; juror {
		c.pull(peer, job{purpose: forJuror, serial: c.trial.serial})
	}
	return juror
}

// jurorHeard handles the end of a juror, and whether the node knew nearly all the prefixes on its list.
func (c *Core) jurorHeard(j job, known bool) {
	if j.serial != c.trial.serial || !c.onTrial() {
		return
	}
	if c.trial.hear(known); c.onTrial() && !c.trial.undecided() && jurors-c.trial.open >= fewestHeard {
		c.lapses = min(c.lapses, c.now+proofTime)
		c.conveneJury()
	}
}

// upholdVerdict is called when a list has brought much live news.
func (c *Core) upholdVerdict() {
	if c.onTrial() {
		c.lapses = never
	}
}
