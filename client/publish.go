package client

import (
	"context"
	"fmt"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
)

// Publish does what [peersample.Node.Publish] does.
func (c *Client) Publish(ctx context.Context, signed []byte, options peersample.PublishOptions) error {
	// The daemon reads only short requests, so a long file is tidied or refused here.
	_, tidied, err := netfile.Split(signed)
	if err != nil {
		return fmt.Errorf("%w: %w", peersample.ErrFileRefused, err)
	}
	if tidied != nil {
		signed = tidied
	}
	request := &pb.PublishRequest{File: signed, Force: options.Force, DryRun: options.DryRun}
	_, err = change(ctx, c, c.settings, c.api.Publish, request, &request.IfRevision)
	return err
}
