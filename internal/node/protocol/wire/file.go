package wire

import (
	"bytes"
	"cmp"
)

// The kinds that pass on a network's signed file. After the nonce they hold:
//
//	Fetch   edition(20) offset(2) padding
//	Piece   edition(20) size(2) bytes of the file, from the offset
//
// The edition is that of the sender's newest file. The size and the bytes are of the file
// that the asker needs next. A Piece is no longer than its Fetch, whose padding makes the room.
// The padding is zeros, or a proof of the edition. In both kinds the flags byte holds the
// edition's rotation plus one.
//
// A Challenge ends with its sender's edition, where a node without a file leaves zeros.
const (
	Fetch Kind = 12
	Piece Kind = 13
)

const (
	serialSize  = 4
	digestSize  = 16
	editionSize = serialSize + digestSize
	// fileHeadSize is the part of a Fetch's or a Piece's body that is always there.
	fileHeadSize = editionSize + 2
	// PieceRoom is the most bytes of a file that one Piece holds.
	PieceRoom = MaxPacket - headerSize - nonceSize - fileHeadSize
)

// Edition identifies one text of a network's file. The zero Edition stands for no file.
type Edition struct {
	Serial uint32
	Digest [digestSize]byte
}

// After reports whether e is the newer: by serial, and then by digest.
func (e Edition) After(other Edition) bool {
	return cmp.Or(cmp.Compare(e.Serial, other.Serial), bytes.Compare(e.Digest[:], other.Digest[:])) > 0
}

func appendEdition(b []byte, e Edition) []byte {
	return append(order.AppendUint32(b, e.Serial), e.Digest[:]...)
}

func readEdition(b []byte) Edition {
	return Edition{order.Uint32(b), [digestSize]byte(b[serialSize:])}
}

const (
	// MaxRotation is the highest that the flags byte can hold.
	MaxRotation = 254
)

// Rank orders a network's files: by the number of their list of keys, and then by edition.
type Rank struct {
	Rotation int
	Edition
}

// After reports whether r is the newer.
func (r Rank) After(other Rank) bool {
	if r.Rotation == other.Rotation {
		return r.Edition.After(other.Edition)
	}
	return r.Rotation > other.Rotation
}

// Flags returns those of a Fetch or a Piece that names the rank.
func (r Rank) Flags() Flags { return Flags(r.Rotation + 1) }

func readRank(flags Flags, body []byte) Rank { return Rank{int(flags) - 1, readEdition(body)} }

// FetchBody asks for Room bytes, at Offset, of the first file after Rank. From n times MaxFile on,
// the offsets are those of the nth file that counts beside the one of that very rank.
type FetchBody struct {
	Rank         Rank
	Offset, Room int
	// Proof is the start of the padding, and makes room too.
	Proof []byte
}

// Marshal returns the Body of a Fetch. Neither Room nor the proof may exceed PieceRoom.
func (f FetchBody) Marshal() []byte {
	b := appendEdition(make([]byte, 0, fileHeadSize+f.Room), f.Rank.Edition)
	b = append(order.AppendUint16(b, uint16(f.Offset)), f.Proof...)
	return append(b, zeros[:max(0, f.Room-len(f.Proof))]...)
}

// ReadFetch reads a Fetch that Parse has accepted. Proof points into its body.
func ReadFetch(flags Flags, body []byte) FetchBody {
	return FetchBody{readRank(flags, body), int(order.Uint16(body[editionSize:])), len(body) - fileHeadSize, body[fileHeadSize:]}
}

// PieceBody is the reply to a FetchBody. Size is zero if the sender has no later file to give.
type PieceBody struct {
	Rank  Rank
	Size  int
	Bytes []byte
}

// Marshal returns the Body of a Piece.
func (p PieceBody) Marshal() []byte {
	b := appendEdition(make([]byte, 0, fileHeadSize+len(p.Bytes)), p.Rank.Edition)
	b = order.AppendUint16(b, uint16(p.Size))
	return append(b, p.Bytes...)
}

// ReadPiece reads a Piece that Parse has accepted. Bytes points into its body.
func ReadPiece(flags Flags, body []byte) PieceBody {
	return PieceBody{readRank(flags, body), int(order.Uint16(body[editionSize:])), body[fileHeadSize:]}
}
