package overload

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/test/harness"
)

// The node has time for 2,000 replies a second, and four addresses in each of 1,100 prefixes ask within their quotas.
func TestAFloodWithinTheQuotasLeavesANodeThatIsShortOfCPUMostOfItsVotes(t *testing.T) {
	harness.AmongPuppets(t, 300, func(t *testing.T, p *harness.Puppets) {
		harness.SetReply(t, p.Node, "yes", time.Hour)
		p.Locked(func() {
			for i := range uint32(4400) {
				flooder := prefix.V4((40<<8+i/4)<<16|(1+i%4), 7946)
				p.Flooders, p.Signers[flooder] = append(p.Flooders, flooder), p.Signers[p.Hosts[0]]
			}
		})
		p.Ask(300, 80)
		p.AskFrom(p.Flooders, 8000)
		time.Sleep(3 * time.Second) // most have a cookie by then
		p.PacketCost.Store(int64(500 * time.Microsecond))
		time.Sleep(3 * time.Second)
		share := p.ShareIn(4 * time.Second)
		if share < 0.4 {
			t.Fatalf("it gives %.0f%% of its votes", 100*share)
		}
		knownbug.Shows(t, "k25-flood-within-quotas", share < 0.99, "it gives %.0f%% of its votes", 100*share)
	})
}
