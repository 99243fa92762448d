package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tessellate/peersample/lab/devnet"
)

func newDevnetCommand() *cobra.Command {
	var nodes int
	var state string
	var polls bool
	cmd := &cobra.Command{
		Use:   "devnet [flags] [-- VOTER [ARG]...]",
		Short: "Start a quiet network on this machine to develop against",
		Long: `Start daemons on 127.X.Y.Z addresses, with no attackers and no faults, and print
their seeds and sockets. The network runs until Ctrl-C. Kill any daemon or voter
to try a failure: the rest go on.

Each daemon has a voter beside it. The built-in one answers polls with a zero byte,
and signs a vote on the UDP port that the daemon publishes. To run your own, give
its command after "--". In its arguments {api} becomes the daemon's API, {listen}
its IP:PORT and {index} its number, from 0. With --polls it starts once the daemon
serves. Without, it must listen on that IP, and print a line with
"--service-port N --service-key HEX", and then "--votes" if it answers polls too.

To ask the built-in voter on its port, send it 65 bytes, of which the first 16 are a
nonce. It replies with its vote, a zero byte, and its service key's Ed25519 signature
over "snowball vote", a zero byte, the nonce and the vote.`,
		Example: "  peersample-lab devnet --polls -- bin/snowball -api {api}\n" +
			"  peersample-lab devnet -- bin/snowball -libp2p -api {api} -listen {listen}",
		Args: func(cmd *cobra.Command, args []string) error {
			if len(args) > 0 && cmd.ArgsLenAtDash() != 0 {
				return fmt.Errorf(`unexpected argument %q: a voter's command goes after "--"`, args[0])
			}
			return nil
		},
		RunE: func(cmd *cobra.Command, voter []string) error {
			err := runDevnet(cmd.Context(), cmd.OutOrStdout(), nodes, state, voter, polls)
			if errors.Is(err, context.Canceled) {
				return nil
			}
			return err
		},
	}
	cmd.Flags().IntVar(&nodes, "nodes", 24, "number of daemons")
	cmd.Flags().StringVar(&state, "state", "", "keep their state directories, sockets and logs in this `directory` (default: temporary)")
	cmd.Flags().BoolVar(&polls, "polls", false, "the voter votes over its daemon's polls, and has no port of its own")
	return cmd
}

func runDevnet(ctx context.Context, out io.Writer, nodes int, state string, voter []string, polls bool) error {
	d, err := devnet.Start(ctx, nodes, state, voter, polls)
	if err != nil {
		return err
	}
	defer d.Close()
	printDevnet(out, d)
	if err := d.WaitReady(ctx); err != nil {
		return err
	}
	fmt.Fprintf(out, "\nready: all %d nodes serve. Ctrl-C stops them.\n", nodes)
	d.Wait(ctx, func(node int, fault error) {
		fmt.Fprintf(out, "at %s, %v\n", d.APIs[node], fault)
	})
	return nil
}

func printDevnet(w io.Writer, d *devnet.Devnet) {
	fmt.Fprintln(w, "network", devnet.Name)
	fmt.Fprintln(w, "min-prefixes", d.MinPrefixes)
	for _, seed := range d.Seeds {
		fmt.Fprintln(w, "seed", seed)
	}
	for _, api := range d.APIs {
		fmt.Fprintln(w, "api", api)
	}
	fmt.Fprintf(w, "\nAsk a node:\n  peersample sample --api %s\n", d.APIs[0])
	fmt.Fprintf(w, "Join with your own:\n  peersample run --private --network %s --min-prefixes %d --confirmed %s --votes=%t --listen 127.251.0.1:7946 --seed %s --state my-node --api unix:my-node.sock\n",
		devnet.Name, d.MinPrefixes, d.Confirmed, d.Votes, strings.Join(d.Seeds, " --seed "))
}
