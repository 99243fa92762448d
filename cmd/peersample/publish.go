package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/internal/node/policy"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
)

const forceHelp = "go on in spite of a likely mistake, such as a floor that the network could not meet"

func newSign() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sign --key KEYFILE FILE",
		Short: "Sign a network's file",
		Long: "Check a network's file, and print it signed. To a signed file it adds a signature.\n" +
			"Any other but a network's first becomes a draft, which must be published from this folder.\n" +
			"It needs no daemon. With --api it first has one look for the mistakes that publish would refuse.",
		Example: "  peersample sign --key alice.key tessellate.toml > tessellate.signed",
		Args:    cobra.ExactArgs(1),
	}
	keyFile := cmd.Flags().String("key", "", "`KEYFILE` from keygen")
	_ = cmd.MarkFlagRequired("key") // it fails only for a flag that does not exist
	address := cmd.Flags().String("api", "", "`ADDRESS` of a daemon that is to check the file (default: none)")
	force := cmd.Flags().Bool("force", false, forceHelp)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		signed, err := signFile(args[0], *keyFile)
		if err != nil {
			return err
		}
		if *address != "" {
			err := callDaemon(cmd.Context(), *address, func(ctx context.Context, c *client.Client) error { return rehearse(ctx, c, signed, *force) })
			if err != nil {
				return suggestForce(err)
			}
		}
		f, err := netfile.Parse(signed)
		if err != nil {
			return err
		}
		if doubts := policy.OwnDoubts(f); doubts != nil && !*force {
			return suggestForce(fmt.Errorf("%w: %w", peersample.ErrFileDoubtful, doubts))
		}
		cmd.PrintErrf("peersample: signed serial %d of %q, with min-prefixes %d; %d of the %d publishers that it names have signed, and %d must sign the next\n",
			f.Serial, f.Network, f.Floor(), f.Signatures(), len(f.Publishers), f.Needed())
		if next := f.Turned(); f.Announces() {
			cmd.PrintErrf("peersample: from %s nodes count %v, with min-prefixes %d\n", f.NextDate, next.Unit(), next.Floor())
		}
		if lacking := f.CheckReplacing(); lacking != nil {
			cmd.PrintErrln("peersample: this change of keys is not ready, since", lacking)
		}
		cmd.PrintErrln("peersample: with that floor", policy.Needs(f.Floor()))
		_, err = cmd.OutOrStdout().Write(signed)
		return err
	}
	return cmd
}

func signFile(path, keyFile string) ([]byte, error) {
	// A file that no node could start from must not be signed.
	l, err := new(settings).readLayer(path, networkSettings())
	if err == nil {
		err = cmp.Or(checkFilled(l.text), l.given.CheckMapChoice())
	}
	signed := l.text
	if err == nil {
		signed, err = asDraft(signed)
	}
	if err == nil {
		signed, err = signAll(signed, keyFile)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return signed, nil
}

// rehearse has a daemon look for mistakes in a file.
func rehearse(ctx context.Context, c *client.Client, signed []byte, force bool) error {
	_, err := inTime(ctx, func(ctx context.Context) (any, error) {
		return nil, c.Publish(ctx, signed, peersample.PublishOptions{Force: force, DryRun: true})
	})
	return err
}

func suggestForce(err error) error {
	if errors.Is(err, peersample.ErrFileDoubtful) {
		return fmt.Errorf("%w; if that is meant, give --force", err)
	}
	return err
}

func newPublish() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "publish SIGNED",
		Short: "Give a signed network file to a node, which passes it on",
		Long: "Give a signed network file to a node, which applies it and passes it on to the whole network.\n" +
			"A draft needs the " + draftKeyFile + " or " + proposalFile + " of the folder in which it was made.\nExits with 2 and the reason if the node does not take it.",
		Example: "  peersample publish tessellate.signed",
		Args:    cobra.ExactArgs(1),
	}
	force := cmd.Flags().Bool("force", false, forceHelp)
	return calling(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		f, err := readNetworkFile(args[0])
		if err != nil {
			return err
		}
		return publish(ctx, cmd, c, f, *force)
	})
}

func publish(ctx context.Context, cmd *cobra.Command, c *client.Client, f *netfile.File, force bool) (err error) {
	text := []byte(f.Text)
	if f.IsDraft() {
		if text, err = complete(ctx, cmd, c, f, force); err != nil {
			return err
		}
	}
	err = awaitVerdict(ctx, cmd, c, func(ctx context.Context) error { return c.Publish(ctx, text, peersample.PublishOptions{Force: force}) })
	if err != nil {
		return suggestForce(err)
	}
	_, err = fmt.Fprintf(cmd.OutOrStdout(), "Serial %d is in force at this node, which passes it on.\n", f.Serial)
	return err
}

// checkFilled refuses what the shell leaves of a command that failed to print a draft.
func checkFilled(text []byte) error {
	if body, _, err := netfile.Split(text); err == nil && len(bytes.TrimSpace(body)) == 0 {
		return errors.New("the file is empty")
	}
	return nil
}

func readNetworkFile(path string) (f *netfile.File, err error) {
	text, err := readText(path)
	if err == nil {
		err = checkFilled(text)
	}
	if err == nil {
		f, err = netfile.Parse(text)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return f, nil
}
