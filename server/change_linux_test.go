package server

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/net/http2"

	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/knownbug"
)

// serveAfter is a daemon that was paused while a client made its calls.
func serveAfter(t *testing.T, network string, calls func(dial func() net.Conn), adjust ...func(*service)) *rig {
	address := map[string]string{"unix": socketPath(t), "tcp": "127.0.0.1:0"}[network]
	listener, err := net.Listen(network, address)
	check(t, err)
	calls(func() net.Conn {
		conn, err := net.Dial(network, listener.Addr().String())
		check(t, err)
		t.Cleanup(func() { conn.Close() })
		return conn
	})
	r := &rig{fake: &fakeNode{release: make(chan struct{})}}
	r.service = newService(r.fake, r.fake.newClient, r.fake.newClient())
	for _, each := range adjust {
		each(r.service)
	}
	ctx, cancel := context.WithCancel(context.Background())
	shutDown := r.serve(ctx, listener, slog.New(slog.DiscardHandler), make(chan error, 1))
	t.Cleanup(func() { cancel(); shutDown() })
	return r
}

func write(t *testing.T, conn net.Conn, text string) {
	t.Helper()
	_, err := io.WriteString(conn, text)
	check(t, err)
}

var changes = map[string]string{
	"SetReply": `{"reply":"cmVk"}`, "SetServing": `{"serving":true}`, "SetStandby": `{"standby":true}`,
	"SetMinPrefixes": `{"minPrefixes":9}`, "ResetReach": `{}`, "TakeQueries": `{"answers":[{"id":1}]}`,
}

func TestCallThatWasGivenUpChangesNothing(t *testing.T) {
	routes := map[string]func(conn net.Conn, method, body string){
		"HTTP1": func(conn net.Conn, method, body string) {
			write(t, conn, rawCall(method, "application/json", body))
			conn.Close()
		},
		"pipe": func(conn net.Conn, method, body string) {
			write(t, conn, "GET "+serviceURL+method+" HTTP/1.1\r\nHost: x\r\nConnection: upgrade\r\nUpgrade: pipe+json\r\n\r\n"+envelope(body))
			conn.Close()
		},
		// The channel stays open, and much else comes between the call and its reset.
		"HTTP2": func(conn net.Conn, method, body string) {
			f := newFrames().calls(1, method, body, false)
			for range 1000 {
				_ = f.WriteWindowUpdate(0, 1)
			}
			_ = f.WriteRSTStream(f.last, http2.ErrCodeCancel)
			write(t, conn, f.String())
			_ = conn.SetReadDeadline(time.Now().Add(500 * time.Millisecond))
			go func() {
				_, _ = io.Copy(io.Discard, conn)
				conn.Close()
			}()
		},
	}
	for _, network := range []string{"unix", "tcp"} {
		for route, giveUp := range routes {
			var last net.Conn
			r := serveAfter(t, network, func(dial func() net.Conn) {
				for method, body := range changes {
					giveUp(dial(), method, body)
				}
				last = dial()
				write(t, last, rawCall("Status", "application/json", "{}", "Connection: close"))
			})
			_, err := io.Copy(io.Discard, last)
			check(t, err)
			await(t, "all calls have ended", func() bool { open, _ := r.rooms.connections.usage(); return open == 0 })
			if told, replies, answers := r.fake.told(), r.fake.replies.Load(), r.fake.answers.Load(); told != (controls{}) || replies+answers > 0 {
				t.Errorf("%s over %s: the node was told %+v, %d replies and %d answers", route, network, told, replies, answers)
			}
		}
	}
}

// A farCaller's changes wait for its hang-up for as long as a test may take. Another client is near.
type farCaller struct {
	*rig
	t         *testing.T
	far, near net.Conn
}

func newFarCaller(t *testing.T) *farCaller {
	f := &farCaller{t: t}
	f.rig = serveAfter(t, "tcp", func(dial func() net.Conn) { f.far, f.near = dial(), dial() }, func(s *service) {
		s.subjects.switches.hangUpTime = func(c *conn) time.Duration {
			if c.RemoteAddr().String() == f.far.LocalAddr().String() {
				return time.Hour
			}
			return 0
		}
	})
	return f
}

func (f *farCaller) send(conn net.Conn, serving bool) {
	write(f.t, conn, rawCall("SetServing", "application/json", fmt.Sprintf(`{"serving":%v}`, serving)))
}

func (f *farCaller) awaitReply(conn net.Conn, patience time.Duration) error {
	check(f.t, conn.SetReadDeadline(time.Now().Add(patience)))
	reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return err
	}
	return reply.Body.Close()
}

func (f *farCaller) set(conn net.Conn, serving bool) {
	f.send(conn, serving)
	check(f.t, f.awaitReply(conn, time.Minute))
}

// startWaiting has the far caller offer the node, after the near one has withdrawn it.
func (f *farCaller) startWaiting() {
	f.set(f.near, false)
	f.send(f.far, true)
	await(f.t, "the call waits", func() bool { return len(f.subjects.switches.turn) > 0 })
}

func (f *farCaller) wantWithdrawn() {
	f.far.Close()
	f.near.Close()
	await(f.t, "all calls have ended", func() bool { open, _ := f.rooms.connections.usage(); return open == 0 })
	if told := f.fake.told(); told.offered {
		f.t.Errorf("the node was told %+v", told)
	}
}

// The first call's packet is lost, and its sender's kernel repeats it after the close. The close itself follows a round trip later.
func TestACallThatIsResentAheadOfItsHangUpOverTCPUndoesNothing(t *testing.T) {
	for _, earlierCalls := range []int{0, 2} {
		f := newFarCaller(t)
		for range earlierCalls {
			f.set(f.far, true) // no other connection has made a change, so these do not wait
		}
		f.startWaiting()
		f.wantWithdrawn()
	}
}

// As HTTP/2 does, the daemon writes on the connection between the later call and the one that was resent.
func TestAResentCallWaitsThoughItsConnectionWasWrittenTo(t *testing.T) {
	f := newFarCaller(t)
	f.set(f.near, false)
	write(t, f.far, rawCall("Status", "application/json", "{}"))
	check(t, f.awaitReply(f.far, time.Minute))
	f.send(f.far, true)
	if f.awaitReply(f.far, 50*time.Millisecond) == nil {
		t.Error("the call has not waited")
	}
	f.wantWithdrawn()
}

// Were it confirmed first, a hang-up that is lost would let the earlier call undo it.
func TestNoChangePassesOneThatWaitsForItsHangUp(t *testing.T) {
	f := newFarCaller(t)
	f.startWaiting()
	f.send(f.near, false)
	if f.awaitReply(f.near, 50*time.Millisecond) == nil {
		t.Fatal("the later call is confirmed first")
	}
	f.far.Close()
	check(t, f.awaitReply(f.near, time.Minute))
	f.wantWithdrawn()
}

// Here the hang-up is held up for longer than a round trip.
func TestACallThatOutlivesItsHangUpOverTCPUndoesALaterOne(t *testing.T) {
	var lost, later net.Conn
	r := serveAfter(t, "tcp", func(dial func() net.Conn) { lost, later = dial(), dial() })
	for _, conn := range []net.Conn{later, lost} {
		write(t, conn, rawCall("SetServing", "application/json", fmt.Sprintf(`{"serving":%v}`, conn == lost), "Connection: close"))
		_, err := io.Copy(io.Discard, conn)
		check(t, err)
	}
	told := r.fake.told()
	knownbug.Shows(t, "resent-call-wins", told.offered, "the node was told %+v", told)
}

// TCP does not tell such a caller from one that has left.
func TestCallerThatHasOnlyFinishedSendingIsServedOrToldWhyNot(t *testing.T) {
	for network, want := range map[string]string{"unix": `"votes"`, "tcp": `"canceled"`} {
		var conn net.Conn
		r := serveAfter(t, network, func(dial func() net.Conn) {
			conn = dial()
			write(t, conn, rawCall("Poll", "application/json", `{"count":1,"query":"YmUgc2xvdw=="}`))
			check(t, conn.(interface{ CloseWrite() error }).CloseWrite())
		})
		if network == "unix" {
			time.AfterFunc(100*time.Millisecond, func() { close(r.fake.release) })
		}
		if reply, err := io.ReadAll(conn); !strings.Contains(string(reply), want) {
			t.Errorf("%s: got %s, %v", network, reply, err)
		}
	}
}

func TestRefusedStreamLeavesTheNameToItsHolder(t *testing.T) {
	r := newRig(t)
	_, holder := r.openPipe(t, "StreamPolls", `{"poll":{"count":1},"name":"blocks"}`)
	holder()
	_, refused := r.openPipe(t, "StreamPolls", `{"poll":{"count":1},"interval":"0.001s","name":"blocks"}`)
	if reply, failed := refused(); !failed {
		t.Fatal(reply)
	}
	_, err := r.grpc(t).SetQuery(t.Context(), &pb.SetQueryRequest{Name: "blocks"})
	check(t, err)
}

func TestReloadThatIsGivenUpEndsBeforeALaterFloor(t *testing.T) {
	r := newRig(t, func(s *service) { s.reloader.calls = make(chan func(verdict)) })
	reading, read := make(chan struct{}), make(chan struct{})
	go r.reloader.serve(t.Context(), nil, func() ([]string, error) { close(reading); <-read; return nil, nil }, slog.New(slog.DiscardHandler))
	api := r.grpc(t)
	ctx, giveUp := context.WithCancel(t.Context())
	go func() { <-reading; giveUp() }()
	if _, err := api.Reload(ctx, &pb.ReloadRequest{}); connect.CodeOf(err) != connect.CodeCanceled {
		t.Fatal(err)
	}
	time.AfterFunc(200*time.Millisecond, func() { close(read) })
	_, err := api.SetMinPrefixes(t.Context(), &pb.SetMinPrefixesRequest{MinPrefixes: 9})
	check(t, err)
	if r.reloader.last.Load() == nil {
		t.Error("the floor was confirmed while the reload could still replace it")
	}
}
