package client

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	api "github.com/tessellate/peersample/api/peersample/v1/peersamplev1connect"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/api/pipe"
)

// The steps of a connection at which a daemon may hang up.
const (
	atOnce = iota
	afterHeaders
	afterRequest
	inReply
	afterReply
)

// hangingUp returns a client of a daemon that hangs up at a step of its first so many connections, and the count of all.
func hangingUp(t *testing.T, step int, times int32) (*Client, *atomic.Int32) {
	path := filepath.Join(t.TempDir(), "s")
	listener, err := net.Listen("unix", path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	var dialled atomic.Int32
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			last := afterReply
			if dialled.Add(1) <= times {
				last = step
			}
			go serveUntil(conn, last)
		}
	}()
	return newClient(t, "unix:"+path), &dialled
}

// serveUntil ignores failures, which the client sees.
func serveUntil(conn net.Conn, last int) {
	defer conn.Close()
	if last == atOnce {
		return
	}
	in := bufio.NewReader(conn)
	request, err := http.ReadRequest(in)
	if err != nil || last == afterHeaders {
		return
	}
	round := apiconv.EncodeRound(roundExpiringIn(peersample.LeaveTime))
	message := map[string]proto.Message{
		api.SamplerServiceSampleProcedure:       round,
		api.SamplerServiceStreamRoundsProcedure: &pb.StreamRoundsResponse{Number: 1, ElapsedMs: new(0.0), Result: &pb.StreamRoundsResponse_Round{Round: round}},
	}[request.URL.Path]
	reply := []byte("HTTP/1.1 200 OK\r\nContent-Type: application/proto\r\nContent-Length: 0\r\n\r\n")
	if message != nil {
		_, _ = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\n\r\n")
		_, _, _ = pipe.Read(in, nil, maxReplyBytes)
		reply, _ = pipe.Append(nil, apiconv.Proto{}, message, false)
	}
	_, _ = conn.Write(map[int][]byte{inReply: reply[:len(reply)/2], afterReply: reply}[last])
}

func TestCallIsMadeAgainAfterAHangUp(t *testing.T) {
	two := peersample.Request{Count: 2}
	for name, call := range map[string]func(context.Context, *Client) error{
		"Status": func(ctx context.Context, c *Client) error { _, err := c.Status(ctx); return err },
		"Sample": func(ctx context.Context, c *Client) error { _, err := c.SampleContext(ctx, two); return err },
		"Rounds": func(ctx context.Context, c *Client) (failure error) {
			for event, err := range c.Rounds(ctx, two, peersample.MaxInterval) {
				failure = cmp.Or(err, event.Refusal)
				break
			}
			return failure
		},
	} {
		for step := range afterReply {
			t.Run(name+strconv.Itoa(step), func(t *testing.T) {
				c, _ := hangingUp(t, step, mostTries-1)
				if err := call(t.Context(), c); err != nil {
					t.Error(err)
				}
				c, dialled := hangingUp(t, step, mostTries+1)
				if err := call(t.Context(), c); err == nil || dialled.Load() != mostTries {
					t.Errorf("a daemon that always hangs up: %v, after %d tries", err, dialled.Load())
				}
			})
		}
	}
}

// A second stream would count its rounds from 1 again.
func TestStreamThatHasBegunEndsAtAHangUp(t *testing.T) {
	c, _ := hangingUp(t, afterReply, 0)
	rounds := 0
	for _, err := range c.Rounds(t.Context(), peersample.Request{Count: 2}, peersample.MaxInterval) {
		if err == nil {
			rounds++
		}
	}
	if rounds != 1 {
		t.Errorf("it gave %d rounds", rounds)
	}
}
