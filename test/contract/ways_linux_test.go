package contract

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/api/pipe"
)

const service = "http://localhost/peersample.v1.SamplerService/"

// way is what a node, the Go client and each protocol have in common.
type way interface {
	SampleRound(peersample.Request) (peersample.Round, error)
	Poll(context.Context, peersample.PollRequest) (peersample.PollResult, error)
}

var protocols = []string{"JSON", "gRPC", "pipe+json", "pipe+proto"}

func (d daemon) ways(t *testing.T) map[string]way {
	ways := map[string]way{"library": d.node.NewClient(), "Go client": d.client(t)}
	for _, protocol := range protocols {
		ways[protocol] = raw{d.socket, protocol}
	}
	return ways
}

func (d daemon) client(t *testing.T) *client.Client {
	c, err := client.New("unix:" + d.socket)
	check(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

// raw speaks one protocol, with a connection for each call.
type raw struct{ socket, protocol string }

func (r raw) SampleRound(request peersample.Request) (peersample.Round, error) {
	reply, err := first[pb.SampleResponse](context.Background(), r, "Sample", apiconv.EncodeRequest(request))
	if err != nil {
		return peersample.Round{}, err
	}
	round, err := apiconv.DecodeRound(reply)
	return apiconv.RestoreRepeats(round, request.Count), err
}

func (r raw) Poll(ctx context.Context, request peersample.PollRequest) (peersample.PollResult, error) {
	reply, err := first[pb.PollResponse](ctx, r, "Poll", apiconv.EncodePollRequest(request))
	if err != nil {
		return peersample.PollResult{}, err
	}
	result, err := apiconv.DecodePollResult(reply)
	result.Query, result.Quorum = bytes.Clone(request.Query), request.Quorum
	if agreed, _ := result.Agreed(); !bytes.Equal(agreed, reply.GetAgreed()) {
		err = fmt.Errorf("the votes agree on %q, and the reply says %q", agreed, reply.GetAgreed())
	}
	return result, err
}

// first returns the first reply to a call, and hangs up.
func first[Reply, Request any](ctx context.Context, r raw, method string, request *Request) (*Reply, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "unix", r.socket)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	reply, in := new(Reply), bufio.NewReader(conn)
	switch r.protocol {
	case "gRPC":
		return overGRPC[Reply](ctx, conn, method, request)
	case "JSON":
		return reply, overJSON(conn, in, method, request, reply)
	default:
		return reply, overPipe(conn, in, r.protocol, method, request, reply)
	}
}

func overGRPC[Reply, Request any](ctx context.Context, conn net.Conn, method string, request *Request) (*Reply, error) {
	transport := &http.Transport{Protocols: new(http.Protocols), DialContext: func(context.Context, string, string) (net.Conn, error) { return conn, nil }}
	transport.Protocols.SetUnencryptedHTTP2(true)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := connect.NewClient[Request, Reply](&http.Client{Transport: transport}, service+method, connect.WithGRPC()).
		CallServerStream(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	stream.Receive()
	return stream.Msg(), stream.Err()
}

func overJSON(conn net.Conn, in *bufio.Reader, method string, request, reply any) error {
	const codec = apiconv.JSON("json")
	body, err := codec.Marshal(request)
	if err != nil {
		return err
	}
	fmt.Fprintf(conn, "POST %s%s HTTP/1.1\r\nHost: x\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", service, method, len(body), body)
	response, err := http.ReadResponse(in, nil) //nolint:bodyclose // it ends with conn
	if err != nil {
		return err
	}
	var message json.RawMessage
	if err := json.NewDecoder(response.Body).Decode(&message); err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", response.Status, message)
	}
	return codec.Unmarshal(message, reply)
}

func overPipe(conn io.Writer, in *bufio.Reader, protocol, method string, request, reply any) error {
	codec := map[string]pipe.Codec{"pipe+json": apiconv.JSON("json"), "pipe+proto": apiconv.Proto{}}[protocol]
	frame, err := pipe.Append(nil, codec, request, false)
	if err != nil {
		return err
	}
	fmt.Fprintf(conn, "GET %s%s HTTP/1.1\r\nHost: x\r\nConnection: upgrade\r\nUpgrade: %s\r\n\r\n%s", service, method, protocol, frame)
	if _, err := http.ReadResponse(in, nil); err != nil { //nolint:bodyclose // it ends with conn
		return err
	}
	message, failed, err := pipe.Read(in, nil, 1<<22)
	if err != nil {
		return err
	}
	if failed {
		return fmt.Errorf("%q", message)
	}
	return codec.Unmarshal(message, reply)
}
