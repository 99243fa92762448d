package sim

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/core"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
	"github.com/tessellate/peersample/lab/network"
	"github.com/tessellate/peersample/lab/trace"
)

// worker steps one station at a time. It is that station's core.Outbox.
type worker struct {
	*simulation
	outbox outbox

	// The step in progress.
	tick    tick
	now     time.Duration
	station *station
	trace   *trace.Writer

	// Scratch space, which stays in the core's cache.
	letters []letter
	flood   letter
	flooded int
	pad     [wire.MaxPacket]byte
	peers   []*core.Peer
}

func (w *worker) run(t tick, b *batch) {
	w.tick, w.trace = t, b.trace
	for i := b.from; i < b.to; i++ {
		w.station = &w.stations[i]
		if w.now = t.cycle() + w.station.phase; w.now < w.plan.Duration {
			w.step()
		}
	}
}

// step brings a station from its last step up to now.
func (w *worker) step() {
	st := w.station
	for st.due <= w.now {
		w.serveOnTime(st.due)
		w.playEvent()
	}
	w.serveOnTime(w.now)
	arrived := w.takeArrived()
	if st.node == nil {
		return
	}
	w.flood, w.flooded = w.flood[:0], 0
	st.agent.Step(w.now, st.edge.HonestGossip()-st.gossipBefore, (*floodOutbox)(w))
	budget := st.cpu.budget(w.now)
	if budget == unlimited && st.socket.count == 0 {
		w.interleave(arrived, w.deliver)
	} else {
		w.interleave(arrived, st.socket.add)
		st.socket.drain(budget, w.deliver)
	}
	if budget == 0 {
		return
	}
	w.serveLate()
	st.node.Advance(st.boot+w.now, w)
	if st.saves.Due(w.now, st.client.served) {
		w.save()
	}
}

// takeArrived returns the station's letters that have arrived, in order, and
// sends the rest on to its next step.
func (w *worker) takeArrived() []letter {
	st := w.station
	w.letters = collect(w.letters[:0], w.sacks, st.place)
	arrived := w.letters[:0]
	for _, l := range w.letters {
		if l.arrival() <= w.now {
			arrived = append(arrived, l)
		} else {
			w.outbox.forward(w.tick+tick(ticksPerStep), st.place, l)
		}
	}
	slices.SortFunc(arrived, byArrival)
	return arrived
}

// interleave visits the letters and the flood in order of arrival. The flood is
// spread evenly over the step, so that neither always meets a rate limit first.
func (w *worker) interleave(arrived []letter, visit func(letter)) {
	if w.flooded > 0 {
		gap := core.Step / time.Duration(w.flooded)
		at := w.now - core.Step + w.station.within(gap+1)
		for rest := w.flood; len(rest) > 0; at += gap {
			for len(arrived) > 0 && arrived[0].arrival() <= at {
				visit(arrived[0])
				arrived = arrived[1:]
			}
			var l letter
			l, rest = rest.cut()
			visit(l)
		}
	}
	for _, l := range arrived {
		visit(l)
	}
}

// deliver hands a letter to the station's node, if it is for that node and
// passes its router.
func (w *worker) deliver(l letter) {
	st, from, to := w.station, l.from(), w.station.addr
	to.Port = l.port()
	if l.node() != st.index || st.nat != nil && !st.nat.Admit(w.now, from, to) {
		return
	}
	packet := l.packet(&w.pad)
	if h, ok := st.edge.In(w.now, from, packet, l.hostile()); ok {
		st.recorder.Handshake(w.now, h)
		if w.trace != nil {
			w.trace.Handshake(w.now, st.addr, h.Peer, h.Sent)
		}
	}
	st.node.Receive(st.boot+w.now, from, st.local, packet, w)
}

// Send implements core.Outbox.
func (w *worker) Send(_, to prefix.Host, packet []byte) {
	st, from := w.station, w.station.addr
	st.edge.Out(w.now, to, packet)
	if st.nat != nil {
		from = st.nat.Send(w.now, to)
	}
	owner, owned := w.plan.Lookup(to)
	switch {
	case !owned:
		st.recorder.Unowned(to, len(packet))
	case owner.Fake():
		st.agent.Respond(w.now, to, from, packet, (*replyOutbox)(w))
	default:
		if delay, arrives := w.plan.Network.Fate(w.now, st.link, owner.Link, st.random.Uint64()); arrives {
			w.post(&envelope{arrival: w.now + delay, from: from, node: owner.Index, port: to.Port}, packet)
		}
	}
}

func (w *worker) post(e *envelope, packet []byte) {
	st, to := w.station, w.routes[e.node]
	e.order = uint64(st.place)<<32 | uint64(st.sent)
	st.sent++
	w.outbox.post(w.tick.next(int(to.group)), int(to.station), e, packet)
}

// attackDelay is the trip one way between the station and any attacker.
func (w *worker) attackDelay() time.Duration {
	delay, _ := w.plan.Network.Fate(w.now, network.Link{}, w.station.link, 0)
	return delay
}

// replyOutbox takes what attackers send in answer to the station's packet. They
// answer as the packet leaves, so a reply is delayed by the whole round trip.
type replyOutbox worker

func (o *replyOutbox) Send(from, to prefix.Host, packet []byte, delay time.Duration) {
	w := (*worker)(o)
	arrival := w.now + 2*w.attackDelay() + delay
	w.post(&envelope{arrival: arrival, from: from, node: w.station.index, port: to.Port, hostile: true}, packet)
}

// floodOutbox takes what attackers send unasked. It counts as having arrived
// during the step that is ending, so the bulk of a run's packets never leave the
// cache of the worker that made them.
type floodOutbox worker

func (o *floodOutbox) Send(from, to prefix.Host, packet []byte, delay time.Duration) {
	w := (*worker)(o)
	e := envelope{arrival: w.now + delay, from: from, node: w.station.index, port: to.Port, hostile: true}
	if delay > 0 {
		w.post(&e, packet)
		return
	}
	w.flood = appendLetter(w.flood, &e, packet)
	w.flooded++
}
