package gossip

import (
	"context"
	"hash/maphash"
	"slices"
	"sync/atomic"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/libp2p/go-libp2p/core/event"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/p2p/host/eventbus"
)

// sessionHost is the host as gossipsub sees it: connected only to the peers that have a session.
// It speaks no floodsub, whose peers gossipsub treats as members of every mesh.
type sessionHost struct {
	host.Host
	sessions *sessions
	bus      event.Bus
	// spoken is any one of gossipsub's protocols.
	spoken atomic.Value
}

func newSessionHost(ctx context.Context, h host.Host) (*sessionHost, error) {
	s := &sessionHost{Host: h, bus: eventbus.NewBus()}
	emitter, err := s.bus.Emitter(new(event.EvtPeerProtocolsUpdated))
	s.sessions = &sessions{ctx: ctx, callers: newCallerStreams(), order: maphash.MakeSeed(), open: map[peer.ID]*session{}, verified: map[peer.ID][]network.Conn{}, ranks: map[peer.ID]uint64{}, prompt: func(id peer.ID) {
		spoken, _ := s.spoken.Load().(protocol.ID)
		_ = emitter.Emit(event.EvtPeerProtocolsUpdated{Peer: id, Added: []protocol.ID{spoken}}) // it fails only once closed
	}}
	s.sessions.overflow = newOverflow(s.sessions.nudge)
	return s, err
}

func (h *sessionHost) EventBus() event.Bus { return h.bus }

func (h *sessionHost) Network() network.Network { return sessionNetwork{h.Host.Network(), h.sessions} }

// Connect is how gossipsub reaches the peers that the application has named, as by pubsub.WithDirectPeers.
func (h *sessionHost) Connect(ctx context.Context, to peer.AddrInfo) error {
	if err := h.Host.Connect(ctx, to); err != nil {
		return err
	}
	conn, err := h.Host.Network().DialPeer(ctx, to.ID) // which returns the best that is open
	if err == nil {
		h.sessions.callNamed(conn)
	}
	return err
}

func (h *sessionHost) NewStream(_ context.Context, id peer.ID, protocols ...protocol.ID) (network.Stream, error) {
	return h.sessions.newStream(id, slices.DeleteFunc(slices.Clone(protocols), isFloodsub))
}

func (h *sessionHost) SetStreamHandler(id protocol.ID, handle network.StreamHandler) {
	h.SetStreamHandlerMatch(id, func(asked protocol.ID) bool { return asked == id }, handle)
}

func (h *sessionHost) SetStreamHandlerMatch(id protocol.ID, match func(protocol.ID) bool, handle network.StreamHandler) {
	if !isFloodsub(id) {
		h.spoken.Store(id)
		h.Host.SetStreamHandlerMatch(id, match, func(in network.Stream) { h.sessions.accept(in, handle) })
	}
}

func isFloodsub(id protocol.ID) bool { return id == pubsub.FloodSubID }

type sessionNetwork struct {
	network.Network
	sessions *sessions
}

func (n sessionNetwork) Connectedness(id peer.ID) network.Connectedness {
	if n.sessions.with(id) == nil {
		return network.NotConnected
	}
	return network.Connected
}
