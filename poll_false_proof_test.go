package peersample

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// shedIn returns how many queries the node sheds in the time to come.
func (p *puppets) shedIn(span time.Duration) uint64 {
	before := p.Status().Counters.Polling.ShedQueries
	time.Sleep(span)
	return p.Status().Counters.Polling.ShedQueries - before
}

func TestALinkWithRoomIsTakenForFullAfterHeavyLoss(t *testing.T) {
	amongPuppets(t, 50, func(t *testing.T, p *puppets) {
		lose := func(share float64) {
			p.locked(func() { p.uplink = func(int) (time.Duration, bool) { return 0, p.random.Float64() < share } })
		}
		p.voteFrom(0)
		lose(0.64) // of round trips, at 40% each way
		time.Sleep(20 * time.Second)
		lose(0.36)
		time.Sleep(10 * time.Second)
		shed := p.shedIn(90 * time.Second)
		knownbug.Shows(t, "false-proof-of-overflow", shed > 0, "it sheds %d queries", shed)
	})
}

func TestASlowLinkWithRoomIsTakenForFullIfATenthOfThePeersAreSilent(t *testing.T) {
	amongPuppets(t, 50, func(t *testing.T, p *puppets) {
		p.voteFrom(0)
		p.locked(func() {
			p.lag = func(at prefix.Host) time.Duration {
				if at.Lo>>16%10 == 1 && p.distance > 0 {
					return time.Hour
				}
				return 0
			}
		})
		p.swingBy(swing{800 * time.Millisecond, 12 * time.Second, 18 * time.Second})
		shed := p.shedIn(2 * time.Minute)
		knownbug.Shows(t, "false-proof-of-overflow", shed > 0, "it sheds %d queries", shed)
	})
}
