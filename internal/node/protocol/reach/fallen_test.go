package reach

import (
	"math"
	"testing"
	"time"
)

// tried returns a meter among 1,000 prefixes that has made ten tries in each tick, of which so many were answered at once.
func tried(answers ...[2]int) *Meter {
	m, now := new(Meter), time.Duration(0)
	for _, spell := range answers {
		for range spell[0] {
			now += tick
			m.observe(now, 1000, false)
			for i := range 10 {
				if try := m.Try(now, 1000); i < spell[1] {
					m.Answered(try)
				}
			}
		}
	}
	return m
}

func TestOpenTriesSpeakAgainstACountOnlyIfTooFewAreAnswered(t *testing.T) {
	if least, fallen := tried([2]int{100, 9}, [2]int{12, 5}).Fallen(900); !fallen || least > 500 || least < 300 {
		t.Errorf("3 s after a fall to 500: %v, and at least %.0f", fallen, least)
	}
	for name, m := range map[string]*Meter{"no fall": tried([2]int{112, 9}), "answers on their way": tried([2]int{100, 9}, [2]int{earlyAge, 1}), "no tries": tried()} {
		if _, fallen := m.Fallen(900); fallen {
			t.Errorf("%s: the count is doubted", name)
		}
	}
}

// The tries that show a cut are picked for being the worst.
func TestARefusalCountsAllTheTriesSinceACut(t *testing.T) {
	m := tried([2]int{100, 10}, [2]int{4, 4}, [2]int{patience, 3})
	m.decide(tooFew, 101)
	if m.estimate(800, 0); math.Abs(m.Left(800)-1000*(4*4+10*3)/140.0) > 1 || m.Short() >= m.Left(800) {
		t.Errorf("it has %.0f, and steers by %.0f", m.Left(800), m.Short())
	}
}
