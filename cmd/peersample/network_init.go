package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/host/store"
	"github.com/tessellate/peersample/internal/node/policy"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
)

// firstFile gives a first file its order, and the choices that are safe in any network. With one family no
// host has two shares, and no floor can shut out volunteers who lack IPv6.
const firstFile = `network = ''
serial = 1
rotation = 1
publishers = []
min-signatures = 0
timers = []
family = 'ipv4'
`

func newNetworkInit() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init NAME min-prefixes=N asmap=FILE|none [KEY=VALUE]...",
		Short: "Write a new network's first file, and its keys",
		Long: "Write NAME.signed, its keys and its AS map into this folder. It needs no daemon, and replaces no file.\n" +
			"Over half of the publishers must sign each later file. The timer's key signs alone, and can only confirm the floor and move it by 2% a day.\n" +
			"Only IPv4 counts unless you give family=, and a network that uses polls needs votes=true.\n" + keyHelp + "\n" + valuesHelp,
		Example: "  peersample network init tessellate min-prefixes=600 asmap=ip_asn.map seeds=seed1.example.org:7946",
		Args:    cobra.MinimumNArgs(1),
	}
	publishers := cmd.Flags().StringSlice("publishers", []string{"publisher1.key", "publisher2.key", "publisher3.key"}, "the publishers' `KEYS`; those whose secret halves are given sign")
	timer := cmd.Flags().String("timer", "timer.key", "the timer's `KEY`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		path := args[0] + ".signed"
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s: %w", path, os.ErrExist)
		}
		if len(*publishers) == riskyCount {
			return errRiskyCount
		}
		text, err := firstSettings(args[0], args[1:])
		if err != nil {
			return err
		}
		if err := placeMap(args[1:]); err != nil {
			return err
		}
		if text, err = signFirst(text, *publishers, *timer); err != nil {
			return err
		}
		if err := store.Create(path, text, readableByAll); err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "Wrote %s, from which every node starts. Keep the publishers' keys apart, and off the nodes.\n", path)
		return err
	}
	return cmd
}

// firstSettings returns a first file without keys, so that a mistake in it leaves none behind.
func firstSettings(network string, args []string) ([]byte, error) {
	values, err := readValues(args)
	if err != nil {
		return nil, err
	}
	values["network"] = network
	text, err := netfile.Edit([]byte(firstFile), values)
	if err != nil {
		return nil, err
	}
	f, err := netfile.Parse(text)
	if err != nil {
		return nil, err
	}
	if f.MinPrefixes == 0 {
		return nil, errors.New("give min-prefixes=N: four fifths of the prefixes that you expect")
	}
	if err := f.CheckMapChoice(); err != nil {
		return nil, fmt.Errorf("give asmap=FILE or asmap=none: %w", err)
	}
	return text, errors.Join(policy.OwnDoubts(f), policy.DoubtCap(f), (&peersample.Config{NetworkFile: text}).Validate())
}

// placeMap copies the map that the arguments name into this folder, since nodes look for it beside the file.
func placeMap(args []string) error {
	for _, arg := range slices.Backward(args) {
		path, isMap := strings.CutPrefix(arg, "asmap=")
		if !isMap {
			continue
		}
		if path == "" || path == netfile.NoMap {
			break
		}
		contents, err := os.ReadFile(path)
		if here, _ := os.ReadFile(filepath.Base(path)); err != nil || bytes.Equal(here, contents) { // Create replaces no other
			return err
		}
		return store.Create(filepath.Base(path), contents, readableByAll)
	}
	return nil
}

func signFirst(text []byte, publishers []string, timer string) ([]byte, error) {
	keys, err := findOrMakeKeys(append([]string{timer}, publishers...)...)
	if err != nil {
		return nil, err
	}
	text, err = netfile.Edit(text, map[string]any{"timers": keys[:1], "publishers": keys[1:], "min-signatures": len(publishers)/2 + 1})
	for _, name := range publishers {
		if _, noSecret := publicKeyIn(name); noSecret == nil && err == nil {
			text, err = signWith(text, name)
		}
	}
	return text, err
}
