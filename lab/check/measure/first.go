package measure

import (
	"fmt"
	"time"
)

// FirstRounds adds up the rounds of many starts, by the second of serving in which they came.
// A fair mean can hide attackers who are bunched in some of them.
type FirstRounds [firstServing / time.Second]struct{ Rounds, Hostile, Squares uint64 }

// Note adds a whole round.
func (f *FirstRounds) Note(age time.Duration, hostile int) {
	s := &f[age/time.Second]
	s.Rounds, s.Hostile, s.Squares = s.Rounds+1, s.Hostile+uint64(hostile), s.Squares+uint64(hostile*hostile)
}

// Add adds o to f.
func (f *FirstRounds) Add(o *FirstRounds) {
	for i := range f {
		f[i].Rounds += o[i].Rounds
		f[i].Hostile += o[i].Hostile
		f[i].Squares += o[i].Squares
	}
}

// FirstSecond describes the rounds of one of those seconds.
type FirstSecond struct {
	Share float64 `json:"hostile_share"`
	// Variance is that of a round's hostile peers, over what independent draws give.
	Variance float64 `json:"variance_over_binomial"`
}

// Seconds returns the figures, or nil if there were no such rounds.
func (f *FirstRounds) Seconds() (seconds []FirstSecond) {
	for _, s := range f {
		if s.Rounds == 0 {
			break
		}
		mean := Ratio(s.Hostile, s.Rounds)
		share := mean / roundSize
		seconds = append(seconds, FirstSecond{share, Ratio(Ratio(s.Squares, s.Rounds)-mean*mean, mean*(1-share))})
	}
	return seconds
}

func (s FirstSecond) String() string { return fmt.Sprintf("%.1f%% (%.2f)", 100*s.Share, s.Variance) }
