package snowman

import (
	"slices"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/backing"
)

const (
	// maxTallied bounds a tally. In a larger network it is a sample.
	maxTallied = 1024
	// A tally is complete once calmPolls have added at most one prefix in calmShare.
	calmPolls, calmShare = 40, 50
)

// tally has one vote for each prefix. A count of all votes would leave too much to chance, since a
// peer is dealt many times. Liars can't raise a count of prefixes above what they hold.
type tally struct {
	// votes has the one that calls the most final, since an honest peer never takes that back.
	// The prefix that was heard last is last.
	votes []Vote
	// holders is how many the votes have, and liars how many of them may lie.
	holders, liars int
	// unheard is how many more the network has.
	unheard int
	// trust stands in for the counts, if it is given.
	trust Trust

	// A vote names only so many blocks above the asker's final height. So asked has the prefixes
	// that have voted since that became height, and sizes its size after each of the latest polls.
	height uint64
	asked  map[peersample.Prefix]bool
	sizes  []int
}

// add takes a poll that was made at a final height.
func (t *tally) add(votes []Vote, height uint64, required, live int) {
	if t.asked == nil || height != t.height {
		t.height, t.asked, t.sizes = height, map[peersample.Prefix]bool{}, nil
	}
	for _, vote := range votes {
		prefix := vote.Peer.Prefix
		if i := slices.IndexFunc(t.votes, func(old Vote) bool { return old.Peer.Prefix == prefix }); i >= 0 {
			if old := t.votes[i]; !t.trust.gave(vote) && (old.Final > vote.Final || t.trust.gave(old)) {
				vote = t.votes[i]
			}
			t.votes = slices.Delete(t.votes, i, i+1)
		}
		t.votes = append(t.votes[max(0, len(t.votes)+1-maxTallied):], vote)
		if len(t.asked) < maxTallied {
			t.asked[prefix] = true
		}
	}
	t.sizes = append(t.sizes[max(0, len(t.sizes)+1-longPolls):], len(t.asked))
	t.holders = holders(t.votes)
	// Liars hold a tenth of the network, and a floor that draws no warning is seven tenths of it.
	// Under a lower floor those heard are the measure. In a sample, liars stay under a fifth.
	t.liars = min(max(required/7, t.holders/9), maxTallied/5)
	t.unheard = max(0, max(live, required*5/4)-1-t.holders) // a right floor is four fifths of the network
}

// complete says whether the node has asked for longPolls, and further polls would add next to nobody.
func (t *tally) complete() bool {
	return len(t.sizes) == longPolls && len(t.asked)-t.sizes[longPolls-1-calmPolls] <= len(t.asked)/calmShare
}

// proves says whether some of the tally's votes are too many to be all lies.
func (t *tally) proves(votes []Vote) bool {
	if t.trust.given() {
		return t.trust.among(votes)
	}
	return holders(votes) > t.liars
}

// few says whether some of the tally's votes are as few as liars, both in the network and among those heard.
func (t *tally) few(votes []Vote) bool {
	if t.trust.given() {
		return t.trust.Self || t.trust.among(t.votes) && !t.trust.among(votes)
	}
	return len(votes) <= min(t.liars, len(t.votes)/7)
}

// lies says whether votes that call a block final, which the other votes lack, must be false. To be few
// is not enough. With those who are unheard they may have been a Quorum that went on under a lower floor.
func (t *tally) lies(votes []Vote) bool {
	return len(votes) == 0 || t.few(votes) && (t.trust.given() || len(votes)+t.unheard <= Quorum)
}

func holders(votes []Vote) int {
	all := make(map[peersample.Prefix]bool, len(votes))
	for _, vote := range votes {
		all[backing.Holder(vote.Peer.Prefix)] = true
	}
	return len(all)
}
