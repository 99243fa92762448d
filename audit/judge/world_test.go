package judge

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/audit/record"
)

// The tests' world is a faultless record, which each test then spoils in one way.
const (
	worldNodes = 27 // and 3 hostile prefixes
	worldEnd   = 280.0
	splitFrom  = 200.0 // the even nodes part from the odd ones
	splitTo    = 230.0
	restartAt  = 100.0 // of node 1, after a second down
	pauseFrom  = 20.0  // of node 2
	pauseTo    = 60.0
	newcomer   = worldNodes + 4 // lives for a while inside the split, beside node 0
)

var attackers = []netip.Prefix{
	netip.MustParsePrefix("9.27.0.0/16"), netip.MustParsePrefix("9.28.0.0/16"), netip.MustParsePrefix("9.29.0.0/16"),
}

func host(i int) string { return fmt.Sprintf("9.%d.0.1:7946", i) }

func idOf(address string) string { return "id of " + address }

type world struct {
	calls  bool // a black-box record, with calls in place of handshakes
	events []record.Event
}

func (w *world) add(t float64, kind string, node int) *record.Event {
	e := record.Event{T: t, Kind: kind}
	if node >= 0 {
		e.Node = host(node)
	}
	w.events = append(w.events, e)
	return &w.events[len(w.events)-1]
}

func (w *world) away(i int, t float64) bool {
	return i == 1 && t >= restartAt-1 && t < restartAt || i == 2 && t >= pauseFrom && t < pauseTo ||
		w.calls && i%2 == 1 && i < worldNodes && t >= splitFrom && t < splitTo
}

func newWorld(calls bool) *world {
	w := &world{calls: calls}
	for i := range worldNodes {
		w.add(0, record.Up, i)
		if calls && i%2 == 1 {
			w.add(splitFrom, record.Pause, i)
			w.add(splitTo, record.Resume, i)
		}
	}
	w.add(restartAt-1, record.Down, 1)
	w.add(restartAt, record.Up, 1).Disk = "good"
	w.add(pauseFrom, record.Pause, 2)
	w.add(pauseTo, record.Resume, 2)
	w.add(splitFrom, record.Split, -1)
	w.add(splitTo, record.Heal, -1)
	if !calls {
		w.add(splitFrom+10, record.Up, newcomer)
		w.handshake(splitFrom+11, newcomer, host(0))
		w.refusal(splitFrom+15, newcomer)
		w.refusal(splitFrom+25, newcomer)
		w.add(splitTo-1, record.Down, newcomer)
	}
	for i := range worldNodes {
		random := rand.New(rand.NewPCG(uint64(i), 0))
		for tick := 1; tick < worldEnd*4; tick++ {
			t := float64(tick)/4 + 0.1
			cut := t >= splitFrom && t < splitTo
			switch {
			case w.away(i, t):
			case cut:
				w.refusal(t, i)
				if !calls {
					w.handshake(t, i, host((i+2)%(worldNodes+1-2*(i%2))))
				}
			default:
				var peers []string
				for _, next := range random.Perm(worldNodes + len(attackers)) {
					if next != i && !w.away(next, t) && len(peers) < roundSize {
						peers = append(peers, host(next))
					}
				}
				w.round(t, i, peers)
				if calls && i == 5 && tick == 40 {
					w.streamed(t, i, peers)
				}
			}
		}
		for t := 0.15; !calls && t < worldEnd; t += 10 {
			for j := range worldNodes + len(attackers) {
				if t < splitFrom || t > splitTo {
					w.handshake(t-0.1, i, host(j))
				}
			}
		}
	}
	return w
}

func (w *world) handshake(t float64, i int, peer string) {
	e := w.add(t, record.Handshake, i)
	e.Peer, e.Sent = peer, t-0.01
}

func (w *world) refusal(t float64, i int) {
	e := w.add(t, record.Refusal, i)
	e.Reason = "cut_off"
	if w.calls {
		e.Call = &record.Call{Answer: record.Answer{Code: "unavailable", Details: []struct{ Type string }{{"peersample.v1.Refusal"}}}}
		if i == 0 { // node 0 takes its refusals from a stream
			e.Call = &record.Call{Stream: true, Answer: record.Answer{Reason: "REFUSAL_REASON_CUT_OFF", Number: uint64(4*(t-splitFrom)) + 1}}
		}
	}
}

func (w *world) round(t float64, i int, peers []string) {
	e := w.add(t, record.Round, i)
	e.Peers = peers
	for _, p := range peers {
		e.IDs = append(e.IDs, idOf(p))
	}
	if !w.calls {
		return
	}
	e.Call = &record.Call{Asked: t, Wall: t, Answer: record.Answer{Distinct: len(peers), Reach: 1}}
	for _, p := range peers {
		address, key := record.Service(p)
		e.Call.Answer.Peers = append(e.Call.Answer.Peers, record.Peer{
			Address: p, Prefix: record.Prefix(p).String(), AgeMs: 50, ExpiresAt: time.Unix(int64(t)+25, 0),
			ServiceAddress: address, ServiceKey: key,
		})
	}
}

// streamed adds the first round of a stream that looks ahead.
func (w *world) streamed(t float64, i int, peers []string) {
	w.round(t, i, peers)
	call := w.last().Call
	call.Stream, call.Ahead, call.Answer.Number = true, 1.5, 1
	call.Answer.DueAt = time.UnixMilli(int64(1000 * (t + call.Ahead)))
	for j := range call.Answer.Peers {
		call.Answer.Peers[j].KeepUntil = call.Answer.DueAt
	}
}

// change edits a node's events of a kind in a span; node -1 means every node.
// Setting an event's kind to "" removes it.
func (w *world) change(kind string, node int, from, to float64, edit func(*record.Event)) {
	for i := range w.events {
		if e := &w.events[i]; e.Kind == kind && (node < 0 || e.Node == host(node)) && e.T >= from && e.T < to {
			edit(e)
		}
	}
}

func remove(e *record.Event) { e.Kind = "" }

func put(e *record.Event, i int, peer string) { e.Peers[i], e.IDs[i] = peer, idOf(peer) }

func (w *world) judge(t *testing.T) map[string]*Verdict {
	t.Helper()
	events := slices.DeleteFunc(w.events, func(e record.Event) bool { return e.Kind == "" })
	slices.SortStableFunc(events, func(a, b record.Event) int { return cmp.Compare(a.T, b.T) })
	verdicts, err := Run(events, attackers)
	if err != nil {
		t.Fatal(err)
	}
	byName := map[string]*Verdict{}
	for _, v := range verdicts {
		byName[v.Name] = v
	}
	return byName
}

func wantFailure(t *testing.T, v *Verdict, text string) {
	t.Helper()
	if v.Failures == 0 || !strings.Contains(strings.Join(v.Examples, "\n"), text) {
		t.Errorf("want a failure with %q, got\n%v", text, v)
	}
}
