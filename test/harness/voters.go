package harness

import (
	"iter"
	"net/netip"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/protocol/poll"
)

func CountVotes(result peersample.PollResult) (votes int) {
	for _, vote := range result.Votes {
		if vote.Err == nil {
			votes++
		}
	}
	return votes
}

// Voters is a network in memory that delays the packets of polls.
type Voters struct {
	*Network
	Nodes []*Node
}

// WantRoundTrips fails unless a time is that of so many, with a gathering at each end of each.
func (v *Voters) WantRoundTrips(took time.Duration, trips int) {
	v.T.Helper()
	if least := time.Duration(2*trips) * v.pollDelay; took < least || took > least+time.Duration(2*trips)*poll.GatherTime*9/8 {
		v.T.Errorf("the poll took %v, want %v and its gathering", took, least)
	}
}

// NewVoters starts ten nodes, of which each replies with its address for an hour.
func NewVoters(m *Network, oneWay time.Duration) *Voters {
	v := &Voters{Network: m}
	m.Mu.Lock()
	m.pollDelay = oneWay
	m.Mu.Unlock()
	for i := range 10 {
		v.Nodes = append(v.Nodes, v.Start(Address(i), Member()))
	}
	Converge(m.T, v.Nodes)
	time.Sleep(5 * time.Second) // a query would wait for its turn behind the last bursts of the join
	ReplyWithAddresses(m.T, v.Nodes)
	return v
}

func ReplyWithAddresses(t testing.TB, nodes []*Node) {
	for _, n := range nodes {
		SetReply(t, n.Node, n.Addr.String(), time.Hour)
	}
}

func SetReply(t testing.TB, n *peersample.Node, reply string, expiry time.Duration) {
	t.Helper()
	if err := n.SetReply(t.Context(), []byte(reply), expiry); err != nil {
		t.Fatal(err)
	}
}

var AskTwenty = peersample.PollRequest{Request: peersample.Request{Count: 20}, Query: []byte("who?")}

func PollOnce(t testing.TB, n *peersample.Node) []peersample.Vote {
	t.Helper()
	result, err := n.Poll(t.Context(), AskTwenty)
	if err != nil || len(result.Votes) != 20 {
		t.Fatalf("%d votes, error %v", len(result.Votes), err)
	}
	return result.Votes
}

// VoteOf polls until the round holds the peer.
func VoteOf(t testing.TB, n *peersample.Node, peer netip.AddrPort) peersample.Vote {
	t.Helper()
	for range 20 {
		for _, vote := range PollOnce(t, n) {
			if vote.Peer.Addr == peer {
				return vote
			}
		}
	}
	t.Fatalf("%v is in no round", peer)
	return peersample.Vote{}
}

func PullPolls(t testing.TB, events iter.Seq2[peersample.PollEvent, error]) func() (peersample.PollEvent, error) {
	next, stop := iter.Pull2(events)
	t.Cleanup(stop)
	return func() (peersample.PollEvent, error) {
		event, err, _ := next()
		return event, err
	}
}
