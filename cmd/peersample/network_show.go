package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
)

func newNetworkShow() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "show [FILE]",
		Short:   "Print the file in force, or a draft, and say who has signed it",
		Long:    "Print the network's file that is in force at a node, or else FILE.\nWhich of its keys have signed goes to standard error.",
		Example: "  peersample network show > newest.signed",
		Args:    cobra.MaximumNArgs(1),
	}
	return calling(cmd, func(ctx context.Context, c *client.Client, args []string) (err error) {
		var f *netfile.File
		if len(args) > 0 {
			f, err = readNetworkFile(args[0])
		} else {
			f, err = fileInForce(ctx, c)
		}
		if err != nil {
			return err
		}
		_, err = fmt.Fprint(cmd.OutOrStdout(), f.Text)
		for _, key := range f.SignedBy() {
			cmd.PrintErrln("peersample: signed by", key)
		}
		if f.ByTimer() {
			cmd.PrintErrln("peersample: only the timer's key vouches for this file, so don't install or ship it: network set with the publishers' keys makes one for that")
		}
		if f.IsMerger() {
			cmd.PrintErrln("peersample: these settings come from several files that were published at once, so nobody has signed them together; network set does that, as does the timer")
		}
		if f.IsDraft() {
			cmd.PrintErrln("peersample: this is a draft, which no node takes until its maker publishes it")
		}
		return err
	})
}
