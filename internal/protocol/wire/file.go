package wire

import (
	"bytes"
	"cmp"
)

// The kinds that pass on a network's signed file. After the nonce they hold:
//
//	Fetch   edition(20) offset(2) zeros
//	Piece   edition(20) size(2) bytes of the file, from the offset
//
// The edition is that of the sender's newest file. The size and the bytes are of the file
// that the asker needs next. A Piece is no longer than its Fetch, whose zeros make the room.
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

// FetchBody asks for Room bytes, at Offset, of the first file after Edition.
type FetchBody struct {
	Edition      Edition
	Offset, Room int
}

// Marshal returns the Body of a Fetch. Room must not exceed PieceRoom.
func (f FetchBody) Marshal() []byte {
	b := appendEdition(make([]byte, 0, fileHeadSize+f.Room), f.Edition)
	b = order.AppendUint16(b, uint16(f.Offset))
	return append(b, zeros[:f.Room]...)
}

// ReadFetch reads the Body of a Fetch that Parse has accepted.
func ReadFetch(body []byte) FetchBody {
	return FetchBody{readEdition(body), int(order.Uint16(body[editionSize:])), len(body) - fileHeadSize}
}

// PieceBody is the reply to a FetchBody. Size is zero if the sender has no later file to give.
type PieceBody struct {
	Edition Edition
	Size    int
	Bytes   []byte
}

// Marshal returns the Body of a Piece.
func (p PieceBody) Marshal() []byte {
	b := appendEdition(make([]byte, 0, fileHeadSize+len(p.Bytes)), p.Edition)
	b = order.AppendUint16(b, uint16(p.Size))
	return append(b, p.Bytes...)
}

// ReadPiece reads the Body of a Piece that Parse has accepted. Bytes points into it.
func ReadPiece(body []byte) PieceBody {
	return PieceBody{readEdition(body), int(order.Uint16(body[editionSize:])), body[fileHeadSize:]}
}
