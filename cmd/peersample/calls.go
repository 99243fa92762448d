package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/internal/api/apiconv"
)

// callTimeout is for a daemon that is paused; a running one answers at once.
const callTimeout = 5 * time.Second

// calling makes cmd a command that talks to a daemon.
func calling(cmd *cobra.Command, run func(ctx context.Context, c *client.Client, args []string) error) *cobra.Command {
	cmd.Flags().String("api", "", "`ADDRESS` of the daemon, unix:PATH or tcp:HOST:PORT (default: $PEERSAMPLE_API, your own daemon, or unix:"+packagedSocket+")")
	if cmd.Args == nil {
		cmd.Args, cmd.ValidArgsFunction = cobra.NoArgs, cobra.NoFileCompletions
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		err := callDaemon(cmd.Context(), apiAddress(cmd), func(ctx context.Context, c *client.Client) error {
			return run(ctx, c, args)
		})
		_, ofTheSocket := errors.AsType[*os.SyscallError](err)
		switch {
		case !ofTheSocket:
		case errors.Is(err, fs.ErrPermission):
			return fmt.Errorf("%w; only the daemon's user and group may use its socket", err)
		case errors.Is(err, fs.ErrNotExist):
			return fmt.Errorf("%w; start one with \"peersample run\", or give its --api", err)
		}
		return err
	}
	return cmd
}

// callDaemon gives use a client of the daemon at an address, for callTimeout.
func callDaemon(ctx context.Context, address string, use func(context.Context, *client.Client) error) error {
	c, err := client.New(address)
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return use(ctx, c)
}

// inTime gives one call a callTimeout of its own, for a command that has meanwhile waited for a key or a disk.
func inTime[Reply any](ctx context.Context, call func(context.Context) (Reply, error)) (Reply, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callTimeout)
	defer cancel()
	return call(ctx)
}

// verdictTimeout is for a daemon that is slow to give one.
const verdictTimeout = time.Minute

// awaitVerdict makes a change that needs the daemon's disk. It waits far longer than other
// calls do, since a caller that gave up could not say that nothing has changed.
func awaitVerdict(ctx context.Context, cmd *cobra.Command, c *client.Client, change func(context.Context) error) error {
	// A paused daemon is found by a call that is safe to give up.
	if _, err := inTime(ctx, c.Status); err != nil {
		return err
	}
	defer time.AfterFunc(callTimeout, func() {
		cmd.PrintErrln("peersample: waiting for the node's disk; if you stop this command, the change may still be made")
	}).Stop()
	// The daemon is not told of this deadline, so whatever error it sends is a verdict.
	ctx, giveUp := context.WithCancel(context.WithoutCancel(ctx))
	defer giveUp()
	defer time.AfterFunc(verdictTimeout, giveUp).Stop()
	err := change(ctx)
	// A call whose connection breaks is sent again, so a failed dial does not show that none was made.
	if unanswered(err) {
		return fmt.Errorf("%w; the node gave no verdict, so the change may have been made: repeat the command to be sure", err)
	}
	return err
}

// unanswered reports whether a call has failed with no word from the daemon.
func unanswered(err error) bool {
	_, called := errors.AsType[*connect.Error](err)
	_, lost := errors.AsType[net.Error](err)
	return (called || lost || errors.Is(err, context.Canceled)) && !connect.IsWireError(err)
}

// addCountFlag adds --count, whose default is the round that a node is tuned for.
func addCountFlag(cmd *cobra.Command, count *int) {
	const usualRound = 20
	cmd.Flags().IntVarP(count, "count", "n", usualRound, fmt.Sprintf("`N` peers, from 1 to %d", peersample.MaxCount))
}

// addPaceFlag adds --pace.
func addPaceFlag(cmd *cobra.Command, pace *int) {
	cmd.Flags().IntVar(pace, "pace", 0, "the caller takes `N` samples a second, and wants none in an outage in which so few are unfair (default 80)")
}

// addClientFlag adds --client. Without it a call has no name: a random one would never come again.
func addClientFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("client", "", "a `NAME` for a script that calls again and again, which saves the node three draws in four")
}

// apiAddress finds the daemon for a command that has been through calling.
func apiAddress(cmd *cobra.Command) string {
	return cmp.Or(cmd.Flag("api").Value.String(), defaultAPI())
}

func newSample() *cobra.Command {
	var request peersample.Request
	cmd := &cobra.Command{
		Use:   "sample",
		Short: "Print a round of verified peers",
		Long:  "Print a round of verified peers, one a line: address, prefix, age, service address, ID.\nExits with 1 and the reason if the node refuses.",
	}
	addCountFlag(cmd, &request.Count)
	cmd.Flags().IntVar(&request.MinDistinct, "min-distinct", 0, "refuse a round with fewer than `N` different prefixes")
	cmd.Flags().BoolVar(&request.AllowPartial, "allow-partial", false, "accept samples from a node that is cut off")
	addPaceFlag(cmd, &request.Pace)
	name := addClientFlag(cmd)
	asJSON := cmd.Flags().Bool("json", false, "print the API's reply")
	return calling(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		c.Name = *name
		round, err := c.SampleContext(ctx, request)
		if err != nil {
			return err
		}
		if round.Partial {
			cmd.PrintErrf("peersample: the node is cut off and reaches %.0f%% of the network, so these samples may be unfair\n", 100*round.Reach)
		}
		if *asJSON {
			return printJSON(cmd.OutOrStdout(), apiconv.EncodeRound(round))
		}
		_, err = cmd.OutOrStdout().Write(roundLines(round))
		return err
	})
}

func newSetServing() *cobra.Command {
	return newSwitch((*client.Client).SetServing, &cobra.Command{
		Use:     "set-serving true|false",
		Short:   "Say whether other nodes may return this one in their samples",
		Long:    "Say whether other nodes may return this one in their samples. Either way it gossips and samples.\nA restart goes back to the setting not-serving.",
		Example: "  peersample set-serving false --for 10m",
	})
}

func newSetStandby() *cobra.Command {
	return newSwitch((*client.Client).SetStandby, &cobra.Command{
		Use:   "set-standby true|false",
		Short: "Say whether the node is on standby, as while its application syncs",
		Long: "Say whether the node is on standby, as while its application syncs. It then counts for the floor,\n" +
			"and is sampled only where the others fall short of that. A restart goes back to the setting standby.",
		Example: "  peersample set-standby true --for 10m",
	})
}

// newSwitch makes cmd a command that sets a switch of the node, for a time or for good.
func newSwitch(set func(*client.Client, context.Context, bool, time.Duration) error, cmd *cobra.Command) *cobra.Command {
	cmd.Args, cmd.ValidArgs = cobra.ExactArgs(1), []string{"true", "false"}
	expiry := cmd.Flags().Duration("for", 0, "switch to the opposite after this `DURATION`, such as 10m")
	return calling(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		on, err := strconv.ParseBool(args[0])
		if err != nil {
			return fmt.Errorf("%s %q: want true or false", cmd.Name(), args[0])
		}
		return set(c, ctx, on, *expiry)
	})
}

func newSetMinPrefixes() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set-min-prefixes N",
		Short: "Replace the floor, until the next SIGHUP or restart",
		Long: "Replace the floor, until the next signed file, SIGHUP or restart. The usual size stays: see reset-reach.\n" +
			"Take it from the network's publishers: inside a split, a lower floor gives attackers a larger share.",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	return calling(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		floor, err := strconv.Atoi(args[0])
		if err != nil {
			return fmt.Errorf("set-min-prefixes %q: want a whole number", args[0])
		}
		return c.SetMinPrefixes(ctx, peersample.Floors{All: floor})
	})
}

func newResetReach() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reset-reach",
		Short: "Accept a smaller network as the usual one",
		Long: "Accept the network now in reach as the usual one, which ends a cut_off refusal unless min-prefixes forbids it.\n" +
			"Use it only if the network has truly shrunk: inside a split it gives attackers a larger share.",
	}
	return calling(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		return awaitVerdict(ctx, cmd, c, c.ResetReach)
	})
}

// printJSON indents the API's JSON itself, since protobuf varies its spacing
// from build to build.
func printJSON(w io.Writer, m proto.Message) error {
	text, err := apiconv.JSON("json").Marshal(m)
	if err != nil {
		return err
	}
	var indented bytes.Buffer
	if err := json.Indent(&indented, text, "", "  "); err != nil {
		return err
	}
	_, err = fmt.Fprintln(w, &indented)
	return err
}
