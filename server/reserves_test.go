package server

import (
	"context"
	"fmt"
	"iter"
	"testing"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/host/process"
	"github.com/tessellate/peersample/internal/protocol/poll"
)

func TestEachProcessHasOneReserve(t *testing.T) {
	var all reserves
	of := func(name, caller string) *poll.Reserve {
		return process.Reserve(all.with(t.Context(), &call{name: name, guest: guest{conn: &conn{process: caller}}}))
	}
	if first := of("a", "hasty"); first != of("b", "hasty") || first == of("a", "voter") {
		t.Error("reserves do not go by the process")
	}
	for n := range 3 * maxNames {
		if of("", fmt.Sprint(n)); len(all.known) > maxNames {
			t.Fatalf("%d are kept", len(all.known))
		}
	}
}

// reserving is a user that reports the reserve of each call's process.
type reserving struct {
	user
	got chan<- *poll.Reserve
}

func (u reserving) Poll(ctx context.Context, request peersample.PollRequest) (peersample.PollResult, error) {
	u.got <- process.Reserve(ctx)
	return u.user.Poll(ctx, request)
}

func (u reserving) Polls(ctx context.Context, schedule peersample.PollSchedule) iter.Seq2[peersample.PollEvent, error] {
	select {
	case u.got <- process.Reserve(ctx):
	default:
	}
	return u.user.Polls(ctx, schedule)
}

func TestPollsReachTheNodeWithTheReserveOfTheirProcess(t *testing.T) {
	got := make(chan *poll.Reserve, 2)
	r := newRig(t, func(s *service) {
		create := s.users.create
		s.users.create = func() user { return reserving{create(), got} }
	})
	_, err := r.client.Poll(t.Context(), asking(1, ""))
	check(t, err)
	for _, err := range newClient(t, "unix:"+r.path).Polls(t.Context(), peersample.PollSchedule{PollRequest: asking(1, "")}) {
		check(t, err)
		break
	}
	if first, second := <-got, <-got; first == nil || first != second {
		t.Errorf("two clients of one process have the reserves %p and %p", first, second)
	}
}
