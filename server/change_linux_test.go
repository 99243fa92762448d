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
	"sync/atomic"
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
	r.service = newService(r.fake, r.fake.newClient)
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

// The first call's packet is lost, and its sender's kernel repeats it after the close. The close itself follows a round trip later.
func TestACallThatIsResentAheadOfItsHangUpOverTCPUndoesNothing(t *testing.T) {
	for _, kept := range []bool{false, true} {
		var lost, later net.Conn
		var waits atomic.Int32
		r := serveAfter(t, "tcp", func(dial func() net.Conn) { lost, later = dial(), dial() }, func(s *service) {
			s.subjects.switches.hearOut = func(ctx context.Context, c *conn) {
				if c.RemoteAddr().String() == lost.LocalAddr().String() {
					waits.Add(1)
					for lost.Close(); !c.HungUp(); {
						awaitRoundTrip(context.WithoutCancel(ctx), c)
					}
				}
			}
		})
		set := func(conn net.Conn, serving bool) {
			write(t, conn, rawCall("SetServing", "application/json", fmt.Sprintf(`{"serving":%v}`, serving)))
			if reply, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil {
				reply.Body.Close()
			}
		}
		if kept {
			set(lost, true)
			if set(lost, true); waits.Load() > 0 {
				t.Error("a change has waited though no other connection had made one")
			}
		}
		set(later, false)
		set(lost, true)
		later.Close()
		lost.Close()
		await(t, "all calls have ended", func() bool { open, _ := r.rooms.connections.usage(); return open == 0 })
		if told := r.fake.told(); told.offered {
			t.Errorf("kept %v: the node was told %+v", kept, told)
		}
	}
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
