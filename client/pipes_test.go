package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"

	pb "github.com/tessellate/peersample/api/peersample/v1"
	api "github.com/tessellate/peersample/api/peersample/v1/peersamplev1connect"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/api/pipe"
	"github.com/tessellate/peersample/test/bubble"
)

// clientOf serves a stand-in for a daemon. Its pipes pass each call on over HTTP. Only that of rounds keeps its reader's pace.
func clientOf(t *testing.T, daemon api.SamplerServiceHandler) *Client {
	_, handler := api.NewSamplerServiceHandler(daemon)
	calls, mux := api.NewSamplerServiceClient(bubble.HTTPClient(t), "http://"+bubble.Serve(t, handler)), http.NewServeMux()
	mux.Handle("/", handler)
	mux.Handle("GET "+api.SamplerServiceSampleProcedure, pipeTo(oneReply(calls.Sample)))
	mux.Handle("GET "+api.SamplerServicePollProcedure, pipeTo(oneReply(calls.Poll)))
	mux.Handle("GET "+api.SamplerServiceStreamRoundsProcedure, pipeTo(manyReplies(calls.StreamRounds)))
	mux.Handle("GET "+api.SamplerServiceStreamPollsProcedure, pipeTo(manyReplies(calls.StreamPolls)))
	return newClient(t, "tcp:"+bubble.Serve(t, mux))
}

type method[Request any] func(ctx context.Context, request *Request, send func(reply any)) error

func oneReply[Request, Reply any](call func(context.Context, *Request) (*Reply, error)) method[Request] {
	return func(ctx context.Context, request *Request, send func(any)) error {
		reply, err := call(ctx, request)
		if err == nil {
			send(reply)
		}
		return err
	}
}

func manyReplies[Request, Reply any](call func(context.Context, *Request) (*connect.ServerStreamForClient[Reply], error)) method[Request] {
	return func(ctx context.Context, request *Request, send func(any)) error {
		stream, err := call(ctx, request)
		if err != nil {
			return err
		}
		defer stream.Close()
		for stream.Receive() {
			send(stream.Msg())
		}
		return stream.Err()
	}
}

// pipeTo serves one call on each pipe. It ignores failures of the socket, which the client sees.
func pipeTo[Request any](serve method[Request]) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		socket, in, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return
		}
		defer socket.Close()
		_, _ = io.WriteString(socket, "HTTP/1.1 101 Switching Protocols\r\n\r\n")
		request := new(Request)
		if data, _, err := pipe.Read(in, nil, maxReplyBytes); err != nil || (apiconv.Proto{}).Unmarshal(data, request) != nil {
			return
		}
		ctx, hangUp := context.WithCancel(r.Context())
		wanted := make(chan struct{}, 1024)
		go func() {
			defer hangUp()
			for err := error(nil); err == nil; _, _, err = pipe.Read(in, nil, maxReplyBytes) {
				wanted <- struct{}{}
			}
			close(wanted)
		}()
		send := func(message any) {
			if _, paced := message.(*pb.StreamRoundsResponse); paced {
				<-wanted
			}
			_, failed := message.(*pb.Failure)
			frame, _ := pipe.Append(nil, apiconv.Proto{}, message, failed)
			_, _ = socket.Write(frame)
		}
		if failure, ok := errors.AsType[*connect.Error](serve(ctx, request, send)); ok {
			send(apiconv.EncodeFailure(failure))
		}
	}
}

func TestADaemonWithoutPipesIsToBeUpgraded(t *testing.T) {
	_, handler := api.NewSamplerServiceHandler(new(lateDaemon))
	server := httptest.NewServer(handler)
	defer server.Close()
	if _, err := newClient(t, "tcp:"+server.Listener.Addr().String()).Sample(2); err == nil || !strings.Contains(err.Error(), "upgrade") {
		t.Errorf("got %v", err)
	}
}
