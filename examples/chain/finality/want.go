package finality

import (
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/tessellate/peersample/examples/chain/block"
)

// maxRun is how many blocks in a row come from one peer. A round trip for each would be too slow to
// catch up over a long path, and with no limit one slow liar could keep a validator behind.
const maxRun = 16

// Want is a block to fetch.
type Want struct {
	block.Ref
	// Peer is the place, in the poll, of one that says it has the block.
	Peer int

	proof signed
	// needed says that more than a peer's word speaks for the block.
	needed bool
	// run counts the blocks that this peer has just sent.
	run int
}

func (s *stand) want(proof signed, peer int) Want {
	return Want{Ref: block.Ref{Height: s.height, ID: proof.block}, Peer: peer, proof: proof, needed: len(proof.by) > 0}
}

// MaxParcel is the most bytes that a parcel has.
const MaxParcel = block.MaxSize + 1024

// Parcels yields a block for a peer, and then those that the peer will want next: the final ones
// above it, or under the base those below it. A parcel is:
//
//	length (2), the certificate of the next height if there is one, the block
func (l *Ledger) Parcels(ref block.Ref) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for range maxRun {
			whole := l.disk.Block(ref)
			if b := l.shown.Load().held(ref.ID); b != nil {
				whole = b.Bytes
			}
			certificate := cryptobyte.String(l.disk.Certificate(ref.Height + 1))
			if whole == nil || !yield(slices.Concat(binary.BigEndian.AppendUint16(nil, uint16(len(certificate))), certificate, whole)) {
				return
			}
			var next vote
			switch {
			case ref.Height <= l.genesis.base.Height:
				ref = block.Ref{Height: ref.Height - 1, ID: block.ID(whole)} // a block starts with its parent
			case next.read(&certificate):
				ref = block.Ref{Height: ref.Height + 1, ID: next.block}
			default:
				return
			}
		}
	}
}

// Arrival is a wanted block that has come.
type Arrival struct {
	want  Want
	block *block.Block
	next  cryptobyte.String
}

// Unpack checks that a parcel has the very block that is wanted.
func (w Want) Unpack(parcel cryptobyte.String) (a Arrival, err error) {
	if a.want = w; !parcel.ReadUint16LengthPrefixed(&a.next) {
		return a, errors.New("the peer sent no block")
	}
	if a.block, err = block.Parse(parcel); err == nil && a.block.Ref != w.Ref {
		err = errors.New("the peer sent another block")
	}
	return a, err
}

// Take is given a block that has come. It returns the next to fetch from the same peer, or nil.
func (l *Ledger) Take(a Arrival) (*Want, error) {
	err := l.update(func(s *stand) error {
		if s.lacksBase() {
			return l.takeMissing(s, a.block)
		}
		s.take(a.block, a.want.proof)
		return nil
	})
	if err != nil || a.want.run+1 == maxRun {
		return nil, err
	}
	s := l.shown.Load()
	next := Want{Ref: s.missing, needed: true}
	if !s.lacksBase() {
		var certificate signed
		if a.block.Height <= l.genesis.base.Height || !certificate.read(&a.next) || !s.isNewProof(certificate) {
			return nil, nil
		}
		next = s.want(certificate, a.want.Peer)
	}
	next.run = a.want.run + 1
	return &next, nil
}
