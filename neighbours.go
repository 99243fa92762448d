package peersample

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/protocol/core"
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

// neighbourhood reads as many slots as the buffer is long, and when the oldest proof among them was asked for.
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
			if i == 0 || holders[i].Challenged < oldest {
				oldest = holders[i].Challenged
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
