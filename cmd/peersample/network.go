package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/internal/policy/netfile"
)

func newNetwork() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "network",
		Short: "Make and change a network's signed file",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(newNetworkSet())
	for _, command := range cmd.Commands() {
		readDecimal(command.Flags())
	}
	return cmd
}

// fileInForce returns the network's file by which a node goes.
func fileInForce(ctx context.Context, c *client.Client) (*netfile.File, error) {
	status, err := c.Status(ctx)
	switch {
	case err != nil:
		return nil, err
	case len(status.NetworkFile.Publishers) == 0:
		return nil, errors.New("the node's network file names no publishers")
	case status.NetworkFile.Text == "":
		return nil, errors.New("the node runs an earlier release, which does not hand out its network file")
	}
	return netfile.Parse([]byte(status.NetworkFile.Text))
}

// release is how the commands that make a file's next version end.
type release struct {
	keyFiles []string
	force    bool
}

func newRelease(cmd *cobra.Command) *release {
	r := new(release)
	cmd.Flags().StringArrayVar(&r.keyFiles, "key", nil, "sign with this `KEYFILE` from keygen (repeatable)")
	_ = cmd.MarkFlagRequired("key") // it fails only for a flag that does not exist
	cmd.Flags().BoolVar(&r.force, "force", false, forceHelp)
	return r
}

// finish signs a draft and publishes it. If that takes more keys, it prints the draft for their holders.
func (r *release) finish(ctx context.Context, cmd *cobra.Command, c *client.Client, inForce *netfile.File, draft []byte) error {
	for _, keyFile := range r.keyFiles {
		secret, err := readText(keyFile)
		if err == nil {
			draft, err = netfile.Sign(draft, string(secret))
		}
		if err != nil {
			return fmt.Errorf("key %s: %w", keyFile, err)
		}
	}
	f, err := netfile.Parse(draft)
	if err != nil {
		return err
	}
	options := peersample.PublishOptions{Force: r.force, DryRun: f.Signatures() < inForce.Needed()}
	if err := awaitVerdict(ctx, cmd, c, func(ctx context.Context) error { return c.Publish(ctx, draft, options) }); err != nil {
		return suggestForce(err)
	}
	if options.DryRun {
		_, err = cmd.OutOrStdout().Write(draft)
		return err
	}
	_, err = fmt.Fprintf(cmd.OutOrStdout(), "Serial %d is in force at this node, which passes it on.\n", f.Serial)
	return err
}
