package judge

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/tessellate/peersample/audit/record"
)

const (
	trialEnd = 315.0
	absent   = "absent"
	lowFloor = 12
)

// script is what the nodes of a faultless trial do.
type script struct {
	end     float64
	nodes   int
	says    func(node int, t float64) string // a refusal's reason, absent, or "" for a round
	hidden  func(node int, t float64) bool
	reach   func(node int, t float64) float64
	floor   func(node int, t float64) int
	starved func(node int, t float64) bool
}

func (w *world) up(t float64, node int, disk string, seed int) *record.Event {
	e := w.add(t, record.Up, node)
	e.Disk, e.Seeds, e.MinPrefixes = disk, []string{host(seed)}, lowFloor
	return e
}

func (w *world) last() *record.Event { return &w.events[len(w.events)-1] }

func (w *world) play(s script) {
	for i := range s.nodes {
		next := i
		round := func(t float64) {
			var peers []string
			for len(peers) < roundSize {
				if next = (next + 1) % s.nodes; next != i && s.says(next, t) != absent && !s.hidden(next, t) {
					peers = append(peers, host(next))
				}
			}
			w.round(t, i, peers)
			w.last().Call.Answer.Reach = s.reach(i, t)
		}
		refusal := func(t float64, reason string) {
			e := w.add(t, record.Refusal, i)
			e.Reason = reason
			e.Call = &record.Call{Asked: t, Answer: record.Answer{Code: "unavailable", Details: []struct{ Type string }{{"peersample.v1.Refusal"}}}}
		}
		probe := func(request string) { w.last().Kind, w.last().Call.Request = record.Probe, json.RawMessage(request) }
		for tick := range int(s.end * 4) {
			t := float64(tick)/4 + 0.1
			says := s.says(i, t)
			switch {
			case says == absent, s.starved(i, t) && tick%4 != 0:
				continue
			case says == "":
				round(t)
			default:
				refusal(t, says)
			}
			if tick%20 != 8 {
				continue
			}
			if says == "" || says == "cut_off" {
				round(t + 0.01)
				w.last().Call.Answer.Partial = says != ""
			} else {
				refusal(t+0.01, says)
			}
			probe(`{"count":20,"allowPartial":true}`)
			if says == "" {
				round(t + 0.02)
			} else {
				refusal(t+0.02, says)
			}
			probe(`{"count":20,"minDistinct":20}`)
			if i == 2 && tick == 8 {
				w.streamed(t+0.03, i, w.last().Peers)
			}
			status := record.Answer{Serving: says == "", Floor: s.floor(i, t), Counters: map[string]json.Number{
				"dropped_malformed": "0", "dropped_other_network": "0", "dropped_inadmissible": "0",
			}}
			w.add(t+0.04, record.Status, i).Call = &record.Call{Asked: t + 0.04, Answer: status}
			ready := w.add(t+0.05, record.Health, i)
			ready.Reason, ready.Call = "/readyz", &record.Call{Asked: t + 0.05, Status: http.StatusOK}
			if says != "" {
				ready.Call.Status = http.StatusServiceUnavailable
			}
		}
		if i == 1 {
			refusal(0.05, "too_few_peers")
			w.last().Call = &record.Call{Stream: true, Answer: record.Answer{Reason: "REFUSAL_REASON_TOO_FEW_PEERS", Number: 1}}
		}
	}
}

func never(int, float64) bool { return false }

// In the shrinking world 17 nodes of 40 die, and most of the rest get reset-reach.
const (
	lossAt, resetAt = 110.0, 190.0
	strictFloor     = 30
	// The strict node keeps that floor. The latecomer, which starts after the loss, has it lowered.
	strictNode, restarted, latecomer = 1, 2, 40
)

func shrinkingWorld() *world {
	const founders, left, arrival = 40, 23, lossAt + 10
	w := &world{calls: true}
	for i := range founders {
		if e := w.up(0, i, "empty", (i+1)%left); i == strictNode {
			e.MinPrefixes = strictFloor
		}
		if i < left {
			w.add(resetAt, record.Reset, i)
		} else {
			w.add(lossAt, record.Down, i)
		}
	}
	w.up(arrival, latecomer, "empty", 0).MinPrefixes = strictFloor
	lowered := w.add(resetAt, record.Settings, latecomer)
	lowered.MinPrefixes, lowered.Reason = lowFloor, "SIGHUP"
	w.add(150, record.Down, restarted)
	w.up(155, restarted, "good", 0)
	floor := func(i int, t float64) int {
		if i == strictNode || i == latecomer && t < resetAt {
			return strictFloor
		}
		return lowFloor
	}
	w.play(script{end: trialEnd, nodes: founders + 1, hidden: never, starved: never, floor: floor,
		says: func(i int, t float64) string {
			switch {
			case i == latecomer && t < arrival, i >= left && i < founders && t >= lossAt, i == restarted && t >= 150 && t < 155:
				return absent
			case t >= lossAt+5 && (t < resetAt || i == strictNode):
				return "cut_off"
			}
			return ""
		},
		reach: func(i int, t float64) float64 {
			if t >= lossAt && (t < resetAt || i == strictNode) {
				return 0.57
			}
			return 1
		},
	})
	return w
}

// In the troubled world the only seed is away from 10 s to 100 s.
const (
	withdrawn, starved = 5, 7 // from 40 s for 60 s; from 100 s to 200 s
	stranded, orphan   = 30, 31
	orphansSeed        = 4
	leased, amnesiac   = 11, 12 // from 20 s, with a lapse from 45 s to 100 s; loses its memory at 75 s
)

func troubledWorld() *world {
	w := &world{calls: true}
	for i := range stranded {
		w.up(0, i, "empty", max(0, 1-i))
	}
	w.add(10, record.Down, 0)
	w.up(100, 0, "good", 1)
	w.up(20, stranded, "empty", 0)
	w.up(30, orphan, "empty", orphansSeed)
	w.add(30.5, record.Listed, orphansSeed).Peer = host(orphan)
	w.add(30.5, record.Down, orphansSeed)
	w.add(40, record.Withdraw, withdrawn).For = 60
	for _, t := range []float64{20, 27, 35} {
		w.add(t, record.Offer, leased).For = 10
	}
	w.add(100, record.Offer, leased)
	w.add(70, record.Down, amnesiac)
	w.up(75, amnesiac, "damaged", 0)
	w.add(200, record.Hog, 3).MiB = 50
	w.add(100, record.Overload, starved).Share = 0.1
	w.add(200, record.Relief, starved)
	w.play(script{end: 230, nodes: orphan + 1,
		hidden:  func(i int, t float64) bool { return (i == withdrawn && t >= 40 || i == leased && t >= 45) && t < 100 },
		floor:   func(int, float64) int { return lowFloor },
		starved: func(i int, t float64) bool { return i == starved && t >= 100 && t < 200 },
		reach:   func(int, float64) float64 { return 1 },
		says: func(i int, t float64) string {
			switch {
			case i == 0 && t >= 10 && t < 100, i == stranded && t < 20, i == orphan && t < 30, i == orphansSeed && t >= 30.5,
				i == amnesiac && t >= 70 && t < 75:
				return absent
			case i == stranded && t < 105:
				return "catching_up"
			}
			return ""
		},
	})
	return w
}

func newTrialWorld(name string) *world {
	build := troubledWorld
	if name == record.ShrinkTrial {
		build = shrinkingWorld
	}
	w := build()
	w.add(0, record.Trial, -1).Reason = name
	return w
}

func refuse(reason string) func(*record.Event) {
	return func(e *record.Event) { e.Kind, e.Reason, e.Peers, e.IDs = record.Refusal, reason, nil, nil }
}

// replace returns node 8 in the place of another, in all but one of so many rounds.
func replace(node int, from, to float64, keepOneIn int) spoiler {
	count := 0
	return edit(record.Round, -1, from, to, func(e *record.Event) {
		if i := slices.Index(e.Peers, host(node)); i >= 0 {
			if count++; count%keepOneIn != 0 {
				put(e, i, host(8))
			}
		}
	})
}

// probes changes a node's probes with an option in 5 s.
func probes(option string, node int, from float64, change func(*record.Event)) spoiler {
	return edit(record.Probe, node, from, from+5, func(e *record.Event) {
		var asked map[string]any
		if json.Unmarshal(e.Call.Request, &asked) == nil && asked[option] != nil {
			change(e)
		}
	})
}

func refuseProbe(reason string) func(*record.Event) {
	return func(e *record.Event) { e.Reason, e.Peers, e.IDs = reason, nil, nil }
}

func serveProbe(e *record.Event) {
	e.Reason, e.Peers, e.IDs = "", make([]string, roundSize), make([]string, roundSize)
	for i := range e.Peers {
		put(e, i, host(1+i))
	}
}

var trialFaults = map[string][]fault{
	record.OverloadTrial: {
		{"a refusal under overload", "serves under overload", "refused", edit(record.Round, starved, 150, 151, refuse("cut_off"))},
		{"half of a quiet node's share", "overloaded nodes look alive", "as often", replace(starved, 100, 200, 2)},
		{"a starved node that answers too seldom", "80 samples a second", "samples a second", edit(record.Round, starved, 150, 158, remove)},
		{"junk of the wrong size", "the junk is valid", "malformed", edit(record.Status, starved, 150, 155, func(e *record.Event) { e.Call.Answer.Counters["dropped_malformed"] = "9" })},
		{"a client that exhausts memory", "bounded API clients", "300 MiB", edit(record.Hog, 3, 0, trialEnd, func(e *record.Event) { e.MiB = 300 })},
		{"a node that stays slow", "80 samples a second", "samples a second", edit(record.Round, starved, 210, 211, remove)},
	},
	record.ShrinkTrial: {
		{"serving after a loss", "refuses below required", "usual size of 39", edit(record.Refusal, 5, 131, 132, serve)},
		{"a restart that forgets the loss", "refuses below required", "usual size of 39", edit(record.Refusal, restarted, 155, 156, serve)},
		{"the wrong reason for a loss", "refuses below required", "not cut_off", edit(record.Refusal, 5, 180, 181, refuse("catching_up"))},
		{"a first round under the floor", "refuses below required", "floor of 30", edit(record.Refusal, latecomer, 121, 122, serve)},
		{"a reset that lowers the floor", "refuses below required", "floor of 30", edit(record.Refusal, strictNode, 200, 201, serve)},
		{"a reset that does nothing", "recovers and keeps serving", "after a reset-reach", edit(record.Round, 5, resetAt, trialEnd, refuse("cut_off"))},
		{"a lower floor that does nothing", "recovers and keeps serving", "after a SIGHUP", edit(record.Round, latecomer, resetAt, trialEnd, refuse("cut_off"))},
		{"a reload that is ignored", "floors are applied", "after SIGHUP", edit(record.Status, latecomer, 200, 205, func(e *record.Event) { e.Call.Answer.Floor = strictFloor })},
		{"ready while cut off", "readyz, healthz and status", "gave 200", edit(record.Health, 5, 180, 185, func(e *record.Event) { e.Call.Status = http.StatusOK })},
		{"unhealthy while cut off", "readyz, healthz and status", "/healthz gave 503", edit(record.Health, 5, 180, 185, func(e *record.Event) { e.Reason = "/healthz" })},
		{"a status that says serving", "readyz, healthz and status", "serving true", edit(record.Status, 5, 180, 185, func(e *record.Event) { e.Call.Answer.Serving = true })},
		{"a full reach after a loss", "stated reach", "where it was 0.59", probes("allowPartial", 5, 180, func(e *record.Event) { e.Call.Answer.Reach = 1 })},
		{"the old reach after a reset", "stated reach", "where it was 1.00", edit(record.Round, 5, 260, 261, func(e *record.Event) { e.Call.Answer.Reach = 0.57 })},
		{"a low reach in the first rounds", "stated reach", "where it was 1.00", edit(record.Round, 5, 0, 1, func(e *record.Event) { e.Call.Answer.Reach = 0.57 })},
		{"an unmarked partial round", "allowPartial", "marked partial", probes("allowPartial", 5, 180, func(e *record.Event) { e.Call.Answer.Partial = false })},
		{"allowPartial ignored", "allowPartial", "marked partial", probes("allowPartial", 5, 180, refuseProbe("cut_off"))},
		{"a whole round marked partial", "allowPartial", "partial true", probes("allowPartial", 5, 200, func(e *record.Event) { e.Call.Answer.Partial = true })},
		{"a partial round of seven prefixes", "allowPartial", "in 7 prefixes", probes("allowPartial", 5, 180, fill(7))},
		{"a dead peer in a partial round", "allowPartial", "left over", probes("allowPartial", 5, 180, func(e *record.Event) { put(e, 0, host(35)) })},
		{"minDistinct ignored", "minDistinct", "19 prefixes", probes("minDistinct", 5, 200, fill(19))},
		{"minDistinct refused for nothing", "minDistinct", "though plain rounds", probes("minDistinct", 5, 200, refuseProbe("too_few_peers"))},
		{"the wrong reason for minDistinct", "minDistinct", "not too_few_peers", probes("minDistinct", 5, 200, refuseProbe("cut_off"))},
		{"minDistinct lifts a refusal", "minDistinct", "plain calls gave cut_off", probes("minDistinct", 0, 180, serveProbe)},
	},
	record.SeedsTrial: {
		{"giving up on a seed", "recovers and keeps serving", "refused", edit(record.Round, stranded, 100, trialEnd, refuse("catching_up"))},
		{"ignoring callers", "recovers and keeps serving", "damaged disk", edit(record.Round, amnesiac, 75, 136, refuse("catching_up"))},
		{"a lease that never lapses", "set-serving and the lease", "not serving", edit(record.Round, 9, 80, 81, func(e *record.Event) { put(e, 0, host(leased)) })},
		{"a lease that cannot be taken again", "set-serving and the lease", "not returned", replace(leased, 100, trialEnd, 1<<30)},
		{"allowPartial while catching up", "allowPartial", "catching_up", probes("allowPartial", stranded, 50, serveProbe)},
		{"waiting for a dead seed", "one list is enough", "only seed died", edit(record.Round, orphan, 30, 91, refuse("catching_up"))},
		{"an expiry that never comes", "set-serving and the lease", "not returned", replace(withdrawn, 100, trialEnd, 1<<30)},
		{"an early expiry", "set-serving and the lease", "not serving", edit(record.Round, 9, 80, 81, func(e *record.Event) { put(e, 0, host(withdrawn)) })},
		{"an expiry that outlives its setting", "set-serving and the lease", "not serving", func(w *world) { w.add(50, record.Withdraw, withdrawn) }},
	},
}

func TestFaultlessTrialsHold(t *testing.T) {
	for name := range trialFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, v := range newTrialWorld(name).judge(t) {
				if !v.Held() {
					t.Error(v)
				}
			}
		})
	}
}

func TestEachFaultOfATrialIsFound(t *testing.T) {
	for name, faults := range trialFaults {
		for _, f := range faults {
			t.Run(f.name, func(t *testing.T) {
				t.Parallel()
				w := newTrialWorld(name)
				f.spoil(w)
				wantFailure(t, w.judge(t)[f.check], f.text)
			})
		}
	}
}

func TestAnUnknownTrialIsRefused(t *testing.T) {
	if _, err := Run([]record.Event{{Kind: record.Trial, Reason: "other"}}, nil); err == nil {
		t.Error("accepted")
	}
}

func TestOnlyAnUnseenChangeAtTheFloorExcusesAProbe(t *testing.T) {
	at := func(kind string, t float64) *record.Event {
		return &record.Event{Kind: kind, T: t, Call: &record.Call{Asked: t}}
	}
	for _, c := range []struct {
		live, changed float64
		excused       bool
	}{{80, 1.2, true}, {80, 1.05, false}, {80, 1.4, false}, {70, 1.2, false}, {90, 1.2, false}} {
		probe, status := at(record.Probe, 1.1), at(record.Status, 2)
		status.Call.Answer.StateAge = fmt.Sprintf("%fs", status.T-c.changed)
		n := &node{
			events:  []*record.Event{at(record.Refusal, 1), probe, at(record.Refusal, 1.25), status},
			seconds: slices.Repeat([]second{{live: c.live, floor: 80}}, 3),
		}
		if excused := n.around(probe) == nil; excused != c.excused {
			t.Errorf("%+v: it is the other way", c)
		}
		probe.Reason = "bored"
		if n.around(probe) == nil {
			t.Errorf("%+v: an unknown reason is excused", c)
		}
	}
}
