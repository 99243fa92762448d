package reach

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// count gives a node that many prefixes, as it counts them by 20 answers a second if only a share of its memory answers.
func (c *counter) count(random *rand.Rand, live, share float64, length time.Duration) {
	variance := live * live * (1 - share) / UsualPace
	for range length / countTime {
		c.see(countTime, reading{live + random.NormFloat64()*math.Sqrt(variance/countTime.Seconds()), variance})
	}
}

// A node serves down to 74% of its size, and must bear the loss of 23%. So there is little room on either side.
func TestASizeIsNearTheTruthHoweverDeadTheMemory(t *testing.T) {
	for _, c := range []struct {
		share       float64
		length      time.Duration
		least, most float64
	}{
		{0.9, 150 * time.Second, 980, 1000}, {0.4, 150 * time.Second, 950, 1000}, {0.9, day, 1000, 1020}, {0.4, time.Hour, 980, 1035},
	} {
		random := rand.New(rand.NewPCG(1, 2))
		sizes := make([]float64, min(400, 20*day/c.length))
		for i := range sizes {
			node := new(counter)
			node.count(random, 1000, c.share, c.length)
			sizes[i] = node.Usual()
		}
		slices.Sort(sizes)
		if low, high := sizes[len(sizes)/10], sizes[len(sizes)*8/10]; low < c.least || high > c.most {
			t.Errorf("%+v: a tenth are under %.0f, and a fifth over %.0f", c, low, high)
		}
	}
}

// It is then least sure of its size, and no more than 4% too low stops it at 70%.
func TestANodeGoesByNearlyAllOfASizeThatHasOnlyJustHeld(t *testing.T) {
	random, low, high := rand.New(rand.NewPCG(1, 2)), 0, 0
	for range 1000 {
		c := newCounter()
		if c.count(random, 1500, 0.4, 150*time.Second); c.Whole() < 0.96*1500 {
			low++
		}
		// Luck that later counts have replaced takes nothing off the loss that it bears.
		if c.count(random, 1500, 0.9, 7*time.Minute); c.Whole() > 1.03*1500 {
			high++
		}
	}
	if low > 10 || high > 10 {
		t.Errorf("of 1,000 nodes, %d go by too little at first, and %d by too much later", low, high)
	}
}

func TestShortVisitsAreNotPooledIntoASize(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, visit := range []time.Duration{countTime, 20 * time.Second, 45 * time.Second} {
		c := new(counter)
		for range 10 {
			c.count(random, 1000, 0.4, time.Minute)
			c.count(random, 3000, 0.9, visit)
		}
		// That is three standard errors of the one count between two visits.
		if c.Usual() > 1220 {
			t.Errorf("after visits of %v its size is %.0f", visit, c.Usual())
		}
	}
}

func TestCountsFromBeforeALongCutUndoNoStepOfTheTimer(t *testing.T) {
	random, c := rand.New(rand.NewPCG(1, 2)), newCounter()
	c.count(random, 1000, 0.9, 3*time.Minute)
	for range 5 {
		c.now = c.now.Add(day)
		c.confirm()
	}
	if c.count(random, 904, 0.6, time.Minute); c.Usual() > 930 {
		t.Errorf("its size is %.0f again", c.Usual())
	}
}
