package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tessellate/peersample/internal/node/host/names"
	"github.com/tessellate/peersample/internal/node/policy/asmap"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
)

const valuesHelp = "A list is written with commas, and KEY= removes a key. Giving min-prefixes also confirms that floor."

// keySettings say who may sign.
var keySettings = []string{"rotation", "publishers", "min-signatures", "timers", "proposal", "publishers-at"}

func newNetworkSet() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set --key KEYFILE... [KEY=VALUE]...",
		Short: "Publish the next version of the network's file",
		Long: "Take the file in force at a node, set some keys, raise its serial, sign it and publish it.\n" +
			"If more keys must sign, print it for sign and publish instead.\n" +
			"To change the family or the AS map, announce that with next-date, next-min-prefixes, and next-family or next-asmap.\n" + valuesHelp +
			"\nUnless it is a higher one, that also accepts a loss: nodes set aside the sizes that they have seen.",
		Example: "  peersample network set --key alice.key --key bob.key min-prefixes=800\n" +
			"  peersample network set --key alice.key --key bob.key next-date=2027-03-01T12:00:00Z next-family=ipv4 next-min-prefixes=720",
		Args: cobra.ArbitraryArgs,
	}
	return newPublication(cmd).command(cmd, func(inForce *netfile.File, values map[string]any) ([]byte, error) {
		_, given := values["shrunk-at"]
		if floor, ok := values["min-prefixes"].(int); ok && !given && floor <= inForce.Floor() {
			values["shrunk-at"] = inForce.Serial + 1
			cmd.PrintErrln("peersample: this floor is no higher than the one in force, so it raises shrunk-at, and nodes set aside the sizes that they have seen")
		}
		return inForce.Next(values)
	})
}

// readValues reads arguments of the form KEY=VALUE, for netfile.Edit. A value is spelt as for the flag of run.
func readValues(args []string) (map[string]any, error) {
	var given settings
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	given.bind(flags)
	values, known := map[string]any{}, slices.DeleteFunc(networkSettings(), func(k setting) bool { return slices.Contains(keySettings, k.key) })
	for _, arg := range args {
		key, text, ok := strings.Cut(arg, "=")
		i := slices.IndexFunc(known, func(k setting) bool { return k.key == key })
		if !ok || i < 0 {
			return nil, fmt.Errorf("%q: want KEY=VALUE, where the keys are %s; network rotate changes who may sign", arg, listKeys(known))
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
	if _, given := values["confirmed"]; !given && values["min-prefixes"] != nil {
		values["confirmed"] = netfile.DateOf(time.Now())
	}
	return values, errors.Join(nameMap(values, "asmap"), nameMap(values, "next-asmap"))
}

// nameMap turns asmap=FILE into the map's name and hash, and asmap=none into that choice.
func nameMap(values map[string]any, key string) error {
	switch path, _ := values[key].(string); path {
	case "":
	case netfile.NoMap:
		values[key], values[key+"-sha256"] = nil, netfile.NoMap
	default:
		if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
			return fmt.Errorf("%s=%s: the map must be a plain file, since nodes look for it by that name", key, path)
		}
		m, err := asmap.Load(path)
		if err != nil {
			return err
		}
		values[key], values[key+"-sha256"] = filepath.Base(path), m.SHA256()
	}
	return nil
}
