package sim

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/lab/plan"
)

// outgoing is a packet that the station has sent during its step.
type outgoing struct {
	to prefix.Host
	// The packet lies from start to end in worker.sent.
	start, end int
	owner      plan.Owner
	owned      bool
	// inbox is nil unless the owner is honest.
	inbox *inbox
}

// Send implements core.Outbox. Packets leave together when the step ends, as the
// real driver's do. That keeps a reply from reaching the agent while it floods.
func (w *worker) Send(_, to prefix.Host, packet []byte) {
	w.station.edge.Out(w.now, to, packet)
	w.station.account.sent(packet)
	w.sent = append(w.sent, packet...)
	w.outgoing = append(w.outgoing, outgoing{})
	o := &w.outgoing[len(w.outgoing)-1]
	o.to, o.start, o.end = to, len(w.sent)-len(packet), len(w.sent)
}

// dispatch sends the step's packets on their way.
func (w *worker) dispatch() {
	// Each of these reads misses the cache. In a loop of their own the misses overlap.
	for i := range w.outgoing {
		o := &w.outgoing[i]
		if o.owner, o.owned = w.plan.Lookup(o.to); !o.owned {
			w.station.recorder.WarmUnowned(o.to)
		} else if !o.owner.Fake() {
			o.inbox = w.inboxOf(o.owner.Index)
		}
	}
	for i := range w.outgoing {
		if inbox := w.outgoing[i].inbox; inbox != nil {
			inbox.warm()
		}
	}
	for i := range w.outgoing {
		o := &w.outgoing[i]
		w.route(o, w.sent[o.start:o.end])
	}
	w.outgoing, w.sent = w.outgoing[:0], w.sent[:0]
}

func (w *worker) route(o *outgoing, packet []byte) {
	st, from := w.station, w.station.addr
	if st.nat != nil {
		from = st.nat.Send(w.now, o.to)
	}
	switch {
	case !o.owned:
		st.recorder.Unowned(o.to, len(packet))
		st.agent.Stray(w.now, o.to, from, packet, (*replyOutbox)(w))
	case o.owner.Fake():
		st.agent.Respond(w.now, o.to, from, packet, (*replyOutbox)(w))
	default:
		st.agent.Overhear(w.now, o.to, from, packet, (*replyOutbox)(w))
		if delay, arrives := w.plan.Network.Fate(w.now, st.link, o.owner.Link, st.random.Uint64()); arrives {
			w.post(w.now+delay+st.agent.HoldsUp(w.now, packet), from, o.owner.Index, o.to.Port, false, packet)
		}
	}
}

// post sends a packet to a node of the plan.
func (w *worker) post(arrival time.Duration, from prefix.Host, node int, port uint16, hostile bool, packet []byte) {
	st := w.station
	var e envelope
	e.arrival, e.order = arrival, uint64(st.place)<<32|uint64(st.sent)
	e.from, e.node, e.port, e.hostile = from, node, port, hostile
	st.sent++
	w.inboxOf(node).post(&e, packet)
}

func (s *simulation) inboxOf(node int) *inbox { return &s.inboxes[s.routes[node]] }
