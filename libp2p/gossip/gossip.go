// Package gossip runs gossipsub over a node's lasting neighbours.
//
// Gossipsub lets anyone who dials in join its mesh, and identities cost nothing. Here a host's
// mesh is three in four of its own neighbours, and nobody else. It sends them each message, and announces
// that to the others and to all who have dialled in, so a host that is nobody's neighbour can ask its own for it.
//
// Nothing is promised of those who dial in, since no rule can make them fair. They can use up
// a host's connections and its link, and then it serves neither them nor the honest among them.
// They can't relay its mesh, whose links lead only to verified addresses, and to hosts that name the neighbour as their node.
//
// # Delays and limits
//
//   - A host has no mesh until it has neighbours, which pubsub.WithReadiness can wait for. A full mesh is six of eight.
//   - A peer outside the mesh can fetch a message for 30 s. A host asks one neighbour at a time, so each that announces
//     a message and withholds it can delay the fetch by 0.9 s. That is 7.5 s if half of them are late, as on a full link.
//     In a topic that it has not subscribed to, a host sends its messages to a mesh's worth of neighbours, and announces none.
//   - What a peer's full queue refuses, and no other host would supply, waits for 30 s. The host's own messages wait up to
//     10 minutes, until three neighbours have them. Both are bounded by 4,096 messages and 32 MiB for a peer.
//   - What finds the queue for validation full waits for 30 s too, up to 16,384 messages and 32 MiB in all.
//   - An overloaded peer can send a copy of a message very late, so a host remembers what it has delivered: see
//     [Options.Remember]. It remembers none that validators reject. On peers with plain gossipsub, which
//     forget after two minutes, raise pubsub.WithSeenMessagesTTL.
package gossip

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/libp2p/internal/dial"
)

// DefaultCount leaves one host in a hundred million without an honest neighbour, if attackers have a tenth of the prefixes.
const DefaultCount = 8

// DefaultRemember outlasts a copy's wait in an overloaded peer's queue, behind 32 writes of up to 30 s.
const DefaultRemember = 20 * time.Minute

const (
	// heartbeat is the longest that an announcement waits. A caller with the default settings heeds ten a second.
	heartbeat = 125 * time.Millisecond
	// keepTime is how long a message can be asked for. A longer silence ends a QUIC connection.
	keepTime = 30 * time.Second
)

// Options may all be left out.
type Options struct {
	// Count is the number of neighbours, up to peersample.MaxNeighbours. The default is DefaultCount.
	Count int
	// Score and Thresholds are what the application would give to pubsub.WithPeerScore. Only penalties count,
	// so nobody earns a place in the mesh. Leave out those for mesh deliveries: a neighbour owes none.
	Score      pubsub.PeerScoreParams
	Thresholds pubsub.PeerScoreThresholds
	// Remember is how long a message with the same ID is not delivered again, unless 240,000 others come first.
	// The default is DefaultRemember. Whatever it is, gossipsub knows each ID for the time of pubsub.WithSeenMessagesTTL.
	Remember time.Duration
	// Logger is told when the neighbours may be unfair, or a daemon can't be asked. The default is slog.Default.
	Logger *slog.Logger
}

// New is pubsub.NewGossipSub for a host that keeps connected to the neighbours from source, until ctx ends.
// The source is a node or a daemon's client, which must publish h: see poller.Service.
// A daemon is offered to others' samples each time that it starts, which undoes --not-serving, unless h has had a poller
// or the client has called Leave.
// While the source refuses or is away, the last neighbours stay.
//
// It overrides WithGossipSubParams, WithDirectConnectTicks, WithPeerScore, WithPeerFilter and WithAppSpecificRpcInspector, so pass none of those.
func New(ctx context.Context, h host.Host, source peersample.NeighbourSource, options Options, more ...pubsub.Option) (*pubsub.PubSub, error) {
	request := peersample.NeighboursRequest{Count: cmp.Or(options.Count, DefaultCount)}
	if err := request.Validate(); err != nil {
		return nil, err
	}
	swarm, ok := h.Network().(dial.Swarm)
	if !ok {
		return nil, fmt.Errorf("the host's network is a %T: make the host with libp2p.New", h.Network())
	}
	seen, err := newSessionHost(ctx, h)
	if err != nil {
		return nil, err
	}
	l := &links{swarm: swarm, manager: h.ConnManager(), sessions: seen.sessions}
	trace := newTracer(seen, cmp.Or(options.Remember, DefaultRemember))
	overrides := []pubsub.Option{
		pubsub.WithRawTracer(trace), pubsub.WithPeerFilter(trace.shows), pubsub.WithAppSpecificRpcInspector(trace.inspect),
		pubsub.WithDefaultValidator(trace.validate, pubsub.WithValidatorInline(true)),
		withMeshOf(request.Count), withScore(options.Score, options.Thresholds, l.sessions.inMesh),
	}
	ps, err := pubsub.NewGossipSub(ctx, seen, overriding(more, overrides))
	if err != nil {
		return nil, err
	}
	go trace.fetches.run(ctx, l.sessions)
	go trace.overflow.run(ctx)
	follower := peersample.Follower{Count: request.Count, Logger: options.Logger, Dial: func(term context.Context, p peersample.Peer) { l.dial(ctx, term, p) }}
	own := ownNodeOf(source, h)
	go own.watch(ctx, cmp.Or(options.Logger, slog.Default()))
	go func() { _ = peersample.Follow(ctx, own, follower) }() // the count is valid, so it lasts as long as ctx
	return ps, nil
}

// overriding applies the application's options and then the overrides. Those of the application that are refused
// come last, since some need an override before them, as WithPeerScoreInspect needs the score.
func overriding(own, overrides []pubsub.Option) pubsub.Option {
	return func(ps *pubsub.PubSub) error {
		refused := slices.DeleteFunc(slices.Clone(own), func(option pubsub.Option) bool { return option(ps) == nil })
		for _, option := range slices.Concat(overrides, refused) {
			if err := option(ps); err != nil {
				return err
			}
		}
		return nil
	}
}

// withMeshOf sizes the mesh for so many neighbours, and announces each message once to every peer outside it.
func withMeshOf(count int) pubsub.Option {
	p := pubsub.DefaultGossipSubParams()
	p.D = max(count-count/outsideMesh, 2) // two is the least that gossipsub accepts
	p.Dlo, p.Dhi, p.Dscore, p.Dout = p.D, p.D+1, 0, 0
	p.HistoryLength = int(keepTime / heartbeat)
	p.MaxIHaveMessages = p.HistoryLength // after a stall, all of a neighbour's announcements come in one heartbeat
	p.IWantFollowupTime = keepTime / 2   // and the answers come as a burst, for which it earns no penalty
	p.HeartbeatInterval, p.GossipFactor, p.HistoryGossip = heartbeat, 1, 1
	p.GossipRetransmission = 1   // a caller is told once, and so asks once
	p.PruneBackoff = time.Second // a neighbour may come back at once
	p.FanoutTTL = 0              // or a former neighbour would keep its place there
	// A neighbour's announcements count as saying that it wants none of those messages, for as long as a fetch usually takes.
	p.MaxIDontWantMessages, p.MaxIDontWantLength, p.IDontWantMessageTTL = 32, 256, int(5*time.Second/heartbeat)
	return pubsub.WithGossipSubParams(p)
}

// withScore keeps all who are not for the mesh under zero, where gossipsub grafts nobody.
func withScore(params pubsub.PeerScoreParams, thresholds pubsub.PeerScoreThresholds, inMesh func(peer.ID) bool) pubsub.Option {
	const handicap = 1.0
	own, weight := params.AppSpecificScore, params.AppSpecificWeight
	params.AppSpecificScore = func(id peer.ID) (score float64) {
		if own != nil {
			score = min(0, weight*own(id))
		}
		if !inMesh(id) {
			score -= handicap
		}
		return score
	}
	if params.Topics == nil { // Topic.SetScoreParams writes to it
		params.Topics = map[string]*pubsub.TopicScoreParams{}
	}
	params.AppSpecificWeight, params.TopicScoreCap = 1, handicap/2
	params.DecayInterval = cmp.Or(params.DecayInterval, pubsub.DefaultDecayInterval)
	params.DecayToZero = cmp.Or(params.DecayToZero, pubsub.DefaultDecayToZero)
	thresholds.GossipThreshold -= handicap
	thresholds.PublishThreshold -= handicap
	thresholds.GraylistThreshold -= handicap
	thresholds.AcceptPXThreshold = handicap // which no score reaches, so no peer chooses whom the host dials
	return pubsub.WithPeerScore(&params, &thresholds)
}
