package sim

import (
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/lab/plan"
)

// outgoing is a packet that the station has sent during its step.
type outgoing struct {
	to prefix.Host
	// end is where the packet ends in worker.sent.
	end   int
	owner plan.Owner
	owned bool
}

// Send implements core.Outbox. Packets leave together when the step ends, as the
// real driver's do. That keeps a reply from reaching the agent while it floods.
func (w *worker) Send(_, to prefix.Host, packet []byte) {
	w.station.edge.Out(w.now, to, packet)
	w.station.account.sent(packet)
	w.sent = append(w.sent, packet...)
	w.outgoing = append(w.outgoing, outgoing{})
	o := &w.outgoing[len(w.outgoing)-1]
	o.to, o.end = to, len(w.sent)
}

// dispatch sends the step's packets on their way.
func (w *worker) dispatch() {
	// Each look-up misses the cache. In a loop of their own the misses overlap.
	for i := range w.outgoing {
		o := &w.outgoing[i]
		if o.owner, o.owned = w.plan.Lookup(o.to); !o.owned {
			w.station.recorder.WarmUnowned(o.to)
		}
	}
	start := 0
	for i := range w.outgoing {
		o := &w.outgoing[i]
		w.route(o, w.sent[start:o.end])
		start = o.end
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
			w.post(w.now+delay, from, o.owner.Index, o.to.Port, false, packet)
		}
	}
}

// post sends a packet to a node of the plan.
func (w *worker) post(arrival time.Duration, from prefix.Host, node int, port uint16, hostile bool, packet []byte) {
	st, to := w.station, w.routes[node]
	var e envelope
	e.arrival, e.order = arrival, uint64(st.place)<<32|uint64(st.sent)
	e.from, e.node, e.port, e.hostile = from, node, port, hostile
	st.sent++
	w.outbox.post(w.nextReading(to), int(to.station), &e, packet)
}
