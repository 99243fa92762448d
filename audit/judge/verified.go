package judge

import (
	"github.com/tessellate/peersample/audit/record"
)

// verified checks each sample against the handshakes of the process that returned it.
func (r *run) verified() *Verdict {
	v := newVerdict("verified")
	oldest := 0.0
	for _, n := range r.nodes {
		sent := map[string]float64{}
		started := 0.0
		for _, e := range n.events {
			switch e.Kind {
			case record.Up:
				started = e.T
				clear(sent)
			case record.Handshake:
				if e.Sent >= started && e.Sent <= e.T {
					sent[e.Peer] = max(sent[e.Peer], e.Sent)
				}
			case record.Round:
				for _, p := range e.Peers {
					v.Checked++
					at, ok := sent[p]
					if !ok {
						v.fail(n, e.T, "returned %s without a handshake", p)
						continue
					}
					oldest = max(oldest, e.T-at)
					if e.T-at > maxAge {
						v.fail(n, e.T, "returned %s %.1f s after its challenge", p, e.T-at)
					}
				}
			}
		}
	}
	v.notef("oldest challenge %.1f s", oldest)
	return v
}

// absence gives how long before t the last of spans ended: 0 inside one, forever before the first.
func absence(spans []span, t float64) float64 {
	gone := forever
	for _, s := range spans {
		if s.from <= t {
			gone = max(0, t-s.to)
		}
	}
	return gone
}

func (r *run) offered() map[string][]span {
	offered := map[string][]span{}
	for _, n := range r.nodes {
		for _, address := range n.addresses() {
			offered[address] = n.offered()
		}
	}
	return offered
}

// departed needs no record of handshakes: a peer that was killed, frozen or
// withdrawn 30 s ago cannot have been verified since.
func (r *run) departed() *Verdict {
	v := newVerdict("no departed peer")
	offered := r.offered()
	longest, stale := 0.0, 0
	r.each(record.Round, func(n *node, e *record.Event) {
		for _, p := range e.Peers {
			v.Checked++
			spans, honest := offered[p]
			if !honest {
				if !r.hostile(p) {
					v.fail(n, e.T, "returned %s, where nobody lives", p)
				}
				continue
			}
			gone := absence(spans, e.T)
			if gone > 0 {
				stale++
				longest = max(longest, gone)
			}
			if gone > maxAge {
				v.fail(n, e.T, "returned %s %.1f s after it left", p, gone)
			}
		}
	})
	v.notef("%d samples had left, the longest for %.1f s", stale, longest)
	return v
}

// identities checks that a returned ID is that of a process which held the
// address in the last 30 s, and that a restart keeps it unless the disk is empty.
func (r *run) identities() *Verdict {
	v := newVerdict("identities")
	r.each(record.Round, func(n *node, e *record.Event) {
		for i, p := range e.Peers {
			if peer := r.byAddress[p]; peer != nil {
				v.Checked++
				if !peer.answersTo(e.IDs[i], e.T) {
					v.fail(n, e.T, "returned %s with the wrong ID %s", p, e.IDs[i])
				}
			}
		}
	})
	kept, changed := 0, 0
	for _, n := range r.nodes {
		previous := ""
		for _, l := range n.lives {
			if previous != "" && l.id != "" {
				if l.id == previous {
					kept++
				} else {
					changed++
				}
				if l.disk != "" && (l.id == previous) == (l.disk == "empty") {
					v.fail(n, l.from, "its ID went from %s to %s on a restart with a %s disk", previous, l.id, l.disk)
				}
			}
			if l.id != "" || l.disk == "empty" {
				previous = l.id
			}
		}
	}
	v.notef("%d restarts kept the ID, %d changed it", kept, changed)
	return v
}

// answersTo takes a process's ID, where the record does not state it, from the
// first sample that can only be of that process.
func (n *node) answersTo(id string, t float64) bool {
	var only *life
	candidates, possible := 0, false
	for _, l := range n.lives {
		if l.from <= t && t <= l.to+maxAge {
			only, candidates = l, candidates+1
			possible = possible || l.id == "" || l.id == id
		}
	}
	if candidates == 1 && only.id == "" {
		only.id = id
	}
	return possible || candidates == 0 // departed reports a peer that was not there
}
