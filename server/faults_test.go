package server

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"net"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/internal/api/endpoint"
	"github.com/tessellate/peersample/test/bubble"
)

// fault says what becomes of the connections that are open, and of new ones. They are closed, at once or late, refused, held until
// the cure, lost for good, forgotten until the client next writes, or given a status of HTTP. The TypeScript client's test has the same table.
type fault struct{ Name, Open, New string }

func readFaults(t *testing.T) (faults []fault) {
	table, err := os.ReadFile("../typescript/test/faults.json")
	check(t, err)
	check(t, json.Unmarshal(table, &faults))
	return faults
}

// faultyLink leads to a daemon. Its fault begins in place of one of the daemon's writes.
type faultyLink struct {
	t             *testing.T
	fault         fault
	front, daemon string
	cured         chan struct{}

	mu       sync.Mutex
	listener net.Listener
	// writesLeft is negative unless the fault is yet to begin.
	writesLeft int
	began      time.Time
	on         bool
	// fates has each connection's, or nothing while it works.
	fates map[net.Conn]string
}

func newFaultyLink(t *testing.T, fault fault, daemon string, writes int) *faultyLink {
	l := &faultyLink{t: t, fault: fault, front: socketPath(t), daemon: daemon, cured: make(chan struct{}), writesLeft: writes, fates: map[net.Conn]string{}}
	l.listen()
	return l
}

func (l *faultyLink) listen() {
	listener, err := bubble.Listen("unix", l.front)
	check(l.t, err)
	l.t.Cleanup(func() { listener.Close() })
	l.listener = listener
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := bubble.Dial("unix", l.daemon)
			if err != nil {
				return // the test has ended
			}
			l.mu.Lock()
			if l.fates[near] = ""; l.on {
				l.fates[near] = l.fault.New
			}
			l.mu.Unlock()
			go l.carry(near, near, far)
			go l.carry(near, far, near)
		}
	}()
}

// begin needs the lock.
func (l *faultyLink) begin() {
	l.on, l.began = true, time.Now()
	for near := range l.fates {
		if l.fates[near] = l.fault.Open; l.fault.Open == "closed" {
			near.Close()
		}
	}
	if l.fault.New == "refused" {
		l.listener.Close()
	}
}

func (l *faultyLink) cure() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.on = false; l.fault.New == "refused" {
		l.listen()
	}
	close(l.cured)
}

func (l *faultyLink) fate(near net.Conn, daemonWrites bool) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	if daemonWrites {
		if l.writesLeft--; l.writesLeft == -1 {
			l.begin()
		}
	}
	return l.fates[near]
}

// carry ignores failures, which the client sees.
func (l *faultyLink) carry(near, from, to net.Conn) {
	defer from.Close()
	defer to.Close()
	for buffer := make([]byte, 4096); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		switch fate := l.fate(near, from != near); fate {
		case "held":
			<-l.cured
			fallthrough
		case "":
			_, _ = to.Write(buffer[:n])
		case "lost":
		case "late":
			time.AfterFunc(8*time.Second, func() { near.Close() })
		case "forgotten":
			if from == near {
				return
			}
		case "closed":
			return
		default:
			_, _ = fmt.Fprintf(near, "HTTP/1.1 %s Away\r\nContent-Length: 0\r\nConnection: close\r\n\r\n", fate)
			return
		}
	}
}

// everyCall has a way to use each kind of call. A stream goes on while more says so.
var everyCall = map[string]func(ctx context.Context, c *client.Client, more func() bool) error{
	"Status": func(ctx context.Context, c *client.Client, _ func() bool) error { return errorIn(c.Status(ctx)) },
	"Sample": func(ctx context.Context, c *client.Client, _ func() bool) error {
		return errorIn(c.SampleContext(ctx, twenty))
	},
	"Poll": func(ctx context.Context, c *client.Client, _ func() bool) error {
		return errorIn(c.Poll(ctx, asking(3, "")))
	},
	"TakeQueries": func(ctx context.Context, c *client.Client, _ func() bool) error {
		return errorIn(c.TakeQueries(ctx, nil))
	},
	"SetReply":   func(ctx context.Context, c *client.Client, _ func() bool) error { return c.SetReply(ctx, nil, 0) },
	"SetStandby": func(ctx context.Context, c *client.Client, _ func() bool) error { return c.SetStandby(ctx, true, 0) },
	"ResetReach": func(ctx context.Context, c *client.Client, _ func() bool) error { return c.ResetReach(ctx) },
	"Votes": func(ctx context.Context, c *client.Client, more func() bool) error {
		return readWhile(c.Votes(ctx, asking(3, "")), more)
	},
	"Rounds": func(ctx context.Context, c *client.Client, more func() bool) error {
		return readWhile(c.Rounds(ctx, twenty, 0), more)
	},
	"Polls": func(ctx context.Context, c *client.Client, more func() bool) error {
		nextQuery := func() []byte { return []byte(time.Now().String()) }
		return readWhile(c.Polls(ctx, peersample.PollSchedule{PollRequest: asking(3, ""), NextQuery: nextQuery, EachVote: true}), more)
	},
	"Neighbours": func(ctx context.Context, c *client.Client, more func() bool) error {
		return readWhile(c.Neighbours(ctx, peersample.NeighboursRequest{Count: 1}), more)
	},
}

func errorIn[T any](_ T, err error) error { return err }

func readWhile[Event any](events iter.Seq2[Event, error], more func() bool) error {
	for _, err := range events {
		if err != nil || !more() {
			return err
		}
	}
	return nil
}

// quietNode has no neighbours, and so only one report.
type quietNode struct{ *fakeNode }

func (quietNode) Neighbours(ctx context.Context, _ peersample.NeighboursRequest) iter.Seq2[peersample.Neighbourhood, error] {
	return func(yield func(peersample.Neighbourhood, error) bool) {
		if yield(peersample.Neighbourhood{}, nil) {
			<-ctx.Done()
			yield(peersample.Neighbourhood{}, ctx.Err())
		}
	}
}

func withQuietNode(s *service) { s.node = quietNode{s.node.(*fakeNode)} }

func TestEveryCallEndsInEveryFaultAndWorksAfterIt(t *testing.T) {
	const limit, callers = 15 * time.Second, 6
	faults := readFaults(t)
	for name, call := range everyCall {
		for _, fault := range faults {
			// The fault begins before the first call, after one, or in place of one of the daemon's writes.
			for _, moment := range []int{-2, -1, 0, 1, 2, 9} {
				bubble.Run(t, fmt.Sprint(name, "/", fault.Name, "/", moment), func(t *testing.T) {
					l := newFaultyLink(t, fault, newRig(t, withQuietNode).path, moment)
					c := newClient(t, "unix:"+l.front)
					together := func(work func()) {
						var all sync.WaitGroup
						for range callers {
							all.Go(work)
						}
						all.Wait()
					}
					once := func() error { return call(t.Context(), c, func() bool { return false }) }
					if moment == -1 {
						together(func() { _ = once() }) // for their connections
					}
					if l.mu.Lock(); moment < 0 {
						l.begin()
					}
					l.mu.Unlock()
					together(func() {
						var err error
						for err == nil {
							err = call(t.Context(), c, func() bool { return true })
						}
						l.mu.Lock()
						defer l.mu.Unlock()
						away := connect.CodeOf(err) == connect.CodeUnavailable || strings.HasPrefix(err.Error(), "cannot reach a daemon")
						if took := time.Since(l.began); took > limit || !away {
							t.Errorf("after %v: %v", took, err)
						}
					})
					l.cure()
					for cured := time.Now(); ; time.Sleep(time.Second) {
						if err := once(); time.Since(cured) > limit {
							t.Fatalf("%v after the cure: %v", time.Since(cured), err)
						} else if err == nil {
							break
						}
					}
				})
			}
		}
	}
}

// The dial succeeds while the link is cut, as one to a tunnel does, and ends only after its call has.
func TestNoCallGetsAConnectionThatWasDialledInASilence(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := newFaultyLink(t, fault{Open: "lost", New: "lost"}, newRig(t).path, -1)
		c, dial := newClient(t, "unix:"+l.front), endpoint.Dial
		defer func() { endpoint.Dial = dial }()
		ends := make(chan time.Duration, 2)
		ends <- 11 * time.Second
		ends <- 2 * time.Second
		endpoint.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			defer func() { time.Sleep(<-ends) }()
			return dial(ctx, network, address)
		}
		close(ends)
		l.mu.Lock()
		l.begin()
		l.mu.Unlock()
		if errorIn(c.Status(t.Context())) == nil {
			t.Fatal("it was answered")
		}
		l.cure()
		check(t, errorIn(c.Status(t.Context())))
	})
}

// slowSaver takes most of a minute over a change.
type slowSaver struct{ *fakeNode }

func (slowSaver) ResetReachContext(ctx context.Context) error {
	sleep(ctx, 55*time.Second)
	return ctx.Err()
}

func TestASoundDaemonIsNotCalledSilent(t *testing.T) {
	for name, call := range everyCall {
		for _, busy := range []time.Duration{0, 30 * time.Second} {
			bubble.Run(t, fmt.Sprint(name, busy), func(t *testing.T) {
				address, _ := newRig(t, withQuietNode).farAway(t, "tcp", 300*time.Millisecond)
				ctx, cancel := context.WithCancel(t.Context())
				defer time.AfterFunc(2*time.Minute, cancel).Stop()
				events := 0
				err := call(ctx, newClient(t, address), func() bool {
					if events++; events%20 == 1 {
						time.Sleep(busy)
					}
					return true
				})
				if err != nil && strings.Contains(err.Error(), "silent") {
					t.Error(err)
				}
			})
		}
	}
	bubble.Run(t, "long intervals", func(t *testing.T) {
		c, events := newRig(t).client, 0
		more := func() bool { events++; return events%3 > 0 }
		check(t, readWhile(c.Rounds(t.Context(), twenty, time.Minute), more))
		check(t, readWhile(c.Polls(t.Context(), peersample.PollSchedule{PollRequest: asking(3, ""), Interval: time.Minute}), more))
	})
	bubble.Run(t, "a slow disk", func(t *testing.T) {
		check(t, newRig(t, func(s *service) { s.node = slowSaver{s.node.(*fakeNode)} }).client.ResetReach(t.Context()))
	})
}
