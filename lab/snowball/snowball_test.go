package snowball

import "testing"

func TestMissingVotesEndAStreak(t *testing.T) {
	var s State
	for range 2 {
		s.Record(Tally{Blue: Quorum - 1})
		for range Streak - 1 {
			s.Record(Tally{Blue: Quorum})
		}
		if s.Steady() {
			t.Fatal("steady too soon")
		}
	}
	s.Record(Tally{Blue: Quorum})
	if !s.Steady() || s.Preferred != Blue {
		t.Errorf("blue is not steady: %+v", s)
	}
}

func TestAStreakOverturnsALongLead(t *testing.T) {
	var s State
	for range 100 * Streak {
		s.Record(Tally{Red: Quorum})
	}
	for range Streak {
		if s.Preferred != Red {
			t.Fatalf("less than a streak has overturned red: %+v", s)
		}
		s.Record(Tally{Blue: Quorum})
	}
	if !s.Steady() || s.Preferred != Blue {
		t.Errorf("red still stands: %+v", s)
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
