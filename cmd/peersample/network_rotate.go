package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
)

// rotation is a change of keys, as the flags give it.
type rotation struct {
	add, remove, timers, abandon []string
	from                         string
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
	cmd.Flags().StringArrayVar(&change.abandon, "abandon", nil, "outrank the rival draft with this `LIST`, as a key that refuses to sign prints it; over half of that list must then sign too (repeatable)")
	cmd.Flags().StringVar(&change.from, "from", "", "take the other settings from this `FILE`, since those in force may be a thief's")
	r := newPublication(cmd)
	return r.command(cmd, func(inForce *netfile.File, values map[string]any) ([]byte, error) {
		return change.draft(inForce, values, r.force)
	})
}

func (r *rotation) draft(inForce *netfile.File, values map[string]any, force bool) (_ []byte, err error) {
	rivals, number := make([]netfile.List, len(r.abandon)), inForce.Rotation+1
	for i, text := range r.abandon {
		if rivals[i], err = netfile.ParseList(text); err != nil {
			return nil, fmt.Errorf("--abandon: %w", err)
		}
		number = max(number, rivals[i].Rotation+1)
	}
	// Otherwise the keys would refuse this draft, and advise abandoning the other.
	if info, err := os.Stat(savedChange(inForce.Rotation)); err == nil && info.Size() > 0 {
		return nil, errComplete(info.Name())
	}
	base := inForce
	if r.from != "" {
		if base, err = readNetworkFile(r.from); err != nil {
			return nil, err
		}
		base = base.At(time.Now())
		// No force answers this, since only the publishers know, and a wrong guess stops every node.
		if doubt := base.DoubtStandIn(inForce, values); doubt != nil {
			return nil, fmt.Errorf("%s: %w", r.from, doubt)
		}
	}
	keys, err := r.keys(inForce, base)
	if err != nil {
		return nil, err
	}
	if len(keys.Publishers) == riskyCount && !force {
		return nil, suggestForce(fmt.Errorf("%w: %w", peersample.ErrFileDoubtful, errRiskyCount))
	}
	proposal, err := folderKey(proposalFile)
	if err != nil {
		return nil, err
	}
	all := inForce.Rotate(keys, proposal)
	all["rotation"] = number
	var text []byte
	if r.from == "" {
		text, err = inForce.Change(all, values)
	} else {
		text, err = inForce.ChangeFrom(base, all, values)
	}
	return inForce.Replacing(text, rivals...), err
}

// keys refuses to bring back a key that is being removed, or a timer's that has been replaced since the trusted file. It may be a thief's.
func (r *rotation) keys(inForce, trusted *netfile.File) (netfile.Keys, error) {
	keys := inForce.Keys()
	gone := slices.Concat(keys.Timers, trusted.Keys().Timers)
	for _, name := range r.remove {
		public, err := findKey(name)
		if err != nil {
			return keys, err
		}
		same := func(key string) bool { return key == public }
		if !slices.ContainsFunc(slices.Concat(keys.Publishers, keys.Timers), same) {
			return keys, fmt.Errorf("--remove %s: the file in force names no such key", name)
		}
		gone = append(gone, public)
		keys.Publishers, keys.Timers = slices.DeleteFunc(keys.Publishers, same), slices.DeleteFunc(keys.Timers, same)
	}
	added, addErr := findOrMakeKeys(r.add...)
	timers, timerErr := findOrMakeKeys(r.timers...)
	keys.Publishers = append(keys.Publishers, added...)
	if len(timers) > 0 && slices.Equal(timers, inForce.Timers) {
		return keys, errors.New("--timer: that key is the timer's already; to make a new one, name a file that does not exist")
	}
	// A timer that is listed again beside a new one stays.
	stays := func(key string) bool { return slices.Contains(timers, key) && slices.Contains(keys.Timers, key) }
	for i, key := range slices.Concat(added, timers) {
		if addErr == nil && slices.Contains(gone, key) && !stays(key) {
			return keys, fmt.Errorf("%s is a key that is or has been replaced; to make a new one, name a file that does not exist", slices.Concat(r.add, r.timers)[i])
		}
	}
	if len(timers) > 0 {
		keys.Timers = timers
	}
	return keys, errors.Join(addErr, timerErr)
}
