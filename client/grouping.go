package client

import (
	"context"
	"time"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/node/policy/asmap"
)

// regroupEvery is how often the client asks whether the daemon's grouping has changed.
const regroupEvery = 5 * time.Second

var _ peersample.Grouper = (*Client)(nil)

// Grouping returns a copy of the daemon's, AS map and all, which the client keeps up to date until Close. So a flood of
// dials makes no calls, and the copy outlasts the daemon's restart. Only the first call waits, for up to five
// seconds. Until a daemon of 0.9.1 or later has answered, the copy is that of a public network without a map.
func (c *Client) Grouping() peersample.Grouping {
	c.copying.Do(func() {
		c.grouping.Store(new(peersample.Grouping))
		first, cancel := context.WithTimeout(c.open, callTimeout)
		defer cancel()
		c.regroup(first)
		go func() {
			for c.sleep(c.open, regroupEvery) == nil {
				ctx, cancel := context.WithTimeout(c.open, time.Minute)
				c.regroup(ctx)
				cancel()
			}
		}()
	})
	return *c.grouping.Load()
}

// regroup keeps the last copy if anything fails.
func (c *Client) regroup(ctx context.Context) {
	stated, err := call(ctx, c, c.api.Grouping, &pb.GroupingRequest{})
	if err != nil {
		return
	}
	next := peersample.Grouping{IPv4PrefixBits: int(stated.GetIpv4Bits()), IPv6PrefixBits: int(stated.GetIpv6Bits())}
	if sum := stated.GetAsmapSha256(); sum != "" {
		if next.ASMap = c.grouping.Load().ASMap; next.ASMap == nil || next.ASMap.SHA256() != sum {
			if next.ASMap, err = c.fetchMap(ctx); err != nil || next.ASMap.SHA256() != sum {
				return
			}
		}
	}
	c.grouping.Store(&next)
}

func (c *Client) fetchMap(ctx context.Context) (*asmap.Map, error) {
	for file := []byte{}; ; {
		reply, err := call(ctx, c, c.api.Grouping, &pb.GroupingRequest{AsmapOffset: new(uint32(len(file)))})
		if err != nil {
			return nil, err
		}
		if file = append(file, reply.GetAsmapPiece()...); len(reply.GetAsmapPiece()) == 0 || len(file) > asmap.MaxSize {
			return asmap.Parse(file)
		}
	}
}
