package baseline

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// maxPending lets a handshake's nonce name its place in one byte.
	maxPending = 256
	// A challenge is repeated once, so that loss does not favour attackers.
	retryAfter = time.Second
	// servedPeers is the size of our own view, so that rounds overlap alike.
	servedPeers = 160
)

// handshake is a challenge that waits for its answer.
type handshake struct {
	host    prefix.Host
	nonce   wire.Nonce
	sent    core.Instant
	retried bool
}

// served is a ring of the last draws that answered.
type served struct {
	peers       [servedPeers]core.Peer
	added, next int
}

func (n *Node) challenge(now core.Instant, host prefix.Host, out core.Outbox) {
	place := n.drawn % maxPending
	n.drawn++
	h := &n.pending[place]
	*h = handshake{host: host, nonce: wire.Nonce{byte(place)}, sent: now}
	// The judge tells challenges apart by the part of their nonce that a short one keeps.
	binary.LittleEndian.PutUint64(h.nonce[1:], n.random.Uint64())
	n.sendChallenge(h, out)
}

func (n *Node) retry(now core.Instant, out core.Outbox) {
	for i := range n.pending {
		if h := &n.pending[i]; !h.retried && now-h.sent >= retryAfter {
			h.retried = true
			n.sendChallenge(h, out)
		}
	}
}

func (n *Node) sendChallenge(h *handshake, out core.Outbox) {
	n.send(prefix.Host{}, h.host, &wire.Packet{Kind: wire.Challenge, Flags: wire.Seat, Nonce: h.nonce, Host: h.host}, out)
}

// answer signs a challenge. A node that was not told its address trusts the caller.
func (n *Node) answer(from, local prefix.Host, challenge *wire.Packet, out core.Outbox) {
	if own := n.config.Advertise; !own.IsZero() && challenge.Host != own {
		return
	}
	answer := wire.Packet{Kind: wire.Answer, Nonce: challenge.Nonce, Host: from, Key: n.config.Signer.Key()}
	n.buf = n.network.AppendTranscript(n.buf[:0], &answer, challenge.Host)
	answer.Signature = n.config.Signer.Sign(n.buf)
	n.send(local, from, &answer, out)
}

func (n *Node) verify(from prefix.Host, answer *wire.Packet) {
	h := &n.pending[answer.Nonce[0]]
	if h.host != from || h.nonce != answer.Nonce {
		return
	}
	n.buf = n.network.AppendTranscript(n.buf[:0], answer, from)
	signatures := []sign.Signed{{Key: answer.Key, Signature: answer.Signature, Message: n.buf}}
	if n.config.Scheme.Verify(signatures); !signatures[0].Valid {
		return
	}
	n.served.peers[n.served.added%servedPeers] = core.Peer{Host: from, Prefix: n.config.Rules.Of(from), Challenged: h.sent, Key: answer.Key}
	n.served.added++
	*h = handshake{}
}

// Serving reports whether the node has warmed up.
func (n *Node) Serving(core.Instant) bool { return n.warm }

// Sample takes the verified draws in turn. It repeats no prefix until it has
// used all that it holds.
func (n *Node) Sample(now core.Instant, request core.Request, buf []*core.Peer) (core.Round, error) {
	if !n.warm {
		return core.Round{}, &core.Refusal{Reason: core.ErrCatchingUp}
	}
	s, peers := &n.served, buf[:0]
	for range servedPeers {
		if len(peers) >= max(request.Count, core.MinPeers) {
			break
		}
		p := &s.peers[s.next]
		s.next = (s.next + 1) % servedPeers
		repeats := func(other *core.Peer) bool { return other.Prefix == p.Prefix }
		if p.Prefix != 0 && now-p.Challenged <= core.MaxAge && !slices.ContainsFunc(peers, repeats) {
			peers = append(peers, p)
		}
	}
	distinct := len(peers)
	if need := max(core.MinPeers, request.MinDistinct); distinct < need {
		return core.Round{}, &core.Refusal{Reason: core.ErrTooFewPeers, Have: distinct, Need: need}
	}
	for len(peers) < request.Count {
		peers = append(peers, peers[len(peers)-distinct])
	}
	return core.Round{Peers: peers[:request.Count], Distinct: min(distinct, request.Count), Reach: 1}, nil
}
