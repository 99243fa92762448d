package testbed

import (
	"math/rand/v2"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/lab/check/voting"
	"github.com/tessellate/peersample/lab/snowball"
)

const (
	// openQuestions is how many of the latest questions a node votes on. At one every
	// 5 s, that outlasts a split and its recovery.
	openQuestions = 32
	// dissenters is the share of nodes that begin a contested question against the majority.
	dissenters = 1.0 / 3
	// numberSize is that of a question's number in a reply.
	numberSize = 4
)

// ledger is a node's stand on the latest questions. One poll asks about them all: a reply
// is the number of the oldest, and then a colour for each.
type ledger struct {
	oldest int
	states []stand
}

// stand is a node's on one question. The lab takes the first steady colour for a decision,
// so that the judge sees it whenever streaks disagree.
type stand struct {
	snowball.State
	decided bool
}

// majority is the colour with which most honest nodes begin a question.
func majority(question int) snowball.Colour { return snowball.Colour(question / 2 % 2) }

func honestStart(question int) snowball.Colour {
	if voting.Contested(question) && rand.Float64() < dissenters {
		return majority(question).Other()
	}
	return majority(question)
}

func hostileStart(question int) snowball.Colour { return majority(question).Other() }

// open takes up the questions as far as the newest, each with the colour that start gives.
func (l *ledger) open(newest int, start func(question int) snowball.Colour) {
	oldest := max(l.oldest, newest+1-openQuestions)
	l.states = l.states[min(len(l.states), oldest-l.oldest):]
	l.oldest = oldest
	for question := oldest + len(l.states); question <= newest; question++ {
		l.states = append(l.states, stand{State: snowball.State{Preferred: start(question)}})
	}
}

func (l *ledger) reply() []byte {
	reply := le.AppendUint32(nil, uint32(l.oldest))
	for i := range l.states {
		reply = append(reply, byte(l.states[i].Preferred))
	}
	return reply
}

// record counts a poll for each question that is not decided, and passes on those that become so.
func (l *ledger) record(votes []peersample.Vote, decided func(question int, colour snowball.Colour)) {
	for i := range l.states {
		state, question := &l.states[i], l.oldest+i
		if state.decided {
			continue
		}
		var tally snowball.Tally
		for k := range votes {
			tally.Add(voteOn(question, votes[k].Reply))
		}
		state.Record(tally)
		if state.decided = state.Steady(); state.decided {
			decided(question, state.Preferred)
		}
	}
}

// voteOn returns the part of a reply that is about a question, or nil.
func voteOn(question int, reply []byte) []byte {
	if len(reply) < numberSize {
		return nil
	}
	colours, place := reply[numberSize:], question-int(le.Uint32(reply))
	if place < 0 || place >= len(colours) {
		return nil
	}
	return colours[place : place+1]
}
