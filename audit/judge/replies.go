package judge

import (
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/tessellate/peersample/audit/record"
)

const (
	// Ages are whole milliseconds, and the daemon reads two clocks.
	clockSlack = 0.05
	// A signal is recorded before it is sent, and takes a moment to act.
	signalSlack = 2.0
)

// ages checks each peer's stated age and expiry against the recorder's clock,
// and against when the peer and the returning process really ran.
func (r *run) ages() *Verdict {
	v := newVerdict("ages and expiry")
	offered := r.offered()
	oldest, caught := 0.0, 0
	for _, n := range r.nodes {
		started := 0.0
		lastReply := map[bool]float64{} // of calls, and of the stream
		for _, e := range n.events {
			if e.Kind == record.Up {
				started = e.T
			}
			if e.Kind != record.Round {
				continue
			}
			// A freeze can catch one reply between its drawing and its sending. The
			// expiry is there for that case, so it alone may arrive expired.
			drawnAfter := lastReply[e.Call.Stream]
			frozen := slices.ContainsFunc(n.pauses, func(p span) bool { return drawnAfter < p.to && p.to <= e.T })
			lastReply[e.Call.Stream] = e.T
			drawnAfter = max(drawnAfter-1, e.Call.Asked) // a stream's next message may have been queued
			for _, p := range e.Call.Answer.Peers {
				v.Checked++
				age := p.AgeMs / 1000
				expires := e.T + secondsTo(p.ExpiresAt, e)
				oldest = max(oldest, age)
				counted := max(age-freezeMargin, 0)
				spans, honest := offered[p.Address]
				switch {
				case age > maxAge:
					v.fail(n, e.T, "%s is %.1f s old", p.Address, age)
				case counted > e.T-started+clockSlack:
					v.fail(n, e.T, "%s is %.1f s old, older than the process", p.Address, age)
				case expires > e.T-age+maxAge+clockSlack:
					v.fail(n, e.T, "%s is %.1f s old, yet good for %.1f s more", p.Address, age, expires-e.T)
				case expires < e.T && (frozen || n.frozenFor(span{expires, e.T}) > 0 && e.T-expires < starvedCycle):
					caught++
				case expires < e.T:
					v.fail(n, e.T, "%s expired %.1f s before it arrived", p.Address, e.T-expires)
				case honest && e.T-absence(spans, e.T)+signalSlack < drawnAfter-counted:
					v.fail(n, e.T, "%s is said to be %.1f s old, but left %.1f s ago", p.Address, age, absence(spans, e.T))
				}
			}
		}
	}
	v.notef("oldest stated age %.1f s; %d expired samples were in flight over a freeze", oldest, caught)
	return v
}

// fields checks the rest of each reply against the documented API.
func (r *run) fields() *Verdict {
	v := newVerdict("reply fields")
	r.each(record.Round, func(n *node, e *record.Event) {
		v.Checked++
		a := e.Call.Answer
		distinct := map[netip.Prefix]bool{}
		for _, p := range a.Peers {
			distinct[r.prefix(p.Address)] = true
			address, key := record.Service(p.Address)
			if peer := r.byAddress[p.Address]; peer != nil {
				_, key = record.Service(peer.address) // one key for both families
			}
			if p.Prefix != r.prefix(p.Address).String() || p.ServiceAddress != address || p.ServiceKey != key {
				v.fail(n, e.T, "wrong details in %+v", p)
			}
		}
		if a.Distinct != len(distinct) || a.Partial || a.Reach <= 0 {
			v.fail(n, e.T, "says distinct %d, partial %t and reach %g of a round with %d prefixes", a.Distinct, a.Partial, a.Reach, len(distinct))
		}
	})
	r.each(record.Refusal, func(n *node, e *record.Event) {
		v.Checked++
		a := e.Call.Answer
		typed := a.Code == "unavailable" && len(a.Details) == 1 && a.Details[0].Type == "peersample.v1.Refusal"
		if e.Call.Stream {
			typed = a.Reason == "REFUSAL_REASON_"+strings.ToUpper(e.Reason)
		}
		if !typed {
			v.fail(n, e.T, "a refusal without its typed reason: %+v", a)
		}
	})
	return v
}

// streams checks the numbering, and that rounds due during a freeze are dropped, not sent late.
func (r *run) streams() *Verdict {
	v := newVerdict("streams")
	dropped := uint64(0)
	for _, n := range r.nodes {
		opened, previous := -1.0, uint64(0)
		for _, e := range n.events {
			if e.Call == nil || !e.Call.Stream || e.Kind == record.Broken || e.Kind == record.Poll {
				continue
			}
			if e.Call.Asked != opened {
				opened, previous = e.Call.Asked, 0
			}
			v.Checked++
			number := e.Call.Answer.Number
			due := opened + float64(number-1)*record.StreamInterval.Seconds()
			wasFrozen := slices.ContainsFunc(n.pauses, func(p span) bool {
				return p.from+signalSlack < due && due+e.Call.Ahead < p.to-signalSlack && opened < p.from
			})
			switch {
			case number <= previous:
				v.fail(n, e.T, "number %d follows %d", number, previous)
			case due > e.T+clockSlack, wasFrozen:
				v.fail(n, e.T, "number %d was due at %.1fs", number, due)
			default:
				dropped += number - previous - 1
			}
			previous = number
		}
	}
	v.notef("%d rounds dropped", dropped)
	return v
}

// secondsTo gives the time from a reply's arrival to a time in it.
func secondsTo(t time.Time, e *record.Event) float64 { return float64(t.UnixMicro())/1e6 - e.Call.Wall }

// lookAhead checks that a stream's rounds come as early as was asked, and that their peers last until they are due.
func (r *run) lookAhead() *Verdict {
	const lateness = 0.5
	v := newVerdict("look-ahead")
	latest := 0.0
	r.each(record.Round, func(n *node, e *record.Event) {
		if !e.Call.Stream {
			return
		}
		v.Checked++
		a := e.Call.Answer
		late := e.Call.Ahead - secondsTo(a.DueAt, e)
		stalled := n.overloaded(e.T) || slices.ContainsFunc(n.pauses, func(p span) bool { return p.from < e.T && e.T < p.to+signalSlack })
		if !stalled {
			latest = max(latest, late)
		}
		switch {
		case late < -clockSlack, late > lateness && !stalled:
			v.fail(n, e.T, "a round came %.2f s before it was due, not %.1f s", e.Call.Ahead-late, e.Call.Ahead)
		case slices.ContainsFunc(a.Peers, func(p record.Peer) bool { return p.ExpiresAt.Sub(a.DueAt).Seconds() < -clockSlack }):
			v.fail(n, e.T, "a peer expires before its round is due")
		case slices.ContainsFunc(a.Peers, func(p record.Peer) bool { return p.KeepUntil.Sub(a.DueAt).Seconds() < -clockSlack }):
			v.fail(n, e.T, "a peer's keepUntil is before its round is due")
		}
	})
	v.notef("%.2f s late at worst", latest)
	return v
}

// availability checks that a daemon exits only when told to, and cleanly on
// SIGTERM, and that no call or stream breaks while it is up, frozen or not.
func (r *run) availability() *Verdict {
	v := newVerdict("no crash or broken call")
	for _, n := range r.nodes {
		v.Checked += len(n.lives)
		n.each(record.Exit, func(e *record.Event) { v.fail(n, e.T, "%s", e.Reason) })
		n.each(record.Broken, func(e *record.Event) {
			if slices.ContainsFunc(n.lives, func(l *life) bool { return l.has(e.T) }) {
				v.fail(n, e.T, "%s", e.Reason)
			}
		})
	}
	return v
}
