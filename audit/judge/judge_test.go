package judge

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/audit/record"
)

func TestFaultlessRecordsHold(t *testing.T) {
	for _, calls := range []bool{false, true} {
		for _, v := range newWorld(calls).judge(t) {
			if !v.Held() {
				t.Errorf("calls %t: %v", calls, v)
			}
		}
	}
}

type spoiler func(*world)

func edit(kind string, node int, from, to float64, change func(*record.Event)) spoiler {
	return func(w *world) { w.change(kind, node, from, to, change) }
}

// oneRound changes one round of node 5, which has long been serving.
func oneRound(change func(*record.Event)) spoiler { return edit(record.Round, 5, 150, 150.2, change) }

func onePeer(change func(*record.Peer)) spoiler {
	return oneRound(func(e *record.Event) { change(&e.Call.Answer.Peers[0]) })
}

func streamed(change func(*record.Answer)) spoiler {
	return edit(record.Round, 5, 0, worldEnd, func(e *record.Event) {
		if e.Call.Stream {
			change(&e.Call.Answer)
		}
	})
}

func fill(distinct int) func(*record.Event) {
	return func(e *record.Event) {
		for i := range e.Peers {
			put(e, i, host(6+i%distinct))
		}
	}
}

func hostile(count int) func(*record.Event) {
	return func(e *record.Event) {
		for i := range count {
			put(e, i, host(worldNodes))
		}
	}
}

func serve(e *record.Event) { e.Kind, e.Peers, e.IDs = record.Round, []string{host(6)}, []string{""} }

type fault struct {
	name, check, text string
	spoil             spoiler
}

var traceFaults = []fault{
	{"a mild bias", "fair", "hostile", edit(record.Round, 5, 0, worldEnd, func(e *record.Event) { hostile(1 + int(e.T)%2)(e) })},
	{"a short life of bias", "fair", "hostile", edit(record.Round, 5, 0, 5, hostile(10))},
	{"bias after a restart", "refuses until fair", "restart, good disk", edit(record.Round, 1, restartAt, restartAt+4, hostile(10))},
	{"bias after a heal", "refuses until fair", "heal", edit(record.Round, 5, splitTo, splitTo+4, hostile(10))},
	{"a stale handshake", "verified", "after its challenge", edit(record.Handshake, 5, 105, 135, remove)},
	{"a slow answer", "verified", "after its challenge", edit(record.Handshake, 5, 100, 150, func(e *record.Event) { e.Sent -= 21 })},
	{"the last process's handshakes", "verified", "without a handshake", edit(record.Handshake, 1, restartAt, restartAt+5, remove)},
	{"a frozen peer", "no departed peer", "after it left", edit(record.Round, 5, pauseFrom+30, pauseFrom+31, func(e *record.Event) { put(e, 0, host(2)) })},
	{"a dead peer", "no departed peer", "after it left", func(w *world) { w.add(240, record.Down, 7) }},
	{"a withdrawn peer", "no departed peer", "after it left", func(w *world) { w.add(240, record.Withdraw, 7) }},
	{"a ghost", "no departed peer", "nobody lives", oneRound(func(e *record.Event) { put(e, 0, host(99)) })},
	{"a wrong ID", "identities", "wrong ID", oneRound(func(e *record.Event) { e.Peers[0], e.IDs[0] = host(7), "other" })},
	{"a lost key", "identities", "good disk", edit(record.Round, -1, restartAt, worldEnd, func(e *record.Event) {
		if i := slices.Index(e.Peers, host(1)); i >= 0 {
			e.IDs[i] = "new"
		}
	})},
	{"a short round", "rounds", "19 peers", oneRound(func(e *record.Event) { e.Peers = e.Peers[1:] })},
	{"itself", "rounds", "itself", oneRound(func(e *record.Event) { put(e, 0, e.Node) })},
	{"seven prefixes", "rounds", "from 7 prefixes", oneRound(fill(7))},
	{"a settled node's repeat", "rounds", "repeated", oneRound(fill(19))},
	{"a third use before a second", "rounds", "repeated", edit(record.Round, 5, 1, 2, func(e *record.Event) { fill(19)(e); put(e, 1, host(6)) })},
	{"an unknown reason", "refusal reasons", "busy", edit(record.Refusal, 5, 0, worldEnd, func(e *record.Event) { e.Reason = "busy" })},
	{"a refusal for nothing", "recovers and keeps serving", "refused", oneRound(func(e *record.Event) { e.Kind = record.Refusal })},
	{"a slow restart", "recovers and keeps serving", "60.1 s after a restart", edit(record.Round, 1, restartAt, restartAt+61, func(e *record.Event) { e.Kind = record.Refusal })},
	{"a second of silence", "80 samples a second", "samples a second", edit(record.Round, 5, 150, 151, remove)},
	{"serving in a split", "cut off", "into a split", edit(record.Refusal, 4, splitFrom+21, splitFrom+22, serve)},
	{"a first round early in a split", "cut off", "15.0 s into", edit(record.Refusal, newcomer, splitFrom, splitFrom+20, serve)},
	{"only attackers until a split is noticed", "fair", "hostile", edit(record.Refusal, 4, splitFrom, splitFrom+19, func(e *record.Event) {
		e.Kind, e.Peers, e.IDs = record.Round, make([]string, roundSize), make([]string, roundSize)
		hostile(roundSize)(e)
	})},
	{"a short life of bias in a split", "fair", "hostile", edit(record.Refusal, newcomer, splitFrom, splitTo, func(e *record.Event) {
		e.Kind, e.Peers, e.IDs = record.Round, make([]string, roundSize), make([]string, roundSize)
		hostile(roundSize)(e)
	})},
	{"a round that comes back every 2 s", "independent rounds", "8 apart", func(w *world) {
		dealt := map[string][]*record.Event{}
		w.change(record.Round, -1, 0, worldEnd, func(e *record.Event) {
			if past := dealt[e.Node]; len(past)%40 >= 8 {
				e.Peers, e.IDs = past[len(past)-8].Peers, past[len(past)-8].IDs
			}
			dealt[e.Node] = append(dealt[e.Node], e)
		})
	}},
	{"starvation", "everybody sampled", host(7), edit(record.Round, -1, 50, 171, func(e *record.Event) {
		if i := slices.Index(e.Peers, host(7)); i >= 0 {
			put(e, i, host(8))
		}
	})},
}

var callFaults = []fault{
	{"an old peer", "ages and expiry", "31.0 s old", onePeer(func(p *record.Peer) { p.AgeMs = 31000 })},
	{"a late expiry", "ages and expiry", "yet good", onePeer(func(p *record.Peer) { p.AgeMs = 10000 })},
	{"an expired peer", "ages and expiry", "expired", onePeer(func(p *record.Peer) { p.ExpiresAt = time.Unix(149, 0) })},
	{"an inherited age", "ages and expiry", "older than the process", edit(record.Round, 1, restartAt, restartAt+1, func(e *record.Event) { e.Call.Answer.Peers[0].AgeMs = 3000 + 1000*freezeMargin })},
	{"an understated age", "ages and expiry", "but left", func(w *world) { w.add(270, record.Down, 7) }},
	{"expired peers after a freeze", "ages and expiry", "expired", edit(record.Round, 2, pauseTo, pauseTo+0.5, func(e *record.Event) { e.Call.Answer.Peers[0].ExpiresAt = time.Unix(45, 0) })},
	{"a wrong service key", "reply fields", "wrong details", onePeer(func(p *record.Peer) { p.ServiceKey = "00" })},
	{"a wrong count", "reply fields", "distinct 19", oneRound(func(e *record.Event) { e.Call.Answer.Distinct = 19 })},
	{"an untyped refusal", "reply fields", "typed", edit(record.Refusal, 4, 0, worldEnd, func(e *record.Event) { e.Call.Answer.Details = nil })},
	{"a repeated number", "streams", "follows", edit(record.Refusal, 0, 0, worldEnd, func(e *record.Event) { e.Call.Answer.Number = 1 })},
	{"a backlog after a freeze", "streams", "was due", edit(record.Round, 2, pauseTo, pauseTo+0.2, func(e *record.Event) { e.Call.Stream, e.Call.Asked, e.Call.Answer.Number = true, 0, 160 })},
	{"a round with no time to dial", "look-ahead", "0.50 s before", streamed(func(a *record.Answer) { a.DueAt = a.DueAt.Add(-time.Second) })},
	{"a round that is too early", "look-ahead", "2.50 s before", streamed(func(a *record.Answer) { a.DueAt = a.DueAt.Add(time.Second) })},
	{"a peer that expires before it is due", "look-ahead", "expires", streamed(func(a *record.Answer) { a.Peers[0].ExpiresAt = a.DueAt.Add(-time.Second) })},
	{"a connection dropped before its round", "look-ahead", "keepUntil", streamed(func(a *record.Answer) { a.Peers[0].KeepUntil = time.Time{} })},
	{"a crash", "no crash or broken call", "panic", func(w *world) { w.add(150, record.Exit, 5).Reason = "panic" }},
	{"a call broken by a freeze", "no crash or broken call", "EOF", func(w *world) { w.add(pauseTo, record.Broken, 2).Reason = "EOF" }},
}

func TestEachFaultIsFound(t *testing.T) {
	for calls, faults := range map[bool][]fault{false: traceFaults, true: callFaults} {
		for _, f := range faults {
			t.Run(f.name, func(t *testing.T) {
				t.Parallel()
				w := newWorld(calls)
				f.spoil(w)
				wantFailure(t, w.judge(t)[f.check], f.text)
			})
		}
	}
}

func TestTheLargeSideOfASmallSplitIsNotExcused(t *testing.T) {
	w := newWorld(false)
	w.handshake(splitFrom+5, 0, host(1))
	wantFailure(t, w.judge(t)["recovers and keeps serving"], "refused")
}

func TestAShortRunIsNotJudged(t *testing.T) {
	w := newWorld(false)
	w.events = slices.DeleteFunc(w.events, func(e record.Event) bool { return e.T > 50 })
	verdicts := w.judge(t)
	for _, name := range []string{"fair", "80 samples a second", "everybody sampled", "cut off"} {
		if v := verdicts[name]; v.Held() || v.Failures > 0 {
			t.Error(v)
		}
	}
}

func TestImpossibleRecordsAreRefused(t *testing.T) {
	up := record.Event{T: 1, Kind: record.Up, Node: host(0)}
	for name, events := range map[string][]record.Event{
		"never up":     {{Kind: record.Round, Node: host(0)}},
		"up twice":     {up, up},
		"out of order": {up, {Kind: record.Down, Node: host(0)}},
		"a lone heal":  {up, {Kind: record.Heal}},
	} {
		if _, err := Run(events, attackers); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}
