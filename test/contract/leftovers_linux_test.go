package contract

import (
	"context"
	"iter"
	"os"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/test/harness"
)

// usage is what the process holds.
type usage struct{ goroutines, files, bytes int }

func measure(t *testing.T) usage {
	runtime.GC()
	runtime.GC() // which empties the pools
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	files, err := os.ReadDir("/proc/self/fd")
	check(t, err)
	return usage{runtime.NumGoroutine(), len(files), int(memory.HeapAlloc)}
}

// visit calls every method that lasts, in every way. Each call is left at its first reply, or else after patience.
func (d daemon) visit(t *testing.T, patience time.Duration, closes bool) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	var calls sync.WaitGroup
	poll := &pb.PollRequest{Count: peers}
	for _, protocol := range protocols {
		r := raw{d.socket, protocol}
		calls.Go(func() { _, _ = first[pb.PollResponse](ctx, r, "Poll", poll) })
		calls.Go(func() {
			_, _ = first[pb.StreamVotesResponse](ctx, r, "StreamVotes", &pb.StreamVotesRequest{Poll: poll})
		})
		calls.Go(func() {
			_, _ = first[pb.StreamPollsResponse](ctx, r, "StreamPolls", &pb.StreamPollsRequest{Poll: poll, Name: protocol})
		})
		calls.Go(func() {
			_, _ = first[pb.StreamRoundsResponse](ctx, r, "StreamRounds", &pb.StreamRoundsRequest{Round: &pb.SampleRequest{Count: 100}})
		})
		calls.Go(func() {
			_, _ = first[pb.StreamNeighboursResponse](ctx, r, "StreamNeighbours", &pb.StreamNeighboursRequest{Count: 8})
		})
		calls.Go(func() { _, _ = first[pb.TakeQueriesResponse](ctx, r, "TakeQueries", new(pb.TakeQueriesRequest)) })
	}
	c, err := client.New("unix:" + d.socket)
	check(t, err)
	defer c.Close()
	lasts := ctx
	if closes {
		lasts = t.Context()
		context.AfterFunc(ctx, func() { c.Close() })
	}
	request := peersample.PollRequest{Request: peersample.Request{Count: peers}}
	calls.Go(func() { _, _ = c.Poll(lasts, request) })
	calls.Go(func() { _, _ = c.TakeQueries(lasts, nil) })
	calls.Go(func() { drain(c.Votes(lasts, request)) })
	calls.Go(func() { drain(c.Polls(lasts, peersample.PollSchedule{PollRequest: request})) })
	calls.Go(func() { drain(c.Rounds(lasts, request.Request, 0)) })
	calls.Go(func() { drain(c.Neighbours(lasts, peersample.NeighboursRequest{Count: 8})) })
	calls.Wait()
}

func drain[Event any](events iter.Seq2[Event, error]) {
	events(func(Event, error) bool { return true })
}

// The nodes make some tables only when they first need them, as in an overload. A leak grows in every batch.
func (d daemon) checkLeftovers(t *testing.T) {
	const batches, visits, mostGrowth = 4, 300, 6 << 20
	d.visit(t, time.Second, false)
	idle := measure(t)
	for batch, last := 0, idle; batch < batches; batch++ {
		for i := range visits {
			d.visit(t, time.Duration(1+i%10)*5*time.Millisecond, i/10%2 == 0)
		}
		before := last
		harness.Await(t, time.Minute, "the callers have left no goroutine or file", func() bool {
			last = measure(t)
			return last.goroutines <= idle.goroutines && last.files <= idle.files
		})
		if t.Logf("%+v before, and %+v after", before, last); last.bytes < before.bytes+mostGrowth {
			return
		}
	}
	t.Error("every batch of callers has left memory behind")
}
