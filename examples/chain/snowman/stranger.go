package snowman

// estrange makes a stranger of a node that the chain has left behind, since others may have replaced the hosts
// on its roll. Of a crowd that comes back, only the last to go then finalise first, and they miss the rest.
// After a restart of all most nodes hold the last final block, and so stay as they are.
func (j *Joiner) estrange(s *State) {
	if tip, _ := s.Tip(); j.Outdated && !j.Launch && j.tally.proves(FinalAbove(j.tally.votes, tip)) {
		j.Stranger, j.Outdated = true, false
	}
}

// recordAsStranger is State.Record for a node that has joined, but may never have heard the whole network.
//
// One that starts in a split through the prefixes misses nobody, so its own side's votes would be backing
// enough. It makes blocks and votes, but is first to finalise none. Once others have finalised a block that
// is newer than its joining, they have found the network whole while it listened.
func (j *Joiner) recordAsStranger(s *State, votes []Vote, required int) []Want {
	wants := s.count(votes, required)
	if len(votes) > 0 {
		j.tally.add(votes, s.Final(), required, j.Network.Live)
		s.finalise(j.finalElsewhere(s, votes), required)
	}
	j.doubt = ""
	switch {
	case s.Final() > j.joinedAt:
		j.Stranger, j.tally = false, tally{}
	case s.Unbacked():
		j.doubt = OnlyStrangers
	}
	return wants
}
