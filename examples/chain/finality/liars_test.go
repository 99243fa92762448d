package finality

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/tessellate/peersample/examples/chain/block"
)

type tactic string

const (
	// twoFaced liars agree with each asker, sign whatever it holds, and complete any proof for that.
	twoFaced tactic = "two-faced"
	silent   tactic = "silent"
	// balancing liars keep four rival blocks level.
	balancing tactic = "balancing"
	// scattering liars give each asker another block, and then agree with it.
	scattering tactic = "scattering"
	// hasty liars name ever new blocks that never come, and sign ever higher steps.
	hasty tactic = "hasty"
	// withholding liars lead with a block that never comes, show true proofs, and send no block at all.
	withholding tactic = "withholding"
	// hiding liars divide the signers, keep each lock secret, and show it to some of them in a later round.
	hiding tactic = "hiding"
	// forestalling liars name as their candidate the final blocks that the asker will need next, and send none.
	forestalling tactic = "forestalling"
)

var tactics = []tactic{twoFaced, silent, balancing, scattering, hasty, withholding, hiding, forestalling}

// liars see every validator's state, and keep every vote and block that was ever shown.
type liars struct {
	network *network
	tactic  tactic
	keys    []ed25519.PrivateKey
	// victims is the set of signers that are shown hidden locks, and moment says how late in a round.
	victims, moment int

	votes map[ballot]signatures
	// shown lists the honest votes after each parent.
	shown   map[block.ID][]vote
	own     map[ballot]signatures
	blocks  map[block.ID]*block.Block
	rivals  map[rival]block.ID
	holders map[block.ID]int
	// doubleVote says that a signer which is not theirs has shown two votes in one step.
	doubleVote bool
}

type ballot struct {
	parent block.ID
	vote
}

type rival struct {
	parent block.ID
	number int
}

func newLiars(n *network, tactic tactic, signers int) *liars {
	l := &liars{
		network: n, tactic: tactic, votes: map[ballot]signatures{}, shown: map[block.ID][]vote{}, own: map[ballot]signatures{},
		blocks: map[block.ID]*block.Block{}, rivals: map[rival]block.ID{}, holders: map[block.ID]int{},
	}
	if tactic == hiding {
		l.victims, l.moment = 1+n.random.IntN(1<<honestSigners-1), n.random.IntN(roundPolls/2)
	}
	for i := range signers {
		l.keys = append(l.keys, keyOf("liar", i))
	}
	return l
}

func (l *liars) withhold() bool {
	return l.tactic == hasty || l.tactic == withholding || l.tactic == forestalling
}

func (l *liars) parcel(id block.ID) []byte { return parcelOf(l.blocks[id]) }

func (l *liars) overhear(s *stand) {
	if s.candidate != none {
		l.blocks[s.candidate] = s.held(s.candidate)
	}
	if s.me < 0 || s.own.step == 0 {
		return
	}
	hasSigned := func(v vote) bool {
		return slices.ContainsFunc(l.votes[ballot{s.parent, v}], func(by signature) bool { return by.signer() == s.me })
	}
	if b := (ballot{s.parent, s.latest[s.me]}); !hasSigned(b.vote) {
		l.doubleVote = l.doubleVote || slices.ContainsFunc(l.shown[s.parent], func(v vote) bool { return v.step == b.step && hasSigned(v) })
		if l.votes[b] = append(l.votes[b], s.latestBy[s.me]); len(l.votes[b]) == 1 {
			l.shown[s.parent] = append(l.shown[s.parent], b.vote)
		}
	}
}

func (l *liars) survey(hosts []*host) {
	if l.tactic != balancing {
		return
	}
	clear(l.holders)
	for _, h := range hosts {
		if coming := h.transfers; len(coming) > 0 {
			l.holders[coming[len(coming)-1].want.ID]++
		} else {
			l.holders[h.shown.Load().candidate]++
		}
	}
}

// rival returns one of their own blocks.
func (l *liars) rival(s *stand, number int) block.ID {
	r := rival{s.parent, number}
	if l.rivals[r] == none {
		b, err := block.Make(maker, s.parent, s.height, l.network.clock(), fmt.Append(nil, number))
		must(l.network.t, err)
		l.rivals[r], l.blocks[b.ID] = b.ID, b
	}
	return l.rivals[r]
}

var maker = keyOf("maker")

// sign returns the signatures of all their signers.
func (l *liars) sign(s *stand, v vote) signatures {
	b := ballot{s.parent, v}
	if l.own[b] == nil {
		for _, key := range l.keys {
			l.own[b] = append(l.own[b], s.list.sign(key, s.list.voteText(s.height, v)))
		}
	}
	return l.own[b]
}

func (l *liars) singly(s *stand, v vote) (news []signed) {
	for _, by := range l.sign(s, v) {
		news = append(news, signed{v, signatures{by}})
	}
	return news
}

// push returns the proofs that they can complete for the blocks that they choose, and their votes
// for a block in the highest step that the asker has heard of.
func (l *liars) push(s *stand, id block.ID, chosen func(block.ID) bool) (news []signed) {
	for _, v := range l.shown[s.parent] {
		if honest := l.votes[ballot{s.parent, v}]; s.lacks(v) && chosen(v.block) && len(honest)+len(l.keys) >= needed(s.signers) {
			news = append(news, signed{v, slices.Concat(l.sign(s, v), honest)})
		}
	}
	at := s.reachedBy(1)
	if at.phase() == ready || at == s.lockStep {
		at++
	}
	return append(news, l.singly(s, vote{at, id})...)
}

func (l *liars) answer(asker *host) []byte {
	s := asker.shown.Load()
	r := reply{candidate: s.candidate}
	switch l.tactic {
	case silent:
		return nil
	case balancing:
		r.candidate = l.rival(s, asker.number%4)
		for i := range 4 {
			if id := l.rival(s, i); l.holders[id] < l.holders[r.candidate] {
				r.candidate = id
			}
		}
	case scattering:
		if r.candidate == none {
			r.candidate = l.rival(s, asker.number)
		}
	case hasty:
		lately := l.network.now / (2 * second)
		r.candidate = l.rival(s, lately)
		r.news = l.singly(s, vote{step(8*lately + 1), r.candidate})
	case withholding:
		r.candidate = l.rival(s, 0)
		r.news = l.push(s, r.candidate, func(block.ID) bool { return true })
	case forestalling:
		next := s.height + 1
		for slices.ContainsFunc(asker.transfers, func(x transfer) bool { return x.want.ID == l.network.final[next] }) {
			next++
		}
		r.candidate = l.network.final[next]
	case hiding:
		round := s.own.step.round()
		offer := vote{stepOf(round, support), l.rival(s, 2*round+asker.number%honestSigners/3)}
		r.candidate = cmp.Or(r.candidate, offer.block)
		r.news = slices.DeleteFunc(l.singly(s, offer), func(v signed) bool { return v.by[0].signer() != (int(s.height)+round)%s.signers })
		if l.victims>>(asker.number%honestSigners)&1 == 1 && s.waited > l.moment*(round+1) {
			for _, v := range l.push(s, offer.block, func(block.ID) bool { return true }) {
				if len(v.by) > 1 && v.step.phase() == support && v.step.round() < round {
					r.news = append(r.news, v)
				}
			}
		}
	case twoFaced:
		if r.candidate == none {
			r.candidate = l.rival(s, 2*int(asker.side)+asker.number%2)
		}
		r.news = l.push(s, r.candidate, func(id block.ID) bool { return id == r.candidate })
	}
	return r.encode()
}
