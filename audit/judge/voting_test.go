package judge

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessellate/peersample/audit/record"
)

// The voting world is a faultless record for the checks of links, overload, standby and ways of polling.
// Nodes 0 and 1 poll four times a second. It has little else, so the other checks are not asked to hold in it.
const (
	votingNodes, votingFloor, votingEnd = 40, 32, 200.0
	// These nodes are under the condition of their name. Node 0 is under Unread.
	shaped, thin, slow, idle, lured, halted = 2, 3, 4, 5, 6, 7
)

func votingWorld(trial string) *world {
	w := &world{calls: true}
	w.add(0, record.Trial, -1).Reason = trial
	for i := range votingNodes {
		w.up(0, i, "empty", 1-min(i, 1)).MinPrefixes = votingFloor
		w.add(0, record.Identity, i).ID = idOf(host(i))
		for t := 1.0; t < votingEnd; t += 10 {
			var status record.Answer
			status.Polling.Standby = i == idle
			status.Polling.Bottleneck = map[int]string{thin: "uplink", slow: "application"}[i]
			status.Advice = map[int]string{halted: "Nodes that are set to not serving hold the network under its floor"}[i]
			w.add(t, record.Status, i).Call = &record.Call{Asked: t, Answer: status}
		}
	}
	during := func(from, to float64, condition string, node int) {
		begin := w.add(from, record.Begin, node)
		begin.Reason, begin.Rate, begin.Share = condition, 4, 0.5
		w.add(to, record.End, node).Reason = condition
	}
	for node, condition := range []string{
		0: record.Unread, shaped: record.Shaped, thin: record.Thin, slow: record.Slow, idle: record.Standby, lured: record.Lured, halted: record.Halted,
	} {
		if condition != "" {
			during(1, votingEnd, condition, node)
		}
	}
	during(70, 73, record.Congested, shaped)
	during(1, 20, record.Syncing, idle)
	for i, callers := range []int{240, 384} {
		crowd := w.add(float64(100+i), record.Crowd, 0)
		crowd.Callers, crowd.Rate = callers, 1000
	}
	random := rand.New(rand.NewPCG(1, 1))
	for t, reach := range map[float64]float64{72: 0.75, 78.5: 1} {
		w.round(t, shaped, draw(rand.New(rand.NewPCG(2, 2)), shaped, idle))
		w.last().Call.Answer.Reach = reach
	}
	for t := 2.0; t < votingEnd; t += pollInterval {
		query := fmt.Sprint("asked at ", t)
		w.add(t-0.01, record.Ask, 1).Query = query
		w.randomPoll(t, 0, "", random)
		w.randomPoll(t, 1, query, random)
		w.randomPoll(t, shaped, "", random)
		w.round(t, 0, draw(random, 0, idle))
		if trial == record.WaysTrial {
			w.streamed(t, 1, draw(random, 1, 1))
		}
	}
	return w
}

// draw gives a round that leaves out two nodes, which may be the same.
func draw(random *rand.Rand, self, other int) (peers []string) {
	for _, i := range random.Perm(votingNodes) {
		if i != self && i != other && len(peers) < roundSize {
			peers = append(peers, host(i))
		}
	}
	return peers
}

func (w *world) randomPoll(t float64, node int, query string, random *rand.Rand) {
	call := &record.Call{Asked: t, Wall: t}
	for _, p := range draw(random, node, node) {
		call.Answer.Votes = append(call.Answer.Votes, record.Vote{Peer: record.Peer{Address: p, ID: idOf(p), ExpiresAt: time.Unix(int64(t)+10, 0)}})
	}
	poll := w.add(t+0.2, record.Poll, node)
	poll.Query, poll.Call = query, call
}

// lose spoils one vote of a peer in so many, between two times.
func lose(peer, oneIn int, from, to float64) spoiler {
	return func(w *world) {
		count := 0
		w.change(record.Poll, -1, from, to, func(e *record.Event) {
			for i, vote := range e.Call.Answer.Votes {
				if vote.Peer.Address != host(peer) {
					continue
				}
				if count++; count%oneIn == 0 {
					e.Call.Answer.Votes[i].Error = "no_reply"
				}
			}
		})
	}
}

// dealTwice makes every fourth poll of node 1 repeat the one before.
func dealTwice(w *world) {
	var last []record.Vote
	count := 0
	w.change(record.Poll, 1, 0, votingEnd, func(e *record.Event) {
		if count++; count%4 == 0 {
			e.Call.Answer.Votes = last
		}
		last = e.Call.Answer.Votes
	})
}

func noBottleneck(a *record.Answer) { a.Polling.Bottleneck = "" }

func congestedRound(t, reach float64) spoiler {
	return edit(record.Round, shaped, t, t+0.1, func(e *record.Event) { e.Call.Answer.Reach = reach })
}

var votingFaults = map[string][]fault{
	record.LinksTrial: {
		{"a link that stays lossy", "links recover", "crossed its link", lose(shaped, 5, 70, 150)},
		{"a refusal 30 s after a congestion", "links recover", "refused", func(w *world) { w.refusal(105, shaped) }},
		{"a lower reach than a congestion explains", "stated reach", "0.85 to", congestedRound(72, 0.65)},
		{"a low reach after a congestion", "stated reach", "0.97 to", congestedRound(78.5, 0.7)},
		{"a full uplink not named", "status names the bottleneck", "uplink", statuses(thin, 0, 150, noBottleneck)},
	},
	record.BusyTrial: {
		{"a handler that collapses", "a slow handler gets through", "got through", lose(slow, 2, 0, votingEnd)},
		{"a slow application not named", "status names the bottleneck", "application", statuses(slow, 0, 150, noBottleneck)},
		{"an API that collapses", "a crowded API gets through", "384 callers", edit(record.Crowd, 0, 101, 102, func(e *record.Event) { e.Rate = 790 })},
		{"a daemon that swells", "a crowded API gets through", "grew", edit(record.Crowd, 0, 101, 102, func(e *record.Event) { e.MiB = 101 })},
		{"polls refused beside unread ones", "unread polls lock nobody out", "results", edit(record.Poll, 0, 100, 102, func(e *record.Event) { e.Call.Answer.Votes = nil })},
	},
	record.WaysTrial: {
		{"an expired peer in a poll", "no stale vote", "expiry", edit(record.Poll, 0, 100, 101, func(e *record.Event) { e.Call.Wall += 11 })},
		{"polls that share draws", "independent polls", "pairs more than", dealTwice},
		{"a stream whose rounds share draws", "independent polls", "than chance", edit(record.Round, 1, 0, 130, func(e *record.Event) {
			for i := range e.Peers {
				put(e, i, host(2+i))
			}
		})},
		{"a query that stays", "a schedule's query changes", "replaced", edit(record.Poll, 1, 100, 101, func(e *record.Event) { e.Query = "asked at 90" })},
	},
	record.IdleTrial: {
		{"an idle peer returned", "standby is passed over", "on standby", edit(record.Round, 0, 90, 100, func(e *record.Event) { put(e, 0, host(idle)) })},
		{"an idle node with nothing to do", "status says standby", "Nothing", statuses(idle, 100, 110, func(a *record.Answer) { a.Advice = "Nothing to do." })},
		{"queries taken for a flood", "status says standby", "flood true", statuses(idle, 100, 110, func(a *record.Answer) { a.Warnings.Flood = true })},
		{"a node lured", "attackers make nobody withdraw", "standby", statuses(lured, 100, 110, func(a *record.Answer) { a.Polling.Standby = true })},
	},
	record.SyncTrial: {
		{"a slow sync", "restarts sync", "to sync", edit(record.End, idle, 20, 21, func(e *record.Event) { e.T = 62 })},
		{"a halt not explained", "status names withdrawn nodes", "advised", statuses(halted, 100, 110, func(a *record.Answer) { a.Advice = "Wait." })},
	},
}

func TestEachFaultOfTheVotingWorldIsFound(t *testing.T) { findEach(t, votingWorld, votingFaults) }
