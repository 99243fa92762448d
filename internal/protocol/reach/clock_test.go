package reach

import (
	"math/rand/v2"
	"testing"
	"time"
)

// restartWithSkew restarts at once, with another error of the clock.
func (c *counter) restartWithSkew(skew time.Duration) {
	c.Size, c.skew = NewSize(c.floors, FloorShare, c.Lasting(), skew-c.skew), skew
	c.SetWallClock(c.now.Add(skew))
}

func TestShortRunsUnderWrongClocksChangeNoLaterRequirement(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := newCounter(400)
		if seed%3 > 0 {
			c.confirm(400)
		}
		c.among(1000, []time.Duration{time.Hour, 3 * day}[random.IntN(2)])
		want, fresh := c.Required(), c.Fresh()
		for range 1 + random.IntN(3) {
			c.restartWithSkew(time.Duration(random.IntN(1000)-500) * day)
			c.among(0, time.Duration(random.IntN(3))*10*time.Second)
		}
		c.restartWithSkew(0)
		if c.Required() != want || c.Fresh() != fresh {
			t.Fatalf("seed %d: it required %v, and now %v; it keeps %+v", seed, want, c.Required(), c.Lasting())
		}
	}
}
