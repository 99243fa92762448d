package check

import (
	"math"
	"math/bits"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/check/internal/mix"
	"github.com/tessellate/peersample/lab/check/measure"
)

// Handshake is a challenge and its answer, as the network saw them.
type Handshake struct {
	Peer prefix.Host
	Key  sign.Key
	// Sent is when the challenge first left the node.
	Sent time.Duration
}

// Edge watches one node's packets, where they enter and leave the emulated
// network. It is not safe for concurrent use.
type Edge struct {
	// Scheme, if set, checks the signatures of attackers' answers, so that a
	// relayed or forged answer is no handshake.
	Scheme sign.Scheme

	network *wire.Network
	// pending holds challenges and pulls by address and nonce.
	pending      table
	traffic      measure.Traffic
	honestGossip uint64
	batch        [1]sign.Signed
	// kept has the key of each host whose answer has had a box or an anchor. A short one does not repeat it.
	kept map[prefix.Host]sign.Key

	flows     *[flowBits / 64]uint64
	flowsFrom time.Duration
}

const flowBits = 1 << 14

// NewEdge returns an edge for a node of the named network. Counting flows costs
// 2 KiB, and a cache miss for each packet sent.
func NewEdge(network string, countFlows bool) *Edge {
	e := &Edge{network: wire.NewNetwork(network), flowsFrom: -1, kept: map[prefix.Host]sign.Key{}}
	if countFlows {
		e.flows = new([flowBits / 64]uint64)
	}
	return e
}

// Out notes a packet that the node sent at t, whether or not it arrives.
func (e *Edge) Out(t time.Duration, to prefix.Host, packet []byte) {
	e.traffic.PacketsOut++
	e.traffic.BytesOut += uint64(len(packet))
	if e.flows != nil {
		e.noteFlow(t, to)
	}
	kind := wire.KindOf(packet)
	if kind == wire.Ping || kind == wire.Challenge || kind == wire.Pull || kind == wire.Push {
		e.traffic.Requests++
	}
	if kind != wire.Challenge && kind != wire.Pull {
		return
	}
	var p wire.Packet
	if e.network.Parse(packet, &p) != nil {
		return
	}
	if kind == wire.Challenge {
		e.traffic.Challenges++
	}
	if tag := requestTag(kind, to, &p.Nonce); e.pending.find(tag) == nil {
		// Even an answered challenge is kept: the node may have missed that
		// answer, and on a slow host the next one can be many seconds later.
		e.pending.add(t, entry{tag: tag, sent: millis(t)}, MaxAge)
	}
}

// In notes a packet delivered to the node. If it answers one of the node's
// challenges, with the same nonce and from the address challenged, In returns
// the handshake. Hostile says that an attacker sent it, whatever its source.
func (e *Edge) In(_ time.Duration, from prefix.Host, packet []byte, hostile bool) (Handshake, bool) {
	e.traffic.PacketsIn++
	e.traffic.BytesIn += uint64(len(packet))
	switch kind := wire.KindOf(packet); {
	case kind == wire.Answer:
		return e.answered(from, packet, hostile)
	case kind.IsGossip() && hostile:
		e.traffic.HostileGossip++
	case kind == wire.Peers && !e.pulled(from, packet):
		// An honest reply to a forged pull is neither side's gossip.
	case kind.IsGossip():
		e.traffic.HonestGossip++
		e.honestGossip++
	}
	return Handshake{}, false
}

// InHostile is a quicker In for an attacker's packet. If that may be a handshake it
// notes nothing and returns false, and the packet must be given to In.
func (e *Edge) InHostile(packet []byte) bool {
	kind := wire.KindOf(packet)
	if kind == wire.Answer {
		return false
	}
	e.traffic.PacketsIn++
	e.traffic.BytesIn += uint64(len(packet))
	if kind.IsGossip() {
		e.traffic.HostileGossip++
	}
	return true
}

// requestTag is the same for a challenge's short try and its long ones, unless those start a chain.
func requestTag(kind wire.Kind, peer prefix.Host, nonce *wire.Nonce) uint64 {
	short := nonce.Short()
	return mix.Fold(hashHost(peer), hash16(short[:])+uint64(kind)) | 1
}

func (e *Edge) pulled(from prefix.Host, packet []byte) bool {
	var p wire.Packet
	return e.network.Parse(packet, &p) == nil && e.pending.find(requestTag(wire.Pull, from, &p.Nonce)) != nil
}

// HonestGossip counts all the honest gossip delivered so far. Take does not reset it.
func (e *Edge) HonestGossip() uint64 { return e.honestGossip }

func (e *Edge) answered(from prefix.Host, packet []byte, hostile bool) (Handshake, bool) {
	var p wire.Packet
	if e.network.Parse(packet, &p) != nil {
		return Handshake{}, false
	}
	challenge := e.pending.find(requestTag(wire.Challenge, from, &p.Nonce))
	_, anchored := p.Anchor()
	_, boxed := p.Box()
	if challenge == nil && !hostile && (boxed || anchored) {
		// A node that is kept from its core still awaits this. It proves nothing by now, but later short answers are of its key.
		e.kept[from] = p.Key
	}
	if challenge == nil || hostile && e.Scheme != nil && !e.signed(from, &p) {
		return Handshake{}, false
	}
	// A host that keeps changing its key answers the tries of one challenge under several. The node takes the first.
	if (boxed || anchored) && challenge.value == 0 {
		e.kept[from], challenge.value = p.Key, 1
	} else if p.Short {
		p.Key = e.kept[from]
	}
	return Handshake{Peer: from, Key: p.Key, Sent: challenge.sentAt()}, true
}

func (e *Edge) signed(from prefix.Host, answer *wire.Packet) bool {
	signed := &e.batch[0]
	signed.Key, signed.Signature = answer.Key, answer.Signature
	signed.Message = e.network.AppendTranscript(signed.Message[:0], answer, from)
	e.Scheme.Verify(e.batch[:])
	return signed.Valid
}

// Take returns the traffic since the last call.
func (e *Edge) Take() measure.Traffic {
	t := e.traffic
	e.traffic = measure.Traffic{}
	return t
}

// noteFlow estimates distinct destinations by linear counting.
func (e *Edge) noteFlow(t time.Duration, to prefix.Host) {
	if e.flowsFrom < 0 {
		e.flowsFrom = t
	}
	if t-e.flowsFrom >= measure.FlowWindow {
		empty := flowBits
		for _, word := range e.flows {
			empty -= bits.OnesCount64(word)
		}
		flows := uint64(math.Round(flowBits * math.Log(flowBits/float64(max(empty, 1)))))
		e.traffic.Add(measure.Traffic{FlowSum: flows, FlowWindows: 1, FlowMax: flows})
		clear(e.flows[:])
		e.flowsFrom = t
	}
	bit := hashHost(to) % flowBits
	e.flows[bit/64] |= 1 << (bit % 64)
}
