package driver

import (
	"context"
	"time"

	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/poll"
)

const (
	// longestTake is how long TakeQueries waits. An application that calls it again at
	// once is thus heard from twice within its lease.
	longestTake = 2 * time.Second
	// mostTaken bounds the queries of one call, so that their answers make a small request.
	mostTaken = 8
)

// Poll is one that has been started.
type Poll struct {
	driver *pollDriver
	poll   *poll.Poll
	// collected counts the settled ballots that Collect has passed on.
	collected int
}

// StartPoll deals a round, passes it to use as Deal does, and asks its distinct peers.
func (d *Driver) StartPoll(round core.Request, request poll.Request, use func(core.Round, core.Instant)) (*Poll, error) {
	pd, err := d.openPolls()
	if err != nil {
		return nil, err
	}
	err = d.Deal(round, func(dealt core.Round, now core.Instant) {
		request.Places = len(dealt.Peers)
		request.Peers = make([]poll.Peer, dealt.Distinct)
		for i := range request.Peers {
			request.Peers[i] = d.core.PollPeer(dealt.Peers[i])
		}
		use(dealt, now)
	})
	if err != nil {
		return nil, err
	}
	p := &Poll{driver: pd}
	pd.run(func(now core.Instant) { p.poll, err = pd.core.Start(now, request) })
	return p, err
}

// Collect passes on the ballots that have been settled since the last call, each with
// its peer's position in the round. It reports whether the poll is done.
func (p *Poll) Collect(use func(position int, reply []byte, err error)) (done bool) {
	p.driver.mu.Lock()
	defer p.driver.mu.Unlock()
	for _, position := range p.poll.Settled[p.collected:] {
		ballot := &p.poll.Ballots[position]
		use(position, ballot.Reply, ballot.Err)
	}
	p.collected = len(p.poll.Settled)
	return p.poll.Done()
}

// Release ends a poll, done or not. Call it once.
func (p *Poll) Release() {
	p.driver.mu.Lock()
	defer p.driver.mu.Unlock()
	p.driver.core.Release(p.poll)
}

// SetReply makes reply the answer to every query for so long.
func (d *Driver) SetReply(reply []byte, expiry time.Duration) error {
	pd, err := d.openPolls()
	if err != nil {
		return err
	}
	pd.run(func(now core.Instant) {
		pd.core.SetReply(reply, now+min(expiry, poll.Never/2))
		pd.noteAnswering()
	})
	return nil
}

// PollAnswer is an application's answer to a query that it has taken.
type PollAnswer struct {
	ID      uint64
	Reply   []byte
	Decline bool
}

// TakeQueries sends answers, and then waits for queries. It returns none after longestTake.
func (d *Driver) TakeQueries(ctx context.Context, answers []PollAnswer) (queries []poll.Query, err error) {
	pd, err := d.openPolls()
	if err != nil {
		return nil, err
	}
	take := func(now core.Instant) {
		queries = pd.core.Take(now, mostTaken)
		pd.noteAnswering()
	}
	pd.run(func(now core.Instant) {
		for _, a := range answers {
			pd.core.Answer(now, a.ID, a.Reply, a.Decline)
		}
		if ctx.Err() == nil {
			take(now)
		}
	})
	giveUp := time.NewTimer(longestTake)
	defer giveUp.Stop()
	for len(queries) == 0 {
		select {
		case <-pd.queriesWait:
			pd.run(take)
		case <-giveUp.C:
			return nil, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-d.done.Done():
			return nil, ErrClosed
		}
	}
	return queries, nil
}

// PollCounters returns zeros until polls are used.
func (d *Driver) PollCounters() poll.Counters {
	pd := d.polls.Load()
	if pd == nil {
		return poll.Counters{}
	}
	pd.mu.Lock()
	defer pd.mu.Unlock()
	return pd.core.Counters
}

// Bottleneck returns what has lately cost queries or polls.
func (d *Driver) Bottleneck() poll.Bottleneck {
	pd := d.polls.Load()
	if pd == nil {
		return ""
	}
	pd.mu.Lock()
	defer pd.mu.Unlock()
	return pd.core.Bottleneck(d.Now())
}
