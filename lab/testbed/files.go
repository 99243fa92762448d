package testbed

import (
	"context"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/lab/plan"
)

// publishFiles gives a node the signed files that the plan has for it, each when its time has come.
func (h *host) publishFiles(ctx context.Context, c *client.Client, node *plan.Node, started time.Duration) {
	for _, p := range h.files.Published {
		if &h.plan.Nodes[p.Node] != node || p.At < started {
			continue
		}
		// A node refuses it while an earlier file has not come, and is given it again.
		for at := p.At; h.sleepUntil(ctx, at); at = h.clock() + time.Second {
			if c.Publish(ctx, p.Signed, peersample.PublishOptions{Force: true}) == nil {
				break
			}
		}
	}
}
