package finality

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/examples/chain/block"
)

// Query is the question for the next poll.
func (l *Ledger) Query() []byte {
	s := l.shown.Load()
	return query{s.height, s.lockStep, s.steps()}.encode()
}

// Answer replies to a query. Every validator passes on the signers' votes, so nobody needs to know
// where the signers are. It declines an asker that is ahead.
func (l *Ledger) Answer(asked []byte) ([]byte, bool) {
	s := l.shown.Load()
	q, ok := parseQuery(asked)
	if !ok || q.height > s.height || s.lacksBase() {
		return nil, false
	}
	if q.height < s.height {
		return append(reply{}.encode(), l.disk.Certificate(q.height)...), true
	}
	r := reply{candidate: s.candidate}
	if s.lockStep > q.lockStep {
		r.add(s.lock())
	}
	// An asker that can't fetch the lock's block still needs the votes, or no round would end.
	for signer := range s.signers {
		if s.latest[signer].step > q.steps[signer] {
			r.add(signed{s.latest[signer], s.latestBy[signer : signer+1]})
		}
	}
	return r.encode(), true
}

// Outcome is what a poll has shown.
type Outcome struct {
	Wants []Want
	// Behind says that most of the peers claim to be past the height that was asked about.
	Behind bool
}

// Count takes the replies to a query, with nil for each that is missing. A signer then makes its move.
func (l *Ledger) Count(now time.Time, asked []byte, replies [][]byte) (o Outcome, err error) {
	parsed, ahead := make([]reply, len(replies)), 0
	for peer, data := range replies {
		if parsed[peer] = parseReply(data); parsed[peer].claimsFinal() {
			ahead++
		}
	}
	o.Behind = ahead > PollSize/2
	err = l.update(func(s *stand) error {
		if q, ok := parseQuery(asked); !ok || q.height != s.height {
			return nil
		}
		if s.lacksBase() {
			if peer := slices.IndexFunc(replies, func(r []byte) bool { return r != nil }); peer >= 0 {
				o = Outcome{Wants: []Want{{Ref: s.missing, Peer: peer, needed: true}}, Behind: true}
			}
			return nil
		}
		// A validator that is proven to be behind only catches up. It fetches no candidate, and casts no
		// vote, which on an old disk might be its second.
		if o.Wants = s.learn(parsed); s.final != nil || slices.ContainsFunc(parsed, s.isEndedBy) {
			return nil
		}
		rival, found := s.choose(parsed)
		if l.handsOver(s) {
			if _, err := l.propose(s, now, nil); err != nil {
				return err
			}
		} else if found {
			o.Wants = append(o.Wants, rival)
		}
		if s.assemble(); s.final != nil {
			o.Wants = nil
		} else if s.me >= 0 {
			s.move()
		}
		return nil
	})
	return o, err
}

// isEndedBy says whether a reply has a true certificate for this height.
func (s *stand) isEndedBy(r reply) bool { return r.claimsFinal() && s.isNewProof(r.news[0]) }

// learn takes the votes and proofs of a poll. It wants every proven block that it lacks, and not only
// that of the highest lock, which a lying leader may never send.
func (s *stand) learn(replies []reply) (wants []Want) {
	for peer, r := range replies {
		for _, v := range r.news {
			switch b := s.held(v.block); {
			case s.final != nil:
				return nil
			case len(v.by) == 1:
				s.hear(v)
			case slices.ContainsFunc(wants, func(w Want) bool { return w.ID == v.block }) || !s.isNewProof(v):
			case b != nil:
				s.take(b, v)
			default:
				wants = append(wants, s.want(v, peer))
			}
		}
	}
	return wants
}

// choose counts the candidates of a poll, and wants one that more peers name than the validator's own.
func (s *stand) choose(replies []reply) (Want, bool) {
	named := make([]block.ID, 0, PollSize)
	for _, r := range replies {
		named = append(named, r.candidate)
	}
	peer, found := s.tally(named)
	if !found {
		return Want{}, false
	}
	return s.want(signed{vote: vote{block: named[peer]}}, peer), true
}
