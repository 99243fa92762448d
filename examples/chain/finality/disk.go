package finality

import (
	"crypto/ed25519"
	"encoding/binary"

	"golang.org/x/crypto/cryptobyte"

	"github.com/tessellate/peersample/examples/chain/block"
)

// Disk is where a ledger keeps what must outlast a power cut. Reads give nil for what it lacks.
type Disk interface {
	// Final returns the last final block.
	Final() block.Ref
	FinalBlock(height uint64) []byte
	Block(block.Ref) []byte
	Certificate(height uint64) []byte
	Stand(chain Hash) []byte
	// Save returns once a change is synced. A crash leaves all of it or none.
	Save(Change) error
}

// Change is one write. A part that is zero changes nothing.
type Change struct {
	// Block takes the place of any other at its height, which is not yet final.
	Block       *block.Block
	Certificate []byte
	// Final is the height up to which the blocks are final.
	Final uint64
	// Stand replaces that of its Chain only, so a start with a wrong genesis file erases no vote.
	Chain Hash
	Stand []byte
}

// saved is the part of a stand that polls can't bring back:
//
//	parent (32), list, own vote, lock, supported (32), bound (1), and for both blocks: length (4), bytes
func (s *stand) saved() Change {
	data := s.list.append(append([]byte(nil), s.parent[:]...))
	data = append(s.lock().append(s.own.append(data)), s.supported[:]...)
	if data = append(data, 0); s.bound {
		data[len(data)-1] = 1
	}
	for i, b := range s.blocks {
		var whole []byte
		if b != nil && (i == 0 || b.ID != s.candidate) {
			whole = b.Bytes
		}
		data = append(binary.BigEndian.AppendUint32(data, uint32(len(whole))), whole...)
	}
	return Change{Chain: s.list.chain, Stand: data}
}

// restore is the inverse of saved. It fails unless the stand follows the last final block.
func restore(data cryptobyte.String, chain Hash, last block.Ref, key ed25519.PrivateKey) (*stand, bool) {
	parent, signers := none, list{chain: chain}
	if !data.CopyBytes(parent[:]) || parent != last.ID || !signers.read(&data) {
		return nil, false
	}
	s, lock, bound := newStand(last, signers, key), signed{}, uint8(0)
	if !s.own.read(&data) || !lock.read(&data) || !data.CopyBytes(s.supported[:]) || !data.ReadUint8(&bound) {
		return nil, false
	}
	s.candidate, s.lockStep, s.lockBy, s.bound = lock.block, lock.step, lock.by, bound == 1
	for i := range s.blocks {
		var size uint32
		var whole []byte
		if !data.ReadUint32(&size) || !data.ReadBytes(&whole, int(size)) {
			return nil, false
		}
		var err error
		if s.blocks[i], err = block.Parse(whole); err != nil && size > 0 {
			return nil, false
		}
	}
	if s.me >= 0 {
		s.sign(key)
	}
	return s, data.Empty()
}
