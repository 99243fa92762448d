package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tessellate/peersample/lab/testbed"
)

func newDevnetCommand() *cobra.Command {
	var nodes int
	var state string
	cmd := &cobra.Command{
		Use:   "devnet",
		Short: "Start a quiet network on this machine to develop against",
		Long: "Start daemons on 127.X.Y.Z addresses, with no attackers and no faults, and print\n" +
			"their seeds and sockets. The network runs until Ctrl-C.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			devnet, err := testbed.StartDevnet(nodes, state)
			if err != nil {
				return err
			}
			defer devnet.Close()
			printDevnet(cmd.OutOrStdout(), devnet)
			if err = devnet.WaitReady(cmd.Context()); err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "\nready: all %d nodes serve. Ctrl-C stops them.\n", nodes)
				err = devnet.Wait(cmd.Context())
			}
			if errors.Is(err, context.Canceled) {
				return nil
			}
			return err
		},
	}
	cmd.Flags().IntVar(&nodes, "nodes", 24, "number of daemons")
	cmd.Flags().StringVar(&state, "state", "", "keep their state directories, sockets and logs in this `directory` (default: temporary)")
	return cmd
}

func printDevnet(w io.Writer, d *testbed.Devnet) {
	fmt.Fprintln(w, "network", testbed.DevnetName)
	for _, seed := range d.Seeds {
		fmt.Fprintln(w, "seed", seed)
	}
	for _, api := range d.APIs {
		fmt.Fprintln(w, "api", api)
	}
	fmt.Fprintf(w, "\nAsk a node:\n  peersample sample --api %s\n", d.APIs[0])
	fmt.Fprintf(w, "Join with your own:\n  peersample run --private --network %s --listen 127.251.0.1:7946 --seed %s --state my-node --api unix:my-node.sock\n",
		testbed.DevnetName, strings.Join(d.Seeds, " --seed "))
}
