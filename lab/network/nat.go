package network

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// NATKind says what stands between a node and the network.
type NATKind uint8

// The kinds of NAT.
const (
	// Open: the node has its address to itself, and knows it.
	Open NATKind = iota
	// Forwarded: everything sent to the outside address arrives, but the node must learn that address.
	Forwarded
	// Cone: one outside port, open only to endpoints that the node has lately sent to.
	Cone
	// Symmetric: as Cone, with another outside port for each destination.
	Symmetric
)

func (k NATKind) String() string { return [...]string{"open", "forwarded", "cone", "symmetric"}[k] }

// Reachable reports whether strangers can reach a node behind this kind of NAT.
func (k NATKind) Reachable() bool { return k <= Forwarded }

// The idle timeouts for which flows are counted: Linux's for UDP flows without
// and with traffic both ways.
const (
	ShortFlow = 30 * time.Second
	LongFlow  = 120 * time.Second
)

const (
	// maxFlows is the size of a large router's table. When it is full, new
	// flows are not tracked, and so get no replies through a filtering NAT.
	maxFlows  = 1 << 16
	firstPort = 1024
)

// NAT is one node's router. It is not safe for concurrent use.
type NAT struct {
	// Taken holds, sorted, the ports of the outside address that belong to others.
	Taken []uint16

	kind     NATKind
	outside  prefix.Host
	timeout  time.Duration
	flows    map[prefix.Host]flow // by remote endpoint
	lastPort uint16
	sweepAt  time.Duration
}

type flow struct {
	used time.Duration
	port uint16
}

// NewNAT returns a router with that outside address, which forgets a mapping
// that has been idle for timeout. An Open one only counts flows.
func NewNAT(kind NATKind, outside prefix.Host, timeout time.Duration) *NAT {
	return &NAT{kind: kind, outside: outside, timeout: timeout, flows: map[prefix.Host]flow{}, lastPort: outside.Port}
}

// Send records a packet from the node to remote, and returns the source
// address that remote sees.
func (n *NAT) Send(now time.Duration, remote prefix.Host) prefix.Host {
	source := n.outside
	if n.kind == Symmetric {
		if f, ok := n.mapping(now, remote); ok {
			source.Port = f.port
		} else {
			source.Port = n.nextPort()
		}
	}
	n.touch(now, remote, source.Port)
	return source
}

func (n *NAT) nextPort() uint16 {
	for range math.MaxUint16 {
		n.lastPort = max(n.lastPort+1, firstPort)
		if _, taken := slices.BinarySearch(n.Taken, n.lastPort); !taken {
			return n.lastPort
		}
	}
	return n.outside.Port
}

// Admit reports whether a packet from remote to the outside address to reaches the node.
func (n *NAT) Admit(now time.Duration, remote, to prefix.Host) bool {
	expected := n.outside
	if !n.kind.Reachable() {
		f, ok := n.mapping(now, remote)
		if !ok {
			return false
		}
		expected.Port = f.port
	}
	if to != expected {
		return false
	}
	n.touch(now, remote, to.Port)
	return true
}

// Move gives the router a new outside address and drops its mappings, as a
// modem's reconnect does.
func (n *NAT) Move(outside prefix.Host) {
	n.outside = outside
	clear(n.flows)
}

// Flows returns how many entries a router would hold now if it dropped idle
// ones after ShortFlow, and after LongFlow.
func (n *NAT) Flows(now time.Duration) (short, long int) {
	for _, f := range n.flows {
		if now-f.used < ShortFlow {
			short++
		}
		if now-f.used < LongFlow {
			long++
		}
	}
	return short, long
}

func (n *NAT) mapping(now time.Duration, remote prefix.Host) (flow, bool) {
	f, ok := n.flows[remote]
	return f, ok && now-f.used < n.timeout
}

func (n *NAT) touch(now time.Duration, remote prefix.Host, port uint16) {
	if now >= n.sweepAt {
		keep := max(n.timeout, LongFlow)
		maps.DeleteFunc(n.flows, func(_ prefix.Host, f flow) bool { return now-f.used >= keep })
		n.sweepAt = now + ShortFlow
	}
	if len(n.flows) >= maxFlows {
		if _, known := n.flows[remote]; !known {
			return
		}
	}
	n.flows[remote] = flow{now, port}
}
