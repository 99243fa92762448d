package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/client"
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
			_, err = io.WriteString(cmd.OutOrStdout(), describe(status))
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

func describe(s *pb.StatusResponse) string {
	var text strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&text, "%-10s %s\n", label, fmt.Sprintf(format, args...))
	}
	if s.GetServing() {
		line("Samples:", "serving for %v", seconds(s.GetStateAge()))
	} else {
		line("Samples:", "refused for %v: %s", seconds(s.GetStateAge()), s.GetRefusal().GetMessage())
	}
	line("Prefixes:", "%d live, %d usual, %d required (reach %.0f%%); %d verified, %d remembered",
		s.GetLivePrefixes(), s.GetUsualPrefixes(), s.GetRequiredPrefixes(), 100*s.GetReach(), s.GetVerifiedPrefixes(), s.GetRememberedPrefixes())
	if s.GetFloor() != 0 { // zero only from a daemon that is too old to give it
		line("Floor:", "%d; %s", s.GetFloor(), describeFamilies(s.GetFamilies()))
	}
	if file := describeFile(s); file != "" {
		line("File:", "%s", file)
	}
	if len(s.GetSeeds()) == 0 {
		line("Seeds:", "none")
	}
	for _, seed := range s.GetSeeds() {
		line("Seed:", "%s", describeSeed(seed))
	}
	line("Address:", "%s, %s (listening on UDP %s)", cmp.Or(s.GetAddress(), "not known yet"), describeReachability(s), s.GetListen())
	if seen := s.GetObservedAddress(); seen != "" && seen != s.GetAddress() {
		line("Seen as:", "%s by the latest peers", seen)
	}
	line("Sampled:", "%s", describeSeating(s))
	for _, warning := range describeWarnings(s.GetWarnings()) {
		line("Warning:", "%s", warning)
	}
	if s.GetDiskError() != "" {
		line("Disk:", "%s", s.GetDiskError())
	}
	if s.GetReloadError() != "" {
		line("Reload:", "refused: %s", s.GetReloadError())
	}
	if len(s.GetNeedRestart()) > 0 {
		line("Reload:", "a restart is needed for %s", strings.Join(s.GetNeedRestart(), ", "))
	}
	if int(s.GetKnownFields()) < s.ProtoReflect().Descriptor().Fields().Len() {
		line("Daemon:", "older than this command, so some facts are missing; restart it after an upgrade")
	}
	line("Node:", "%s on network %q, up %v, version %s", s.GetId(), s.GetNetwork(), seconds(s.GetUptime()), s.GetVersion())
	line("Next:", "%s", s.GetAdvice())
	return text.String()
}

func describeFamilies(families []string) string {
	if len(families) == 0 {
		return "no peer replies"
	}
	return "peers reply over " + strings.ReplaceAll(strings.Join(families, " and "), "ip", "IP")
}

// describeWarnings lists them all, since the advice names only the most pressing.
func describeWarnings(w *pb.Warnings) (texts []string) {
	add := func(raised bool, text string) {
		if raised {
			texts = append(texts, text)
		}
	}
	add(w.GetFloorTooLow(), "the floor is under 70% of the live prefixes")
	add(w.GetFloorTooHigh(), "the floor is over 90% of the live prefixes")
	add(w.GetFlood(), "far more gossip arrives than an honest network sends")
	add(w.GetSuddenGrowth(), "the network has grown suddenly")
	add(w.GetLargeHolder(), "one holder gets over 5% of the samples")
	return texts
}

func describeSeed(seed *pb.Seed) string {
	text := seed.GetName()
	if address := seed.GetAddress(); address != "" && address != text {
		text += " (" + address + ")"
	}
	text += " " + strings.ReplaceAll(seed.GetState(), "_", " ")
	if seed.GetError() != "" {
		text += ": " + seed.GetError()
	}
	return text
}

func describeReachability(s *pb.StatusResponse) string {
	reachability := peersample.Reachability(s.GetReachability())
	switch {
	case reachability == peersample.Reachable:
		return "others can reach it"
	case s.GetPortRewritten():
		return "others cannot reach it: a NAT rewrites its port"
	case reachability == peersample.Unreachable:
		return "others cannot reach it"
	}
	return "too early to say whether others can reach it"
}

func describeSeating(s *pb.StatusResponse) string {
	switch {
	case !s.GetOffered():
		return "no, it is set to not serving"
	case s.GetLastSeatedAge() == nil:
		return "no node has seated it yet"
	}
	return fmt.Sprintf("last seated by another node %v ago", seconds(s.GetLastSeatedAge()))
}

func seconds(d *durationpb.Duration) time.Duration { return d.AsDuration().Round(time.Second) }
