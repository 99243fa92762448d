package gossip

import (
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
)

// tracer follows what gossipsub does.
type tracer struct {
	sessions *sessions
	// hasMesh has the topics that the host has subscribed to. Only gossipsub's own loop uses it.
	hasMesh map[string]bool
}

func newTracer(s *sessions) tracer { return tracer{s, map[string]bool{}} }

// shows hides callers in the other topics. Those have no mesh, and gossipsub would publish to
// a few peers at random, whatever their handicap.
func (t tracer) shows(id peer.ID, topic string) bool {
	return t.hasMesh[topic] || t.sessions.isNeighbour(id)
}

func (t tracer) Join(topic string)                             { t.hasMesh[topic] = true }
func (t tracer) Leave(topic string)                            { delete(t.hasMesh, topic) }
func (t tracer) OnNewOutboundStream(id peer.ID, _ protocol.ID) { t.sessions.inUse(id) }

// DeliverMessage is told only of others' messages, each just before it is passed on.
func (t tracer) DeliverMessage(m *pubsub.Message) { t.sessions.spread.note(m.Message, true) }

func (t tracer) SendRPC(rpc *pubsub.RPC, id peer.ID) {
	if b := t.sessions.backlogOf(id); b != nil {
		b.join(rpc)
	}
}

func (t tracer) SendRPCCompleted(rpc *pubsub.RPC, id peer.ID, _ time.Duration) {
	if b := t.sessions.backlogOf(id); b != nil {
		b.leave(rpc)
	}
}

func (tracer) OnClosedOutboundStream(peer.ID)        {}
func (tracer) Graft(peer.ID, string)                 {}
func (tracer) Prune(peer.ID, string)                 {}
func (tracer) ValidateMessage(*pubsub.Message)       {}
func (tracer) RejectMessage(*pubsub.Message, string) {}
func (tracer) DuplicateMessage(*pubsub.Message)      {}
func (tracer) UndeliverableMessage(*pubsub.Message)  {}
func (tracer) ThrottlePeer(peer.ID)                  {}
func (tracer) RecvRPC(*pubsub.RPC)                   {}
func (tracer) DropRPC(*pubsub.RPC, peer.ID)          {}
