package gossip

import (
	"context"
	"slices"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
)

// tracer follows what gossipsub does.
type tracer struct {
	sessions  *sessions
	fetches   *fetches
	overflow  *overflow
	delivered *delivered
	authored  *authored
	self      peer.ID

	// Only gossipsub's own loop uses these. hasMesh has the topics that the host has subscribed to.
	hasMesh map[string]bool
	// pushing is the own message that is being sent unasked, to one peer after another.
	pushing *owed
}

func newTracer(h *sessionHost, remember time.Duration) *tracer {
	return &tracer{
		sessions: h.sessions, fetches: newFetches(), overflow: h.sessions.overflow, delivered: newDelivered(remember),
		authored: new(authored), self: h.ID(), hasMesh: map[string]bool{},
	}
}

// validate is the only place where gossipsub shows the application's ID of a message, and can still be told to drop it.
// Nobody is blamed for a late copy. The host's own may be one, or Publish would fail where plain gossipsub's does not.
func (t *tracer) validate(_ context.Context, from peer.ID, m *pubsub.Message) pubsub.ValidationResult {
	if from == t.self {
		t.authored.add(t.delivered.ofMessage(m.Message), t.delivered.ofID(m.ID))
	} else if _, again := t.delivered.age(t.delivered.ofID(m.ID)); again {
		return pubsub.ValidationIgnore
	}
	return pubsub.ValidationAccept
}

// shows hides callers in the other topics. Those have no mesh, and gossipsub would publish to
// a few peers at random, whatever their handicap.
func (t *tracer) shows(id peer.ID, topic string) bool {
	return t.hasMesh[topic] || t.sessions.isNeighbour(id)
}

func (t *tracer) Join(topic string)                             { t.hasMesh[topic] = true }
func (t *tracer) Leave(topic string)                            { delete(t.hasMesh, topic) }
func (t *tracer) OnNewOutboundStream(id peer.ID, _ protocol.ID) { t.sessions.inUse(id) }

func (t *tracer) DeliverMessage(m *pubsub.Message) {
	t.fetches.end(m.ID)
	t.delivered.note(t.delivered.ofID(m.ID))
	t.delivered.note(t.delivered.ofMessage(m.Message))
}

func (t *tracer) DuplicateMessage(m *pubsub.Message) { t.ValidateMessage(m) }

func (t *tracer) ValidateMessage(m *pubsub.Message) {
	t.fetches.end(m.ID)
	t.overflow.admitOne()
}

func (t *tracer) RejectMessage(m *pubsub.Message, reason string) {
	switch reason {
	case pubsub.RejectValidationQueueFull:
		t.overflow.add(m.ReceivedFrom, m.Message)
	case pubsub.RejectInvalidSignature: // the third way out of that queue
		t.overflow.admitOne()
	}
}

// DropRPC keeps what a full queue has refused and nobody else would make up for: announcements, answers, the host's
// own messages, and all others if it has no neighbour outside its mesh, who would fetch them.
// It counts a request as made, so that it is made again.
func (t *tracer) DropRPC(rpc *pubsub.RPC, to peer.ID) {
	t.noteSent(rpc, to)
	out := t.sessions.streamTo(to)
	if out == nil {
		return
	}
	if announcements := rpc.GetControl().GetIhave(); len(announcements) > 0 {
		out.owe(newOwed(&pb.RPC{Control: &pb.ControlMessage{Ihave: announcements}}))
	}
	if own := t.ownPush(rpc, to); own != nil {
		out.owe(own)
	} else if isAnswer := rpc.GetControl() != nil; isAnswer || t.sessions.neighbours() < outsideMesh {
		for _, m := range rpc.GetPublish() {
			out.owe(newOwed(&pb.RPC{Publish: []*pb.Message{m}}))
		}
	}
}

func (t *tracer) SendRPC(rpc *pubsub.RPC, to peer.ID) {
	t.noteSent(rpc, to)
	if own := t.ownPush(rpc, to); own != nil {
		own.lacking.Add(-1)
	}
}

// ownPush returns the message of an RPC, if that is the host's own and goes to a neighbour unasked.
func (t *tracer) ownPush(rpc *pubsub.RPC, to peer.ID) *owed {
	if rpc.GetControl() != nil || len(rpc.GetPublish()) != 1 || !t.sessions.isNeighbour(to) {
		return nil
	}
	if m := rpc.GetPublish()[0]; t.pushing == nil || t.pushing.rpc.GetPublish()[0] != m {
		if _, own := t.authored.idOf(t.delivered.ofMessage(m)); !own {
			return nil
		}
		t.pushing = newOwed(&pb.RPC{Publish: []*pb.Message{m}})
		t.pushing.lacking.Store(enoughCopies)
	}
	return t.pushing
}

func (t *tracer) noteSent(rpc *pubsub.RPC, to peer.ID) {
	for _, m := range rpc.GetPublish() { // a tracer is not told of the host's own in any other way
		content := t.delivered.ofMessage(m)
		t.delivered.note(content)
		if id, own := t.authored.idOf(content); own {
			t.delivered.note(id)
		}
	}
	if requests := rpc.GetControl().GetIwant(); len(requests) > 0 && t.sessions.isNeighbour(to) {
		t.fetches.begin(to, requests)
	}
}

// inspect sees each RPC before gossipsub does. It makes the mesh one-way: gossipsub would answer
// a caller's graft with a prune, which would take this host out of that caller's mesh.
//
// A neighbour has what it announces, so that counts as an IDONTWANT. A caller's own IDONTWANT would only take memory,
// since it is sent nothing unasked. Callers take no turns at being asked, or a crowd of them could hold up every message.
func (t *tracer) inspect(from peer.ID, rpc *pubsub.RPC) error {
	t.delivered.sift(rpc)
	rpc.Publish = append(t.overflow.take(from), rpc.GetPublish()...)
	control := rpc.GetControl()
	if control == nil {
		return nil
	}
	if control.Graft = nil; !t.sessions.isNeighbour(from) {
		control.Idontwant = nil
		return nil
	}
	for _, announced := range control.GetIhave() {
		control.Idontwant = append(control.Idontwant, &pb.ControlIDontWant{MessageIDs: slices.Clone(announced.GetMessageIDs())})
	}
	t.fetches.holdBack(from, control.GetIhave())
	return nil
}

func (*tracer) SendRPCCompleted(*pubsub.RPC, peer.ID, time.Duration) {}
func (*tracer) OnClosedOutboundStream(peer.ID)                       {}
func (*tracer) Graft(peer.ID, string)                                {}
func (*tracer) Prune(peer.ID, string)                                {}
func (*tracer) UndeliverableMessage(*pubsub.Message)                 {}
func (*tracer) ThrottlePeer(peer.ID)                                 {}
func (*tracer) RecvRPC(*pubsub.RPC)                                  {}
