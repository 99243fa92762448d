package main

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/chain/block"
	"github.com/tessellate/peersample/examples/chain/snowman"
)

// The bytes that polls carry:
//
//	query: kind (1), a height (8)
//	reply: the query (9), the height of the last final block (8), IDs from that height on (32 each), signature (64)
//
// A validator that is leaving ends the IDs of its votes with farewell. To the first release that is
// a block which can't be fetched, so the rest of the vote counts there too.
//
// The node has one handler for all queries, so the first byte says which kind each is.
type kind byte

const (
	askPreferred kind = 1 + iota // a vote: final blocks, and then those that the peer prefers
	askFinal                     // for catching up: final blocks only
	askJoined                    // for a new validator: a vote from one that has joined, and no IDs from any other
)

const (
	querySize  = 1 + 8
	headerSize = querySize + 8
	idSize     = len(block.ID{})
	// maxIDs has room for the last final block and all that are pending.
	maxIDs     = 1 + snowman.MaxPending
	replyLabel = "chain reply\x00"
)

// farewell is the hash of no block.
var farewell = block.ID([]byte("no block: the validator leaves.."))

// A full reply must fit a poll, or this does not compile.
const _ = uint(peersample.MaxPollBytes - headerSize - maxIDs*idSize - ed25519.SignatureSize)

type query struct {
	kind kind
	from uint64
}

func (q query) encode() []byte { return binary.BigEndian.AppendUint64([]byte{byte(q.kind)}, q.from) }

func parseQuery(data []byte) (q query, ok bool) {
	if len(data) != querySize {
		return q, false
	}
	q = query{kind(data[0]), binary.BigEndian.Uint64(data[1:])}
	return q, askPreferred <= q.kind && q.kind <= askJoined
}

// reply is what one peer says of its chain.
type reply struct {
	final   uint64
	branch  snowman.Branch
	leaving bool
}

// sign encodes a reply. The library proves that a vote comes from the sampled node, but any node
// can publish any service key. Signing the node's ID shows that the validator speaks through it.
func (r reply) sign(k kind, key ed25519.PrivateKey, node peersample.ID) []byte {
	body := binary.BigEndian.AppendUint64(query{k, r.branch.From}.encode(), r.final)
	ids := r.branch.IDs
	if r.leaving {
		ids = append(slices.Clone(ids[:min(len(ids), maxIDs-1)]), farewell)
	}
	for _, id := range ids {
		body = append(body, id[:]...)
	}
	return append(body, ed25519.Sign(key, transcript(node, body))...)
}

func transcript(node peersample.ID, body []byte) []byte {
	return slices.Concat([]byte(replyLabel), block.Genesis[:], node[:], body)
}

// parseReply checks a vote. Any validator key counts: a chain with a list of validators
// would look the key up here, and count it once in a poll.
func parseReply(k kind, vote peersample.Vote) (reply, error) {
	if vote.Err != nil {
		return reply{}, vote.Err
	}
	end := len(vote.Reply) - ed25519.SignatureSize
	if end < headerSize || (end-headerSize)%idSize != 0 || end-headerSize > maxIDs*idSize {
		return reply{}, errors.New("the reply has a wrong size")
	}
	body, key := vote.Reply[:end], vote.Peer.ServiceKey.Bytes()
	if len(key) != ed25519.PublicKeySize || !ed25519.Verify(key, transcript(vote.Peer.ID, body), vote.Reply[end:]) {
		return reply{}, errors.New("the reply is not signed by the peer's validator key")
	}
	q, _ := parseQuery(body[:querySize])
	if q.kind != k {
		return reply{}, errors.New("the reply is to another kind of query")
	}
	r := reply{final: binary.BigEndian.Uint64(body[querySize:]), branch: snowman.Branch{From: q.from}}
	for id := range slices.Chunk(body[headerSize:], idSize) {
		r.branch.IDs = append(r.branch.IDs, block.ID(id))
	}
	if last := len(r.branch.IDs) - 1; last >= 0 && r.branch.IDs[last] == farewell {
		r.branch.IDs, r.leaving = r.branch.IDs[:last], true
	}
	return r, nil
}
