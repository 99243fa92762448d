package measure

import "time"

// Traffic counts what crossed a node's edge.
type Traffic struct {
	PacketsOut, BytesOut, PacketsIn, BytesIn uint64
	// Requests counts the pings, challenges, pulls and pushes sent, retries included.
	Requests, Challenges uint64
	// Gossip packets delivered, by who sent them.
	HonestGossip, HostileGossip uint64
	// FlowSum adds up the distinct addresses written to in each of FlowWindows
	// half-minutes, and FlowMax is the most in one.
	FlowSum, FlowWindows, FlowMax uint64
}

// Add adds other to t.
func (t *Traffic) Add(other Traffic) {
	t.PacketsOut += other.PacketsOut
	t.BytesOut += other.BytesOut
	t.PacketsIn += other.PacketsIn
	t.BytesIn += other.BytesIn
	t.Requests += other.Requests
	t.Challenges += other.Challenges
	t.HonestGossip += other.HonestGossip
	t.HostileGossip += other.HostileGossip
	t.FlowSum += other.FlowSum
	t.FlowWindows += other.FlowWindows
	t.FlowMax = max(t.FlowMax, other.FlowMax)
}

// FlowWindow is how long Linux and many routers keep a UDP flow.
const FlowWindow = 30 * time.Second
