package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tessellate/peersample/internal/node/host/store"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// Nodes can't choose between two changes from one list of keys, so the signers do. Each key records the changes that it
// has signed. It signs a rival of one only if that has a higher rotation, and needs most of the first one's publishers too.
// Any two majorities share a key, so of two complete changes one always follows the other, at every node.

// recordSuffix names the record beside a key. Each of its lines is a pledge.
const recordSuffix = ".rotations"

// pledge is a change of keys that a key has signed. Drafts with one proposal are no rivals, since only one can be completed.
type pledge struct {
	proposal string
	to       netfile.List
}

func (p pledge) String() string { return p.proposal + " " + p.to.String() }

// signAll signs with key files, and records a change of keys beside each.
func signAll(text []byte, keyFiles ...string) (_ []byte, err error) {
	for _, keyFile := range keyFiles {
		if text, err = signWith(text, keyFile); err != nil {
			return nil, err
		}
		// Nothing makes the proposal's key sign last, so a change that it has signed is recorded too.
		if f, _ := netfile.Parse(text); f.Proposal != "" { // as Sign has done
			if err := record(f, keyFile); err != nil {
				return nil, err
			}
		}
	}
	return text, nil
}

func signWith(text []byte, keyFile string) ([]byte, error) {
	secret, err := readKey(keyFile)
	if err != nil {
		return nil, fmt.Errorf("key %s: %w", keyFile, err)
	}
	return netfile.Sign(text, string(secret))
}

// record adds a change to a key's record, unless that has a rival which the change does not replace.
func record(change *netfile.File, keyFile string) error {
	keyFile, err := filepath.EvalSymlinks(keyFile)
	if err != nil {
		return fmt.Errorf("a change of keys needs a key in a file, beside which it is recorded: %w", err)
	}
	return store.Update(keyFile+recordSuffix, ownerOnly, func() ([]byte, error) {
		pledges, err := readPledges(keyFile)
		if err != nil {
			return nil, err
		}
		var lines []string
		var flags string
		for _, p := range append(pledges, pledge{change.Proposal, change.List()}) {
			if slices.Contains(lines, p.String()) {
				continue
			}
			lines = append(lines, p.String())
			if p.proposal != change.Proposal && p.to.Rotation > change.From() && !change.Replaces(p.to) {
				flags += " --abandon " + p.to.String()
			}
		}
		if flags != "" {
			return nil, fmt.Errorf("%s has signed a change of keys that was made elsewhere, and two such changes would split the network: "+
				"have its maker publish that one, or run `peersample network rotate` again, and add%s", keyFile, flags)
		}
		return []byte(strings.Join(lines, "\n") + "\n"), nil
	})
}

// readPledges also reads the records of releases 0.7 and 0.8: a file for each rotation, with only the proposal.
func readPledges(keyFile string) (pledges []pledge, _ error) {
	for rotation := range wire.MaxRotation + 1 {
		proposal, err := readWords(fmt.Sprintf("%s.rotation-%d", keyFile, rotation))
		if err != nil {
			return nil, err
		}
		if len(proposal) > 0 { // those left it empty if they were killed, and had then given out no signature
			pledges = append(pledges, pledge{proposal[0], netfile.List{Rotation: rotation}})
		}
	}
	words, err := readWords(keyFile + recordSuffix)
	for line := range slices.Chunk(words, 2) {
		to, err := netfile.ParseList(line[len(line)-1])
		if err != nil {
			return nil, fmt.Errorf("%s: %w", keyFile+recordSuffix, err)
		}
		pledges = append(pledges, pledge{line[0], to})
	}
	return pledges, err
}

// readWords returns none of a file that does not exist.
func readWords(path string) ([]string, error) {
	text, err := readText(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return strings.Fields(string(text)), nil
}
