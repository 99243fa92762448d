package server

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/test/bubble"
	"github.com/tessellate/peersample/test/harness"
)

// overtaken is an application that stands still after its clear, while something else happens. It then takes once.
type overtaken struct {
	*client.Client
	meanwhile func()
}

var errTookOnce = errors.New("the take has succeeded")

func (o overtaken) TakeQueries(ctx context.Context, answers []peersample.Answer) ([]peersample.Query, error) {
	o.meanwhile()
	if _, err := o.Client.TakeQueries(ctx, answers); err != nil {
		return nil, err
	}
	return nil, errTookOnce
}

func TestADaemonsAnswererLearnsWhatHasHappenedSinceItsClear(t *testing.T) {
	t.Parallel()
	start := func(path string) *rig {
		return newRigAt(t, path, func(s *service) { s.node = startWatchedNode(t).Node })
	}
	r := start(socketPath(t))
	own := newClient(t, "unix:"+r.path)
	answer := func(meanwhile func()) error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		return peersample.AnswerQueries(ctx, overtaken{own, meanwhile}, nil)
	}
	if err := answer(func() {
		check(t, r.client.SetReply(t.Context(), []byte("bridge"), time.Hour))
		check(t, r.client.ClearReply(t.Context()))
	}); !errors.Is(err, peersample.ErrReplyStands) {
		t.Errorf("after a reply that is gone again: %v", err)
	}
	if err := answer(func() { check(t, r.client.ClearReply(t.Context())) }); !errors.Is(err, errTookOnce) {
		t.Errorf("after another answerer has begun: %v", err)
	}
	if err := answer(func() { r.stop(); r = start(r.path) }); !errors.Is(err, errTookOnce) {
		t.Errorf("after a restart: %v", err)
	}
	if err := answer(func() {
		r.stop()
		r = start(r.path)
		check(t, r.client.SetReply(t.Context(), []byte("bridge"), time.Nanosecond))
	}); !errors.Is(err, peersample.ErrReplyStands) {
		t.Errorf("after a restart and a reply: %v", err)
	}
}

// Several answerers of one client each call again after an error, as the guide says.
func TestAnAnswererThatWasCutOffUndoesNoReply(t *testing.T) {
	for _, fault := range readFaults(t) {
		for _, replaced := range []bool{false, true} {
			bubble.Run(t, fmt.Sprint(fault.Name, "/", replaced), func(t *testing.T) {
				const answerers = 3
				node := harness.NewNetwork(t).Start(harness.Address(0), harness.Member()).Node
				r, ended := newRig(t, func(s *service) { s.node = node }), make(chan error, answerers)
				l := newFaultyLink(t, fault, r.path, -1)
				c := newClient(t, "unix:"+l.front)
				answer := func() error { return peersample.AnswerQueries(t.Context(), c, nil) }
				for range answerers {
					go func() {
						err := answer()
						for ; t.Context().Err() == nil && !errors.Is(err, peersample.ErrReplyStands); err = answer() {
							time.Sleep(time.Second)
						}
						ended <- err
					}()
					time.Sleep(300 * time.Millisecond)
				}
				l.mu.Lock()
				l.begin()
				l.mu.Unlock()
				if time.Sleep(20 * time.Second); replaced {
					check(t, r.client.SetReply(t.Context(), []byte("new"), time.Hour))
				}
				l.cure()
				time.Sleep(20 * time.Second)
				_, err := node.TakeQueries(t.Context(), nil)
				if stands := errors.Is(err, peersample.ErrReplyStands); stands != replaced || len(ended) != map[bool]int{true: answerers}[replaced] {
					t.Fatalf("%d answerers have ended, and a take gives %v", len(ended), err)
				}
				if replaced {
					ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
					defer cancel()
					if err := peersample.AnswerQueries(ctx, c, nil); !errors.Is(err, context.DeadlineExceeded) {
						t.Errorf("a call that is made after all were told gives %v", err)
					}
				}
			})
		}
	}
}

func TestAClientsOwnReplyEndsItsAnswererBetweenTwoTries(t *testing.T) {
	for _, clears := range []bool{false, true} {
		bubble.Run(t, fmt.Sprint(clears), func(t *testing.T) {
			node := harness.NewNetwork(t).Start(harness.Address(0), harness.Member()).Node
			withNode := func(s *service) { s.node = node }
			r := newRig(t, withNode)
			time.AfterFunc(time.Second, r.stop)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if err := peersample.AnswerQueries(ctx, r.client, nil); ctx.Err() != nil {
				t.Fatal(err)
			}
			r.stop()
			newRigAt(t, r.path, withNode)
			want := peersample.ErrReplyStands
			if check(t, r.client.SetReply(ctx, []byte("new"), time.Hour)); clears {
				check(t, r.client.ClearReply(ctx))
				want = context.DeadlineExceeded
			}
			if err := peersample.AnswerQueries(ctx, r.client, nil); !errors.Is(err, want) {
				t.Errorf("the next try gives %v", err)
			}
		})
	}
}
