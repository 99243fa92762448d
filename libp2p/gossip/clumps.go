package gossip

import (
	"slices"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/peer"
)

// clumps thins out announcements that were held up, or a slow host would ask every neighbour for each.
// Only gossipsub's own loop uses it.
type clumps struct {
	beat, epoch time.Time
	inBeat      map[peer.ID]int
	heeded      map[string]bool
}

// thin heeds a neighbour's first few announcements in a heartbeat, and of the rest only what is news.
func (c *clumps) thin(from peer.ID, announcements []*pb.ControlIHave) {
	const mostIDs, longestID = 1 << 14, 256
	if time.Since(c.beat) > heartbeat {
		c.beat, c.inBeat = time.Now(), map[peer.ID]int{}
	}
	if time.Since(c.epoch) > keepTime || len(c.heeded) > mostIDs {
		c.epoch, c.heeded = time.Now(), map[string]bool{}
	}
	c.inBeat[from]++
	for _, a := range announcements {
		a.MessageIDs = slices.DeleteFunc(a.MessageIDs, func(id string) bool {
			again := c.heeded[id]
			if len(id) <= longestID {
				c.heeded[id] = true
			}
			return again && c.inBeat[from] > pubsub.GossipSubMaxIHaveMessages
		})
	}
}
