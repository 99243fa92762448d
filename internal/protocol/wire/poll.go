package wire

import (
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/sign"
)

// The kinds of a poll. They have the usual header, and go on:
//
//	Query  nonce(16) target(18) query(0..1,024)
//	Reply  nonce(16) signature(64) reply(0..1,024)
//	Retry  nonce(16)
//
// A Query is not padded. One without a valid cookie gets only a Retry, which is
// smaller than any Query and has the cookie to ask again with.
const (
	Query Kind = iota + 8
	Reply
	Retry
)

// What a packet says of its sender's part in votes.
const (
	// Votes (Answer, signed): an application answers polls there. Only earlier releases read it.
	Votes Flags = 0x01
	// Standby (Answer, signed): count the sender for the floor, and return it only as far as the floor needs it.
	// (Challenge, and beside Announce): the sender wants no place that another host could have.
	Standby Flags = 0x04
)

// Declined (Reply, signed): the sender's application has no reply to this query.
const Declined Flags = 0x01

const (
	// MaxPollData is the longest query, and the longest reply. It is the largest
	// round number with which both fit MaxPacket.
	MaxPollData = 1024

	retrySize      = headerSize + nonceSize
	emptyQuerySize = retrySize + hostSize
	emptyReplySize = retrySize + len(sign.Signature{})

	// replyLabel starts what a Reply signs. Neither it nor transcriptLabel starts
	// with the other, so no signature of one kind can pass as one of the other.
	replyLabel = "peersample reply 1\x00"
)

// IsPoll reports whether packets of this kind belong to polls.
func (k Kind) IsPoll() bool { return k >= Query && k <= Retry }

// PollPacket is a Query, a Reply or a Retry.
type PollPacket struct {
	Kind  Kind
	Flags Flags
	// Cookie is the sender's proof in a Query, and a fresh one in a Retry.
	Cookie uint64
	Nonce  Nonce
	// Target is the address to which a Query is sent.
	Target prefix.Host
	// Signature is that of a Reply.
	Signature sign.Signature
	// Data is the application's query or reply. After ParsePoll it points into the parsed bytes.
	Data []byte
}

// AppendPoll appends the encoding of p.
func (n *Network) AppendPoll(b []byte, p *PollPacket) []byte {
	b = n.AppendMarshal(b, &Packet{Kind: p.Kind, Flags: p.Flags, Cookie: p.Cookie, Nonce: p.Nonce})
	switch p.Kind {
	case Query:
		b = appendHost(b, p.Target)
	case Reply:
		b = append(b, p.Signature[:]...)
	default:
		return b
	}
	return append(b, p.Data...)
}

// ParsePoll decodes b into p. It allocates nothing.
func (n *Network) ParsePoll(b []byte, p *PollPacket) error {
	if len(b) < retrySize {
		return ErrMalformed
	}
	if err := n.checkHeader(b); err != nil {
		return err
	}
	*p = PollPacket{Kind: Kind(b[1]), Flags: Flags(b[8]), Cookie: order.Uint64(b[9:]), Nonce: Nonce(b[headerSize:])}
	switch {
	case p.Kind == Query && len(b) >= emptyQuerySize:
		p.Target = readHost(b[retrySize:])
		p.Data = b[emptyQuerySize:]
	case p.Kind == Reply && len(b) >= emptyReplySize:
		p.Signature = sign.Signature(b[retrySize:])
		p.Data = b[emptyReplySize:]
	case p.Kind == Retry && len(b) == retrySize:
	default:
		return ErrMalformed
	}
	if len(p.Data) > MaxPollData {
		return ErrMalformed
	}
	return nil
}

// AppendReplyTranscript appends what a Reply's signature covers: the network, the
// query with its nonce and target, and the reply with its flags.
func (n *Network) AppendReplyTranscript(b []byte, query, reply *PollPacket) []byte {
	b = append(b, replyLabel...)
	b = append(b, n.digest[:]...)
	b = append(b, query.Nonce[:]...)
	b = appendHost(b, query.Target)
	b = order.AppendUint16(b, uint16(len(query.Data)))
	b = append(b, query.Data...)
	b = append(b, byte(reply.Flags))
	return append(b, reply.Data...)
}
