package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/tessellate/peersample/examples/chain/block"
	"github.com/tessellate/peersample/examples/chain/finality"
	"github.com/tessellate/peersample/examples/chain/store"
)

const usage = `Usage:
  chain FLAGS                       run a validator
  chain key DIR...                  print each store's key as a line of a genesis file; make the store if need be
  chain base DIR...                 print the highest final block of these stores as such a line
  chain sign DIR GENESIS HANDOVER   print this signer's signature as a line of the handover's file`

// command runs one of those that print lines for a file. The store's validator must be stopped.
func command(out io.Writer, name string, args []string) error {
	for _, arg := range args {
		if arg == "" || arg[0] == '-' {
			name = "" // no command has flags, and "key" would make a store of that name
		}
	}
	switch {
	case name == "key" && len(args) > 0:
		return printKeys(out, args)
	case name == "base" && len(args) > 0:
		return printBase(out, args)
	case name == "sign" && len(args) == 3:
		return printSignature(out, args[0], args[1], args[2])
	}
	return errors.New("wrong arguments\n" + usage)
}

func printKeys(out io.Writer, dirs []string) error {
	var lines []byte // all or none, since a part of the list would be another chain's
	for _, dir := range dirs {
		s, err := store.Open(dir)
		if err != nil {
			return err
		}
		lines = fmt.Appendf(lines, "signer %x\n", s.Key.Public())
		if err := s.Close(); err != nil {
			return err
		}
	}
	_, err := out.Write(lines)
	return err
}

func printBase(out io.Writer, dirs []string) error {
	base := block.Ref{ID: block.Genesis}
	for _, dir := range dirs {
		s, err := store.OpenExisting(dir)
		if err != nil {
			return err
		}
		if last := s.Final(); last.Height > base.Height {
			base = last
		}
		if err := s.Close(); err != nil {
			return err
		}
	}
	_, err := fmt.Fprintln(out, "base", base.Height, base.ID)
	return err
}

func printSignature(out io.Writer, dir, genesisPath, handoverPath string) error {
	genesis, err := readFile(genesisPath, finality.ParseGenesis)
	if err != nil {
		return err
	}
	s, err := store.OpenExisting(dir)
	if err != nil {
		return err
	}
	defer s.Close()
	ledger, err := finality.Open(genesis, s.Key, s, finality.Application{})
	if err != nil {
		return err
	}
	line, err := readFile(handoverPath, ledger.SignHandover)
	if err == nil {
		_, err = fmt.Fprintf(out, "\n%s\n", line) // the file that this is added to may lack its last newline
	}
	return err
}

// readFile puts the file's name on any error.
func readFile[T any](path string, parse func([]byte) (T, error)) (parsed T, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return parsed, err
	}
	if parsed, err = parse(text); err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return parsed, err
}
