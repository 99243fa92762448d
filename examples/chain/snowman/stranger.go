package snowman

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
