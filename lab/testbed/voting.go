package testbed

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/lab/adversary"
	"github.com/tessellate/peersample/lab/snowball"
)

// renewEvery is how often an unchanged reply is set again, well within its expiry.
const renewEvery = peersample.DefaultReplyExpiry / 4

// vote runs Snowball over the node's polls, and has their rounds judged as any others.
func (h *host) vote(ctx context.Context, c *client.Client, s *subject, period, phase time.Duration) {
	schedule := peersample.PollSchedule{Interval: period}
	schedule.Count = snowball.PollSize
	v := &votingClient{host: h, client: c, subject: s}
	for answered := false; h.sleepUntil(ctx, (h.clock()-phase).Truncate(period)+period+phase); {
		opened, last := h.clock(), uint64(0)
		for event, err := range c.Polls(ctx, schedule) {
			switch reason := reasonOf(event.Refusal); {
			case err == nil && event.Refusal == nil:
				answered = true
				h.observer.poll(s, opened+time.Duration(event.Number-1)*period, &event.PollResult)
			case reason != "":
				answered = true
				h.observer.refusal(s, reason)
			case answered && ctx.Err() == nil && !s.stopping.Load():
				h.observer.failure(s, cmp.Or(err, event.Refusal))
			}
			if event.Number > last+1 {
				h.observer.note("polls were skipped, because a daemon or its client stood still for an interval")
			}
			last = event.Number
			v.count(ctx, event.Votes)
		}
	}
}

// votingClient is the application of one process. Like it, it remembers nothing of earlier ones.
type votingClient struct {
	*host
	client  *client.Client
	subject *subject
	ledger  ledger
	// standing is the reply that the node was given last, at setAt.
	standing []byte
	setAt    time.Duration
}

// count takes a poll's votes, of which a refused one has none, and keeps the node's reply up to date.
func (v *votingClient) count(ctx context.Context, votes []peersample.Vote) {
	v.ledger.record(votes, func(question int, colour snowball.Colour) { v.observer.decision(v.subject, question, colour) })
	now := v.clock()
	v.ledger.open(int(now/v.Scenario.Clients.VoteEvery.Duration), honestStart)
	reply := v.ledger.reply()
	if bytes.Equal(reply, v.standing) && now < v.setAt+renewEvery {
		return
	}
	// After a failure the next poll tries again. The stream reports a daemon that is gone.
	if v.client.SetReply(ctx, reply, 0) == nil {
		v.standing, v.setAt = reply, now
	}
}

// poll has a result's round judged no earlier than the poll's deadline. Results come as soon
// as all have replied, and that jitter would else pass for an uneven pace of sampling.
func (o *observer) poll(s *subject, due time.Duration, result *peersample.PollResult) {
	round := peersample.Round{Reach: result.Reach}
	for i := range result.Votes {
		round.Peers = append(round.Peers, result.Votes[i].Peer)
	}
	now := o.receive(s)
	defer o.exit(s)
	judged := max(due+peersample.DefaultPollTimeout, now)
	o.record(s, judged, judged, &round)
	o.counting.Lock()
	defer o.counting.Unlock()
	s.recorder.Poll(o.voting, now, max(now-due, 0))
	for i := range result.Votes {
		vote := &result.Votes[i]
		s.recorder.Vote(o.voting, now, prefix.From(vote.Peer.Addr), vote.Err == nil)
		if string(vote.Reply) == adversary.FalseVote {
			s.recorder.FalseVote(now)
		}
	}
}

func (o *observer) decision(s *subject, question int, colour snowball.Colour) {
	now := o.enter(s)
	defer o.exit(s)
	o.counting.Lock()
	defer o.counting.Unlock()
	s.recorder.Decide(o.voting, now, question, colour)
}

// vote returns the attackers' reply to a query. To the lab's own clients that is against the majority, on every question.
func (a *attacker) vote(now time.Duration, packet []byte) []byte {
	if a.spec.Program {
		return a.lie(packet)
	}
	a.ledger.open(int(now/a.plan.Scenario.Clients.VoteEvery.Duration), hostileStart)
	return a.ledger.reply()
}
