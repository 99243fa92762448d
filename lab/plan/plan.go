// Package plan turns a scenario into addresses and a timetable: who lives
// where, on which host, and what happens to them when. A plan is a pure function
// of the scenario and the host count, so hosts agree on it without talking.
package plan

import (
	"math"
	"time"

	"github.com/tessellate/peersample/internal/node/policy/asmap"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/lab/network"
	"github.com/tessellate/peersample/lab/scenario"
)

// Never is the time of something that does not happen during the run.
const Never = time.Duration(math.MaxInt64)

// Plan is a whole run. It never changes, so it is safe for concurrent use.
type Plan struct {
	Scenario *scenario.Scenario
	Duration time.Duration
	// Hosts is the number of hosts that Node.Host and Fake.Host refer to.
	Hosts int
	// Nodes has one entry for each honest address ever used. The first Founders
	// are the seeds; the first Scenario.Nodes are those of the start.
	Nodes    []Node
	Founders int
	// Fakes are the attackers' identities, grouped by prefix. They are up from
	// time 0 and never leave.
	Fakes []Fake
	// Spares are the identities that traders move to, each in a prefix of its own. They add nothing to any count.
	Spares []Fake
	// HostilePrefixes are the prefixes that hold Fakes.
	HostilePrefixes []HostilePrefix
	// Rules group the addresses as every node does.
	Rules prefix.Rules
	// ASMap is the map that they go by, or nil.
	ASMap *asmap.Map
	// Size is the live prefixes that are planned for the start, and Floors the
	// min-prefixes of every node.
	Size   int
	Floors Counts
	// Network decides the fate of packets between the Links of Nodes and Fakes.
	Network network.Model
	// Directory finds the owner of an address.
	Directory Directory

	owned      sieve
	hostile    map[prefix.Key]int32 // index in HostilePrefixes
	fakeTally  Tally
	startTally Tally   // the fakes, and the first reachable nodes
	asCap      float64 // the most prefixes that an AS counts for
	live       Counts
}

// Node is an honest node at one address.
type Node struct {
	Addr prefix.Host
	// Start and Leave bound its life; Leave is Never if it stays to the end.
	Start, Leave time.Duration
	// Events is its whole timetable, in time order. The first is Up, or Arrive
	// if it came by a move. If it leaves, the last is Down or Move, or a Down
	// came earlier and no Up followed.
	Events []Event
	// Seeds are its first contacts, honest and hostile.
	Seeds []prefix.Host
	Link  network.Link
	// NAT is what it sits behind. Only an Open node is told its own address.
	NAT network.NATKind
	// TakenPorts is for its network.NAT.
	TakenPorts []uint16
	// RoundsPerSecond is how often its client asks for scenario.RoundSize peers.
	RoundsPerSecond int
	// NeverReads gives it a second client, which opens a stream and never reads.
	NeverReads bool
	// NoClient leaves it without an application, so that it cannot vote.
	NoClient bool
	// Host is where it runs.
	Host int
	// Lineage is shared with the nodes that it replaces and that replace it.
	// At most one node of a lineage is alive at a time.
	Lineage int
}

// EventKind says what happens to a node.
type EventKind uint8

// The kinds of event. Between Down and Up, and between Pause and Resume or
// Down, a node has no other events.
const (
	// Up starts the process, with Event.Disk. The first Up has an empty disk.
	Up EventKind = iota + 1
	// Down kills the process, without warning.
	Down
	// Pause freezes the process, and Resume wakes it.
	Pause
	Resume
	// ClockStep adds Event.Step to the node's wall clock.
	ClockStep
	// Throttle leaves the process the share Event.CPU of the time, until the next
	// Throttle or Down. A share of 1 lifts the limit.
	Throttle
	// Move ends this Node: its running process carries on as Nodes[Event.Other].
	Move
	// Arrive begins a Node with the running process of Nodes[Event.Other].
	Arrive
)

func (k EventKind) String() string {
	return [...]string{"none", "up", "down", "pause", "resume", "clock-step", "throttle", "move", "arrive"}[k]
}

// Event is one entry of a node's timetable.
type Event struct {
	At   time.Duration
	Kind EventKind
	// Outside marks an event that the operator causes on a real host.
	Outside bool
	Disk    scenario.Disk
	Step    time.Duration
	CPU     float64
	Other   int
}

// Fake is one identity of the attackers. Its link is the zero network.Link.
type Fake struct {
	Addr prefix.Host
	// Prefix is its index in HostilePrefixes.
	Prefix int32
	// Host is where it runs. Identities are dealt to the hosts in turn.
	Host int32
}

// HostilePrefix is a prefix that holds Fakes[First : First+Count].
type HostilePrefix struct {
	Key          prefix.Key
	First, Count int
}

// PrefixOf returns the prefix of an address on a public network without an AS map.
func PrefixOf(h prefix.Host) prefix.Key {
	return publicRules.Of(h)
}

var publicRules prefix.Rules

// Lookup returns the owner of an address, whether or not it is alive. It does not allocate.
func (p *Plan) Lookup(h prefix.Host) (Owner, bool) {
	if !p.owned.mayHave(h) {
		return Owner{}, false
	}
	return p.Directory.Lookup(h)
}

// IsFake reports whether an address is one of the attackers' identities.
func (p *Plan) IsFake(h prefix.Host) bool {
	owner, ok := p.Lookup(h)
	return ok && owner.Fake()
}

// InHostilePrefix reports whether an address shares a prefix with an attacker.
func (p *Plan) InHostilePrefix(h prefix.Host) bool {
	_, ok := p.hostile[PrefixOf(h)]
	return ok
}

// Hostile reports whether a sample of this address counts for the attackers:
// it is one of their identities, or lies in their prefix and is no honest node.
func (p *Plan) Hostile(h prefix.Host) bool {
	if owner, ok := p.Lookup(h); ok {
		return owner.Fake()
	}
	return p.InHostilePrefix(h)
}

// LivePrefixes returns how many prefixes hold an attacker, or a reachable honest
// node that is running, at a time. Splits do not change it.
func (p *Plan) LivePrefixes(at time.Duration) int { return p.live.At(at) }

// HasSeed reports whether a node can reach one of its honest seeds at a time.
// A newcomer that cannot has no way in, and is right to refuse.
func (p *Plan) HasSeed(node int, at time.Duration) bool {
	n := &p.Nodes[node]
	for _, addr := range n.Seeds {
		if owner, ok := p.Lookup(addr); ok && !owner.Fake() {
			if seed := &p.Nodes[owner.Index]; seed.Running(at) && p.Network.Connected(at, n.Link, seed.Link) {
				return true
			}
		}
	}
	return false
}

// Alive reports whether the node has started and not yet left for good.
func (n *Node) Alive(at time.Duration) bool { return n.Start <= at && at < n.Leave }

// Running reports whether the node's process is up and not paused at a time.
func (n *Node) Running(at time.Duration) bool {
	running := false
	for i := 0; i < len(n.Events) && n.Events[i].At <= at; i++ {
		running = n.Events[i].Kind.leavesRunning()
	}
	return running
}

func (k EventKind) leavesRunning() bool { return k != Down && k != Pause && k != Move }
