// Package snowball is the rule by which Snowball prefers a colour, apart from any network.
// The example program and the testbed's voters share it. Its numbers suit a demonstration.
package snowball

const (
	// PollSize is how many peers a poll asks.
	PollSize = 20
	// Quorum is how many of them must agree for the poll to count. A missing vote agrees with nobody.
	Quorum = 15
	// Streak is how many polls in a row must count for one colour to make it steady.
	Streak = 12
)

// A Colour is what the nodes agree on. A vote is one byte.
type Colour byte

// The colours, and their number.
const (
	Red Colour = iota
	Blue
	Colours
)

func (c Colour) String() string { return [Colours]string{"red", "blue"}[c] }

// Other returns the opposite colour.
func (c Colour) Other() Colour { return Red + Blue - c }

// A Tally counts one poll's votes by colour. That of a refused poll is empty.
type Tally [Colours]int

// Add counts a vote, unless it names no colour.
func (t *Tally) Add(vote []byte) {
	if len(vote) == 1 && Colour(vote[0]) < Colours {
		t[vote[0]]++
	}
}

// State is one node's stand on one question.
type State struct {
	// Preferred is how the node votes. Any later poll may change it.
	Preferred Colour

	wins   [Colours]int
	last   Colour
	streak int
}

// Record takes the next poll's votes.
func (s *State) Record(votes Tally) {
	winner := Red
	if votes[Blue] > votes[Red] {
		winner = Blue
	}
	if votes[winner] < Quorum {
		s.streak = 0
		return
	}
	if winner != s.last {
		s.last, s.streak = winner, 0
	}
	s.wins[winner]++
	s.streak++
	if s.wins[winner] > s.wins[s.Preferred] || s.Steady() {
		s.Preferred = winner
	}
}

// Steady reports whether the latest Streak polls all counted for the preferred colour.
// That is not finality: in a split, each side can be steady on its own colour.
func (s *State) Steady() bool { return s.streak >= Streak }
