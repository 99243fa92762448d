package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/harness"
)

// dawdler is an application that is busy for a while before each take.
type dawdler struct {
	*peersample.Client
	busy time.Duration
}

func (d dawdler) TakeQueries(ctx context.Context, answers []peersample.Answer) ([]peersample.Query, error) {
	time.Sleep(d.busy)
	return d.Client.TakeQueries(ctx, answers)
}

func TestAReplyEndsTheAnswerersBeforeItHoweverBrieflyItStands(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		v, random := harness.NewVoters(m, time.Millisecond), rand.New(rand.NewPCG(1, 2))
		voter := v.Nodes[9]
		upTo := func(most time.Duration) time.Duration { return 1 + time.Duration(random.Int64N(int64(most))) }
		answer := func(ctx context.Context, reply string, busy time.Duration, ended chan<- error) {
			ended <- peersample.AnswerQueries(ctx, dawdler{voter.NewClient(), busy}, func(peersample.Query) ([]byte, bool) { return []byte(reply), true })
		}
		for turn := range 20 {
			ctx, cancel := context.WithCancel(t.Context())
			olds, ended, successor := 1+random.IntN(3), make(chan error, 3), make(chan error, 1)
			for range olds {
				go answer(ctx, "old", time.Duration(random.IntN(2))*upTo(3*time.Second), ended)
			}
			time.Sleep(upTo(3 * time.Second))
			harness.SetReply(t, voter.Node, "bridge", upTo(time.Second))
			time.Sleep(upTo(time.Second))
			go answer(ctx, "new", 0, successor)
			time.Sleep(time.Millisecond)
			for range 4 {
				if vote := harness.VoteOf(t, v.Nodes[0].Node, voter.Addr); string(vote.Reply) != "new" {
					t.Errorf("handover %d: the vote is %q, %v", turn, vote.Reply, vote.Err)
				}
				time.Sleep(time.Second)
			}
			cancel()
			for range olds {
				if err := <-ended; !errors.Is(err, peersample.ErrReplyStands) {
					t.Errorf("handover %d: the old application is told %v", turn, err)
				}
			}
			if err := <-successor; !errors.Is(err, context.Canceled) {
				t.Errorf("handover %d: its successor is told %v", turn, err)
			}
		}
	})
}
