package sim

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/lab/network"
)

// runFlood lets the attackers send what is due at the station. The flood counts
// as having arrived during the step that is ending, so it goes from the agent's
// buffer straight into the node, and nine tenths of a run's packets are never
// stored. It is spread over the step at the rate of the step before, among the
// letters, so that neither always meets a rate limit first.
func (w *worker) runFlood() {
	st := w.station
	w.spreadFlood()
	st.agent.Step(w.now, st.edge.HonestGossip()-st.gossipBefore, (*floodOutbox)(w))
}

func (w *worker) spreadFlood() {
	st := w.station
	gathered := st.rest.since(w.now)
	w.floodGap = gathered / time.Duration(max(st.flooded, 1))
	w.floodAt, st.flooded = w.now-gathered+st.within(w.floodGap+1), 0
}

// floodOutbox takes what attackers send unasked.
type floodOutbox worker

func (o *floodOutbox) Send(from, to prefix.Host, packet []byte, delay time.Duration) {
	w, st := (*worker)(o), o.station
	if delay > 0 {
		w.post(w.now+delay, from, st.index, to.Port, true, packet)
		return
	}
	if len(w.arrived) > 0 && w.arrived[0].arrival() <= w.floodAt {
		w.acceptUntil(w.floodAt)
	}
	w.floodAt += w.floodGap
	st.flooded++
	switch {
	case w.queued:
		st.socket.addPacket(&envelope{from: from, node: st.index, port: to.Port, hostile: true}, packet)
	case st.nat == nil && st.edge.InHostile(packet):
		st.account.got(packet, true)
		st.node.Receive(st.boot+w.now, from, st.local, packet, w)
	default:
		w.deliver(from, to.Port, packet, true)
	}
}

// replyOutbox takes what attackers send in answer to the station's packet. They
// answer as the packet leaves, so a reply is delayed by the whole round trip.
type replyOutbox worker

func (o *replyOutbox) Send(from, to prefix.Host, packet []byte, delay time.Duration) {
	w, st := (*worker)(o), o.station
	trip, _ := w.plan.Network.Fate(w.now, network.Link{}, st.link, 0)
	w.post(w.now+2*trip+delay, from, st.index, to.Port, true, packet)
}
