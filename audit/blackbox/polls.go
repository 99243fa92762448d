package blackbox

import (
	"context"
	"encoding/json"
	"fmt"
	"syscall"
	"time"

	"github.com/tessellate/peersample/audit/record"
)

// pollsTrial has every daemon poll and be polled, while some are killed, frozen and cut off.
// One application in five answers each query itself, and the others set a new reply every second.
func pollsTrial() *trial {
	const all = 40
	t := newTrial(18958, all, 32)
	t.mark(between(36, all)...)
	for i := range all {
		answer := setReplies(0, 0)
		if i%5 == 2 {
			answer = (*client).answerQueries
		} else if i == 35 {
			answer = setReplies(190, 260)
		}
		t.members[i].apps, t.members[i].flags = []app{(*client).askForVotes, answer}, []string{"--votes"}
	}
	t.launch(0, between(0, all)...)
	for i := range 24 {
		t.restart(70+12*float64(i), syscall.SIGKILL, []string{"good", "empty", "damaged"}[i%3], i)
	}
	t.restart(100, syscall.SIGTERM, "good", 24)
	t.freeze(120, 130, 26, 27)
	t.freeze(140, 180, 28)
	t.cut(280, 330, map[int][]int{34: between(0, 34)})
	return t
}

// askForVotes makes one poll after another, each with a query of its own.
func (c *client) askForVotes(ctx context.Context) {
	for ctx.Err() == nil {
		began := time.Now()
		query := c.newQuery()
		c.recordCall(ctx, record.Event{Kind: record.Poll, Query: query, Reason: c.way, ID: c.name}, "Poll", fmt.Sprintf(`{"count":20,"query":%s}`, asJSON([]byte(query))))
		sleep(ctx, pollInterval-time.Since(began))
	}
}

// setReplies is an application that stops for a while, in which its reply expires.
func setReplies(stops, resumes float64) app {
	return func(c *client, ctx context.Context) {
		for ; ctx.Err() == nil; sleep(ctx, time.Second) {
			now := c.trace.Now()
			if stops <= now && now < resumes {
				continue
			}
			reply := fmt.Sprintf("%s says at %.6f", c.node, now)
			c.trace.Write(record.Event{Kind: record.Offer, Node: c.node, For: replyTerm})
			c.setReply(ctx, reply)
		}
	}
}

func (c *client) answerQueries(ctx context.Context) { c.answerAfter(ctx, func() {}) }

// answerAfter answers each query itself, when it has done the work for it.
func (c *client) answerAfter(ctx context.Context, work func()) {
	var answers []map[string]any
	for ctx.Err() == nil {
		var taken struct {
			Queries []struct {
				ID    string
				Query []byte
			}
		}
		body := c.mustCall(ctx, "TakeQueries", asJSON(map[string]any{"answers": answers}))
		answers = nil
		if json.Unmarshal(body, &taken) != nil {
			sleep(ctx, pollInterval) // the call failed, which is recorded
		}
		for _, q := range taken.Queries {
			work()
			reply := fmt.Sprintf("%s answers that %s", c.node, q.Query)
			c.trace.Write(record.Event{Kind: record.Voice, Node: c.node, Query: string(q.Query), Reply: reply})
			answers = append(answers, map[string]any{"id": q.ID, "reply": []byte(reply)})
		}
	}
}
