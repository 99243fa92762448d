// Command peersample runs a peer-sampling daemon, and talks to one.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/api/daemon"
)

// Exit statuses, so that a script can tell "wait" from "fix something".
const (
	exitRefused = 1
	exitFailed  = 2
)

// errNotServing ends a command that has already printed the reason.
var errNotServing = errors.New("not serving")

// buildCommands exist only while the package is being built.
var buildCommands []*cobra.Command

func main() {
	err := newRoot().Execute()
	if errors.Is(err, errNotServing) {
		os.Exit(exitRefused)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "peersample:", err)
		if _, refused := errors.AsType[*peersample.Refusal](err); refused {
			os.Exit(exitRefused)
		}
		os.Exit(exitFailed)
	}
}

func newRoot() *cobra.Command {
	root := &cobra.Command{
		Use:   "peersample",
		Short: "Verified, prefix-fair random peers for an open network",
		Long: "peersample gives an application random peers that attackers cannot bias.\n\n" +
			"Exit status: 0 done, 1 the node refuses to give samples or `network update` should be tried later, 2 any other failure.\n\n" +
			"The package's settings are in /etc/peersample, and its guides in /usr/share/doc/peersample.",
		Version:       daemon.Version(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see %s --help", err, cmd.CommandPath())
	})
	root.AddCommand(newRun(), newCheck(), newSample(), newNeighbours(), newPoll(), newSetReply(), newStatus(), newCensus(), newReload(), newSetServing(), newSetStandby(), newSetMinPrefixes(), newResetReach())
	root.AddCommand(newKeygen(), newPubkey(), newSign(), newPublish(), newNetwork())
	root.AddCommand(buildCommands...)
	for _, command := range root.Commands() {
		readDecimal(command.Flags())
	}
	return root
}

// untilSignal ends at the first SIGINT or SIGTERM. A second one kills.
func untilSignal(parent context.Context) context.Context {
	ctx, stop := signal.NotifyContext(parent, os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	return ctx
}
