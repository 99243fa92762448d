package peersample

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/host/links"
	"github.com/tessellate/peersample/internal/node/policy/asmap"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// MaxNeighbours is the most neighbours that a node keeps.
const MaxNeighbours = core.MaxNeighbours

// NeighbourSource gives lasting neighbours. A *Node is one, and so is the client of a daemon.
type NeighbourSource interface {
	// Neighbours yields the neighbours at once, and again whenever they, their first expiry or the
	// refusal's reason have changed. Nothing queues: a slow reader gets the latest. An error ends
	// the sequence, and is ctx's error if ctx has ended.
	Neighbours(ctx context.Context, request NeighboursRequest) iter.Seq2[Neighbourhood, error]
}

// NeighboursRequest asks for lasting neighbours.
type NeighboursRequest struct {
	// Count is the number of slots, from 1 to MaxNeighbours. All readers of a node share
	// its slots, and each sees the first Count.
	Count int
}

// Validate reports why no node would serve the request.
func (r NeighboursRequest) Validate() error {
	if r.Count < 1 || r.Count > MaxNeighbours {
		return fmt.Errorf("%w: count is %d, and must be from 1 to %d", ErrInvalidRequest, r.Count, MaxNeighbours)
	}
	return nil
}

// Neighbourhood is all of a reader's neighbours at one time.
type Neighbourhood struct {
	// Peers hold the slots that are filled, each in a prefix of its own. They belong to the caller.
	// Each is a neighbour until a later Neighbourhood lacks it: the node verifies it again before its
	// ExpiresAt. KeepUntil is zero.
	Peers []Peer
	// Added and Removed are how Peers differ from those that this reader was last given.
	// A peer whose ID, address, service port or service key has changed is in both.
	Added, Removed []Peer
	// Refusal is a *Refusal while the node does not serve, and after that until it has verified its neighbours
	// again. Peers are then those from before, and may be past their ExpiresAt. Keep their
	// connections, but attackers' share of those that still work has no bound.
	Refusal error
	// Elapsed is how long after the sequence began the node made this report, by a clock that is never set.
	Elapsed time.Duration
}

var _ NeighbourSource = (*Node)(nil)

// Neighbours implements [NeighbourSource]. They are peers to dial and keep, as for gossip. Peers
// that were kept from samples would be mostly attackers in the end, since those never leave.
// These stay as fair as a sample is. Nothing is promised of the peers that dial in.
//
// The slots fill from 5 s after a serving node is first asked, and are kept for a minute after their last reader.
func (n *Node) Neighbours(ctx context.Context, request NeighboursRequest) iter.Seq2[Neighbourhood, error] {
	return func(yield func(Neighbourhood, error) bool) {
		if err := n.followNeighbours(ctx, request, func(hood Neighbourhood) bool { return yield(hood, nil) }); err != nil {
			yield(Neighbourhood{}, err)
		}
	}
}

func (n *Node) followNeighbours(ctx context.Context, request NeighboursRequest, tell func(Neighbourhood) bool) error {
	if err := request.Validate(); err != nil {
		return err
	}
	sleep, wake, err := n.driver.NewSleeper(ctx)
	if err != nil {
		return err
	}
	defer wake()
	var release func()
	n.driver.Do(func(c *core.Core, _ core.Instant) { release = c.KeepNeighbours(request.Count) })
	defer n.driver.Do(func(*core.Core, core.Instant) { release() })

	var (
		told       *Neighbourhood
		toldOldest core.Instant
	)
	began, buffer := n.driver.Now(), make([]core.Peer, request.Count)
	for err = ctx.Err(); err == nil; err = sleep(core.Rest) {
		if err := n.driver.AwaitVerdict(ctx); err != nil {
			return err
		}
		elapsed := n.driver.Now() - began
		hood, oldest, err := n.neighbourhood(buffer)
		if err != nil {
			return err
		}
		hood.Elapsed = elapsed
		renewed := hood.Refusal == nil && oldest != toldOldest
		if told == nil {
			hood = hood.Since(nil)
		} else if hood = hood.Since(told.Peers); !renewed && len(hood.Added)+len(hood.Removed) == 0 && errors.Is(hood.Refusal, errors.Unwrap(told.Refusal)) {
			continue
		}
		told, toldOldest = &Neighbourhood{Peers: slices.Clone(hood.Peers), Refusal: hood.Refusal}, oldest
		if !tell(hood) {
			return nil
		}
	}
	return err
}

// neighbourhood reads as many slots as the buffer is long, and from when the oldest of them counts its age.
func (n *Node) neighbourhood(buffer []core.Peer) (hood Neighbourhood, oldest core.Instant, err error) {
	wall := n.config.WallClock()
	n.driver.Do(func(c *core.Core, now core.Instant) {
		if n.driver.Closed() {
			err = ErrClosed
			return
		}
		holders, refusal := c.Neighbours(now, len(buffer), buffer)
		if refusal != nil {
			hood.Refusal = refusal
		}
		hood.Peers = make([]Peer, len(holders))
		for i := range holders {
			hood.Peers[i] = n.describe(&holders[i], wall, now, 0)
			hood.Peers[i].KeepUntil = time.Time{}
			if since := now - hood.Peers[i].Age; i == 0 || since < oldest {
				oldest = since
			}
		}
	})
	return hood, oldest, err
}

// Since returns the neighbourhood with the Added and Removed of a reader that last had these peers.
func (n Neighbourhood) Since(before []Peer) Neighbourhood {
	n.Added, n.Removed = without(n.Peers, before), without(before, n.Peers)
	return n
}

func without(peers, others []Peer) (rest []Peer) {
	for _, p := range peers {
		if !slices.ContainsFunc(others, p.isDialledAs) {
			rest = append(rest, p)
		}
	}
	return rest
}

func (p *Peer) isDialledAs(other Peer) bool {
	return p.Addr == other.Addr && p.ID == other.ID && p.ServicePort == other.ServicePort && p.ServiceKey == other.ServiceKey
}

// isSucceededBy is true of a peer that has only moved, which a stack would take for the same, and
// of another in the same prefix, which must not have two connections.
func (p *Peer) isSucceededBy(other Peer) bool {
	return p.Prefix.Range == other.Prefix.Range || p.ID == other.ID || p.ServiceKey == other.ServiceKey && p.ServiceKey != ServiceKey{}
}

// askAgainAfter paces the calls to a daemon that is away.
const askAgainAfter = 2 * time.Second

// Follower is how an application connects to its neighbours.
type Follower struct {
	// Count is the number of neighbours, from 1 to MaxNeighbours.
	Count int
	// Dial is called for each new neighbour, in a goroutine of its own. Its context ends when the peer
	// is needed no more, and it must then return. Until then it, or the stack that it has told,
	// should dial again whenever the connection fails. Don't dial another peer instead.
	Dial func(context.Context, Peer)
	// HangUp, if set, is called after that context has ended and Dial has returned.
	// It comes before the Dial of a peer that has only moved.
	HangUp func(Peer)
	// Logger is told when the source fails, or the neighbours may be unfair. The default is slog.Default.
	Logger *slog.Logger
}

// Follow keeps an application connected to the neighbours from source. While that refuses, is away or
// has just restarted, the last neighbours stay. If a change leaves fewer than four, former ones make up that
// number for 10 s, while the new ones connect. Once ctx ends or the source is closed, it hangs up on all, and returns that error.
func Follow(ctx context.Context, source NeighbourSource, f Follower) error {
	request := NeighboursRequest{Count: f.Count}
	if err := request.Validate(); err != nil {
		return err
	}
	if f.Dial == nil {
		return fmt.Errorf("%w: the follower has no Dial", ErrInvalidRequest)
	}
	dialled := links.Outbound[Peer]{Dial: f.Dial, HangUp: f.HangUp, Same: (*Peer).isDialledAs, Succeeds: (*Peer).isSucceededBy}
	defer dialled.Close(ctx)
	for warned := false; ; {
		for hood, err := range source.Neighbours(ctx, request) {
			if ctx.Err() != nil || errors.Is(err, ErrClosed) {
				return cmp.Or(ctx.Err(), err)
			}
			troubled := err != nil || hood.Refusal != nil && dialled.Len() > 0 // every node refuses as it starts
			if troubled && !warned {
				cmp.Or(f.Logger, slog.Default()).Warn("no verified neighbours: the last ones are kept, and attackers' share of them has no bound",
					"kept", dialled.Len(), "error", cmp.Or(err, hood.Refusal))
			}
			if warned = troubled; len(hood.Peers) > 0 {
				dialled.Replace(ctx, hood.Peers)
			}
		}
		select {
		case <-time.After(askAgainAfter):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// InboundGate shares out the places that an application has for peers who dial in, so that Sybils who
// come first can't keep the others out. While there is room it admits everyone. After that a newcomer
// takes the place of a caller from whichever provider holds the most, and there from the prefix and then the
// subnet that do. A prefix is its own provider if no AS map lists it.
//
// So a caller whose provider holds no place gets one, unless every place has a different provider.
// That does not make callers fair: trust only neighbours. It is safe for concurrent use.
type InboundGate struct {
	places links.Inbound
	node   Grouper
}

// Grouping is how a node groups addresses. The zero value is that of a public network without an AS map.
type Grouping struct {
	// These are as in Config.
	IPv4PrefixBits, IPv6PrefixBits int
	// ASMap is the one in force, or nil.
	ASMap *ASMap
}

// ASMap is an AS map that a node has read. Its Lookup(netip.Addr) returns the number of an address's
// provider, or zero, and its SHA256() is the hash of its file. It is safe for concurrent use.
type ASMap = asmap.Map

// Grouper is a *Node, or the client of a daemon.
type Grouper interface{ Grouping() Grouping }

// Grouping returns the node's at present. A nil node has the zero value.
func (n *Node) Grouping() (g Grouping) {
	if n != nil {
		n.driver.Do(func(*core.Core, core.Instant) {
			unit := n.policy.Counting.Rules
			g = Grouping{cmp.Or(unit.Bits4, prefix.DefaultBits4), cmp.Or(unit.Bits6, prefix.DefaultBits6), n.policy.Counting.ASMap}
		})
	}
	return g
}

// NewInboundGate admits nobody if there are no places. It goes by the node's Grouping, as that changes, or without a node by the zero value.
func NewInboundGate(places int, node Grouper) *InboundGate {
	return &InboundGate{places: links.Inbound{Places: places}, node: cmp.Or[Grouper](node, (*Node)(nil))}
}

// Admit reports whether a new connection may stay. Ask once its handshake has proved the address.
// If so, call leave when it has ended. A later Admit that gives its place away calls hangUp, which should not wait.
func (g *InboundGate) Admit(from netip.Addr, hangUp func()) (leave func(), ok bool) {
	grouping := g.node.Grouping()
	rules := prefix.Rules{Bits4: grouping.IPv4PrefixBits, Bits6: grouping.IPv6PrefixBits}
	if grouping.ASMap != nil {
		rules.AS = grouping.ASMap.Lookup
	}
	return g.places.Admit(from, &rules, hangUp)
}
