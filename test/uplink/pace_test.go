package uplink

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/test/harness"
)

// A reply of 200 bytes takes 2.7 kbit. A lone node is asked 1,700 times a second at 20 rounds, and 4,250 times at 50.
func TestALinkCarriesWhatFitsAtAFastPace(t *testing.T) {
	for _, c := range []struct {
		callers               int
		rate, flood, megabits float64
		want                  float64
	}{
		{23, 400, 2000, 2, 0.99}, {23, 1000, 2000, 4, 0.99},
		{1000, 1700, 0, 6, 0.99}, {1000, 4250, 0, 15, 0.99},
		// This flooder overfills a link that is mostly used, and the last two links have room for about half.
		{1000, 1700, 2000, 6, 0.95}, {23, 400, 0, 0.65, 0.35}, {1000, 1700, 0, 2.4, 0.35},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			harness.AmongPuppets(t, c.callers+1, func(t *testing.T, p *harness.Puppets) {
				link := &modem{bitsPerSecond: c.megabits * 1e6, queue: time.Second}
				p.Locked(func() { p.Uplink, p.Flooder = link.carry, p.Hosts[c.callers] })
				harness.SetReply(t, p.Node, replyOf(200), time.Hour)
				p.Ask(c.callers, c.rate)
				time.Sleep(5 * time.Second)
				if c.flood > 0 {
					p.AskFrom([]prefix.Host{p.Flooder}, c.flood)
				}
				time.Sleep(15 * time.Second)
				refusals := countRefusals(p, 20*time.Second)
				share := p.ShareIn(20 * time.Second)
				if t.Logf("%+v: %.1f%% of the votes come in time, and %d rounds are refused", c, 100*share, refusals.Load()); share < c.want || refusals.Load() > 0 {
					t.Fail()
				}
			})
		})
	}
}
