package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/harness"
)

// Takes whose callers have gone arrive at any time, and never answer what they get.
func TestNoTakeCostsAStandingReplyAVote(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		v, random := harness.NewVoters(m, time.Millisecond), rand.New(rand.NewPCG(1, 1))
		caller, answerer := v.Nodes[0].Node, v.Nodes[9]
		lateTakes := func() {
			for range random.IntN(3) {
				go func() { _, _ = answerer.TakeQueries(t.Context(), nil) }()
				time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
			}
		}
		for turn := range 50 {
			if random.IntN(2) == 0 {
				if err := answerer.ClearReply(t.Context()); err != nil {
					t.Fatal(err)
				}
			}
			lateTakes()
			reply := strconv.Itoa(turn)
			harness.SetReply(t, answerer.Node, reply, time.Minute)
			for range 3 {
				if vote := harness.VoteOf(t, caller, answerer.Addr); string(vote.Reply) != reply {
					t.Fatalf("the reply is %q, and the vote %q, %v", reply, vote.Reply, vote.Err)
				}
				lateTakes()
			}
		}
	})
}

func TestTheLastCallChoosesHowANodeAnswers(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		v := harness.NewVoters(m, time.Millisecond)
		answerer, ended := v.Nodes[9], make(chan error)
		want := func(reply string) {
			t.Helper()
			if vote := harness.VoteOf(t, v.Nodes[0].Node, answerer.Addr); string(vote.Reply) != reply {
				t.Fatalf("want %q, got %q, %v", reply, vote.Reply, vote.Err)
			}
		}
		answer := func(ctx context.Context, source peersample.QuerySource) {
			go func() {
				ended <- peersample.AnswerQueries(ctx, source, func(peersample.Query) ([]byte, bool) { return []byte("taken"), true })
			}()
			time.Sleep(time.Millisecond)
		}
		for range 2 {
			answer(t.Context(), answerer.NewClient())
			want("taken")
			harness.SetReply(t, answerer.Node, "set", time.Minute)
			want("set")
			if err := <-ended; !errors.Is(err, peersample.ErrReplyStands) {
				t.Fatalf("the application is told %v", err)
			}
		}
		// A program that only takes needs no other call once the reply has expired.
		time.Sleep(time.Minute)
		ctx, cancel := context.WithCancel(t.Context())
		answer(ctx, struct{ peersample.QuerySource }{answerer})
		want("taken")
		cancel()
		if err := <-ended; !errors.Is(err, context.Canceled) {
			t.Error(err)
		}
	})
}
