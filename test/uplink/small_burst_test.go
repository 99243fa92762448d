package uplink

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/protocol/limit"
	"github.com/tessellate/peersample/test/harness"
)

// Five packets is the default burst of nftables and iptables. The rate is over ten times what the node needs.
func TestAPolicerWithTheDefaultBurstHaltsANode(t *testing.T) {
	harness.AmongPuppets(t, 300, func(t *testing.T, p *harness.Puppets) {
		bucket, epoch := limit.NewBucket(0, 1000, 5), time.Now()
		p.Locked(func() {
			p.Uplink = func(int) (time.Duration, bool) { return 0, !bucket.Take(time.Since(epoch)) }
		})
		refused := refusedIn(p, 2*time.Minute)
		knownbug.Shows(t, "small-burst-policer-halts", refused > 0, "it refuses for %v", refused)
	})
}
