package main

const (
	pollSize = 20
	// quorum is how many of a round's votes must agree for it to count.
	quorum = 15
	// streakToDecide is how many rounds in a row must count for one colour.
	streakToDecide = 12
)

// A colour is what the nodes agree on.
type colour uint32

const (
	red colour = iota
	blue
	colours
)

func (c colour) String() string { return [colours]string{"red", "blue"}[c] }

// snowball is the decision rule, apart from any network.
type snowball struct {
	preferred, last colour
	wins            [colours]int
	streak          int
}

// record takes one round's votes, and reports whether the preferred colour is now final.
func (s *snowball) record(votes [colours]int) bool {
	for c := range colours {
		if votes[c] < quorum {
			continue
		}
		if s.wins[c]++; s.wins[c] > s.wins[s.preferred] {
			s.preferred = c
		}
		if c != s.last {
			s.last, s.streak = c, 0
		}
		s.streak++
		return s.streak >= streakToDecide && c == s.preferred
	}
	s.streak = 0
	return false
}
