package main

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/internal/api/statustext"
)

func newStatus() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Say whether the node serves and is sampled, and if not, why",
		Long:  "Say whether the node serves and is sampled, and if not, why.\nExits with 0 while it serves, and 1 while it refuses.",
	}
	asJSON := cmd.Flags().Bool("json", false, "print the API's reply")
	wait := cmd.Flags().Bool("wait", false, "first wait until the daemon is up and serves")
	timeout := cmd.Flags().Duration("timeout", 0, "with --wait: give up after this `DURATION` (default: never)")
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if *timeout < 0 || *timeout > 0 && !*wait {
			return errors.New("--timeout must be positive, and goes with --wait")
		}
		if *wait {
			waitReady(cmd, *timeout)
		}
		return nil
	}
	return calling(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		status, err := c.Status(ctx)
		if err != nil {
			return err
		}
		if *asJSON {
			err = printJSON(cmd.OutOrStdout(), status)
		} else {
			_, err = io.WriteString(cmd.OutOrStdout(), statustext.Text(status))
		}
		if err == nil && !status.GetServing() {
			return errNotServing
		}
		return err
	})
}

// waitReady reports nothing: the status that follows explains any failure.
// It keeps looking for the daemon, since the default address depends on
// whether the user's own daemon has made its socket yet.
func waitReady(cmd *cobra.Command, timeout time.Duration) {
	ctx := cmd.Context()
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	for ctx.Err() == nil {
		c, err := client.New(apiAddress(cmd))
		if err != nil {
			return
		}
		attempt, cancel := context.WithTimeout(ctx, callTimeout)
		err = c.WaitReady(attempt)
		cancel()
		_ = c.Close()
		if !errors.Is(err, context.DeadlineExceeded) {
			return
		}
	}
}
