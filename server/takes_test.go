package server

import (
	"context"
	"math/rand/v2"
	"testing"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
)

func TestATakeThatOutlivesItsHangUpOverridesNoLaterReply(t *testing.T) {
	if lateTakeReachesTheNode(t, false) {
		t.Error("it has reached the node")
	}
}

// lateTakeReachesTheNode gives a call up, sets a reply, and only then lets the call arrive, without its hang-up.
func lateTakeReachesTheNode(t *testing.T, callerRestarts bool) bool {
	fake, daemon := newTCPRig(t)
	link := &badLink{held: make(chan func())}
	address := link.to(t, daemon)
	c := newClient(t, address)
	take := func(ctx context.Context) error {
		_, err := c.TakeQueries(ctx, []peersample.Answer{{ID: 1}})
		return err
	}
	check(t, take(t.Context()))
	deliver := link.giveUp(t, take)
	if callerRestarts {
		c = newClient(t, address)
	}
	check(t, c.SetReply(t.Context(), []byte("blue"), 0))
	deliver()
	reached := fake.answers.Load() > 1
	check(t, take(t.Context())) // the caller may go back to taking
	return reached
}

// waitingNode hands over the context of each call of TakeQueries, which then waits for that to end.
type waitingNode struct {
	node
	calls chan context.Context
}

func (n waitingNode) TakeQueries(ctx context.Context, _ []peersample.Answer) ([]peersample.Query, error) {
	n.calls <- ctx
	<-ctx.Done()
	return nil, ctx.Err()
}

// Workers wait for queries beside a standing reply that is renewed. They give up in any order, and no hang-up arrives.
func TestAReplyEndsTheWaitingTakesThatWereGivenUpAndNoOthers(t *testing.T) {
	const workers = 5
	random := rand.New(rand.NewPCG(1, 1))
	calls := make(chan context.Context)
	_, daemon := newTCPRig(t, func(s *service) { s.node = waitingNode{s.node, calls} })
	address := new(badLink).to(t, daemon)
	take := func(source peersample.QuerySource) (ended func() error, giveUp func()) {
		ctx, cancel := context.WithCancel(t.Context())
		go func() { _, _ = source.TakeQueries(ctx, nil) }() // it can only be cancelled
		return (<-calls).Err, cancel
	}
	othersEnded, _ := take(newClient(t, address))
	c := newClient(t, address)
	for range 10 {
		var ended [workers]func() error
		var giveUp [workers]func()
		for i := range workers {
			ended[i], giveUp[i] = take(c)
		}
		order := random.Perm(workers)
		for step, i := range order {
			giveUp[i]()
			check(t, c.SetReply(t.Context(), nil, 0))
			for _, awaited := range order[step+1:] {
				check(t, ended[awaited]())
			}
		}
		for i := range workers {
			if ended[i]() == nil {
				t.Fatalf("given up in the order %v, call %d still waits for queries", order, i)
			}
		}
	}
	check(t, othersEnded())
}

func TestACallersWordOnItsTakesOutlastsALateOneAndCallersThatPass(t *testing.T) {
	var all takes
	all.endUpTo(&pb.CallID{Number: 7})
	for caller := range uint64(3 * mostTakers) {
		all.endUpTo(&pb.CallID{Caller: 1 + caller, Number: 9})
		if caller%(mostTakers/2) == 0 {
			all.endUpTo(&pb.CallID{Number: 3})
		}
	}
	for id, over := range map[*pb.CallID]bool{{Number: 7}: true, {Number: 8}: false, nil: false} {
		ctx, end := all.begin(t.Context(), id)
		if (ctx.Err() != nil) != over {
			t.Errorf("the call %v has ended: %v", id, !over)
		}
		end()
	}
	if len(all.over) > mostTakers || len(all.open) > 0 {
		t.Errorf("%d callers and %d calls are remembered", len(all.over), len(all.open))
	}
}

func TestARefusedReplyEndsNoTake(t *testing.T) {
	r, id := newRig(t), &pb.CallID{Caller: 1, Number: 1}
	r.subjects.reply.turn <- struct{}{} // it guards the revision
	api, revision := r.grpc(t), r.subjects.reply.revision
	<-r.subjects.reply.turn
	for _, ifRevision := range []*uint64{nil, new(uint64), &revision} {
		_, refusal := api.SetReply(t.Context(), &pb.SetReplyRequest{IfRevision: ifRevision, EndsTakes: id})
		_, ended := api.TakeQueries(t.Context(), &pb.TakeQueriesRequest{Call: id})
		if fits := ifRevision == &revision; (refusal == nil) != fits || (ended != nil) != fits {
			t.Errorf("SetReply gave the error %v, and then TakeQueries %v", refusal, ended)
		}
	}
}
