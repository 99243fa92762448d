package judge

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/tessellate/peersample/audit/record"
)

// The small world is a faultless record for the checks of cuts, keys, polls, signed files and
// upgrades. It has little else, so the other checks are not asked to hold in it.
const (
	smallNodes, smallEnd = 26, 200.0
	// These nodes are in no round and no poll.
	cutAway, twin, otherTwin, upgraded, dualStack = 21, 22, 23, 24, 25
	secondAddress                                 = "[2a00:10::1]:7946"
	answering                                     = 20 // answers each query itself
	publishedAt                                   = 50.0
)

func smallWorld(trial string) *world {
	w := &world{calls: true}
	w.add(0, record.Trial, -1).Reason = trial
	for i := range smallNodes {
		up := w.up(0, i, "empty", 1-min(i, 1))
		up.Serial = 1
		id := idOf(host(i))
		switch i {
		case twin, otherTwin:
			id = "one key"
		case upgraded:
			up.Release = "old"
		case dualStack:
			up.Also = secondAddress
		}
		w.add(0, record.Identity, i).ID = id
		settings := w.add(publishedAt, record.Settings, i)
		settings.Serial, settings.MinPrefixes = 2, lowFloor+1
		for t := 1.0; t < smallEnd; t += 10 {
			status := record.Answer{Serving: true, NetworkSerial: 1, Floor: lowFloor, RememberedPrefixes: 25, UsualPrefixes: 25}
			if t > publishedAt+5 {
				status.NetworkSerial, status.Floor = 2, lowFloor+1
			}
			if i == twin {
				status.Serving, status.Advice = false, "Another node has answered with this node's key."
			}
			w.add(t, record.Status, i).Call = &record.Call{Asked: t, Answer: status}
		}
	}
	w.add(95, record.Down, upgraded)
	again := w.up(100, upgraded, "good", 0)
	again.Serial, again.MinPrefixes, again.Saved = 2, lowFloor+1, 25
	w.add(10, record.Cut, 0).Peers = []string{host(cutAway)}
	w.add(publishedAt, record.Publish, 0).Call = &record.Call{Status: http.StatusOK}
	forged := w.add(publishedAt, record.Publish, 1)
	forged.Reason, forged.Call = "forged", &record.Call{Status: http.StatusBadRequest}
	for t := 2.0; t < smallEnd; t += 2 {
		w.poll(t)
	}
	return w
}

// poll has node 0 draw a round of nodes 1 to 20 and poll them, each with a new reply.
func (w *world) poll(t float64) {
	query := fmt.Sprint("asked at ", t)
	answer := record.Answer{Distinct: roundSize}
	var peers []string
	for i := 1; i <= roundSize; i++ {
		said := w.add(t-1, record.Voice, i)
		said.Reply, said.For = fmt.Sprint(i, " at ", t), 10
		if i == answering {
			said.T, said.Query = t+0.1, query
		}
		peers = append(peers, host(i))
		answer.Votes = append(answer.Votes, record.Vote{Peer: record.Peer{Address: host(i), ID: idOf(host(i))}, Reply: []byte(said.Reply)})
		if i != answering {
			w.add(t-0.9, record.Confirm, i).For = 10
		}
	}
	poll := w.add(t+0.3, record.Poll, 0)
	poll.Query, poll.Call = query, &record.Call{Asked: t, Answer: answer}
	w.round(t-0.5, 0, slices.Clone(peers))
	w.round(t+0.5, 0, peers)
}

// votes changes the poll at 100 s, whose first vote is node 1's.
func votes(change func([]record.Vote)) spoiler {
	return edit(record.Poll, 0, 100, 101, func(e *record.Event) { change(e.Call.Answer.Votes) })
}

func reply(place int, text string) spoiler {
	return votes(func(v []record.Vote) { v[place].Reply = []byte(text) })
}

func statuses(node int, from, to float64, change func(*record.Answer)) spoiler {
	return edit(record.Status, node, from, to, func(e *record.Event) { change(&e.Call.Answer) })
}

func firstFile(a *record.Answer) { a.NetworkSerial, a.Floor = 1, lowFloor }

func returns(peer int) spoiler {
	return edit(record.Round, 0, 100, 101, func(e *record.Event) { put(e, 0, host(peer)) })
}

var smallFaults = map[string][]fault{
	record.ShallowTrial: {
		{"a peer across a cut", "no peer across a cut", "after it was cut off", returns(cutAway)},
	},
	record.KeysTrial: {
		{"a clone returned", "cloned keys", "its own key", func(w *world) { w.round(100, twin, []string{host(otherTwin)}) }},
		{"its other address returned", "cloned keys", "its own key", func(w *world) { w.round(100, dualStack, []string{secondAddress}) }},
		{"a clone not named", "cloned keys", "does not name", statuses(twin, 100, 110, func(a *record.Answer) { a.Advice = "" })},
		{"a dual-stack host taken for a clone", "cloned keys", "does not have", statuses(dualStack, 100, 110, func(a *record.Answer) { a.Advice = clonedAdvice })},
	},
	record.PollsTrial: {
		{"a vote twice", "a poll is a round", "twice", votes(func(v []record.Vote) { v[1] = v[0] })},
		{"a poll of itself", "a poll is a round", "itself", votes(func(v []record.Vote) { v[0].Peer.Address = host(0) })},
		{"a poll of a dead peer", "a poll is a round", "left over", func(w *world) { w.add(100, record.Down, 1) }},
		{"a short poll", "a poll is a round", "19 votes", edit(record.Poll, 0, 100, 101, func(e *record.Event) { e.Call.Answer.Votes = e.Call.Answer.Votes[1:] })},
		{"a poll that expires with no freeze", "a poll is a round", "0 votes", edit(record.Poll, 0, 100, 101, func(e *record.Event) { e.Call.Answer = record.Answer{Message: "expired: too old"} })},
		{"a poll that expires in a brief freeze", "a poll is a round", "0 votes", func(w *world) {
			w.add(100.2, record.Pause, 0)
			w.add(100.25, record.Resume, 0)
			w.add(100.3, record.Poll, 0).Call = &record.Call{Asked: 100.15, Answer: record.Answer{Message: "expired: too old"}}
		}},
		{"a poll while Sample refuses", "a poll is a round", "gave a refusal", edit(record.Round, 0, 99, 101, refuse("cut_off"))},
		{"a made-up vote", "votes are true", "never said", reply(0, "other")},
		{"an empty vote", "votes are true", "never said", reply(0, "")},
		{"another's vote", "votes are true", "never said", reply(0, "2 at 100")},
		{"a replaced reply", "votes are true", "not the reply during", reply(0, "1 at 98")},
		{"a reply from the future", "votes are true", "not the reply during", reply(0, "1 at 102")},
		{"a reply that outlives its process", "votes are true", "not the reply during", func(w *world) { w.add(99.5, record.Down, 1) }},
		{"a replayed answer", "votes are true", "another query", reply(answering-1, "20 at 98")},
		{"a vote under another key", "votes are true", "key that was not there", votes(func(v []record.Vote) { v[0].Peer.ID = "other" })},
		{"two votes in a hundred lost", "votes arrive", "98.", edit(record.Poll, 0, 100, 180, func(e *record.Event) {
			e.Call.Answer.Votes[0].Reply, e.Call.Answer.Votes[0].Error = nil, "no_reply"
		})},
	},
	record.SignedTrial: {
		{"a bad file taken", "only good files are taken", "forged", edit(record.Publish, 1, 0, smallEnd, func(e *record.Event) { e.Call.Status = http.StatusOK })},
		{"a good file refused", "only good files are taken", "good file", edit(record.Publish, 0, 0, smallEnd, func(e *record.Event) { e.Call.Status = http.StatusBadRequest })},
		{"a forged serial", "the file in force", "no good file", statuses(5, 100, 110, func(a *record.Answer) { a.NetworkSerial = 99 })},
		{"half of each file", "the file in force", "no good file", statuses(5, 100, 110, func(a *record.Answer) { a.Floor = lowFloor })},
		{"a file that never comes", "the file in force", "still lacks", statuses(5, 0, smallEnd, firstFile)},
		{"a file lost in a restart", "the file in force", "went back", statuses(upgraded, 100, 110, firstFile)},
	},
	record.UpgradeTrial: {
		{"a lost prefix", "old disks open whole", "remembers 24", statuses(upgraded, 100, 110, func(a *record.Answer) { a.RememberedPrefixes-- })},
		{"a lost usual size", "old disks open whole", "usual size of 0", statuses(upgraded, 100, 110, func(a *record.Answer) { a.UsualPrefixes = 0 })},
		{"a disk error", "old disks open whole", "unreadable", statuses(upgraded, 100, 110, func(a *record.Answer) { a.DiskError = "unreadable" })},
	},
}

func TestEachFaultOfTheSmallWorldIsFound(t *testing.T) { findEach(t, smallWorld, smallFaults) }

func findEach(t *testing.T, build func(trial string) *world, byTrial map[string][]fault) {
	t.Helper()
	for trial, faults := range byTrial {
		faultless := build(trial).judge(t)
		for _, f := range faults {
			t.Run(f.name, func(t *testing.T) {
				if !faultless[f.check].Held() {
					t.Fatalf("without the fault: %v", faultless[f.check])
				}
				w := build(trial)
				f.spoil(w)
				wantFailure(t, w.judge(t)[f.check], f.text)
			})
		}
	}
}

func TestLivePrefixesFollowCutsFamiliesAndKeys(t *testing.T) {
	w := smallWorld(record.KeysTrial)
	w.judge(t) // which sorts the events
	r, err := newRun(w.events, nil)
	if err != nil {
		t.Fatal(err)
	}
	r.findDuties()
	for node, want := range map[int]float64{1: smallNodes - 1, dualStack: smallNodes - 1, 0: smallNodes - 2, twin: smallNodes - 2} {
		got := r.byAddress[host(node)].seconds[50].live
		if got != want {
			t.Errorf("node %d has %.0f live prefixes, want %.0f", node, got, want)
		}
	}
}

func TestAnUnsampledFamilyIsFound(t *testing.T) {
	w := newTrialWorld(record.SeedsTrial)
	w.change(record.Up, 9, 0, 1, func(e *record.Event) { e.Also = secondAddress })
	wantFailure(t, w.judge(t)["everybody sampled"], secondAddress)
}
