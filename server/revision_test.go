package server

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/api/rawconn"
)

func newTCPRig(t *testing.T, options ...func(*service)) (fake *fakeNode, address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	r := newRig(t, options...)
	t.Cleanup(r.serve(t.Context(), listener, slog.New(slog.DiscardHandler), make(chan error, 1)))
	return r.fake, listener.Addr().String()
}

// badLink can hold a request up for any time, and loses every hang-up.
type badLink struct {
	holdsNext atomic.Bool
	// held gives a function that delivers the request, and returns once the daemon has replied.
	held chan func()
}

func (l *badLink) to(t *testing.T, daemon string) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", daemon); err == nil {
				context.AfterFunc(t.Context(), func() { near.Close(); far.Close() })
				go l.carry(near, far)
			}
		}
	}()
	return "tcp:" + listener.Addr().String()
}

// giveUp makes a call that the link holds up, and cancels it.
func (l *badLink) giveUp(t *testing.T, call func(context.Context) error) (deliver func()) {
	l.holdsNext.Store(true)
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- call(ctx) }()
	deliver = <-l.held
	if cancel(); <-ended == nil {
		t.Fatal("the call that was held up has succeeded")
	}
	return deliver
}

func (l *badLink) carry(near, far net.Conn) {
	var delivered atomic.Bool
	replied := make(chan struct{})
	go eachPart(far, func(part []byte) {
		if delivered.Swap(false) {
			close(replied)
		}
		_, _ = near.Write(part) // the client may have left
	})
	eachPart(near, func(part []byte) {
		// Headers that come alone pass, or the caller could give up before it has sent the body.
		if !bytes.HasSuffix(part, []byte("\r\n\r\n")) && l.holdsNext.Swap(false) {
			released := make(chan struct{})
			l.held <- func() { delivered.Store(true); close(released); <-replied }
			<-released
		}
		_, _ = far.Write(part) // the caller sees any failure
	})
}

func eachPart(from net.Conn, use func([]byte)) {
	buffer := make([]byte, 64<<10)
	for n, err := from.Read(buffer); err == nil; n, err = from.Read(buffer) {
		use(buffer[:n])
	}
}

func TestACallThatOutlivesItsHangUpUndoesNoLaterOne(t *testing.T) {
	for name, set := range map[string]func(context.Context, *client.Client, int) error{
		"SetReply":   func(ctx context.Context, c *client.Client, n int) error { return c.SetReply(ctx, []byte{byte(n)}, 0) },
		"SetServing": func(ctx context.Context, c *client.Client, n int) error { return c.SetServing(ctx, n == 2, 0) },
		"SetStandby": func(ctx context.Context, c *client.Client, n int) error { return c.SetStandby(ctx, n == 2, 0) },
		"SetService": func(ctx context.Context, c *client.Client, n int) error { return c.SetService(ctx, uint16(n), nil) },
		"ResetReach": func(ctx context.Context, c *client.Client, _ int) error { return c.ResetReach(ctx) },
		"SetMinPrefixes": func(ctx context.Context, c *client.Client, n int) error {
			return c.SetMinPrefixes(ctx, peersample.Floors{All: n})
		},
	} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, caller restarts: %t", name, restarts), func(t *testing.T) {
				fake, daemon := newTCPRig(t)
				link := &badLink{held: make(chan func())}
				address := link.to(t, daemon)
				c := newClient(t, address)
				check(t, set(t.Context(), c, 1))

				deliver := link.giveUp(t, func(ctx context.Context) error { return set(ctx, c, 2) })
				if restarts {
					c = newClient(t, address)
				}
				check(t, set(t.Context(), c, 3))
				told, replies := fake.told(), fake.replies.Load()
				if deliver(); fake.told() != told || fake.replies.Load() != replies {
					t.Errorf("the node is told %+v after %+v, and %d more replies", fake.told(), told, fake.replies.Load()-replies)
				}
			})
		}
	}
}

func TestAChangeOverTCPNeedsTheRevisionAndIsToldIt(t *testing.T) {
	fake, daemon := newTCPRig(t)
	post := func(body, pattern string) string {
		t.Helper()
		conn, err := net.Dial("tcp", daemon)
		check(t, err)
		defer conn.Close()
		_, err = io.WriteString(conn, rawCall("ResetReach", "application/json", body, "Connection: close"))
		check(t, err)
		reply, err := io.ReadAll(conn)
		match := regexp.MustCompile("(?s)" + pattern).FindSubmatch(reply)
		if match == nil {
			t.Fatalf("%s gets %s, %v", body, reply, err)
		}
		return string(match[1])
	}
	post(`{}`, ` 400 .*(needs ifRevision)`)
	first := post(`{"ifRevision":0}`, ` 409 .*"aborted".* (\d+)"`)
	second := post(`{"ifRevision":`+first+`}`, ` 200 .*"revision": *"(\d+)"`)
	post(`{"ifRevision":`+first+`}`, ` 409 .* (`+second+`)"`)
	if resets := fake.told().resets; resets != 1 {
		t.Errorf("%d changes were made", resets)
	}
}

// Each repeat is stale, since the try before it has made the change.
func TestAChangeWhoseRepliesAreLostIsMadeOnlyAFewTimes(t *testing.T) {
	fake, daemon := newTCPRig(t)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: daemon})
	proxy.ModifyResponse = func(r *http.Response) error {
		if r.StatusCode == http.StatusOK {
			panic(http.ErrAbortHandler)
		}
		return nil
	}
	link := httptest.NewServer(proxy)
	defer link.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	err := newClient(t, "tcp:"+link.Listener.Addr().String()).ResetReach(ctx)
	if resets := fake.told().resets; err == nil || resets < 1 || resets > 4 {
		t.Errorf("it was made %d times, and the call gave %v", resets, err)
	}
}

func TestRivalGoClientsEachMakeEveryChangeOnce(t *testing.T) {
	const clients, callers, calls = 4, 4, 50
	fake, daemon := newTCPRig(t)
	var all sync.WaitGroup
	for range clients {
		c := newClient(t, "tcp:"+daemon)
		for range callers {
			all.Go(func() {
				for range calls {
					if err := c.SetReply(t.Context(), nil, 0); err != nil {
						t.Error(err)
					}
				}
			})
		}
	}
	if all.Wait(); fake.replies.Load() != clients*callers*calls {
		t.Errorf("%d replies were set", fake.replies.Load())
	}
}

func TestEachStreamsQueryHasARevisionOfItsOwn(t *testing.T) {
	r := newRig(t)
	api := r.grpc(t)
	set := func(name string, revision uint64) error {
		_, err := api.SetQuery(t.Context(), &pb.SetQueryRequest{Name: name, IfRevision: &revision})
		return err
	}
	open := func(name string) (revision uint64) {
		_, receive := r.openPipe(t, "StreamPolls", strings.ReplaceAll(`{"poll":{"count":1},"name":"?"}`, "?", name))
		receive()
		revision, _ = apiconv.DecodeStale(set(name, 0))
		return revision
	}
	blocks, tips := open("blocks"), open("tips")
	check(t, set("tips", tips))
	check(t, set("blocks", blocks))
	if err := set("blocks", blocks); connect.CodeOf(err) != connect.CodeAborted {
		t.Errorf("a late call gets %v", err)
	}
	open("tips")
	if err := set("tips", tips+1); connect.CodeOf(err) != connect.CodeAborted {
		t.Errorf("a call for an earlier stream of that name gets %v", err)
	}
}

// A call that was given up reaches the daemon after its caller's next, and no hang-up comes with it, as behind a tunnel.
func TestNoLateChangeIsMadeOnTheUnixSocket(t *testing.T) {
	for method, fields := range map[string]string{
		"SetReply": `"reply":"cmVk"`, "SetServing": `"serving":true`, "SetStandby": `"standby":true`, "SetQuery": `"name":"blocks"`,
		"SetMinPrefixes": `"minPrefixes":9`, "Publish": `"force":true`, "ResetReach": "", "Reload": "", "SetService": `"servicePort":1,"serviceKey":""`,
	} {
		for _, http2 := range []bool{false, true} {
			r := newRig(t, func(s *service) { s.reloader.calls = make(chan func(verdict)) })
			go r.reloader.serve(t.Context(), nil, func() ([]string, error) { return nil, nil }, slog.New(slog.DiscardHandler))
			_, receive := r.openPipe(t, "StreamPolls", `{"poll":{"count":1},"name":"blocks"}`)
			receive()
			web := r.httpClient(t, http2)
			post := func(revision string) (int, string) {
				return postJSON(t, web, method, "{"+strings.Trim(fields+","+revision, ",")+"}")
			}
			_, refusal := post(`"ifRevision":0`)
			shared := `"ifRevision":` + regexp.MustCompile(`\d+`).FindString(refusal)
			if code, body := post(shared); code != http.StatusOK && method != "Publish" { // the fake takes no file
				t.Fatalf("%s: %d %s", method, code, body)
			}
			if code, body := post(shared); code != http.StatusConflict {
				t.Errorf("a late %s gets %d %s", method, code, body)
			}
			if code, body := post(""); !strings.Contains(body, "needs ifRevision") {
				t.Errorf("a late %s without a revision gets %d %s", method, code, body)
			}
		}
	}
}

// The near caller makes a change in each round trip of the far one, until it stops. Each refusal names the present revision.
func TestAFarCallerHoldsUpNoNearOneAndGetsItsChangeInAtItsFirstPause(t *testing.T) {
	nearConn, farConn := openConn(t), openConn(t)
	synctest.Test(t, func(t *testing.T) {
		reply, began := newSubject(), time.Now()
		near, far := changer(t, nearConn, reply), changer(t, farConn, reply)
		near()
		for range 10 {
			if far() || !near() {
				t.Fatal("a stale change was made, or a refusal has cost the near caller its own")
			}
		}
		if far(); !far() || time.Since(began) > 0 {
			t.Errorf("the far change was refused, or the calls took %v", time.Since(began))
		}
	})
}

// changer returns a function that tries a change with the revision that it was last told.
func changer(t *testing.T, c *conn, s *subject) func() (made bool) {
	ctx, known := context.WithValue(t.Context(), callKey{}, &call{occupant: occupant{conn: c}}), uint64(0)
	return func() bool {
		next, err := s.change(ctx, &known, func() error { return nil })
		if known, _ = apiconv.DecodeStale(err); err == nil {
			known = *next
		}
		return err == nil
	}
}

// openConn returns a connection whose other end stays open.
func openConn(t *testing.T) *conn {
	socket, err := net.Dial("unix", newRig(t).path)
	check(t, err)
	t.Cleanup(func() { socket.Close() })
	return &conn{Conn: rawconn.New(socket)}
}

func TestAChangeOverTCPWaitsForNothing(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	check(t, err)
	defer socket.Close()
	synctest.Test(t, func(t *testing.T) {
		ctx := context.WithValue(t.Context(), callKey{}, &call{occupant: occupant{conn: &conn{Conn: rawconn.New(socket)}}})
		reply, began := newSubject(), time.Now()
		if _, err := reply.change(ctx, new(reply.revision), func() error { return nil }); err != nil || time.Since(began) > 0 {
			t.Errorf("it takes %v, and gives %v", time.Since(began), err)
		}
	})
}
