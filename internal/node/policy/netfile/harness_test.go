package netfile

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

type key struct{ secret, public string }

var alice, bob, carol, mallory, dave, erin = keyOf(1), keyOf(2), keyOf(3), keyOf(4), keyOf(5), keyOf(6)

func keyOf(seed byte) key {
	secret, public, err := NewKey(rand.NewChaCha8([32]byte{seed}))
	if err != nil {
		panic(err)
	}
	return key{secret, public}
}

// plain returns a file that is not signed, and ends with its floor.
func plain(serial, floor, needed int, publishers ...key) string {
	var quoted []string
	for _, k := range publishers {
		quoted = append(quoted, `"`+k.public+`"`)
	}
	return fmt.Sprintf("network = \"test\"\nserial = %d\npublishers = [%s]\nmin-signatures = %d\nseeds = [\"192.0.2.1:7946\"]\nmin-prefixes = %d\n",
		serial, strings.Join(quoted, ", "), needed, floor)
}

// meant returns a file that changes the publishers as 0.6.0 did.
func meant(serial, floor, needed int, publishers ...key) string {
	return fmt.Sprintf("publishers-at = %d\n", serial) + plain(serial, floor, needed, publishers...)
}

// unsealed signs as releases up to b4fec10 did.
func unsealed(t testing.TB, text string, signers ...key) string {
	t.Helper()
	return signedBy(t, signRaw(t, Heading+text, signers[0]), signers[1:]...)
}

func signedBy(t testing.TB, text string, signers ...key) string {
	t.Helper()
	for _, k := range signers {
		signed, err := Sign([]byte(text), k.secret)
		if err != nil {
			t.Fatal(err)
		}
		text = string(signed)
	}
	return text
}

func parsed(t testing.TB, text string) *File {
	t.Helper()
	f, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return f
}

// chainOf starts from a local file, and takes the others.
func chainOf(t testing.TB, local string, later ...string) *Chain {
	t.Helper()
	c := NewChain(parsed(t, local), false, nil)
	for _, text := range later {
		if err := c.Take([]byte(text)); err != nil {
			t.Fatal(err)
		}
	}
	return c
}

// catchUp gives one chain what another has, as nodes do, and returns how many files that took.
func catchUp(behind, ahead *Chain) (files int) {
	for {
		next := ahead.Next(behind.Rank())
		if next == nil {
			return files
		}
		err := behind.Take(next)
		if errors.Is(err, wire.ErrNeedsPublishers) {
			for n := 1; ahead.Merged(n) != nil; n++ {
				_ = behind.Take(ahead.Merged(n))
			}
			err = behind.Take(next)
		}
		if err != nil {
			return files
		}
		files++
	}
}

func wantError(t testing.TB, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("want an error with %q, got: %v", text, err)
	}
}

func wantSerial(t testing.TB, c *Chain, serial int) {
	t.Helper()
	if got := c.Newest().Serial; got != int64(serial) {
		t.Errorf("serial %d is in force, not %d", got, serial)
	}
}

// restarted returns the chain with which a node starts again, which must have the same file in force.
func restarted(t testing.TB, local string, ran *Chain) *Chain {
	t.Helper()
	c := NewChain(parsed(t, local), false, ran.Signed())
	if c.Rank() != ran.Rank() {
		t.Fatalf("a restart takes it from %v to %v", ran.Rank(), c.Rank())
	}
	return c
}

// board is a numbered list of keys. Its timer may be zero.
type board struct {
	rotation, needed int
	publishers       []key
	timer            key
}

var (
	trio     = board{1, 2, []key{alice, bob, carol}, keyOf(7)}
	proposer = keyOf(8)
)

func boardOf(rotation int, publishers ...key) board {
	return board{rotation: rotation, needed: 1, publishers: publishers}
}

func (b board) text(serial, floor int) string {
	text := fmt.Sprintf("rotation = %d\n", b.rotation)
	if b.timer != (key{}) {
		text += fmt.Sprintf("timers = [%q]\n", b.timer.public)
	}
	return text + plain(serial, floor, b.needed, b.publishers...)
}

// file returns an everyday file with just enough signatures.
func (b board) file(t testing.TB, serial, floor int) string {
	return signedBy(t, b.text(serial, floor), b.publishers[:b.needed]...)
}

func (b board) proposal(serial int) string {
	return fmt.Sprintf("proposal = %q\n", proposer.public) + b.text(serial, 100)
}

func (b board) majority() []key { return b.publishers[:max(b.needed, len(b.publishers)/2+1)] }

// draft returns a change of keys that lacks only its proposal's signature.
func (b board) draft(t testing.TB, to board, serial int) string {
	return signedBy(t, to.proposal(serial), slices.Concat(b.majority(), to.majority())...)
}

func (b board) change(t testing.TB, to board, serial int) string {
	return signedBy(t, b.draft(t, to, serial), proposer)
}
