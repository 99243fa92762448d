package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/internal/policy"
	"github.com/tessellate/peersample/internal/policy/netfile"
)

const forceHelp = "go on in spite of a likely mistake, such as a floor that the network could not meet"

func newKeygen() *cobra.Command {
	return &cobra.Command{
		Use:     "keygen KEYFILE",
		Short:   "Make a publisher's key",
		Long:    "Write a new secret key to KEYFILE, which must not exist, and print its public half for the list of publishers.",
		Example: "  peersample keygen alice.key",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			secret, public, err := netfile.NewKey(rand.Reader)
			if err != nil {
				return err
			}
			err = writeSecret(args[0], secret+"\n")
			if errors.Is(err, os.ErrExist) {
				// The shell has just emptied the file that had the old key's public half.
				return errors.Join(err, printPublic(cmd, args))
			}
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), public)
			return err
		},
	}
}

func newPubkey() *cobra.Command {
	return &cobra.Command{
		Use:     "pubkey KEYFILE",
		Short:   "Print the public half of a publisher's key",
		Example: "  peersample pubkey alice.key > alice.pub",
		Args:    cobra.ExactArgs(1),
		RunE:    printPublic,
	}
}

func printPublic(cmd *cobra.Command, args []string) error {
	secret, err := readText(args[0])
	if err != nil {
		return fmt.Errorf("key %s: %w", args[0], err)
	}
	public, err := netfile.PublicHalf(string(secret))
	if err != nil {
		return fmt.Errorf("%s: %w", args[0], err)
	}
	_, err = fmt.Fprintln(cmd.OutOrStdout(), public)
	return err
}

// writeSecret makes a file that only its owner can read. It never replaces one.
func writeSecret(path, text string) error {
	const ownerOnly = 0o600
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, ownerOnly)
	if err != nil {
		return err
	}
	_, err = file.WriteString(text)
	err = errors.Join(err, file.Sync(), file.Close())
	if err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

func newSign() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sign --key KEYFILE FILE",
		Short: "Sign a network's file",
		Long: "Check a network's file, and print it signed. To a signed file it adds a signature.\n" +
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
			if err := rehearse(cmd.Context(), *address, signed, *force); err != nil {
				return err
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
			f.Serial, f.Network, f.MinPrefixes, f.Signatures(), len(f.Publishers), f.Needed())
		cmd.PrintErrln("peersample: with that floor", policy.Needs(f.MinPrefixes))
		_, err = cmd.OutOrStdout().Write(signed)
		return err
	}
	return cmd
}

func signFile(path, keyFile string) ([]byte, error) {
	secret, err := readText(keyFile)
	if err != nil {
		return nil, fmt.Errorf("key %s: %w", keyFile, err)
	}
	// A file that no node could start from must not be signed.
	l, err := new(settings).readLayer(path, networkSettings())
	if err == nil {
		err = l.given.CheckMapChoice()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	signed, err := netfile.Sign(l.text, string(secret))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return signed, nil
}

// rehearse has a daemon look for mistakes in a file.
func rehearse(ctx context.Context, address string, signed []byte, force bool) error {
	return callDaemon(ctx, address, func(ctx context.Context, c *client.Client) error {
		return suggestForce(c.Publish(ctx, signed, peersample.PublishOptions{Force: force, DryRun: true}))
	})
}

func suggestForce(err error) error {
	if errors.Is(err, peersample.ErrFileDoubtful) {
		return fmt.Errorf("%w; if that is meant, give --force", err)
	}
	return err
}

func newPublish() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "publish SIGNED",
		Short:   "Give a signed network file to a node, which passes it on",
		Long:    "Give a signed network file to a node, which applies it and passes it on to the whole network.\nExits with 2 and the reason if the node does not take it.",
		Example: "  peersample publish tessellate.signed",
		Args:    cobra.ExactArgs(1),
	}
	var options peersample.PublishOptions
	cmd.Flags().BoolVar(&options.Force, "force", false, forceHelp)
	return calling(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		text, err := readText(args[0])
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		f, err := netfile.Parse(text)
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		err = awaitVerdict(ctx, cmd, c, func(ctx context.Context) error { return c.Publish(ctx, text, options) })
		if err != nil {
			return suggestForce(err)
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "Serial %d is in force at this node, which passes it on.\n", f.Serial)
		return err
	})
}
