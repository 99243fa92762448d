package plan

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/internal/node/protocol/reach"
	"github.com/tessellate/peersample/lab/scenario"
)

const (
	localSerial = 1
	// The network has so many publishers, of whom so many must sign.
	publishers, signers = 3, 2
	// commentLines make a file two packets long, as a real one with its seeds would be.
	commentLines = 20
	// steadyFor is how long before and after a file the node that is given it must run.
	steadyFor = 30 * time.Second
)

// Files are the network files of a run.
type Files struct {
	// Local is what every node starts from. It is nil if nothing is published.
	Local     []byte
	Published []Publication
}

// Publication is a signed file that one node is given.
type Publication struct {
	At     time.Duration
	Node   int
	Serial int
	Signed []byte
}

// Files writes and signs the files of the faults "publish", for the network of that name.
func (p *Plan) Files(network string) (Files, error) {
	faults := slices.DeleteFunc(slices.Clone(p.Scenario.Faults), func(f scenario.Fault) bool { return f.Kind != scenario.Publish })
	if len(faults) == 0 {
		return Files{}, nil
	}
	slices.SortStableFunc(faults, func(a, b scenario.Fault) int { return cmp.Compare(a.At.Duration, b.At.Duration) })
	entropy := rand.NewChaCha8([32]byte{})
	board := newBoard(entropy, 1)
	files := Files{Local: board.file(network, localSerial, p.Word(0))}
	for i, f := range faults {
		at, serial, next := f.At.Duration, localSerial+1+i, board
		if f.NewKeys {
			next = newBoard(entropy, board.rotation+1)
		}
		signed, err := board.sign(next, next.file(network, serial, p.Word(at)))
		if err != nil {
			return Files{}, err
		}
		node, err := p.publisherAt(at)
		if err != nil {
			return Files{}, fmt.Errorf("publish at %v: %w", at, err)
		}
		files.Published, board = append(files.Published, Publication{at, node, serial, signed}), next
	}
	return files, nil
}

// publisherAt picks the hardest place to start from: a node that nobody can reach, if there is one.
func (p *Plan) publisherAt(at time.Duration) (int, error) {
	best := -1
	for i := range p.Nodes {
		n := &p.Nodes[i]
		disturbed := slices.ContainsFunc(n.Events, func(e Event) bool { return e.Kind != ClockStep && (e.At-at).Abs() < steadyFor })
		if n.Running(at) && !disturbed && (best < 0 || p.Nodes[best].NAT.Reachable()) {
			best = i
		}
	}
	if best < 0 {
		return 0, errors.New("no node runs undisturbed around that time")
	}
	return best, nil
}

// board is a set of publishers.
type board struct {
	rotation      int
	secrets, keys []string
}

func newBoard(entropy *rand.ChaCha8, rotation int) board {
	b := board{rotation: rotation}
	for range publishers {
		secret, public, _ := netfile.NewKey(entropy) // ChaCha8 never fails
		b.secrets, b.keys = append(b.secrets, secret), append(b.keys, public)
	}
	return b
}

func (b board) file(network string, serial int, word reach.Floors) []byte {
	var confirmed netfile.Date
	if !word.Confirmed.IsZero() {
		confirmed = netfile.DateOf(word.Confirmed)
	}
	comment := strings.Repeat("# This line stands for a seed, or for a remark.\n", commentLines)
	return fmt.Appendf(nil, "%snetwork = %q\nserial = %d\nrotation = %d\npublishers = [\"%s\"]\nmin-signatures = %d\nconfirmed = %q\nshrunk-at = %d\nmin-prefixes = %d\n",
		comment, network, serial, b.rotation, strings.Join(b.keys, `", "`), signers, confirmed, word.ShrunkAt, word.All)
}

// sign signs a file that names a board, which may be the next one.
func (b board) sign(named board, text []byte) (_ []byte, err error) {
	secrets := b.secrets[:signers]
	if named.rotation != b.rotation {
		text, secrets = fmt.Appendf(text, "proposal = %q\n", named.keys[0]), slices.Concat(secrets, named.secrets[:signers])
	}
	for _, secret := range secrets {
		text, err = netfile.Sign(text, secret)
		if err != nil {
			return nil, err
		}
	}
	return text, nil
}
