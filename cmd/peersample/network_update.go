package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/internal/node/policy/floor"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/internal/node/report/census"
)

// oldestCensus leaves time to fetch the censuses and the keys, and keeps out those of an earlier halt.
const oldestCensus = time.Hour

func newNetworkUpdate() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "update --key KEYFILE... [SAVED.json SAVED.json...]",
		Short: "Bring the floor up to date, and confirm it",
		Long: "Move the floor by up to 2% towards the right one for the last day's quietest hour, confirm it if that is\n" +
			"enough, and publish it. This is the daily timer's job. It exits with 1 if the census is no ground for a floor\n" +
			"yet, and with 2 if the network has outgrown the floor.\n\n" +
			"Given the saved census --json of several nodes, publish and confirm the floor that those agree on, unless\n" +
			"they show a split. That follows a growth, and ends a halt after a loss.",
		Example: "  peersample network update --key timer.key\n" +
			"  peersample network update --key alice.key --key bob.key berlin.json lima.json seoul.json",
		Args: cobra.ArbitraryArgs,
	}
	r := newPublication(cmd)
	return calling(cmd, func(ctx context.Context, c *client.Client, paths []string) error {
		r.unattended = len(paths) == 0
		status, err := inTime(ctx, c.Status)
		if err != nil {
			return laterIfAway(cmd, err)
		}
		inForce, err := fileIn(status)
		if err != nil {
			return err
		}
		next := inForce.Next
		if r.unattended {
			next = inForce.Step
		}
		publish := func(values map[string]any) error {
			draft, err := next(values)
			if err != nil {
				return err
			}
			return r.finish(ctx, cmd, c, inForce, draft)
		}
		if len(paths) == 0 {
			return laterIfOvertaken(cmd, status, stepFloor(ctx, cmd, c, status, inForce, publish))
		}
		agreed, counted, err := agreedFloor(paths, inForce.Network, int(status.GetLivePrefixes()))
		if err != nil {
			return err
		}
		// Publishing checks that this node counts as the network does.
		if own, err := inTime(ctx, c.Census); err != nil || own.Grouping != counted.Grouping {
			return cmp.Or(err, errors.New("nothing is published, since these censuses count in another unit than this node: take them again, at nodes that have the newest file"))
		}
		return publish(map[string]any{"min-prefixes": agreed, "confirmed": netfile.DateOf(time.Now()), "shrunk-at": inForce.Serial + 1})
	})
}

// laterIfAway turns the error of a daemon that is down or restarting into "try later". Nothing must have been published yet.
func laterIfAway(cmd *cobra.Command, err error) error {
	if away := unanswered(err) || connect.CodeOf(err) == connect.CodeUnavailable; !away || errors.Is(err, fs.ErrPermission) {
		return err
	}
	cmd.PrintErrln("peersample: nothing is published, since the daemon does not answer:", err)
	return errNotServing
}

// laterIfOvertaken does the same for a step that the node refuses: a person has published at that moment, or the day's step is taken.
func laterIfOvertaken(cmd *cobra.Command, status *pb.StatusResponse, err error) error {
	if !errors.Is(err, peersample.ErrFileRefused) || !status.GetNetworkFile().GetFollows() {
		return err
	}
	cmd.PrintErrln("peersample: nothing is published, since", err)
	return errNotServing
}

// checkFollowed refuses to publish at a node whose files reach few peers.
func checkFollowed(status *pb.StatusResponse) error {
	// Peers of 0.7.1 differ from a node that has merged files, and the next file is what ends that.
	inForce, err := fileIn(status)
	if err != nil || !status.GetWarnings().GetFileApart() || inForce.IsMerger() {
		return err
	}
	// So it does if they have refused only the date of the timer's last, which a wrong clock has made.
	if age := time.Since(inForce.Confirmed.Time()); inForce.ByTimer() && (age < -time.Hour || age > netfile.StepLead) {
		return nil
	}
	return errors.New("nothing is published, since most peers have refused this node's network file, or it theirs; see peersample status")
}

// stepFloor publishes what the census of one node supports.
func stepFloor(ctx context.Context, cmd *cobra.Command, c *client.Client, status *pb.StatusResponse, inForce *netfile.File, publish func(values map[string]any) error) error {
	report, err := inTime(ctx, c.Census)
	if err != nil {
		return laterIfAway(cmd, err)
	}
	step, err := report.Step(int(status.GetUsualPrefixes()))
	if err != nil {
		cmd.PrintErrf("peersample: nothing is published, since %v; see peersample census\n", err)
		return errNotServing
	}
	if err := checkFollowed(status); err != nil {
		return err
	}
	values := map[string]any{"min-prefixes": step.Floor}
	// An announced floor follows the network, and not a floor that is only catching up with that.
	if ofBasis := report; inForce.Basis() != inForce.Floor() {
		ofBasis.MinPrefixes = inForce.Basis()
		basis, _ := ofBasis.Step(int(status.GetUsualPrefixes())) // as for the floor
		values[netfile.BasisKey] = cmp.Or(basis.Floor, inForce.Basis())
	}
	if step.Confirmed {
		values["confirmed"] = netfile.DateOf(time.Now())
		return publish(values)
	}
	if step.Floor != report.MinPrefixes {
		if err := publish(values); err != nil {
			return err
		}
	}
	return fmt.Errorf("the floor of %d is not confirmed, since it is too low for %d live prefixes: if those are there to stay, run this with the censuses of several nodes",
		step.Floor, max(report.LivePrefixes, report.QuietPrefixes))
}

// agreedFloor returns the floor that the saved censuses of several nodes suggest, and the first of them.
// The node at which it is to be published reaches so many live prefixes now.
func agreedFloor(paths []string, network string, live int) (agreed int, counted *census.Report, _ error) {
	reports, err := readCensuses(paths)
	if err != nil {
		return 0, nil, err
	}
	comparison, err := census.Compare(reports)
	if err != nil {
		return 0, nil, err
	}
	first := reports[0]
	switch {
	case first.Network != network:
		return 0, nil, fmt.Errorf("%s is of the network %q, and this is %q", first.Name, first.Network, network)
	case time.Since(netfile.Date(first.TakenAt).Time()) > oldestCensus:
		return 0, nil, fmt.Errorf("%s was taken at %s, over an hour ago: take the censuses again", first.Name, first.TakenAt)
	case comparison.SuggestedMinPrefixes == 0:
		return 0, nil, errors.New("nothing is published. " + comparison.Advice)
	case floor.Judge(comparison.SuggestedMinPrefixes, live).TooLow:
		// No force gets past this, since a confirmed floor that is too low is never meant.
		return 0, nil, fmt.Errorf("nothing is published, since these censuses suggest a floor of %d, and this node now reaches %d prefixes: take them again in a minute, with this node's among them",
			comparison.SuggestedMinPrefixes, live)
	}
	return comparison.SuggestedMinPrefixes, &first.Report, nil
}
