package independence

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
	"github.com/tessellate/peersample/test/harness"
)

// withOverlappingPolls has every poll last until its timeout, on a node that has seats to spare.
func withOverlappingPolls(t *testing.T, test func(t *testing.T, p *harness.Puppets)) {
	harness.AmongPuppets(t, 200, func(t *testing.T, p *harness.Puppets) {
		p.Locked(func() { p.VoteLag = func(prefix.Host, wire.Nonce) time.Duration { return time.Second } })
		test(t, p)
	})
}

func saysTooSoon(r peersample.PollResult) bool { return r.TooSoon == r.Distinct }

// Their peers were picked as if the dropped one would be seen.
func TestResultsThatWereDrawnBehindADroppedOneSayTooSoon(t *testing.T) {
	withOverlappingPolls(t, func(t *testing.T, p *harness.Puppets) {
		const staleAfter = peersample.DefaultPollTimeout + time.Second
		var starts []time.Time
		schedule := peersample.PollSchedule{PollRequest: harness.AskTwenty, NextQuery: func() []byte {
			starts = append(starts, time.Now())
			return strconv.AppendInt(nil, int64(len(starts)-1), 10)
		}}
		random, next, results, behind, plain := rand.New(rand.NewPCG(1, 2)), 0, 0, 0, 0
		var droppedAt time.Time
		for event, err := range p.Polls(t.Context(), schedule) {
			index, unreadable := strconv.Atoi(string(event.Query))
			if err := errors.Join(err, event.Refusal, unreadable); err != nil {
				t.Fatal(err)
			}
			if index > next {
				droppedAt = starts[index-1].Add(staleAfter)
			}
			if next = index + 1; starts[index].Before(droppedAt) {
				if behind++; !saysTooSoon(event.PollResult) {
					t.Errorf("result %d says that %d came too soon", event.Number, event.TooSoon)
				}
			} else if event.TooSoon == 0 {
				plain++
			}
			if results++; results == 300 {
				break
			} else if results%20 == 0 {
				time.Sleep(1260*time.Millisecond + time.Duration(random.Int64N(int64(400*time.Millisecond))))
			}
		}
		if behind < 5 || plain < 200 {
			t.Errorf("%d results were behind a dropped one, and %d others were called independent", behind, plain)
		}
	})
}

// startedPoll returns once the round of a poll has been drawn. Its result may then be awaited, or the poll given up.
func startedPoll(t *testing.T, p *harness.Puppets) (await func() peersample.PollResult, giveUp func()) {
	next, stop := iter.Pull2(p.Votes(t.Context(), harness.AskTwenty))
	t.Cleanup(stop)
	event := func() peersample.PollEvent {
		event, err, _ := next()
		if err != nil {
			t.Fatal(err)
		}
		return event
	}
	event()
	return func() peersample.PollResult {
		for {
			if e := event(); e.Votes != nil {
				return e.PollResult
			}
		}
	}, stop
}

func TestOnlyPollsThatWereDrawnBehindOneThatIsGivenUpSayTooSoon(t *testing.T) {
	withOverlappingPolls(t, func(t *testing.T, p *harness.Puppets) {
		before, _ := startedPoll(t, p)
		_, giveUp := startedPoll(t, p)
		behind, _ := startedPoll(t, p)
		giveUp()
		after, _ := startedPoll(t, p)
		if a, b, c := before(), behind(), after(); saysTooSoon(a) || !saysTooSoon(b) || saysTooSoon(c) {
			t.Errorf("too soon: %d in the poll before it, %d in the one behind, and %d in the one after its end", a.TooSoon, b.TooSoon, c.TooSoon)
		}
	})
}

func TestAResultThatOvertakesAPollWhichIsThenGivenUpIsNotMarked(t *testing.T) {
	withOverlappingPolls(t, func(t *testing.T, p *harness.Puppets) {
		ctx, giveUp := context.WithCancel(t.Context())
		slow, ended := harness.AskTwenty, make(chan error)
		slow.Timeout = peersample.MaxPollTimeout
		p.Locked(func() { p.VoteLag = func(prefix.Host, wire.Nonce) time.Duration { return slow.Timeout } })
		go func() {
			_, err := p.Poll(ctx, slow)
			ended <- err
		}()
		time.Sleep(peersample.DefaultInterval)
		await, _ := startedPoll(t, p)
		result := await()
		if giveUp(); !errors.Is(<-ended, context.Canceled) {
			t.Fatal("the first poll was not given up")
		}
		knownbug.Shows(t, "results-behind-a-dropped-one", !saysTooSoon(result), "the second says that %d came too soon", result.TooSoon)
	})
}

// After a pause, a new call may run before those whose polls have gone stale in it.
func TestCallersThatHaveYetToDropStalePollsSpoilNoNewOne(t *testing.T) {
	withOverlappingPolls(t, func(t *testing.T, p *harness.Puppets) {
		const pause = 2 * time.Second
		ctx, wake := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() {
			_, err := p.Poll(ctx, harness.AskTwenty)
			ended <- err
		}()
		time.Sleep(peersample.DefaultInterval)
		p.Stall.Store(int64(pause + peersample.DefaultInterval))
		time.Sleep(pause)
		await, _ := startedPoll(t, p)
		if wake(); !errors.Is(<-ended, context.Canceled) {
			t.Fatal("the first poll did not outlast the pause")
		}
		if saysTooSoon(await()) {
			t.Error("the second is marked")
		}
	})
}
