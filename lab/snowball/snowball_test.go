package snowball

import "testing"

func TestMissingVotesEndAStreak(t *testing.T) {
	var s State
	for range 2 {
		s.Record(Tally{Blue: Quorum - 1})
		for range Streak - 1 {
			s.Record(Tally{Blue: Quorum})
		}
		if s.Final {
			t.Fatal("decided too soon")
		}
	}
	s.Record(Tally{Blue: Quorum})
	if !s.Final || s.Preferred != Blue {
		t.Errorf("blue is not decided: %+v", s)
	}
}

func TestADecisionStands(t *testing.T) {
	var s State
	for range Streak {
		s.Record(Tally{Red: Quorum})
	}
	for range 2 * Streak {
		s.Record(Tally{Blue: PollSize})
	}
	if !s.Final || s.Preferred != Red {
		t.Errorf("red did not stand: %+v", s)
	}
}

func TestOnlyAColourIsAVote(t *testing.T) {
	var votes Tally
	for _, vote := range [][]byte{nil, {0}, {1}, {1}, {2}, {0, 0}} {
		votes.Add(vote)
	}
	if votes != (Tally{Red: 1, Blue: 2}) {
		t.Errorf("got %v", votes)
	}
}
