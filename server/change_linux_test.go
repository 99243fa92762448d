package server

import (
	"context"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/net/http2"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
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
					if method != "TakeQueries" {
						body = strings.Replace(`{"ifRevision":7,`+body[1:], ",}", "}", 1)
					}
					giveUp(dial(), method, body)
				}
				last = dial()
				write(t, last, rawCall("Status", "application/json", "{}", "Connection: close"))
			}, func(s *service) {
				// The revision fits, so only the hang-up speaks against each call.
				for _, each := range []*subject{s.subjects.reply, s.subjects.switches, s.subjects.settings} {
					each.revision = 7
				}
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
	request := &pb.SetQueryRequest{Name: "blocks", IfRevision: new(uint64)}
	_, err := r.grpc(t).SetQuery(t.Context(), request)
	*request.IfRevision, _ = apiconv.DecodeStale(err)
	_, err = r.grpc(t).SetQuery(t.Context(), request)
	check(t, err)
}

func TestReloadThatIsGivenUpEndsBeforeALaterFloor(t *testing.T) {
	r := newRig(t, func(s *service) { s.reloader.calls = make(chan func(verdict)); s.subjects.settings.revision = 7 })
	reading, read := make(chan struct{}), make(chan struct{})
	go r.reloader.serve(t.Context(), nil, func() ([]string, error) { close(reading); <-read; return nil, nil }, slog.New(slog.DiscardHandler))
	api := r.grpc(t)
	ctx, giveUp := context.WithCancel(t.Context())
	go func() { <-reading; giveUp() }()
	if _, err := api.Reload(ctx, &pb.ReloadRequest{IfRevision: new(uint64(7))}); connect.CodeOf(err) != connect.CodeCanceled {
		t.Fatal(err)
	}
	time.AfterFunc(200*time.Millisecond, func() { close(read) })
	check(t, r.client.SetMinPrefixes(t.Context(), peersample.Floors{All: 9}))
	if r.reloader.last.Load() == nil {
		t.Error("the floor was confirmed while the reload could still replace it")
	}
}
