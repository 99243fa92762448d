package peersample

import (
	"context"
	"time"

	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/poll"
)

// SetStandby says whether the node is on standby, as it should be while its application syncs.
// It then samples, polls and answers as ever, and counts for its peers' floor. But they return it only
// as far as the other nodes fall short of that floor, or of four fifths of the network. So any
// number may be on standby at once, whereas a network halts if about a quarter of it is set to not serving.
//
// After a positive expiry the setting becomes the opposite, so SetStandby(false, 10*time.Second) is a lease.
// A node that answers no polls in a network that votes (see Config.Votes) is on standby whatever this says.
func (n *Node) SetStandby(standby bool, expiry time.Duration) {
	n.driver.Do(func(c *core.Core, now core.Instant) { c.SetStandby(standby, leaseEnd(now, expiry)) })
	n.changed.Raise()
}

// SetVotes replaces Config.Votes, until the next Start.
func (n *Node) SetVotes(votes bool) {
	n.driver.Do(func(c *core.Core, _ core.Instant) { c.SetNetworkVotes(votes) })
	n.changed.Raise()
}

// leaseEnd returns zero for a setting that does not expire.
func leaseEnd(now core.Instant, expiry time.Duration) core.Instant {
	if expiry > 0 && now+expiry > now {
		return now + expiry
	}
	return 0
}

// LeaveTime is how long a node that is set to not serving may still be asked for its vote.
const LeaveTime = core.Validity

// Leave takes the node out of others' samples, and waits for LeaveTime. An application that
// answers polls until then, and only then calls Close, costs nobody a vote.
func (n *Node) Leave(ctx context.Context) error {
	n.SetServing(false, 0)
	defer n.driver.Turns.Take()()
	select {
	case <-time.After(LeaveTime):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-n.driver.Done():
		return ErrClosed
	}
}

// PollStatus says how a node takes part in votes.
type PollStatus struct {
	// Answering says that an application answers polls: it has set a reply, or takes queries.
	Answering bool `json:"answering"`
	// NetworkVotes is Config.Votes.
	NetworkVotes bool `json:"networkVotes"`
	// Standby says that the node is on standby: as it was set, or since it is not answering in a network that votes.
	Standby bool `json:"standby"`
	// StandbyShare is the share of the node's latest draws that were on standby.
	StandbyShare float64 `json:"standbyShare"`
	// WithdrawnPrefixes have lately replied that they are not serving. They do not count for the floor.
	WithdrawnPrefixes int `json:"withdrawnPrefixes"`
	// Bottleneck is what has lately made the node shed queries or refuse polls, or empty.
	Bottleneck Bottleneck `json:"bottleneck"`
}

// Bottleneck is what keeps a node from answering every query, or from making every poll.
type Bottleneck = poll.Bottleneck

// The bottlenecks.
const (
	// BottleneckUplink: the node holds replies back, since its link does not carry them all.
	BottleneckUplink = poll.Uplink
	// BottleneckApplication: the application answers fewer queries than come.
	BottleneckApplication = poll.Application
	// BottleneckCPU: the node is short of CPU, and refuses polls with ErrOverloaded or drops queries.
	BottleneckCPU = poll.CPU
	// BottleneckPeers: many of its peers are, so it refuses polls with ErrOverloaded.
	BottleneckPeers = poll.Peers
	// BottleneckFlood: callers ask more than their quotas allow.
	BottleneckFlood = poll.Flood
	// BottleneckOpenPolls: the node's own polls are refused with ErrTooManyPolls.
	BottleneckOpenPolls = poll.OpenPolls
)
