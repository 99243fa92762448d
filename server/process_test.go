package server

import (
	"context"
	"iter"
	"runtime"
	"testing"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/host/process"
)

// naming is a user that reports the name of each call's process.
type naming struct {
	user
	got chan<- string
}

func (u naming) Poll(ctx context.Context, request peersample.PollRequest) (peersample.PollResult, error) {
	u.got <- process.Name(ctx)
	return u.user.Poll(ctx, request)
}

func (u naming) Polls(ctx context.Context, schedule peersample.PollSchedule) iter.Seq2[peersample.PollEvent, error] {
	select {
	case u.got <- process.Name(ctx):
	default:
	}
	return u.user.Polls(ctx, schedule)
}

func TestPollsReachTheNodeWithTheNameOfTheirProcess(t *testing.T) {
	got := make(chan string, 2)
	r := newRig(t, func(s *service) {
		create := s.users.create
		s.users.create = func() user { return naming{create(), got} }
	})
	_, err := r.client.Poll(t.Context(), asking(1, ""))
	check(t, err)
	for _, err := range newClient(t, "unix:"+r.path).Polls(t.Context(), peersample.PollSchedule{PollRequest: asking(1, "")}) {
		check(t, err)
		break
	}
	if first, second := <-got, <-got; first == "" && runtime.GOOS == "linux" || first != second {
		t.Errorf("two clients of one process have the names %q and %q", first, second)
	}
}
