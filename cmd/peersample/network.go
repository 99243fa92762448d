package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/internal/node/protocol/core"
)

func newNetwork() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "network",
		Short: "Make and change a network's signed file",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(newNetworkInit(), newNetworkShow(), newNetworkSet(), newNetworkUpdate(), newNetworkRotate())
	for _, command := range cmd.Commands() {
		readDecimal(command.Flags())
	}
	return cmd
}

// fileInForce returns the network's file by which a node goes.
func fileInForce(ctx context.Context, c *client.Client) (*netfile.File, error) {
	status, err := inTime(ctx, c.Status)
	if err != nil {
		return nil, err
	}
	return fileIn(status)
}

func fileIn(status *pb.StatusResponse) (*netfile.File, error) {
	if len(status.GetNetworkFile().GetPublishers()) == 0 {
		return nil, errors.New("the node's network file names no publishers")
	}
	f, err := netfile.Parse([]byte(status.GetNetworkFile().GetText()))
	if err != nil {
		return nil, err
	}
	if release := strings.TrimPrefix(status.GetVersion(), "v"); f.IsMerger() && (strings.HasPrefix(release, "0.7.") || strings.HasPrefix(release, "0.8.")) {
		return nil, fmt.Errorf("the daemon runs %s, which leaves later settings out of files that were published at once: restart it with this release, or use another node", release)
	}
	return f.At(time.Now()), nil
}

// publication is how the commands that make a file's next version end.
type publication struct {
	keyFiles []string
	force    bool
	// unattended makes it an error to lack a key, since nobody may be there to pass a draft on.
	unattended bool
}

func newPublication(cmd *cobra.Command) *publication {
	r := new(publication)
	cmd.Flags().StringArrayVar(&r.keyFiles, "key", nil, "sign with this `KEYFILE` from keygen (repeatable)")
	_ = cmd.MarkFlagRequired("key") // it fails only for a flag that does not exist
	cmd.Flags().BoolVar(&r.force, "force", false, forceHelp)
	return r
}

// command makes cmd publish what edit makes of the file in force and of its KEY=VALUE arguments.
func (r *publication) command(cmd *cobra.Command, edit func(inForce *netfile.File, values map[string]any) ([]byte, error)) *cobra.Command {
	return calling(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		values, err := readValues(args)
		if err != nil {
			return err
		}
		inForce, err := fileInForce(ctx, c)
		if err != nil {
			return err
		}
		if values["next-min-prefixes"] != nil {
			if err := stateBasis(ctx, c, values); err != nil {
				return err
			}
		}
		draft, err := edit(inForce, values)
		if err != nil {
			return err
		}
		return r.finish(ctx, cmd, c, inForce, draft)
	})
}

// stateBasis notes for how large a network an announced floor is right. The floor in force may be for another.
func stateBasis(ctx context.Context, c *client.Client, values map[string]any) error {
	report, err := inTime(ctx, c.Census)
	if err == nil && report.Serving {
		values[netfile.BasisKey] = core.RightFloor(cmp.Or(report.QuietPrefixes, report.LivePrefixes))
	}
	return err
}

// finish signs a draft and publishes it. If that takes more keys, it prints the draft for their holders.
func (r *publication) finish(ctx context.Context, cmd *cobra.Command, c *client.Client, inForce *netfile.File, draft []byte) (err error) {
	if inForce.Signed == nil && !inForce.IsMerger() && inForce.Serial > 1 && inForce.Rotation > 0 && !r.force {
		return suggestForce(fmt.Errorf("%w: this node's file is neither signed nor a network's first, so it may be a draft, "+
			"and the next would publish all that it says: use a node that has the signed file", peersample.ErrFileDoubtful))
	}
	signed, err := signAll(draft, r.keyFiles...)
	if err != nil {
		return err
	}
	f, err := netfile.Parse(signed)
	if err != nil {
		return err
	}
	if f.Rotation == 0 && !r.force {
		return suggestForce(fmt.Errorf("%w: the network's keys have no rotation yet, so of two files that are published at once one would be lost: "+
			"first run peersample network rotate, with over half of the keys", peersample.ErrFileDoubtful))
	}
	lacking := inForce.Approve(f)
	if lacking == nil {
		return publish(ctx, cmd, c, f, r.force)
	}
	if r.unattended {
		return fmt.Errorf("the floor is not confirmed, since %w: give the timer a key that the file in force lists under timers", lacking)
	}
	if !f.IsDraft() && f.Signatures() == 0 {
		return lacking // or a key that has been replaced would seem to work
	}
	if err := rehearse(ctx, c, signed, r.force); err != nil {
		return suggestForce(err)
	}
	if draft, err = asDraft(draft); err != nil {
		return err
	}
	if draft, err = signAll(draft, r.keyFiles...); err != nil {
		return err
	}
	cmd.PrintErrf("peersample: this draft is not published, since %v; pass it on for sign, and then publish it from this folder\n", lacking)
	_, err = cmd.OutOrStdout().Write(draft)
	return err
}
