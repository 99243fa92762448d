package adversary

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// queryCount counts the queries that have its cookie.
type queryCount struct {
	cookie uint64
	count  int
}

func (q *queryCount) Send(_, to prefix.Host, packet []byte, _ time.Duration) {
	var p wire.PollPacket
	if testNetwork.ParsePoll(packet, &p) == nil && p.Kind == wire.Query && p.Cookie == q.cookie && p.Target == to {
		q.count++
	}
}

func TestAPollFloodIsAMultipleOfAVotersQueries(t *testing.T) {
	r := newRig(t, "clients.vote_every = \"5s\"\nattack = {victims = 1, poll_flood = 100}")
	queries := &queryCount{cookie: 7}
	r.agent.callers.add(r.plan.Fakes[0].Addr, r.victim, queries.cookie)
	r.agent.FloodPolls(time.Minute, time.Second, queries)
	if queries.count != 8000 {
		t.Errorf("%d queries in a second", queries.count)
	}
}
