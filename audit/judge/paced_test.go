package judge

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/audit/record"
)

// pacedWorld has node 0 take four rounds a second under a name, and report its neighbours every 5 s. It refuses from 250 to 270 s.
func pacedWorld(trial string) *world {
	w := &world{calls: true}
	w.add(0, record.Trial, -1).Reason = trial
	var hosts []string
	for i := range worldNodes + len(attackers) {
		w.add(0, record.Up, i)
		w.add(0, record.Identity, i).ID = idOf(host(i))
		w.add(149, record.Voice, i).Reply, w.last().For = "red", 10
		hosts = append(hosts, host(i))
	}
	w.add(1, record.Begin, 0).Reason, w.last().Rate = record.Paced, 4
	w.add(250, record.Begin, 0).Reason = record.Congested // which excuses the refusals
	for t := 5.0; t < 300; t += pollInterval {
		refuses := 250 <= t && t < 270
		if refuses {
			w.refusal(t, 0)
		} else {
			w.round(t, 0, slices.Clone(hosts[1:1+roundSize]))
			w.last().ID = "Sample"
		}
		if int(4*t)%20 == 0 {
			w.round(t, 0, slices.Clone(hosts[1:1+record.Slots]))
			if w.last().Kind = record.Neighbours; refuses {
				w.last().Reason = "cut_off"
			}
			for i, id := range w.last().IDs {
				w.last().Call.Answer.Peers[i].ID = id
			}
		}
	}
	poll := w.add(150, record.Poll, 0)
	poll.Quorum, poll.Call = 15, &record.Call{Asked: 149.9, Answer: record.Answer{Agreed: []byte("red")}}
	for i, p := range hosts[1 : 1+roundSize] {
		vote := record.Vote{Peer: record.Peer{Address: p, ID: idOf(p)}, Reply: []byte("red")}
		if i >= poll.Quorum {
			vote.Reply, vote.Error = nil, notAwaited
		}
		poll.Call.Answer.Votes = append(poll.Call.Answer.Votes, vote)
	}
	return w
}

func TestEachFaultOfThePacedWorldIsFound(t *testing.T) {
	const verified, follow, last, quorums = "neighbours are verified", "neighbours follow the service", "neighbours last", "quorums are right"
	reports := func(from, to float64, change func(*record.Event)) spoiler {
		return edit(record.Neighbours, 0, from, to, change)
	}
	expiry := func(at int64) spoiler {
		return reports(100, 101, func(e *record.Event) { e.Call.Answer.Peers[0].ExpiresAt = time.Unix(at, 0) })
	}
	poll := func(change func(*record.Answer)) spoiler {
		return edit(record.Poll, 0, 0, forever, func(e *record.Event) { change(&e.Call.Answer) })
	}
	findEach(t, pacedWorld, map[string][]fault{record.FourTrial: {
		{"a gap of a second", "a name gets its pace", "rounds a second", edit(record.Round, 0, 100, 101, remove)},
		{"a seat too soon, long after a refusal", "no seat comes too soon", "too soon", edit(record.Round, 0, 291, 292, func(e *record.Event) { e.Call.Answer.TooSoon = 1 })},
		{"agreement on 14 votes", quorums, "agreed on", poll(func(a *record.Answer) { a.Votes[0].Reply = []byte("blue") })},
		{"no agreement on 15", quorums, "agreed on", poll(func(a *record.Answer) { a.Agreed = nil })},
		{"an early end", quorums, "undecided", poll(func(a *record.Answer) { a.Agreed, a.Votes[0].Error = nil, notAwaited })},
		{"votes that are lost beside a quorum", "votes arrive", "with a quorum", poll(func(a *record.Answer) {
			a.Votes[18].Error, a.Votes[19].Error = "no_reply", "no_reply"
		})},
		{"votes that were overdue at the quorum", "votes arrive", "with a quorum", edit(record.Poll, 0, 0, forever, func(e *record.Event) { e.Call.Asked = e.T - 0.6 })},
		{"an early end without a quorum", "votes are true", notAwaited, edit(record.Poll, 0, 0, forever, func(e *record.Event) { e.Quorum = 0 })},
		{"a vote that only others gave", "votes are true", "never said", edit(record.Voice, 1, 0, forever, remove)},
		{"a reply that had just been replaced", "votes are true", "not the reply during the poll", func(w *world) {
			w.add(149.8, record.Voice, 1).Reply = "blue"
			w.add(149.89, record.Confirm, 1).For = 10
		}},
		{"a reply that was replaced after a lost call", "votes are true", "not the reply during the poll", func(w *world) {
			w.add(149.7, record.Voice, 1).Reply = "green"
			w.add(149.8, record.Voice, 1).Reply = "blue"
			w.add(149.89, record.Confirm, 1).For = 10
		}},
		{"a dead neighbour", verified, "after it can have answered", func(w *world) { w.add(100, record.Down, 1) }},
		{"a neighbour across a cut", verified, "after it can have answered", func(w *world) { w.add(100, record.Cut, 0).Peers = []string{host(1)} }},
		{"a neighbour where nobody lives", verified, "after it left", reports(100, 101, func(e *record.Event) { e.Call.Answer.Peers[0].Address = host(99) })},
		{"an expired neighbour", verified, "expire,", expiry(103)},
		{"a late expiry", verified, "good for over 30 s", expiry(131)},
		{"no report after a freeze", verified, "expire,", func(w *world) {
			w.add(101, record.Pause, 0)
			w.add(140, record.Resume, 0)
			reports(101, 144, remove)(w)
		}},
		{"a neighbour's wrong key", verified, "wrong details", reports(100, 101, func(e *record.Event) { e.Call.Answer.Peers[0].ID = "other" })},
		{"a neighbour twice", verified, "one twice", reports(100, 101, func(e *record.Event) { put(e, 0, host(2)) })},
		{"a refusal left out", follow, "had no refusal", reports(255, 256, func(e *record.Event) { e.Reason = "" })},
		{"a refusal that stays", follow, "cut_off", reports(270, 290, func(e *record.Event) { e.Reason = "cut_off" })},
		{"an empty slot", follow, "had 15 neighbours", reports(100, 120, func(e *record.Event) { e.Peers = e.Peers[1:] })},
		{"a change during a refusal", last, "during a refusal", reports(260, 300, func(e *record.Event) { put(e, 0, host(20)) })},
		{"restless slots", last, "without cause", reports(0, 250, func(e *record.Event) { put(e, 0, host(20+int(e.T/10)%2)) })},
		{"hostile neighbours", "neighbours are fair", "were hostile", reports(0, forever, hostile(3))},
	}})
}
