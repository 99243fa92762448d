package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/internal/api/apiconv"
)

func newPoll() *cobra.Command {
	var request peersample.PollRequest
	cmd := &cobra.Command{
		Use:   "poll [QUERY]",
		Short: "Put a query to a round of peers, and print their votes",
		Long: "Put a query to a round of peers, and print their votes, one a line: the address, and the reply in quotes or why there is none.\n" +
			"With --quorum, a last line gives the reply that has reached it.\n" +
			"Exits with 1 and the reason if the node refuses, and with 2 if no reply reaches the quorum.",
		Example:           "  peersample poll 'red or blue?' -n 10",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	addCountFlag(cmd, &request.Count)
	cmd.Flags().DurationVar(&request.Timeout, "timeout", peersample.DefaultPollTimeout, fmt.Sprintf("wait for replies for this `DURATION`, up to %v", peersample.MaxPollTimeout))
	cmd.Flags().IntVar(&request.Quorum, "quorum", 0, "end the poll once `N` replies are equal, or no longer can be; N is over half of the count")
	addPaceFlag(cmd, &request.Pace)
	name := addClientFlag(cmd)
	asJSON := cmd.Flags().Bool("json", false, "print the API's reply")
	return calling(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		c.Name, request.Query = *name, []byte(strings.Join(args, ""))
		result, err := c.Poll(ctx, request)
		if err != nil {
			return err
		}
		if *asJSON {
			err = printJSON(cmd.OutOrStdout(), apiconv.EncodePollResult(result))
		} else {
			_, err = cmd.OutOrStdout().Write(resultLines(result))
		}
		if _, agreed := result.Agreed(); err == nil && request.Quorum > 0 && !agreed {
			return fmt.Errorf("no quorum: no reply has %d of the %d votes", request.Quorum, request.Count)
		}
		return err
	})
}

func resultLines(result peersample.PollResult) (lines []byte) {
	for _, vote := range result.Votes {
		lines = appendVote(lines, vote)
	}
	if reply, ok := result.Agreed(); ok {
		lines = fmt.Appendf(lines, "%-21s  %q\n", "agreed", reply)
	}
	return lines
}

// appendVote quotes the reply, which a stranger wrote and could otherwise steer the terminal.
func appendVote(b []byte, vote peersample.Vote) []byte {
	if vote.Err != nil {
		return fmt.Appendf(b, "%-21s  %v\n", vote.Peer.Addr, vote.Err)
	}
	return fmt.Appendf(b, "%-21s  %q\n", vote.Peer.Addr, vote.Reply)
}

func newSetReply() *cobra.Command {
	cmd := &cobra.Command{
		Use:               "set-reply REPLY | --clear",
		Short:             "Set what the node answers to other nodes' polls",
		Long:              "Set what the node answers to other nodes' polls. While the reply stands, no application can take queries.\nOnce it expires, the node declines their polls, and in a network that votes it goes on standby.",
		Example:           "  peersample set-reply blue --for 10m",
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	expiry := cmd.Flags().Duration("for", peersample.DefaultReplyExpiry, "give this reply for this `DURATION`")
	clears := cmd.Flags().Bool("clear", false, "end the reply that stands, so that an application can take queries")
	cmd.MarkFlagsMutuallyExclusive("for", "clear")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if *clears {
			return cobra.NoArgs(cmd, args)
		}
		return cobra.ExactArgs(1)(cmd, args)
	}
	return calling(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		if *clears {
			return c.ClearReply(ctx)
		}
		return c.SetReply(ctx, []byte(args[0]), *expiry)
	})
}
