// Package wire reads and writes packets. It holds no protocol logic.
//
// Numbers are big-endian. A host is a 16-byte address (IPv4 as ::ffff:a.b.c.d)
// and a 2-byte port. Every packet starts alike:
//
//	version(1) kind(1) network(6) flags(1) cookie(8)
//
// and goes on by kind:
//
//	Ping       nonce(16) target(18)
//	Cookie     nonce(16) observed(18)
//	Challenge  hash(16) target(18) nonce(16) offer, zeros, terms(8) edition(20), 214 bytes in all
//	Answer     nonce(16) observed(18) key(32) signature(64) service port(2) length(1)
//	           service key(0..64), then hashes(16) to the end; 214 bytes at most.
//	           The length has 128 added, or 193 if the first hash is an anchor. Its header may hold Facts
//	Pull       nonce(16) zeros, to 1,200 bytes in all; a brief one to 51
//	Peers      nonce(16) count(1) count x [address(4) port(2)], then hosts(18) to the end;
//	           a packed part may come before the count; see AppendList
//	Push       subject(18)
//
// A Challenge and an Answer also have a [Packet.Short] form.
//
// A request is padded to the size of the largest reply that it gets without a cookie,
// so a forged source gains no amplification. In a request the cookie is the one that the receiver
// last gave the sender, or zero. In a reply it is a fresh one for the caller.
package wire

import (
	"crypto/sha256"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
)

// Version is the first byte of every packet.
const Version = 1

// Sizes in bytes.
const (
	MaxPacket     = 1200
	MaxServiceKey = 64
	PingSize      = headerSize + nonceSize + hostSize
	ChallengeSize = AnswerSize + MaxServiceKey
	PullSize      = MaxPacket
	PushSize      = headerSize + hostSize
	// TipRoom is the space for addresses in a Peers packet; see TipSize.
	TipRoom = MaxPacket - peersSize
	// MaxTips is the most addresses that a plain list can hold.
	MaxTips = TipRoom / host4Size

	headerSize = 17
	nonceSize  = 16
	hostSize   = 18
	host4Size  = 6
	// serviceHeadSize holds the service port, and the length of the service key.
	serviceHeadSize = 3
	AnswerSize      = PingSize + len(sign.Key{}) + len(sign.Signature{}) + serviceHeadSize
	peersSize       = headerSize + nonceSize + 1
)

// Kind is a packet's type.
type Kind uint8

// The kinds. Ping is answered by Cookie, Challenge by Answer and Pull by Peers.
// A Pull without a cookie is answered with Cookie too, asking for a retry, and so is
// a Challenge by a busy node.
const (
	Ping Kind = iota + 1
	Cookie
	Challenge
	Answer
	Pull
	Peers
	Push
)

// IsReply reports whether packets of this kind answer a request of the sampler.
func (k Kind) IsReply() bool { return k == Cookie || k == Answer || k == Peers || k == Piece }

// IsGossip reports whether packets of this kind spread addresses.
func (k Kind) IsGossip() bool { return k == Pull || k == Peers || k == Push }

// Flags qualify a packet. Unknown flags are ignored.
type Flags uint8

// Each kind gives the bits meanings of its own. Those that several kinds share come first.
const (
	// NotServing (Answer, signed; Cookie; Peers): do not return the sender.
	NotServing Flags = 0x02
	// Announce (Pull, Push; Cookie, to a Ping that was introduced): remember and
	// relay the sender's address. In a Challenge it says that the sender is new.
	Announce Flags = 0x08

	// Seat (Challenge): the sender means to return the receiver to its clients. (Ping): it has, and times its own link.
	Seat Flags = 0x01

	// Met (Ping, Challenge): the sender has lately exchanged packets with the receiver's IP address.
	Met Flags = 0x10
	// Unmet (Ping, Challenge): the sender is sure that it has not. One that is young or busy may set neither.
	Unmet Flags = 0x20

	// WantsFacts (Challenge): the sender can read Facts.
	WantsFacts Flags = 0x40

	// Braced (Challenge): the sender wants a Warning only from a node that can't bear its loss. Only release 0.8 sets it.
	Braced Flags = 0x80

	// Chained (Challenge): the nonce of a long one, or the ticket of a short one, is a link of a hash chain.
	Chained Flags = 0x02
	// Wanted (Answer, signed; Cookie): the sender has a use for a Push from the receiver.
	Wanted Flags = 0x10
	// HasFile (Answer, signed): the sender's network file names publishers too.
	HasFile Flags = 0x20
	// SameFile (Answer, signed, with HasFile): it is of the edition that the Challenge named.
	SameFile Flags = 0x40
	// Warning (Answer, signed): the sender reaches too few prefixes, and has known a network larger than its floor tells. It counts only in an Answer without Facts.
	Warning Flags = 0x80

	// Long (Pull): the sender can read a packed list.
	Long Flags = 0x01
	// Crawl (Pull): the sender is catching up, and wants no relayed callers.
	Crawl Flags = 0x80

	// CatchingUp (Peers): the sender does not serve yet, or is still learning the network.
	CatchingUp Flags = 0x04
	// Knocks (Peers): the sender answers a Check with a ping from another port. (Push): send the subject one.
	Knocks Flags = 0x10
	// OnePort (Peers): it has no other port to knock from.
	OnePort Flags = 0x20
	// Attests (Peers): it sets Unmet, and the ping that an Introduce causes has the push's Receipt for a cookie.
	Attests Flags = 0x40

	// Growing (Cookie): the sender has yet to serve, and its sector is still gaining prefixes.
	Growing Flags = 0x20
	// Small (Cookie, with Growing): that sector lacks its share of the floor.
	Small Flags = 0x40

	// Check (Push): have a stranger ping the sender.
	Check Flags = 0x20
	// Introduce (Push): ping the subject.
	Introduce Flags = 0x40
)

// Network tells the packets of one network from those of another.
type Network struct {
	// digest is signed whole; its first bytes mark every packet.
	digest [sha256.Size]byte
}

// NewNetwork derives a network's mark from its name.
func NewNetwork(name string) *Network {
	return &Network{sha256.Sum256([]byte("peersample network\x00" + name))}
}

// Nonce ties a reply to its request.
type Nonce [nonceSize]byte

// Packet is any packet; its kind decides which fields count.
type Packet struct {
	Kind   Kind
	Flags  Flags
	Cookie uint64
	Nonce  Nonce
	// Host is the caller's address as observed (Cookie, Answer), the address
	// being called (Challenge; Ping, where it may be zero), or the subject (Push).
	Host prefix.Host

	// Brief marks a Pull without Crawl that is not padded.
	Brief bool

	// Answer only. After Parse, ServiceKey and Path point into the parsed bytes.
	Key         sign.Key
	Signature   sign.Signature
	ServicePort uint16
	ServiceKey  []byte
	// Path leads from the leaf to the root that is signed.
	Path []byte
	// Anchored says that the Path starts with the link 0 of the sender's chain.
	Anchored bool
	Facts    Facts

	// Tips is the encoded address list of a Peers packet; see AppendTips.
	Tips Tips

	// Short marks that form of a Challenge, which has a Ticket and is padded to Room, or of an Answer, which has a Tag.
	Short  bool
	Room   int
	Ticket Ticket
	Tag    Tag

	// Share is what a long Challenge offers, or zero.
	Share Share
	// Edition is that of a challenger's network file, and Terms say which sizes it has a use for.
	Edition Edition
	Terms   Terms
	// Body is what follows the nonce of a Fetch or a Piece. After Parse it points into the parsed bytes.
	Body []byte
}

// MaxTranscript is the largest result of AppendTranscript.
const MaxTranscript = len(transcriptLabel) + sha256.Size + nonceSize + hostSize + 3 + MaxServiceKey

const transcriptLabel = "peersample answer 1\x00"

// AppendTranscript appends what an Answer's signature covers: the network, the
// root of its tree, the responder's own address, and its flags and service details.
func (n *Network) AppendTranscript(b []byte, answer *Packet, responder prefix.Host) []byte {
	b = append(b, transcriptLabel...)
	b = append(b, n.digest[:]...)
	root := answer.root()
	b = append(b, root[:]...)
	b = AppendHost(b, responder)
	b = append(b, byte(answer.Flags))
	b = order.AppendUint16(b, answer.ServicePort)
	return append(b, answer.ServiceKey...)
}
