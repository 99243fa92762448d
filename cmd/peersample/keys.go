package main

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/tessellate/peersample/internal/node/host/store"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
)

const keyHelp = "A KEY is a public key, or a file with either half of one. A new NAME.key is made if it does not exist, with its NAME.pub."

const (
	ownerOnly     = 0o600
	readableByAll = 0o644
)

// riskyCount is the only number of publishers at which a second key adds a risk and no spare.
const riskyCount = 2

var errRiskyCount = errors.New("of two publishers both must sign a change of keys, so neither key could be replaced if it were lost: add a third")

func newKeygen() *cobra.Command {
	return &cobra.Command{
		Use:     "keygen KEYFILE",
		Short:   "Make a publisher's key",
		Long:    "Write a new secret key to KEYFILE, which must not exist, and print its public half for the list of publishers.",
		Example: "  peersample keygen alice.key",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			public, err := makeKey(args[0])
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
	public, err := publicKeyIn(args[0])
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(cmd.OutOrStdout(), public)
	return err
}

// piped has the keys that have come through a pipe, as from gpg, by their paths. A pipe can be read only once.
var piped sync.Map

// readKey returns the text of a key's file, however often a command asks.
func readKey(path string) ([]byte, error) {
	if text, ok := piped.Load(path); ok {
		return text.([]byte), nil
	}
	text, err := readText(path)
	if info, _ := os.Stat(path); err == nil && info != nil && !info.Mode().IsRegular() {
		piped.Store(path, text)
	}
	return text, err
}

// publicKeyIn returns the public half of the secret key in a file.
func publicKeyIn(keyFile string) (public string, err error) {
	secret, err := readKey(keyFile)
	if err == nil {
		public, err = netfile.PublicHalf(string(secret))
	}
	if err != nil {
		return "", fmt.Errorf("key %s: %w", keyFile, err)
	}
	return public, nil
}

// findKey returns the public key that a name stands for: itself, or a file with either half.
func findKey(name string) (string, error) {
	text, _ := readKey(name) // publicKeyIn reports the error
	if public := cmp.Or(netfile.PublicKey(name), netfile.PublicKey(string(text))); public != "" {
		return public, nil
	}
	return publicKeyIn(name)
}

// findOrMakeKeys does what keyHelp says.
func findOrMakeKeys(names ...string) (keys []string, _ error) {
	for _, name := range names {
		public, err := findKey(name)
		info, statErr := os.Stat(name)
		missing := errors.Is(err, os.ErrNotExist) || err != nil && statErr == nil && info.Mode().IsRegular() && info.Size() == 0
		if stem, isKeyFile := strings.CutSuffix(name, ".key"); isKeyFile && missing {
			public, err = makeKeyPair(name, stem+".pub")
		} else if isKeyFile && err == nil {
			// A command may have been killed between the two halves. This one needs neither file to be writable.
			_ = savePublic(stem+".pub", public)
		}
		if err != nil {
			return nil, err
		}
		keys = append(keys, public)
	}
	return keys, nil
}

func makeKeyPair(keyFile, publicFile string) (string, error) {
	// This comes first, or a kill could leave a new key beside the public half of another.
	if err := store.CheckFree(publicFile); err != nil {
		return "", err
	}
	public, err := makeKey(keyFile)
	if err != nil {
		return "", err
	}
	return public, savePublic(publicFile, public)
}

func savePublic(file, public string) error {
	return store.Create(file, []byte(public+"\n"), readableByAll)
}

func makeKey(keyFile string) (public string, err error) {
	secret, public, err := netfile.NewKey(rand.Reader)
	if err != nil {
		return "", err
	}
	return public, store.Create(keyFile, []byte(secret+"\n"), ownerOnly)
}
