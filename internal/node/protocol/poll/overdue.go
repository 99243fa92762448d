package poll

import "time"

// Trials can't time a link that reorders packets before its queue, and a stated rate may be too high. Either way
// the queue stays full, and nearly all pings are overdue. So are those of a very far node, so this only advises the operator.

const (
	// A volley is prompt if promptAnswers come within overdueTime.
	promptAnswers = Witnesses / 4
	// The operator is told while overdue volleys outweigh prompt ones by overdueSpell.
	overdueSpell = 10 * time.Second
)

// overdueWatch follows one volley at a time.
type overdueWatch struct {
	open *volley
	// lead is how much longer volleys have been overdue than prompt, up to twice overdueSpell, as of judged.
	lead, judged time.Duration
}

func (w *overdueWatch) begin(v *volley) {
	if w.open == nil {
		w.open = v
	}
}

// advance judges the open volley if it can. All that came before a time must have been read.
func (w *overdueWatch) advance(read time.Duration) {
	if w.open == nil || w.open.answers < promptAnswers && read-w.open.sent <= overdueTime {
		return
	}
	span := min(read-w.judged, calmPause)
	if w.open.answers >= promptAnswers {
		span = -span
	}
	w.open, w.lead, w.judged = nil, min(max(w.lead+span, 0), 2*overdueSpell), read
}

// Overdue reports whether the node's pings have lastingly been late or lost, in spite of what it holds back.
func (c *Core) Overdue(now time.Duration) bool {
	w := &c.uplink.overdue
	return w.lead >= overdueSpell && now-w.judged < overdueSpell
}
