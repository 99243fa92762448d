package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/policy/netfile"
)

// rotation is a change of keys, as the flags give it.
type rotation struct {
	add, remove, timers []string
	minSignatures       int
	from                string
}

func newNetworkRotate() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rotate --key KEYFILE... [--remove KEY] [--add KEY] [--timer KEY] [KEY=VALUE]...",
		Short: "Change the keys that may sign the network's file",
		Long: "Change the keys of the file in force at a node. Over half of the old publishers must sign, and over half of the new.\n" +
			"The change outranks all that the old keys have signed, whatever its serial.\n" +
			"If more keys must sign, print a draft for sign. Publish it from this folder, which keeps its " + proposalFile + ".\n" + keyHelp,
		Example: "  peersample network rotate --key alice.key --key bob.key --remove carol.pub --add dave.key",
		Args:    cobra.ArbitraryArgs,
	}
	var change rotation
	cmd.Flags().StringArrayVar(&change.add, "add", nil, "make this `KEY` a publisher's (repeatable)")
	cmd.Flags().StringArrayVar(&change.remove, "remove", nil, "drop this `KEY` of a publisher or a timer (repeatable)")
	cmd.Flags().StringArrayVar(&change.timers, "timer", nil, "replace the timers' keys by this `KEY` (repeatable)")
	cmd.Flags().IntVar(&change.minSignatures, "min-signatures", 0, "`N` of the publishers must sign other files (default: as now)")
	cmd.Flags().StringVar(&change.from, "from", "", "take the other settings from this `FILE`, since those in force may be a thief's")
	r := newPublication(cmd)
	return r.command(cmd, func(inForce *netfile.File, values map[string]any) ([]byte, error) {
		return change.draft(inForce, values, r.force)
	})
}

func (r *rotation) draft(inForce *netfile.File, values map[string]any, force bool) (_ []byte, err error) {
	// Otherwise the keys would refuse this draft, and advise abandoning the other.
	if info, err := os.Stat(savedChange(inForce.Rotation + 1)); err == nil && info.Size() > 0 {
		return nil, errComplete(info.Name())
	}
	base := inForce
	if r.from != "" {
		if base, err = readNetworkFile(r.from); err != nil {
			return nil, err
		}
		if doubt := base.DoubtStandIn(inForce, values); doubt != nil && !force {
			return nil, suggestForce(fmt.Errorf("%w: %s: %w", peersample.ErrFileDoubtful, r.from, doubt))
		}
	}
	keys, err := r.keys(inForce)
	if err != nil {
		return nil, err
	}
	if len(keys.Publishers) == riskyCount && !force {
		return nil, suggestForce(fmt.Errorf("%w: %w", peersample.ErrFileDoubtful, errRiskyCount))
	}
	proposal, err := proposalKey()
	if err != nil {
		return nil, err
	}
	all := inForce.Rotate(keys, proposal)
	if r.from == "" {
		return inForce.Change(all, values)
	}
	return inForce.ChangeFrom(base, all, values)
}

func (r *rotation) keys(inForce *netfile.File) (netfile.Keys, error) {
	keys := inForce.Keys()
	keys.MinSignatures = cmp.Or(r.minSignatures, keys.MinSignatures)
	for _, name := range r.remove {
		public, err := findKey(name)
		if err != nil {
			return keys, err
		}
		same := func(key string) bool { return key == public }
		if !slices.ContainsFunc(slices.Concat(keys.Publishers, keys.Timers), same) {
			return keys, fmt.Errorf("--remove %s: the file in force names no such key", name)
		}
		keys.Publishers, keys.Timers = slices.DeleteFunc(keys.Publishers, same), slices.DeleteFunc(keys.Timers, same)
	}
	added, addErr := findOrMakeKeys(r.add...)
	timers, timerErr := findOrMakeKeys(r.timers...)
	keys.Publishers = append(keys.Publishers, added...)
	if len(timers) > 0 && slices.Equal(timers, inForce.Timers) {
		return keys, errors.New("--timer: that key is the timer's already; to make a new one, name a file that does not exist")
	}
	if len(timers) > 0 {
		keys.Timers = timers
	}
	return keys, errors.Join(addErr, timerErr)
}
