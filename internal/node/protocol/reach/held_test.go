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
	variance := live * live * (1 - share) / usualDraws
	for range length / countTime {
		c.see(countTime, reading{live + random.NormFloat64()*math.Sqrt(variance/countTime.Seconds()), variance})
	}
}

// A node serves down to 74.3% of its size, and must bear the loss of 24%. So there is little room on either side.
func TestASizeIsNearTheTruthHoweverDeadTheMemory(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		share       float64
		length      time.Duration
		least, most float64
	}{
		{0.9, 150 * time.Second, 990, 1010}, {0.4, 150 * time.Second, 980, 1020}, {0.9, day, 998, 1002}, {0.4, time.Hour, 995, 1005},
	} {
		random := rand.New(rand.NewPCG(1, 2))
		sizes := make([]float64, min(400, 10*day/c.length))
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

// The floor is right, or is for half of the network. Under the second a young node allows for its error.
func TestASizeDoesNotCreepInAWeekHoweverOftenTheNodeRestarts(t *testing.T) {
	t.Parallel()
	for seed, life := range []time.Duration{7 * day, 7 * day, day, time.Hour, 10 * time.Minute, 2 * time.Minute} {
		random, c := rand.New(rand.NewPCG(uint64(seed), 2)), &counter{now: launch}
		c.floors.All = 800 / (1 + seed%2)
		c.restart(0)
		for age := time.Duration(0); age < 7*day; age += 2 * time.Minute {
			if age%life == 0 {
				c.restart(time.Second)
			}
			c.count(random, 1000, 0.85, 2*time.Minute)
			// A life's counts have this standard error.
			off := 1000 * math.Sqrt(0.15/usualDraws/min(age+2*time.Minute, life, 3*time.Hour).Seconds())
			if most := 1005 + choose(seed%2 == 0, 0, 6*off); c.known() > most || c.Usual() < 1000-4*off {
				t.Fatalf("with lives of %v, after %v it keeps %.0f and goes by %.0f", life, age, c.Usual(), c.known())
			}
		}
	}
}

func TestASizeFollowsASlowGrowthAndNoSlowLoss(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		random, c, live := rand.New(rand.NewPCG(seed, 2)), new(counter), 1000.0
		c.count(random, live, 0.9, time.Hour)
		for range 72 {
			live *= 1.002
			if c.count(random, live, 0.9, 10*time.Minute); c.known() < 0.985*live {
				t.Fatalf("it goes by %.0f of %.0f", c.known(), live)
			}
		}
		c.count(random, live, 0.9, time.Hour)
		for lost := 0.0; lost < 0.15; lost += 0.0005 {
			if c.count(random, live*(1-lost), 0.9, 10*time.Minute); c.known() < 0.992*live {
				t.Fatalf("it goes by %.0f of %.0f", c.known(), live)
			}
		}
	}
}

// It is then least sure of its size, and with 4% too little it would serve at 71%.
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
