package blackbox

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/tessellate/peersample/audit/record"
)

// With these arguments a recorder starts itself, to run Crowd and Deaf.
const CrowdCommand, DeafCommand = "crowd", "deaf"

// busyTrial overloads applications that answer each query, at 1.5 and 10 times what they can take.
// Then it does so to one daemon's API, which takes 256 polls at a time. Two have streams that nobody reads.
func busyTrial() *trial {
	const (
		all, polled, from, to = 40, 80.0, 70, 190
		crowded, crowdTime    = 20, 18
	)
	t := newTrial(18966, all, 32)
	t.mark(between(36, all)...)
	t.vote(between(0, all)...)
	t.launch(0, between(0, all)...)
	for i, times := range []float64{1.5, 1.5, 10, 10} {
		t.members[10+i].apps = []app{(*client).schedule, slowHandler(from, to, polled/times)}
		t.add(from, tell(record.Event{Kind: record.Begin, Reason: record.Slow, Rate: polled / times}), 10+i)
		t.add(to, tell(record.Event{Kind: record.End, Reason: record.Slow}), 10+i)
	}
	t.add(from, deaf(to-from), 16, 17)
	t.members[crowded].apps = []app{replyWith(0)} // the crowd is all that polls there
	for i, callers := range []int{32, 240, 384, 2560} {
		t.add(200+20*float64(i), crowd(callers, crowdTime), crowded)
	}
	t.restart(100, syscall.SIGKILL, "good", 25)
	t.freeze(130, 165, 26)
	t.restart(300, syscall.SIGKILL, "good", 10, crowded)
	t.duration = 380
	return t
}

// slowHandler answers one query at a time, and between two times only so many a second.
func slowHandler(from, to, rate float64) app {
	return func(c *client, ctx context.Context) {
		var owed time.Duration // a sleep overruns, and the next makes up for it
		c.answerAfter(ctx, func() {
			if now := c.trace.Now(); from <= now && now < to {
				began := time.Now()
				owed += time.Duration(float64(time.Second) / rate)
				sleep(ctx, owed)
				owed -= time.Since(began)
			}
		})
	}
}

func crowd(callers, seconds int) action {
	return func(ctx context.Context, d *daemon) error {
		out, err := d.otherProcess(ctx, seconds, CrowdCommand, strconv.Itoa(callers))
		if err != nil {
			return err
		}
		e := record.Event{Kind: record.Crowd, Node: d.address, Callers: callers, MiB: peakMiB(d.cmd.Process.Pid)}
		_ = json.Unmarshal([]byte(out), &e) // a crowd that said nothing got no votes
		d.trace.Write(e)
		return nil
	}
}

// Crowd has so many callers make one poll after another, and wait for 250 ms after a failure.
// From its third second it counts the votes that they get, and prints that as part of an event.
func Crowd(ctx context.Context, socket, callers string) error {
	const warmUp, patience = 2 * time.Second, 3 * time.Second
	count, err := strconv.Atoi(callers)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	var wg sync.WaitGroup
	votes, outcomes, from := 0, map[string]int{}, time.Now().Add(warmUp)
	for i := range count {
		wg.Go(func() {
			c := newClient("", socket, nil)
			c.http.Timeout = patience
			for sleep(ctx, pollInterval*time.Duration(i)/time.Duration(count)); ctx.Err() == nil; {
				outcome, got := c.tryPoll(ctx)
				mu.Lock()
				if ctx.Err() == nil && time.Now().After(from) {
					outcomes[outcome]++
					votes += got
				}
				mu.Unlock()
				if got == 0 {
					sleep(ctx, pollInterval)
				}
			}
		})
	}
	<-ctx.Done()
	took := time.Since(from).Seconds()
	wg.Wait()
	return json.NewEncoder(os.Stdout).Encode(map[string]any{"rate": float64(votes) / took, "reason": fmt.Sprint(outcomes)})
}

func (c *client) tryPoll(ctx context.Context) (outcome string, votes int) {
	status, body, err := c.call(ctx, "Poll", `{"count":20,"query":"aGk="}`)
	var result struct {
		Code  string
		Votes []struct{ Error string }
	}
	if err != nil || json.Unmarshal(body, &result) != nil {
		return "no answer", 0
	}
	if status != http.StatusOK {
		return result.Code, 0
	}
	for _, vote := range result.Votes {
		if vote.Error == "" {
			votes++
		}
	}
	if votes < 15 {
		return "result without a quorum", votes
	}
	return "result", votes
}

func deaf(seconds int) action {
	return func(ctx context.Context, d *daemon) error {
		d.trace.Write(record.Event{Kind: record.Begin, Node: d.address, Reason: record.Unread})
		_, err := d.otherProcess(ctx, seconds, DeafCommand)
		d.trace.Write(record.Event{Kind: record.End, Node: d.address, Reason: record.Unread})
		return err
	}
}

// Deaf opens streams whose polls together have more peers than a daemon has places, and never reads them.
func Deaf(ctx context.Context, socket string) error {
	c := newClient("", socket, nil)
	for range 12 {
		response, err := c.post(ctx, "StreamPolls", "application/connect+json", envelope(`{"poll":{"count":1000,"query":"aGk="}}`))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		sleep(ctx, pollInterval)
	}
	<-ctx.Done()
	return nil
}
