package judge

import (
	"slices"
	"testing"

	"github.com/tessellate/peersample/audit/record"
)

// These times are those of a real record, in which a daemon gave 720 samples and was said to owe 720.5.
const (
	starvedUp, starvedFrom, starvedTo = 11.104, 80.111, 100.111
	starvedEnd                        = 115.0
)

// instantAnswers gives the times at which a daemon answers that takes no time at all, if
// its client polls from first on. A poll that finds it frozen waits, and the next are lost.
func instantAnswers(first float64) (times []float64) {
	for poll := first; poll < starvedEnd; poll += pollInterval {
		at := poll
		for turn := starvedFrom; turn < starvedTo-0.5; turn++ {
			if poll >= turn+0.1 && poll < turn+1 {
				at = turn + 1.001
			}
		}
		times = append(times, at)
	}
	slices.Sort(times)
	return slices.Compact(times)
}

func starvedRate(t *testing.T, answers []float64) *Verdict {
	w := &world{calls: true}
	w.add(starvedUp, record.Up, 0)
	w.add(starvedFrom, record.Overload, 0).Share = 0.1
	w.add(starvedTo, record.Relief, 0)
	peers := slices.Repeat([]string{host(1)}, roundSize)
	for _, at := range answers {
		w.round(at, 0, peers)
	}
	return w.judge(t)["80 samples a second"]
}

func TestDaemonThatAnswersEveryPollAtOnceKeepsTheRateAsItsStarvingBegins(t *testing.T) {
	for ms := range 250 {
		if v := starvedRate(t, instantAnswers(12+(float64(ms)+0.5)/1000)); !v.Held() {
			t.Fatalf("polled %d ms into each quarter of a second: %v", ms, v)
		}
	}
}

func TestOneLostPollFailsTheRateAsStarvingBegins(t *testing.T) {
	answers := instantAnswers(12)
	wantFailure(t, starvedRate(t, slices.DeleteFunc(answers, func(at float64) bool { return at == 75 })), "70 samples a second")
}
