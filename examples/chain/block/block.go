// Package block makes and checks the chain's blocks.
//
//	parent (32), height (8), time made in Unix milliseconds (8), maker's key (32), payload, signature (64)
//
// A block's ID is the SHA-256 of all that. It covers the parent's ID, so two chains that
// agree at one height agree at every lower one.
package block

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"time"
)

const (
	// MaxSize is the most bytes that a block has, and MaxPayload what that leaves for its content.
	MaxSize    = 200_000
	MaxPayload = MaxSize - minSize

	headerSize = 32 + 8 + 8 + ed25519.PublicKeySize
	minSize    = headerSize + ed25519.SignatureSize
	// label keeps a block's signature apart from the others that a validator's key makes.
	label = "chain block\x00"
)

// ID names a block.
type ID [sha256.Size]byte

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// Genesis stands at height 0. There is no such block to fetch.
var Genesis = ID(sha256.Sum256([]byte("peersample example chain")))

// Ref says where a block stands, and which it is.
type Ref struct {
	Height uint64
	ID     ID
}

// Block is a valid block. It is never changed.
type Block struct {
	Ref
	Parent ID
	// Made is the time by its maker's clock, which nobody checks.
	Made time.Time
	// Bytes is the whole block, as it is sent and stored.
	Bytes []byte
}

// Make signs a new block.
func Make(key ed25519.PrivateKey, parent ID, height uint64, made time.Time, payload []byte) (*Block, error) {
	body := binary.BigEndian.AppendUint64(parent[:], height)
	body = binary.BigEndian.AppendUint64(body, uint64(made.UnixMilli()))
	body = append(body, key.Public().(ed25519.PublicKey)...)
	body = append(body, payload...)
	return Parse(append(body, ed25519.Sign(key, transcript(body))...))
}

// Parse checks a block, and keeps its bytes. Any key may make a block with any payload:
// this is where a real chain asks whether it was the maker's turn.
func Parse(data []byte) (*Block, error) {
	if len(data) < minSize || len(data) > MaxSize {
		return nil, fmt.Errorf("a block has from %d to %d bytes, not %d", minSize, MaxSize, len(data))
	}
	end := len(data) - ed25519.SignatureSize
	if maker := data[48:headerSize]; !ed25519.Verify(maker, transcript(data[:end]), data[end:]) {
		return nil, errors.New("the block's signature is wrong")
	}
	return &Block{
		Ref:    Ref{binary.BigEndian.Uint64(data[32:]), sha256.Sum256(data)},
		Parent: ID(data[:32]),
		Made:   time.UnixMilli(int64(binary.BigEndian.Uint64(data[40:]))),
		Bytes:  data,
	}, nil
}

// Payload is the block's content.
func (b *Block) Payload() []byte { return b.Bytes[headerSize : len(b.Bytes)-ed25519.SignatureSize] }

func transcript(body []byte) []byte {
	digest := sha256.Sum256(body)
	return append([]byte(label), digest[:]...)
}
