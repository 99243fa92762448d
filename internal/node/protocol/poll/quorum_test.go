package poll

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// scripted is a peer's part in a poll. An empty reply is declined.
type scripted struct {
	reply  string
	after  time.Duration
	forged bool
	places int
}

// naiveDecision returns when the quorum is first reached or out of reach, and by which reply it is if the poll waits for all.
func naiveDecision(script []scripted, places, quorum int) (at time.Duration, agreed string) {
	at = testTimeout
	votes, most, open := map[string]int{}, 0, places
	for _, peer := range slices.SortedFunc(slices.Values(script), func(a, b scripted) int { return int(a.after - b.after) }) {
		if peer.forged {
			continue
		}
		if open -= peer.places; peer.reply != "" {
			votes[peer.reply] += peer.places
		}
		if most = max(most, votes[peer.reply]); most >= quorum || most+open < quorum {
			at = min(at, peer.after)
		}
		if votes[peer.reply] >= quorum {
			agreed = peer.reply
		}
	}
	return at, agreed
}

func TestAQuorumEndsAPollAtTheDecidingVoteAndNeverChangesItsOutcome(t *testing.T) {
	w := newWorld(t)
	outcomes := map[[2]bool]int{}
	for trial := range 600 {
		distinct := 1 + w.random.IntN(12)
		places := distinct + w.random.IntN(2)*w.random.IntN(20)
		quorum := places/2 + 1 + w.random.IntN((places+1)/2)
		caller, script, at := w.start(public(0)), make([]scripted, distinct), map[prefix.Host]*scripted{}
		for place := range places {
			script[place%distinct].places++
		}
		var peers []*node
		for i, rank := range w.random.Perm(distinct) {
			s, peer := &script[i], w.start(public(i+1))
			s.reply = []string{"", "red", "blue", "blue", "blue", "blue", "blue", "blue"}[w.random.IntN(8)]
			s.after, s.forged = time.Duration(1+rank)*time.Millisecond, w.random.IntN(10) == 0
			if peer.SetReply([]byte(s.reply), Never); s.reply == "" {
				peer.SetReply(nil, 0)
			}
			peers, at[peer.host] = append(peers, peer), s
		}
		w.carry = func(d datagram) {
			if s := at[d.from]; s != nil {
				if delete(at, d.from); s.forged {
					d.data[len(d.data)-1]++
				}
				w.deliverAfter(s.after, d)
			} else if d.from == caller.host {
				w.deliverAfter(0, d)
			}
		}
		p, err := caller.Start(w.now, Request{Peers: caller.sampled(peers...), Places: places, Quorum: quorum, Timeout: testTimeout, Eager: trial%2 == 0, Changed: func() {}})
		if err != nil {
			t.Fatal(err)
		}
		caller.advance()
		w.finish()

		took, want := naiveDecision(script, places, quorum)
		votes, agreed, unawaited := map[string]int{}, "", uint64(0)
		for i, b := range p.Ballots {
			if votes[string(b.Reply)] += script[i].places; b.Err == nil && votes[string(b.Reply)] >= quorum {
				agreed = string(b.Reply)
			}
			if errors.Is(b.Err, ErrNotAwaited) {
				unawaited++
			}
		}
		if d := caller.Durations; agreed != want || d.Sum != took || d.Count != 1 {
			t.Fatalf("trial %d, %d of %d: %q after %v, want %q after %v\n%+v", trial, quorum, places, agreed, d.Sum, want, took, script)
		}
		if c := caller.Counters; c.UnawaitedVotes != unawaited || c.Votes+c.MissingVotes+unawaited != uint64(distinct) || *caller.asked != (unsettled{}) {
			t.Fatalf("trial %d: %d of %d votes were not awaited, and the counters are %+v", trial, unawaited, distinct, c)
		}
		outcomes[[2]bool{want != "", unawaited > 0}]++
	}
	if len(outcomes) < 4 {
		t.Errorf("the trials lack a kind of outcome: %v", outcomes)
	}
}

func TestEachBucketOfDurationsHasThoseBelowIt(t *testing.T) {
	var d Durations
	for _, took := range []time.Duration{200 * time.Millisecond, 700 * time.Millisecond, time.Minute} {
		d.add(took)
	}
	if b := d.Buckets(); b[0.15] != 0 || b[0.2] != 1 || b[0.69] != 1 || b[0.75] != 2 || b[3.1] != 2 || d.Count != 3 {
		t.Errorf("got %v of %d", b, d.Count)
	}
}
