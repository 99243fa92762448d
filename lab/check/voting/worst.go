package voting

import (
	"fmt"

	"github.com/tessellate/peersample/lab/check/measure"
)

// leastAsked is how many queries a node's share must rest on, so that one lost vote is a fifth of a point.
const leastAsked = 500

// Arrivals counts the votes that one node was to get or to give, and those that came in time.
type Arrivals struct {
	Node           int
	Asked, Counted uint64
}

func (a Arrivals) share() float64 { return measure.Ratio(a.Counted, a.Asked) }

// worse returns the one with the lower share. The receiver is zero or has leastAsked.
func (a Arrivals) worse(b Arrivals) Arrivals {
	if b.Asked >= leastAsked && (a.Asked == 0 || b.share() < a.share() || b.share() == a.share() && b.Node < a.Node) {
		return b
	}
	return a
}

// Worst finds the node with the lowest share. Only that one leaves its host, whose summary must stay small.
type Worst struct {
	Found Arrivals
	nodes map[int]Arrivals
}

// Vote notes one vote that a node was to get or to give.
func (w *Worst) Vote(node int, counted bool) {
	if w.nodes == nil {
		w.nodes = map[int]Arrivals{}
	}
	a := w.nodes[node]
	a.Node = node
	if a.Asked++; counted {
		a.Counted++
	}
	w.nodes[node] = a
}

func (w *Worst) find() Arrivals {
	worst := w.Found
	for _, a := range w.nodes {
		worst = worst.worse(a)
	}
	return worst
}

func (w *Worst) add(other *Worst) { w.Found = w.Found.worse(other.find()) }

// NodeShare is the share of one node's votes that came in time.
type NodeShare struct {
	Node   string  `json:"node"`
	InTime float64 `json:"votes_in_time"`
	Of     uint64  `json:"of"`
}

// named returns nil if no node was asked often enough.
func (w *Worst) named(name func(node int) string) *NodeShare {
	a := w.find()
	if a.Asked == 0 {
		return nil
	}
	return &NodeShare{Node: name(a.Node), InTime: a.share(), Of: a.Asked}
}

func (s *NodeShare) String() string {
	if s == nil {
		return "too few to tell"
	}
	return fmt.Sprintf("%.2f%% of %d (%s)", 100*s.InTime, s.Of, s.Node)
}
