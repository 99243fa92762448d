package snowman

// WitnessPolls is how many polls must vouch for a final block. It can be far less than Streak,
// since an honest peer never takes back what it calls final. To mislead a node, liars need a
// Quorum in each poll: with a fifth of the prefixes, that is one attempt in 10^20.
const WitnessPolls = 3

// Witness returns the branch, from a height on, for which a Quorum vouches in every poll.
// The votes are what each peer holds as final. A peer that claims more, or else, is outvoted.
func Witness(from uint64, polls [WitnessPolls][]Vote) Branch {
	final := Branch{From: from}
	for height := from; ; height++ {
		id, _ := commonest(named(polls[0], height))
		for _, votes := range polls {
			if len(Through(votes, height, id)) < Quorum {
				return final
			}
		}
		final.IDs = append(final.IDs, id)
	}
}
