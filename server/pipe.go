package server

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"strings"
	"time"

	"connectrpc.com/connect"

	api "github.com/tessellate/peersample/api/peersample/v1/peersamplev1connect"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/api/pipe"
	"github.com/tessellate/peersample/internal/node/host/clock"
)

// pipedMethod serves one request of a pipe.
type pipedMethod func(ctx context.Context, p *pipeEnd, request []byte) error

// pipedMethods are those that an application calls in every round, or before its first.
func (s *service) pipedMethods() map[string]pipedMethod {
	return map[string]pipedMethod{
		api.SamplerServiceWaitReadyProcedure:    unary(s.WaitReady),
		api.SamplerServiceSampleProcedure:       unary(s.Sample),
		api.SamplerServiceStreamRoundsProcedure: streaming(s.streamRounds),
		api.SamplerServicePollProcedure:         unary(s.Poll),
		api.SamplerServiceStreamVotesProcedure:  streaming(s.streamVotes),
		api.SamplerServiceStreamPollsProcedure:  streaming(s.streamPolls),
		api.SamplerServiceSetQueryProcedure:     unary(s.SetQuery),
		api.SamplerServiceSetReplyProcedure:     unary(s.SetReply),
		api.SamplerServiceTakeQueriesProcedure:  unary(s.TakeQueries),
		api.SamplerServiceSetServingProcedure:   unary(s.SetServing),
		api.SamplerServiceSetStandbyProcedure:   unary(s.SetStandby),
		api.SamplerServiceSetServiceProcedure:   unary(s.SetService),
	}
}

// streamMethod serves a request with any number of replies.
type streamMethod[Request, Reply any] func(ctx context.Context, request *Request, send func(*Reply) error) error

// call serves a request that has yet to be decoded.
func (method streamMethod[Request, Reply]) call(ctx context.Context, codec pipe.Codec, data []byte, send func(*Reply) error) error {
	request := new(Request)
	if err := codec.Unmarshal(data, request); err != nil {
		return invalid(strings.ToValidUTF8(err.Error(), "?"))
	}
	return method(ctx, request, send)
}

func streaming[Request, Reply any](method streamMethod[Request, Reply]) pipedMethod {
	return func(ctx context.Context, p *pipeEnd, data []byte) error {
		return method.call(ctx, p.codec, data, func(reply *Reply) error { return p.send(reply, false) })
	}
}

func unary[Request, Reply any](method func(context.Context, *Request) (*Reply, error)) pipedMethod {
	return streaming(func(ctx context.Context, request *Request, send func(*Reply) error) error {
		reply, err := method(ctx, request)
		if err != nil {
			return err
		}
		return send(reply)
	})
}

var pipeCodecs = map[string]pipe.Codec{pipe.Protocol + "json": apiconv.JSON("json"), pipe.Protocol + "proto": apiconv.Proto{}}

// serve makes a pipe of the request's connection, and serves it until it ends or has had no call for idleTimeout.
func (method pipedMethod) serve(w http.ResponseWriter, r *http.Request, idleTimeout time.Duration) {
	protocol := r.Header.Get("Upgrade")
	p := &pipeEnd{call: callOf(r.Context()), codec: pipeCodecs[protocol]}
	if p.codec == nil || p.multiplexed {
		w.Header().Set("Allow", http.MethodPost)
		http.Error(w, "use POST, or HTTP/1.1 with the header 'upgrade: pipe+json'", http.StatusMethodNotAllowed)
		return
	}
	_, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	defer p.conn.Close()
	requests, granted := make(chan []byte), ""
	if r.Header.Get(pipe.PacedHeader) != "" {
		p.flow, granted = &flow{began: clock.NewSignal()}, pipe.PacedHeader+": 1\r\n"
	}
	if _, err := fmt.Fprintf(p.conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: upgrade\r\nUpgrade: %s\r\n%s\r\n", protocol, granted); err != nil {
		return
	}
	ctx, hangUp := context.WithCancelCause(r.Context())
	defer hangUp(nil)
	context.AfterFunc(ctx, func() { _ = p.conn.SetDeadline(time.Now().Add(shutdownGrace)) })

	// Another goroutine reads, so that a call learns when its client has left.
	early, _ := buffered.Peek(buffered.Reader.Buffered()) // that much is there
	in := bufio.NewReader(io.MultiReader(bytes.NewReader(early), p.conn.Conn))
	go func() {
		defer close(requests)
		err := p.readRequests(ctx, in, requests)
		p.flow.end()
		hangUp(err)
	}()
	idle := time.AfterFunc(idleTimeout, func() { _ = p.conn.Close() }) // its client calls again
	defer idle.Stop()
	for request := range requests {
		idle.Stop()
		if ctx.Err() != nil {
			break
		}
		p.waiting(time.Time{})
		p.takeTurns()
		if err := method(ctx, p, request); err != nil && !p.fail(err) || p.last {
			return
		}
		p.late = false
		p.sent()
		p.waiting(time.Now())
		idle.Reset(idleTimeout)
		// A pipe whose next request is there already would otherwise keep the thread for a whole time slice.
		runtime.Gosched()
	}
	if cause := context.Cause(ctx); errors.Is(cause, pipe.ErrTooLarge) {
		p.fail(full(cause.Error()))
	}
}

func (p *pipeEnd) readRequests(ctx context.Context, from io.Reader, requests chan<- []byte) error {
	for {
		request, _, err := pipe.Read(from, nil, maxRequestBytes)
		if err != nil {
			return err
		}
		if err := p.handOver(ctx, request, requests); err != nil {
			return err
		}
	}
}

// handOver waits until the last call has ended. Nothing is read meanwhile, so it asks the kernel whether the client has left.
func (p *pipeEnd) handOver(ctx context.Context, request []byte, requests chan<- []byte) error {
	if p.flow.take(request) {
		return nil
	}
	select {
	case requests <- request: // as is usual, and then no timer is needed
		return nil
	default:
	}
	var streamBegan clock.Signal
	if p.flow != nil {
		streamBegan = p.flow.began
	}
	for !p.flow.take(request) {
		select {
		case requests <- request:
			return nil
		case <-streamBegan:
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(watchEvery):
			if p.conn.HungUp() {
				return io.EOF
			}
		}
	}
	return nil
}

// pipeEnd is the server's end of a pipe.
type pipeEnd struct {
	*call
	codec pipe.Codec
	held  []byte
}

func (p *pipeEnd) send(message any, failed bool) (err error) {
	p.held, err = pipe.Append(p.held, p.codec, message, failed)
	if err != nil || p.more && len(p.held) < keptBytes {
		return err
	}
	p.onClient(func() { _, err = p.conn.Write(p.held) })
	p.held = reusable(p.held)
	return err
}

// fail ends a call, and reports whether its client has been told.
func (p *pipeEnd) fail(err error) bool {
	p.more = false
	coded, ok := errors.AsType[*connect.Error](err)
	return ok && p.send(apiconv.EncodeFailure(coded), true) == nil
}
