package measure

import (
	"math"
	"testing"
	"time"
)

func TestFirstRoundsShowBunchingThatTheMeanHides(t *testing.T) {
	var one, all FirstRounds
	for _, hostile := range []int{0, 0, 0, 8} {
		one.Note(0, 2)
		one.Note(1500*time.Millisecond, hostile)
	}
	all.Add(&one)
	got := all.Seconds()
	if len(got) != 2 || got[0] != (FirstSecond{0.1, 0}) || got[1].Share != 0.1 || math.Abs(got[1].Variance-12/1.8) > 1e-9 {
		t.Errorf("%+v", got)
	}
}
