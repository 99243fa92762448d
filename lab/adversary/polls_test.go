package adversary

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/poll"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/seal"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// queryCount counts the queries that have its cookie.
type queryCount struct {
	cookie uint64
	count  int
	shares map[wire.Share]bool
}

func (q *queryCount) Send(_, to prefix.Host, packet []byte, _ time.Duration) {
	var p wire.PollPacket
	if testNetwork.ParsePoll(packet, &p) == nil && p.Kind.IsQuery() && p.Cookie == q.cookie && (p.Target == to || p.Kind == wire.TicketQuery) {
		q.shares[p.Share] = true
		q.count++
	}
}

func TestAPollFloodIsAMultipleOfAVotersQueries(t *testing.T) {
	r := newRig(t, "clients.vote_every = \"5s\"\nattack = {victims = 1, poll_flood = 100}")
	queries := &queryCount{cookie: 7, shares: map[wire.Share]bool{}}
	r.agent.callers.add(r.plan.Fakes[0].Addr, r.victim, queries.cookie)
	r.agent.FloodPolls(time.Minute, time.Second, queries)
	if queries.count != 8000 || len(queries.shares) < 7000 || !queries.shares[wire.Share{1}] {
		t.Errorf("%d queries in a second, with %d shares", queries.count, len(queries.shares))
	}
}

// ballotBox is a caller's link to one fake.
type ballotBox struct {
	*rig
	core *poll.Core
	// replies wait to be received, and kinds counts the queries.
	replies [][]byte
	kinds   map[wire.Kind]int
}

func (b *ballotBox) Send(_, to prefix.Host, packet []byte) {
	b.kinds[wire.KindOf(packet)]++
	b.agent.Vote(time.Minute, to, b.victim, packet, []byte("red"), (*fakeEnd)(b))
}

type fakeEnd ballotBox

func (f *fakeEnd) Send(_, _ prefix.Host, packet []byte, _ time.Duration) {
	f.replies = append(f.replies, slices.Clone(packet))
}

func TestACallerCountsAFakesTrueVoteAndNoneOfItsFalseOnes(t *testing.T) {
	const polls = 400
	b := &ballotBox{rig: newRig(t, `attack.tactics = ["replay"]`), kinds: map[wire.Kind]int{}}
	b.core = poll.New(poll.Config{Network: "test", Random: rand.New(rand.NewPCG(1, 2)), Outbox: b}, 0)
	var sessions [polls / 4]seal.Session
	for i := range polls {
		fake := b.plan.Fakes[i/4].Addr
		peer := poll.Peer{Host: fake, Key: b.agent.signer(time.Minute, fake).Key(), Session: &sessions[i/4]}
		p, err := b.core.Start(0, poll.Request{Peers: []poll.Peer{peer}, Places: 1, Timeout: time.Second, Changed: func() {}})
		if err != nil {
			t.Fatal(err)
		}
		for _, reply := range b.replies {
			b.core.Receive(0, fake, b.victim, reply)
		}
		if b.replies = nil; string(p.Ballots[0].Reply) != "red" {
			t.Fatalf("%q, error %v", p.Ballots[0].Reply, p.Ballots[0].Err)
		}
	}
	if refused := b.core.Counters.BadReplies + b.core.Counters.Dropped; refused != polls || len(b.kinds) != 2 {
		t.Errorf("%d false replies to these kinds of query: %v", refused, b.kinds)
	}
}

// arrivals has how long each packet was held, and the last one.
type arrivals struct {
	held []time.Duration
	last []byte
}

func (a *arrivals) Send(_, _ prefix.Host, packet []byte, delay time.Duration) {
	a.held, a.last = append(a.held, delay), slices.Clone(packet)
}

func TestDawdlersVoteAndWitnessOnOneBeatAndCryOverload(t *testing.T) {
	r := newRig(t, `attack.tactics = ["dawdle"]`)
	fake, beat := r.plan.Fakes[0].Addr, time.Minute+600*time.Millisecond
	share, caller := seal.NewShare([32]byte{1}), seal.NewCaller(testNetwork)
	query := &wire.PollPacket{Kind: wire.ShareQuery, Target: fake, Share: share.Public}
	session, _ := caller.Agree(&share, r.agent.signer(time.Minute, fake).Key(), fake)
	for now := time.Minute; now < beat; now += 150 * time.Millisecond {
		var out arrivals
		r.agent.Respond(now, fake, r.victim, testNetwork.AppendMarshal(nil, &wire.Packet{Kind: wire.Ping, Flags: wire.Seat, Host: fake}), &out)
		r.agent.Vote(now, fake, r.victim, testNetwork.AppendPoll(nil, query), nil, &out)
		var reply wire.PollPacket
		err := testNetwork.ParsePoll(out.last, &reply)
		vote, _ := caller.Open(session, query, &reply)
		if err != nil || vote.Flags != wire.Overloaded || !slices.Equal(out.held, []time.Duration{beat - now, beat - now}) {
			t.Errorf("at %v: held for %v, flags %v, error %v", now, out.held, vote.Flags, err)
		}
	}
}
