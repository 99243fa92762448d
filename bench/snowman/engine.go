package snowman

import (
	"context"
	"errors"
	"iter"
	"sync"
	"time"

	"github.com/ava-labs/avalanchego/ids"
	"github.com/ava-labs/avalanchego/snow"
	"github.com/ava-labs/avalanchego/snow/consensus/snowball"
	"github.com/ava-labs/avalanchego/snow/consensus/snowman"
	"github.com/ava-labs/avalanchego/snow/consensus/snowman/poll"
	"github.com/ava-labs/avalanchego/utils/bag"
	"github.com/ava-labs/avalanchego/utils/logging"
	"github.com/prometheus/client_golang/prometheus"
)

// parameters are 15 votes of 20, in 20 polls in a row, of which four are open at once.
var parameters = snowball.DefaultParameters

// asker starts a poll on a block. Until ctx ends, votes yields each peer with whether it has voted for that block.
type asker func(ctx context.Context, block ids.ID) (peers []ids.NodeID, votes iter.Seq2[ids.NodeID, bool], _ error)

// engine connects AvalancheGo's consensus and its set of polls to an asker. Those two make every decision.
type engine struct {
	ask       asker
	consensus *snowman.Topological
	polls     poll.Set
	started   uint32
	// open ends each poll that the set holds, oldest first.
	open    []context.CancelFunc
	votes   chan vote
	readers sync.WaitGroup
}

type vote struct {
	poll uint32
	peer ids.NodeID
	yes  bool
}

func newEngine(ask asker, genesis ids.ID) (*engine, error) {
	e := &engine{ask: ask, consensus: &snowman.Topological{Factory: snowball.SnowflakeFactory}, votes: make(chan vote)}
	log, registry := logging.NoLog{}, prometheus.NewRegistry()
	factory, err := poll.NewEarlyTermFactory(parameters.AlphaPreference, parameters.AlphaConfidence, registry, e.consensus)
	if err != nil {
		return nil, err
	}
	e.polls, err = poll.NewSet(factory, log, registry)
	chain := &snow.ConsensusContext{Context: &snow.Context{Log: log}, Registerer: registry, BlockAcceptor: snow.NewAcceptorGroup(log)}
	return e, errors.Join(err, e.consensus.Initialize(chain, parameters, genesis, 0, time.Now()))
}

// finalise adds a block, and returns how long it took to be accepted. It waits for the polls that are then still open.
func (e *engine) finalise(ctx context.Context) (time.Duration, error) {
	defer e.readers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	parent, height := e.consensus.LastAccepted()
	b := &block{id: parent.Prefix(height), parent: parent, height: height + 1, made: time.Now()}
	err := e.consensus.Add(b)
	for err == nil && (b.accepted.IsZero() || e.polls.Len() > 0) {
		if b.accepted.IsZero() && e.polls.Len() < parameters.ConcurrentRepolls {
			err = e.startPoll(ctx, b.id)
			continue
		}
		select {
		case v := <-e.votes:
			err = e.count(ctx, v, b.id)
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	return b.accepted.Sub(b.made), err
}

func (e *engine) startPoll(ctx context.Context, block ids.ID) error {
	ctx, cancel := context.WithCancel(ctx)
	e.open, e.started = append(e.open, cancel), e.started+1
	peers, votes, err := e.ask(ctx, block)
	if err != nil {
		return err
	}
	number := e.started
	e.polls.Add(number, bag.Of(peers...))
	e.readers.Go(func() {
		for peer, yes := range votes {
			select {
			case e.votes <- vote{number, peer, yes}:
			case <-ctx.Done():
				return
			}
		}
	})
	return nil
}

func (e *engine) count(ctx context.Context, v vote, block ids.ID) error {
	var finished []bag.Bag[ids.ID]
	if v.yes {
		finished = e.polls.Vote(v.poll, v.peer, block)
	} else {
		finished = e.polls.Drop(v.poll, v.peer)
	}
	for _, votes := range finished {
		e.open[0]()
		e.open = e.open[1:]
		if err := e.consensus.RecordPoll(ctx, votes); err != nil {
			return err
		}
	}
	return nil
}

// block has no rival.
type block struct {
	id, parent     ids.ID
	height         uint64
	made, accepted time.Time
}

func (b *block) ID() ids.ID                   { return b.id }
func (b *block) Parent() ids.ID               { return b.parent }
func (b *block) Height() uint64               { return b.height }
func (b *block) Bytes() []byte                { return b.id[:] }
func (b *block) Timestamp() time.Time         { return b.made }
func (b *block) Verify(context.Context) error { return nil }
func (b *block) Accept(context.Context) error { b.accepted = time.Now(); return nil }
func (b *block) Reject(context.Context) error { return errors.New("the only block was rejected") }
