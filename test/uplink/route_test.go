package uplink

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/test/harness"
)

// A node that takes the longer way for a queue keeps making trials, which hold its replies back.
func TestALinkIsNoLongerTriedAMinuteAfterItsRouteHasGrown(t *testing.T) {
	harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
		pingsInAMinute := func() (total int) {
			pings := 0
			p.Locked(func() {
				p.Uplink = func(size int) (time.Duration, bool) {
					if size == wire.PingSize {
						pings++
					}
					return 0, false
				}
			})
			time.Sleep(time.Minute)
			p.Locked(func() { total = pings })
			return total
		}
		harness.SetReply(t, p.Node, replyOf(0), time.Hour)
		askInPulses(p, p.Hosts[0], pulses{1, 0, 20 * time.Millisecond}, 0)
		before := pingsInAMinute()
		p.Locked(func() { p.Distance = 140 * time.Millisecond })
		time.Sleep(time.Minute)
		after := pingsInAMinute()
		if after > 2*before {
			t.Errorf("it sends %d pings a minute, and sent %d before", after, before)
		}
	})
}
