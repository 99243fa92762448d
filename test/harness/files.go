package harness

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
)

var Forced = peersample.PublishOptions{Force: true}

// CrashCopy returns the state that a crash would leave, if it came before any further save.
func CrashCopy(t *testing.T, dir string) string {
	crashed := t.TempDir()
	for _, name := range []string{"memory", "network"} {
		if data, err := os.ReadFile(filepath.Join(dir, name)); err == nil {
			WantNoError(t, os.WriteFile(filepath.Join(crashed, name), data, 0o600))
		}
	}
	return crashed
}

type Publisher struct{ secret, Public string }

func NewPublisher(t *testing.T, seed byte) Publisher {
	secret, public, err := netfile.NewKey(rand.NewChaCha8([32]byte{seed}))
	WantNoError(t, err)
	return Publisher{secret, public}
}

func WantNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// File names the publisher, and one node as the seed.
func (p Publisher) File(serial, floor, seed int) []byte {
	return fmt.Appendf(nil, "network = \"test\"\nprivate = true\nserial = %d\npublishers = [%q]\nseeds = [%q]\nmin-prefixes = %d\n",
		serial, p.Public, Address(seed), floor)
}

// Rotation is a numbered change to this publisher, whose key is also the proposal's.
func (p Publisher) Rotation(rotation, serial, floor, seed int) []byte {
	return fmt.Appendf(p.File(serial, floor, seed), "rotation = %d\nproposal = %q\n", rotation, p.Public)
}

// HandOver returns the complete change from this publisher to another, with the seed 0.
func (p Publisher) HandOver(t *testing.T, to Publisher, rotation, serial, floor int) []byte {
	return p.Sign(t, to.Sign(t, to.Rotation(rotation, serial, floor, 0)))
}

func (p Publisher) Sign(t *testing.T, text []byte) []byte {
	signed, err := netfile.Sign(text, p.secret)
	WantNoError(t, err)
	return signed
}

func (m *Network) Following(local []byte, count int) (nodes []*Node) {
	for i := range count {
		nodes = append(nodes, m.Start(Address(i), peersample.Config{NetworkFile: local, DrawsPerSecond: 5}))
	}
	AwaitAll(m.T, nodes, "all serve", func(s peersample.Status) bool { return s.Serving })
	return nodes
}

func AwaitAll(t testing.TB, nodes []*Node, what string, done func(peersample.Status) bool) {
	t.Helper()
	Await(t, time.Minute, what, func() bool {
		return !slices.ContainsFunc(nodes, func(n *Node) bool { return !done(n.Status()) })
	})
}

func AwaitSerial(t testing.TB, nodes []*Node, serial uint32) {
	t.Helper()
	AwaitAll(t, nodes, fmt.Sprint("all have serial ", serial), func(s peersample.Status) bool { return s.NetworkFile.Serial == serial })
}
