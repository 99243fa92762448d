package main

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/internal/host/names"
)

const valuesHelp = "A list is written with commas, and KEY= removes a key."

func newNetworkSet() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set --key KEYFILE... [KEY=VALUE]...",
		Short: "Publish the next version of the network's file",
		Long: "Take the file in force at a node, set some keys, raise its serial, sign it and publish it.\n" +
			"If more keys must sign, print it for sign and publish instead.\n" + valuesHelp,
		Example: "  peersample network set --key alice.key --key bob.key min-prefixes=800",
		Args:    cobra.ArbitraryArgs,
	}
	r := newRelease(cmd)
	return calling(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		values, err := readValues(args)
		if err != nil {
			return err
		}
		inForce, err := fileInForce(ctx, c)
		if err != nil {
			return err
		}
		draft, err := inForce.Next(values)
		if err != nil {
			return err
		}
		return r.finish(ctx, cmd, c, inForce, draft)
	})
}

// readValues reads arguments of the form KEY=VALUE, for netfile.Edit. A value is spelt as for the flag of run.
func readValues(args []string) (map[string]any, error) {
	var given settings
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	given.bind(flags)
	values, known := map[string]any{}, networkSettings()
	for _, arg := range args {
		key, text, ok := strings.Cut(arg, "=")
		i := slices.IndexFunc(known, func(k setting) bool { return k.key == key })
		if !ok || i < 0 {
			return nil, fmt.Errorf("%q: want KEY=VALUE, where the keys are %s", arg, listKeys(known))
		}
		values[key] = nil
		if text == "" {
			continue
		}
		parts := []string{text}
		if known[i].kind == reflect.Slice {
			parts = names.SplitList(parts)
		}
		for _, part := range parts {
			if err := flags.Set(known[i].flag(), part); err != nil {
				return nil, fmt.Errorf("%s: %w", key, err)
			}
		}
		values[key] = known[i].in(&given).Interface()
	}
	return values, nil
}
