package sim

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/check"
)

// The ledger counts the packets of honest nodes by kind, so that the cost of a start, a
// cut or a heal can be set beside its limit. It only measures, and judges nothing.

// column is a kind of packet.
type column int

const (
	sentPing column = iota
	sentChallenge
	sentPull
	sentPush
	// sentOther is nearly all replies.
	sentOther
	// These come from honest nodes.
	gotPing
	gotChallenge
	gotPull
	gotPush
	gotList
	gotOther
	// gotHostile is whatever attackers send: the flood, and their replies.
	gotHostile
	gotAll
	// gotGossip is the honest gossip, which the flood follows.
	gotGossip
	columns
)

const (
	// ledgerSpan is the time that one row of the ledger covers.
	ledgerSpan = 5 * time.Second
	// A join is a later one if it begins launchEnds after the last node of the launch.
	launchEnds = 25 * time.Second
	// A start that begins under nearCut before a cut is booked apart, since it may have to wait for the heal.
	nearCut = 30 * time.Second
	// One memory in memorySample is compared with the plan.
	memorySample = 8
)

type counts [columns]float64

func (c *counts) add(other *counts) {
	for i := range c {
		c[i] += other[i]
	}
}

// account holds the packets of one process. A nil account counts nothing.
type account struct {
	step, total counts
	cause       string
	began       time.Duration
	served      bool
}

func (a *account) sent(packet []byte) {
	if a != nil {
		a.step[sentColumn(wire.KindOf(packet))]++
	}
}

func (a *account) got(packet []byte, hostile bool) {
	if a == nil {
		return
	}
	c := gotHostile
	if !hostile {
		c = gotColumn(wire.KindOf(packet))
	}
	a.step[c]++
	a.step[gotAll]++
}

func sentColumn(kind wire.Kind) column {
	switch kind {
	case wire.Ping:
		return sentPing
	case wire.Challenge:
		return sentChallenge
	case wire.Pull:
		return sentPull
	case wire.Push:
		return sentPush
	default:
		return sentOther
	}
}

func gotColumn(kind wire.Kind) column {
	if kind == wire.Peers {
		return gotList
	}
	if sent := sentColumn(kind); sent != sentOther {
		return gotPing + sent
	}
	return gotOther
}

// ledger holds what one worker has booked.
type ledger struct {
	spans  []span
	starts []start
	// seeds holds the spans of each founder by itself.
	seeds map[seedSpan]*counts
}

// span adds up all nodes for one ledgerSpan.
type span struct {
	counts
	serving time.Duration
}

type seedSpan struct{ node, span int }

// start is what a process had cost when it first served.
type start struct {
	counts
	cause string
	took  time.Duration
	// known is the share of the live prefixes that it knew, or zero if that was not measured.
	known float64
}

// openAccount returns the account of a process that starts now, or nil if no ledger is kept.
func (w *worker) openAccount(at time.Duration, why check.Start) *account {
	if !w.keepsLedger {
		return nil
	}
	a := &account{began: at, cause: why.String()}
	launch := w.plan.Scenario.StartWithin.Duration
	if why != check.FirstStart || at <= launch {
		return a
	}
	a.cause = "later_join"
	if at <= launch+launchEnds {
		a.cause = "join_at_launch"
	}
	for _, window := range w.plan.Network.Windows {
		if window.From-nearCut < at && at < window.To {
			a.cause = "join_at_fault"
		}
	}
	return a
}

// book closes the station's step.
func (w *worker) book(serving bool) {
	st, l := w.station, &w.ledger
	a := st.account
	if a == nil {
		return
	}
	a.step[gotGossip] = float64(st.edge.HonestGossip()) - a.total[gotGossip]
	at := int(w.now / ledgerSpan)
	l.span(at).add(&a.step)
	if st.index < w.plan.Founders {
		l.seed(seedSpan{st.index, at}).add(&a.step)
	}
	a.total.add(&a.step)
	a.step = counts{}
	if !serving {
		return
	}
	l.span(at).serving += st.rest.ends - st.rest.began
	if !a.served {
		a.served = true
		l.starts = append(l.starts, start{a.total, a.cause, w.now - a.began, w.known(st, w.now)})
	}
}

func (l *ledger) span(at int) *span {
	for len(l.spans) <= at {
		l.spans = append(l.spans, span{})
	}
	return &l.spans[at]
}

func (l *ledger) seed(at seedSpan) *counts {
	if l.seeds == nil {
		l.seeds = map[seedSpan]*counts{}
	}
	if l.seeds[at] == nil {
		l.seeds[at] = new(counts)
	}
	return l.seeds[at]
}

// known returns the share of the live prefixes in which a station's snapshot names a running host.
// It is zero for the stations that are not in the sample.
func (s *simulation) known(st *station, now time.Duration) float64 {
	if st.index%memorySample != 0 {
		return 0
	}
	live := map[prefix.Key]bool{}
	for _, host := range st.node.Snapshot().Hosts {
		if owner, ok := s.plan.Lookup(host); ok && (owner.Fake() || s.plan.Nodes[owner.Index].Running(now)) {
			live[s.plan.Rules.Of(host)] = true
		}
	}
	return float64(len(live)) / float64(s.plan.LivePrefixes(now))
}
