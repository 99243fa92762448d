package blackbox

import (
	"bytes"
	"context"
	"syscall"

	"github.com/tessellate/peersample/audit/record"
)

// idleTrial starts with only its marked daemons voting, to lure the rest onto standby. Then the file says that
// the network votes, and 58 of 70 do, which just meets the floor, and for 5 minutes only 42. At the end all but six do.
func idleTrial() *trial {
	const (
		all, marked, few, many = 70, 63, 12, 28
		votes, stops, resumes  = 110, 190, 490
		// A reply stands for 10 s.
		lag = 10
	)
	t := newTrial(18970, all, 56)
	t.duration = resumes + 50
	end := float64(t.duration)
	t.mark(between(marked, all)...)
	t.vote(between(marked, all)...)
	t.launch(0, between(0, all)...)
	t.add(votes, reloadVotes, between(0, all)...)
	t.during(10, votes, record.Lured, between(0, marked)...)
	for i := range marked {
		// Each runs its application in two spans, of which either may be empty.
		first, second := [2]float64{votes, end}, [2]float64{end, end}
		switch {
		case i < few/2:
			first = second
		case i < few:
			first = [2]float64{resumes, end}
		case i < many:
			first, second = [2]float64{votes, stops}, [2]float64{resumes, end}
		}
		for _, s := range [][2]float64{first, second} {
			t.members[i].apps = append(t.members[i].apps, only(s[0], s[1], (*client).schedule), only(s[0], s[1], replyWith(0)))
		}
		t.during(10, first[0], record.Mute, i)
		if first[0] > votes {
			t.during(votes+lag, first[0], record.Standby, i)
		}
		if first[1] < end {
			t.during(first[1], second[0], record.Mute, i)
			t.during(first[1]+lag, second[0], record.Standby, i)
		}
	}
	// One reply that expires must not keep a daemon out of a network that does not vote.
	t.members[40].apps = append(t.members[40].apps, only(20, 20.5, replyWith(0)))
	t.restart(260, syscall.SIGKILL, "good", 40, 41)
	t.restart(300, syscall.SIGKILL, "empty", 42)
	t.freeze(340, 380, 43)
	t.cut(400, 440, map[int][]int{44: between(0, 44)})
	return t
}

// syncTrial restarts 15 of 50 voters to sync, for 90 s at least, and later all 50.
// At the end 15 are set to not serving for a while, which halts the rest.
func syncTrial() *trial {
	const all, first, second, withdraw, back = 50, 80, 220, 310, 390
	some := between(20, 35)
	t := newTrial(18972, all, 40)
	t.duration = back + 80
	t.mark(between(45, all)...)
	for i := range all {
		t.members[i].flags = []string{"--standby", "--votes"}
		t.members[i].apps = []app{syncUntil(first, first+95), replyWith(0)}
	}
	t.launch(0, between(0, all)...)
	t.restart(first, syscall.SIGKILL, "good", some...)
	for i := range all {
		t.restart(second+float64(i)/50, syscall.SIGKILL, []string{"good", "good", "empty"}[i%3], i)
	}
	t.add(withdraw, serve(false), some...)
	t.add(back, serve(true), some...)
	t.during(withdraw, back, record.Halted, between(0, 20)...)
	return t
}

// syncUntil is an application that stays on standby until 20 of its polls have had a quorum.
// If it starts between the two times, it also has blocks to fetch until the second.
func syncUntil(from, to float64) app {
	const polls, quorum = 20, 15
	return func(c *client, ctx context.Context) {
		note := func(kind, condition string) { c.trace.Write(record.Event{Kind: kind, Node: c.node, Reason: condition}) }
		note(record.Begin, record.Standby)
		note(record.Begin, record.Syncing)
		long, good, standby := c.trace.Now() > from, 0, true
		c.readPolls(ctx, "", func(result []byte) bool {
			if bytes.Count(result, []byte(`"reply"`)) >= quorum {
				if good++; good == polls {
					note(record.End, record.Syncing)
				}
			}
			if standby && good >= polls && (!long || c.trace.Now() > to) {
				standby = false
				note(record.End, record.Standby)
				c.mustCall(ctx, "SetStandby", `{"standby":false}`)
			}
			return true
		})
	}
}
