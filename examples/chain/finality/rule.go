package finality

import (
	"slices"

	"github.com/tessellate/peersample/examples/chain/block"
)

// PollSize is how many peers a poll asks.
const PollSize = 20

// These decide only how soon a block is final. No value of theirs can cause a fork.
const (
	// In round 0 a signer supports its candidate once streakVotes peers have named it in each of
	// streakPolls polls in a row, or else after patientPolls.
	streakVotes  = 15
	streakPolls  = 4
	patientPolls = 40
	// Each round lasts roundPolls longer than the last, so that a slow network gets through one.
	// Liars can use up rounds all through a split, and maxRoundPolls bounds the wait after its heal.
	roundPolls    = 24
	maxRoundPolls = 6 * roundPolls
)

// pledge is what a signer must not forget once it has shown its vote.
type pledge struct {
	// own is its latest vote.
	own vote
	// candidate is the block that the validator names in polls, and lockStep the step of its lock, or 0.
	candidate block.ID
	lockStep  step
	// bound says that the signer has committed to the candidate, and so supports no other block.
	bound bool
	// supported is the last of its candidates that it has supported. It keeps that block, since the
	// others support a leader's block without fetching it, and may have nobody else to get it from.
	supported block.ID
}

// rule decides one height. It is Tendermint (arXiv 1807.04938), with polls in place of the first
// round's leader. It sees only votes whose signatures have been checked.
//
// Why seven signers, of whom two lie, can't certify two blocks: any two groups of five share an
// honest signer, who votes once in a step. So a round has locks for only one block. Take the first
// round with a certificate. Three honest signers were bound to its block before they voted in a later
// round. The first later lock for another block needs one of them, and only such a lock frees one.
type rule struct {
	pledge
	height uint64
	// me is this validator's place among the signers, or -1.
	signers, me int
	// latest has each signer's highest vote.
	latest [maxSigners]vote
	// holds has the last block that each has shown to be its candidate.
	holds [maxSigners]block.ID
	// These count polls: at this height, in the candidate's streak, and in the signer's round.
	polls, streak, waited int
}

// needed is over two thirds of the signers.
func needed(signers int) int { return 2*signers/3 + 1 }

// tally counts the candidates that a poll has named, and returns one to fetch and prefer, if any.
// That is the first which beats the validator's own. The commonest may be a liars' block that never comes.
func (r *rule) tally(named []block.ID) (place int, found bool) {
	backers := func(id block.ID) int {
		if id == none {
			return 0
		}
		return count(named, id)
	}
	own := backers(r.candidate)
	if r.streak++; own < streakVotes {
		r.streak = 0
	}
	place = slices.IndexFunc(named, func(id block.ID) bool { return id != r.candidate && backers(id) > own })
	return place, place >= 0 && r.lockStep == 0
}

// prefer makes a block the candidate, unless that has a lock.
func (r *rule) prefer(id block.ID) {
	if r.lockStep == 0 && id != r.candidate {
		r.candidate, r.streak = id, 0
	}
}

// lacks says whether a lock or a certificate of this vote would change anything.
func (r *rule) lacks(v vote) bool {
	return v.step.phase() == commit || v.step.phase() == support && v.step > r.lockStep
}

// takeLock makes the block of a higher lock the candidate. Nothing else frees a bound signer.
func (r *rule) takeLock(v vote) {
	if r.lacks(v) {
		if v.block != r.candidate {
			r.bound, r.streak = false, 0
		}
		r.candidate, r.lockStep = v.block, v.step
	}
}

// move is a signer's turn after each poll. It is the only place where a vote is made, and each
// vote has a higher step than the last.
func (r *rule) move() {
	round := r.own.step.round()
	leader := r.leaderOf(round)
	length := roundPolls * min(round+1, maxRoundPolls/roundPolls)
	// A round's time runs only while enough signers are in it, so that none runs far ahead.
	if r.polls++; r.reachedBy(needed(r.signers)) >= max(stepOf(round, ready), stepOf(0, support)) {
		r.waited++
	}
	// So many signers include an honest one.
	othersRound := r.reachedBy(r.signers - needed(r.signers) + 1).round()
	chosen := round == 0 && (r.streak >= streakPolls || r.polls >= patientPolls)
	// A leader first gives the locks of earlier rounds time to reach it.
	leads := round > 0 && leader == r.me && r.waited >= length/4
	led := r.latest[leader]

	switch {
	case r.lockStep > 0 && r.own.step <= r.lockStep && r.lockSpreads():
		r.own, r.bound = vote{stepOf(r.lockStep.round(), commit), r.candidate}, true
	case othersRound > round:
		r.own = vote{stepOf(othersRound, ready), r.candidate}
	case r.waited >= length:
		r.own = vote{stepOf(round+1, ready), r.candidate}
	case r.own.step.phase() != ready: // it has supported a block in this round
	case (chosen || leads) && r.candidate != none:
		r.own, r.supported = vote{stepOf(round, support), r.candidate}, r.candidate
	case round > 0 && led.step.round() == round && led.step.phase() != ready && (!r.bound || led.block == r.candidate):
		r.own = vote{stepOf(round, support), led.block}
	}
	if r.own.step.round() > round {
		r.waited = 0
	}
}

func (r *rule) leaderOf(round int) int { return int((r.height + uint64(round)) % uint64(r.signers)) }

// lockSpreads says whether the others can get the lock's block. After round 0 they have supported it
// unseen, and a signer that bound itself to a block which they can't fetch would halt the chain.
func (r *rule) lockSpreads() bool {
	return r.lockStep.round() == 0 || r.streak > 0 || count(r.holds[:], r.candidate) >= needed(r.signers)
}

// reachedBy returns the highest step that so many signers have reached.
func (r *rule) reachedBy(signers int) step {
	steps := r.steps()
	slices.Sort(steps[:])
	return steps[len(steps)-signers]
}

func (r *rule) steps() (steps [maxSigners]step) {
	for signer, v := range r.latest {
		steps[signer] = v.step
	}
	return steps
}

func count[T comparable](among []T, wanted T) (n int) {
	for _, each := range among {
		if each == wanted {
			n++
		}
	}
	return n
}
