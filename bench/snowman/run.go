package snowman

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ava-labs/avalanchego/ids"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/server"
)

const (
	// warmUp lets the draws meet the demand.
	warmUp = 8 * time.Second
	// patience bounds a join, and a block.
	patience = time.Minute
	// leastNodes leave a whole round when a tenth have died.
	leastNodes = 24
)

// Settings describe a run.
type Settings struct {
	// All of Nodes answer, and Engines of them also finalise one block after another.
	Nodes, Engines int
	// Seed gives the delays and the faults. The nodes' own secrets are fresh in each run.
	Seed uint64
	Loss float64
	// Way is votes, quorum or poll.
	Way string
	// Steady is how long all answer, and then how long a tenth are silent. Aftermath follows the death of a tenth.
	Steady, Aftermath time.Duration
	// Sockets, if set, is a directory. Each application then reaches its node by the Go client, which needs real time.
	Sockets string
}

type run struct {
	Settings
	random     *rand.Rand
	validators []*validator
	// kill ends each validator's node and engines.
	kill     []func()
	workers  sync.WaitGroup
	refusals atomic.Int64
	// phase has the blocks that begin now.
	phase atomic.Pointer[Phase]
}

// Run returns the phases of one run, or its first wrong answer.
func Run(ctx context.Context, s Settings) ([]*Phase, error) {
	if s.Nodes < leastNodes || s.Engines < 1 || s.Engines > s.Nodes || ways[s.Way] == nil {
		return nil, fmt.Errorf("a run needs at least %d nodes, an engine at one to all of them, and the way votes, quorum or poll", leastNodes)
	}
	ctx, fail := context.WithCancelCause(ctx)
	r := &run{Settings: s, random: rand.New(rand.NewPCG(s.Seed, 0))}
	defer r.close(fail)
	if err := r.join(ctx, fail); err != nil {
		return nil, err
	}
	sleep(ctx, warmUp)
	phases := []*Phase{r.measure(ctx, "all answer", s.Steady)}

	silent := r.aTenth()
	for _, i := range silent {
		r.validators[i].silent.Store(true)
	}
	phases = append(phases, r.measure(ctx, "a tenth are silent", s.Steady))
	for _, i := range silent {
		r.validators[i].silent.Store(false)
	}

	for _, i := range r.aTenth() {
		r.kill[i]()
	}
	phases = append(phases, r.measure(ctx, "a tenth have died", s.Aftermath))
	return phases, context.Cause(ctx)
}

func (r *run) aTenth() []int { return r.random.Perm(r.Nodes)[:r.Nodes/10] }

func (r *run) close(end context.CancelCauseFunc) {
	end(nil)
	for _, kill := range r.kill {
		kill()
	}
	r.workers.Wait()
}

// join starts the nodes and, once all of them serve, the engines.
func (r *run) join(ctx context.Context, fail context.CancelCauseFunc) error {
	var lives []context.Context
	for _, h := range newNetwork(r.Nodes, r.Loss, r.random).hosts {
		v := &validator{host: h, fail: fail, refusals: &r.refusals}
		stop, err := r.start(ctx, v)
		if err != nil {
			return err
		}
		life, end := context.WithCancel(ctx)
		r.validators, lives = append(r.validators, v), append(lives, life)
		r.kill = append(r.kill, sync.OnceFunc(func() { v.dead.Store(true); end(); stop() }))
		r.workers.Go(func() { v.answer(life) })
	}
	joining, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, v := range r.validators {
		if err := v.node.WaitReady(joining); err != nil {
			return err
		}
	}
	r.phase.Store(new(Phase))
	for i, v := range r.validators[:r.Engines] {
		askers := [...]asker{Polls: ways[r.Way](v), List: knownList(v.host, r.Loss, fork(r.random)), LosslessList: knownList(v.host, 0, fork(r.random))}
		for system, ask := range askers {
			r.workers.Go(func() { v.failUnlessOver(lives[i], r.build(lives[i], System(system), ask, ids.ID(v.node.ID()))) })
		}
	}
	return nil
}

func (r *run) start(ctx context.Context, v *validator) (stop func(), err error) {
	epoch, quiet := time.Now(), slog.New(slog.DiscardHandler)
	// Or in virtual time all nodes would read their sockets at the same instants.
	time.Sleep(time.Duration(r.random.Int64N(int64(4 * time.Millisecond))))
	v.node, err = peersample.Start(ctx, peersample.Config{
		Network: "snowman", ASMapSHA256: "none", Votes: true, MinPrefixes: r.Nodes * 4 / 5, Seeds: []string{v.hosts[0].addr.String(), v.hosts[1].addr.String()},
		Transport: v.host, Clock: func() time.Duration { return time.Since(epoch) }, Logger: quiet,
	})
	if err != nil {
		return nil, err
	}
	closeNode := func() { _ = v.node.Close() } // it has nothing to save
	if v.voter = v.node; r.Sockets == "" {
		return closeNode, nil
	}
	address := fmt.Sprintf("unix:%s/%d", r.Sockets, len(r.validators))
	remote, err := client.New(address)
	if err != nil {
		return nil, errors.Join(err, v.node.Close())
	}
	api, err := server.Start(v.node, server.Config{API: address, Logger: quiet})
	if err != nil {
		return nil, errors.Join(err, v.node.Close())
	}
	v.voter = remote
	return func() { _ = remote.Close(); api.Close(); closeNode() }, nil // a client's Close never fails
}

// build finalises one block after another, until ctx ends.
func (r *run) build(ctx context.Context, system System, ask asker, genesis ids.ID) error {
	e, err := newEngine(ask, genesis)
	for err == nil {
		err = r.phase.Load().time(system, func() (time.Duration, error) {
			ctx, cancel := context.WithTimeoutCause(ctx, patience, fmt.Errorf("a block was not final after %v", patience))
			defer cancel()
			return e.finalise(ctx)
		})
	}
	return err
}

// measure returns the blocks that begin within a span, once the slowest of them is final.
func (r *run) measure(ctx context.Context, name string, span time.Duration) *Phase {
	p, before := &Phase{Name: name}, r.usage()
	r.phase.Store(p)
	sleep(ctx, span)
	r.phase.Store(new(Phase))
	p.Usage = r.usage().since(before)
	for p.open.Load() > 0 {
		time.Sleep(retryTime)
	}
	return p
}
