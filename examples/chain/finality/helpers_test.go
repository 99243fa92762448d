package finality

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/tessellate/peersample/examples/chain/block"
)

// Signatures are real, but each is checked only once.
func TestMain(m *testing.M) {
	var verdicts sync.Map
	verify = func(key ed25519.PublicKey, text, signature []byte) bool {
		id := sha256.Sum256(slices.Concat(key, signature, text))
		verdict, known := verdicts.Load(id)
		if !known {
			verdict, _ = verdicts.LoadOrStore(id, ed25519.Verify(key, text, signature))
		}
		return verdict.(bool)
	}
	m.Run()
}

func must(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

func keyOf(name ...any) ed25519.PrivateKey {
	seed := sha256.Sum256(fmt.Appendln(nil, name...))
	return ed25519.NewKeyFromSeed(seed[:])
}

func signerLines(keys []ed25519.PrivateKey) (text []byte) {
	for _, key := range keys {
		text = fmt.Appendf(text, "signer %x\n", key.Public())
	}
	return text
}

// memory is a Disk.
type memory struct {
	final        uint64
	blocks       map[uint64]*block.Block
	certificates map[uint64][]byte
	stands       map[Hash][]byte
	// sync, if set, stands between a write and the disk.
	sync func(write func()) error
}

func newMemory() *memory {
	return &memory{blocks: map[uint64]*block.Block{0: {Ref: block.Ref{ID: block.Genesis}}}, certificates: map[uint64][]byte{}, stands: map[Hash][]byte{}}
}

func (m *memory) Final() block.Ref                 { return m.blocks[m.final].Ref }
func (m *memory) Certificate(height uint64) []byte { return m.certificates[height] }
func (m *memory) Stand(chain Hash) []byte          { return m.stands[chain] }

func (m *memory) FinalBlock(height uint64) []byte { return m.blocks[height].Bytes }

func (m *memory) Block(ref block.Ref) []byte {
	if b := m.blocks[ref.Height]; b != nil && b.Ref == ref {
		return b.Bytes
	}
	return nil
}

func (m *memory) Save(c Change) error {
	write := func() {
		if c.Block != nil {
			m.blocks[c.Block.Height], m.certificates[c.Block.Height] = c.Block, c.Certificate
		}
		if c.Stand != nil {
			m.stands[c.Chain] = c.Stand
		}
		m.final = max(m.final, c.Final)
	}
	if m.sync != nil {
		return m.sync(write)
	}
	write()
	return nil
}
