// Package judge checks a record of a run against the promises. README.md, one
// directory up, states each rule.
package judge

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"github.com/tessellate/peersample/audit/record"
)

// The promises' numbers. Times are in seconds.
const (
	maxShare     = 0.15
	fairWindow   = 300
	maxAge       = 30.0
	roundSize    = 20
	sampleRate   = 80
	minDistinct  = 8
	recoveryTime = 60.0
	maxUnseen    = 120.0
	// A daemon adds freezeMargin to every age that it states.
	freezeMargin = 2.25
	// The right floor is floorShare of the network, and a node also requires minReach of its usual size.
	floorShare = 4.0 / 5
	minReach   = floorShare
)

var forever = math.Inf(1)

type span struct{ from, to float64 }

func (s span) has(t float64) bool { return s.from <= t && t < s.to }

// without removes cut from each of spans.
func without(spans []span, cut span) []span {
	var rest []span
	for _, s := range spans {
		for _, part := range []span{{s.from, min(s.to, cut.from)}, {max(s.from, cut.to), s.to}} {
			if part.from < part.to {
				rest = append(rest, part)
			}
		}
	}
	return rest
}

// find gives the span that has t.
func find(spans []span, t float64) (span, bool) {
	for _, s := range spans {
		if s.has(t) {
			return s, true
		}
	}
	return span{}, false
}

// life is one process at an address.
type life struct {
	span
	disk, id, release string
}

// settings are in force from a start, a reload or a call, until the next.
type settings struct {
	at            float64
	floor, serial int
	seeds         []string
	how           string // empty for a start
}

type node struct {
	address string
	also    string // its IPv6 address, if it has both families
	prefix  netip.Prefix
	events  []*record.Event
	lives   []*life
	pauses  []span
	hidden  []span // set to not serving
	leased  bool   // an offer with an expiry has yet to be confirmed
	cuts    []span // the splits that hid a notable part of the network from it

	// Only in a trial, where cuts are the times at which it need not serve.
	overloads  []overload
	resets     []float64
	settings   []settings
	seconds    []second
	bars       []bar             // the times at which it must refuse
	severed    map[string][]span // the times at which no packet passed between it and an address
	conditions map[string][]span
	dropped    []float64 // the least share of its packets that its modem drops, in each congestion
}

func (n *node) addresses() []string {
	if n.also == "" {
		return []string{n.address}
	}
	return []string{n.address, n.also}
}

// running gives the times at which the node was up and not frozen.
func (n *node) running() []span {
	var spans []span
	for _, l := range n.lives {
		spans = append(spans, l.span)
	}
	for _, p := range n.pauses {
		spans = without(spans, p)
	}
	return spans
}

// offered gives the times at which the node could answer as a peer.
func (n *node) offered() []span {
	spans := n.running()
	for _, h := range n.hidden {
		spans = without(spans, h)
	}
	return spans
}

// undisturbed removes the node's splits from spans. Each span that is left
// begins with a start, a resume or a heal.
func (n *node) undisturbed(spans []span) []span {
	for _, c := range n.cuts {
		spans = without(spans, c)
	}
	return spans
}

// under reports whether any of the conditions held at any time in a span.
func (n *node) under(during span, conditions ...string) bool {
	return slices.ContainsFunc(conditions, func(c string) bool {
		return slices.ContainsFunc(n.conditions[c], func(s span) bool { return s.from <= during.to && during.from < s.to })
	})
}

// cause names what began a span at t.
func (n *node) cause(t float64) string {
	for i, l := range n.lives {
		switch {
		case l.from != t:
		case i == 0 && t <= 31:
			return "cold start"
		case i == 0:
			return "newcomer"
		case l.disk != "":
			return "restart, " + l.disk + " disk"
		default:
			return "restart"
		}
	}
	for _, p := range n.pauses {
		if p.to == t && p.to-p.from > maxAge {
			return "long pause"
		} else if p.to == t {
			return "short pause"
		}
	}
	if slices.ContainsFunc(n.resets, func(at float64) bool { return math.Abs(at-t) <= 1 }) {
		return "reset-reach"
	}
	if s := n.settingsAt(t + 1); s.how != "" && s.at >= t-1 {
		return s.how
	}
	return "heal"
}

func (n *node) add(e *record.Event) error {
	if len(n.events) > 0 && e.T < n.events[len(n.events)-1].T {
		return errors.New("out of time order")
	}
	n.events = append(n.events, e)
	up := len(n.lives) > 0 && n.lives[len(n.lives)-1].to == forever
	switch {
	case e.Kind == record.Up && up:
		return errors.New("the node is already up")
	case e.Kind == record.Up:
		n.lives = append(n.lives, &life{span: span{e.T, forever}, disk: e.Disk, release: e.Release})
		n.also = e.Also
	case len(n.lives) == 0:
		return errors.New("the node was never up")
	}
	last := n.lives[len(n.lives)-1]
	switch e.Kind {
	case record.Up, record.Settings:
		n.settings = append(n.settings, settings{e.T, e.MinPrefixes, e.Serial, e.Seeds, e.Reason})
	case record.Down:
		last.to = min(last.to, e.T)
		closeLast(n.pauses, e.T)
		n.unhide(e.T)
	case record.Identity:
		last.id = e.ID
	case record.Pause:
		n.pauses = append(n.pauses, span{e.T, forever})
	case record.Resume:
		closeLast(n.pauses, e.T)
	case record.Withdraw:
		n.unhide(e.T)
		n.hidden = append(n.hidden, span{e.T, e.T + cmp.Or(e.For, forever)})
	case record.Cut:
		for _, spans := range n.severed {
			closeLast(spans, e.T)
		}
		for _, p := range e.Peers {
			n.severed[p] = append(n.severed[p], span{e.T, forever})
		}
	case record.Begin:
		closeLast(n.conditions[e.Reason], e.T)
		n.conditions[e.Reason] = append(n.conditions[e.Reason], span{e.T, forever})
		if e.Reason == record.Congested {
			n.dropped = append(n.dropped, e.Share)
		}
	case record.End:
		closeLast(n.conditions[e.Reason], e.T)
	case record.Reset:
		n.resets = append(n.resets, e.T)
	case record.Overload:
		n.overloads = append(n.overloads, overload{span{e.T, forever}, e.Share, e.Reason, e.Oversized})
	case record.Relief:
		if len(n.overloads) == 0 {
			return errors.New("the node was never overloaded")
		}
		n.overloads[len(n.overloads)-1].to = e.T
	case record.Confirm: // a reply that has waited through a freeze counts from here
		if n.leased {
			n.unhide(e.T)
			n.hidden, n.leased = append(n.hidden, span{e.T + e.For, forever}), false
		}
	case record.Offer:
		n.leased = e.For > 0
		if n.unhide(e.T); e.For > 0 {
			n.hidden = append(n.hidden, span{e.T + e.For, forever})
		}
	}
	return nil
}

// unhide ends a setting of not serving, and cancels the lapse of a lease.
func (n *node) unhide(t float64) { n.hidden = without(n.hidden, span{t, forever}) }

func (n *node) settingsAt(t float64) settings {
	later := slices.IndexFunc(n.settings, func(s settings) bool { return s.at > t })
	if later < 0 {
		later = len(n.settings)
	}
	return n.settings[max(0, later-1)]
}

func closeLast(spans []span, t float64) {
	if len(spans) > 0 {
		spans[len(spans)-1].to = min(spans[len(spans)-1].to, t)
	}
}

type run struct {
	nodes     []*node
	byAddress map[string]*node
	attackers []netip.Prefix
	splits    []split
	end       float64
	prefixes  map[string]netip.Prefix // saves parsing an address for each sample
}

func newRun(events []record.Event, attackers []netip.Prefix) (*run, error) {
	r := &run{byAddress: map[string]*node{}, attackers: attackers, prefixes: map[string]netip.Prefix{}}
	var changes []*record.Event
	for i := range events {
		e := &events[i]
		r.end = max(r.end, e.T)
		if e.Kind == record.Split || e.Kind == record.Heal {
			changes = append(changes, e)
		}
		if e.Node == "" {
			continue
		}
		n := r.byAddress[e.Node]
		if n == nil {
			n = &node{address: e.Node, prefix: record.Prefix(e.Node), severed: map[string][]span{}, conditions: map[string][]span{}}
			r.byAddress[e.Node], r.nodes = n, append(r.nodes, n)
		}
		if err := n.add(e); err != nil {
			return nil, fmt.Errorf("%s of %s at %.3fs: %w", e.Kind, e.Node, e.T, err)
		}
	}
	for _, n := range r.nodes {
		for _, address := range n.addresses() {
			r.byAddress[address] = n
		}
		// Just past the end, so that the last event lies inside a life.
		last := n.lives[len(n.lives)-1]
		last.to = min(last.to, r.end+0.001)
	}
	slices.SortStableFunc(changes, func(a, b *record.Event) int { return cmp.Compare(a.T, b.T) })
	return r, r.findSplits(changes)
}

func (r *run) prefix(address string) netip.Prefix {
	p, ok := r.prefixes[address]
	if !ok {
		p = record.Prefix(address)
		r.prefixes[address] = p
	}
	return p
}

// hostile counts every address of an attacker's prefix, an honest neighbour's too.
func (r *run) hostile(address string) bool {
	return slices.ContainsFunc(r.attackers, r.prefix(address).Overlaps)
}

// each calls visit for every event of a kind, node by node and in time order.
func (r *run) each(kind string, visit func(*node, *record.Event)) {
	for _, n := range r.nodes {
		n.each(kind, func(e *record.Event) { visit(n, e) })
	}
}

func (n *node) each(kind string, visit func(*record.Event)) {
	for _, e := range n.events {
		if e.Kind == kind {
			visit(e)
		}
	}
}
