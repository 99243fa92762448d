package client

import (
	"context"

	pb "github.com/tessellate/peersample/api/peersample/v1"
)

// Reload makes the daemon read its settings files again, as SIGHUP does. It names the
// changed settings that only a restart applies. If the daemon refuses the files, the
// error says why, and nothing has changed.
func (c *Client) Reload(ctx context.Context) (needRestart []string, _ error) {
	request := &pb.ReloadRequest{}
	reply, err := change(ctx, c, c.settings, c.api.Reload, request, &request.IfRevision)
	return reply.GetNeedRestart(), err
}
