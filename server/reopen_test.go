package server

import (
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessellate/peersample"
)

// flappingTunnel leads to a daemon. It swallows the events of the first stream of polls, and hangs up on that when it is told to.
func flappingTunnel(t *testing.T, path string, hangUp <-chan struct{}) (address string) {
	front := socketPath(t)
	listener, err := net.Listen("unix", front)
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	var flapped atomic.Bool
	// The client sees any failure.
	carry := func(near net.Conn) {
		defer near.Close()
		far, err := net.Dial("unix", path)
		if err != nil {
			return
		}
		defer far.Close()
		buffer := make([]byte, 4096)
		n, _ := near.Read(buffer)
		_, _ = far.Write(buffer[:n])
		go func() { _, _ = io.Copy(far, near); far.Close() }()
		if !strings.Contains(string(buffer[:n]), "StreamPolls") || flapped.Swap(true) {
			_, _ = io.Copy(near, far)
			return
		}
		n, _ = far.Read(buffer)
		_, _ = near.Write(buffer[:n]) // the upgrade
		<-hangUp
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go carry(near)
		}
	}()
	return "unix:" + front
}

// asks reports whether any named stream has this query.
func (s *service) asks(query string) (found bool) {
	s.queries.locked(func() {
		for _, all := range s.queries.byName {
			for each := range all.queries {
				found = found || string(*each.Load()) == query
			}
		}
	})
	return found
}

func TestAScheduleThatIsOpenedAgainAsksThePresentQuery(t *testing.T) {
	t.Parallel()
	r, hangUp := newRig(t), make(chan struct{})
	c := newClient(t, flappingTunnel(t, r.path, hangUp))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	calls, confirmed := 0, 0
	schedule := peersample.PollSchedule{NextQuery: func() []byte {
		if calls++; calls == 1 {
			return []byte("old")
		}
		// By the second call that finds the change made, the client has heard so.
		if r.asks("new") {
			if confirmed++; confirmed == 2 {
				close(hangUp)
			}
		}
		return []byte("new")
	}}
	schedule.Count = 20
	for event, err := range c.Polls(ctx, schedule) {
		check(t, err)
		if event.Votes != nil {
			if string(event.Query) != "new" {
				t.Errorf("the first result is for %q", event.Query)
			}
			break
		}
	}
	if confirmed < 2 {
		close(hangUp) // a stall has had the client replace the stream first
	}
}
