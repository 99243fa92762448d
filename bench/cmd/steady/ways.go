//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	api "github.com/tessellate/peersample/api/peersample/v1/peersamplev1connect"
	"github.com/tessellate/peersample/bench/internal/user"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/api/endpoint"
)

// ways are what a client in another language would use in place of the Go client's pipes.
var ways = map[string]connect.ClientOption{"json": connect.WithProtoJSON(), "grpc": connect.WithGRPC()}

// usesOverHTTP are the uses for those.
var usesOverHTTP = map[string]func(*node, context.Context, api.SamplerServiceClient) error{
	"stream": (*node).streamOverHTTP, "call": (*node).callOverHTTP, "vote": (*node).voteOverHTTP, "poll": (*node).pollOverHTTP,
}

// namedTransport makes its caller one user of the daemon, as the Go client does.
type namedTransport struct{ http.Transport }

func (t *namedTransport) Do(r *http.Request) (*http.Response, error) {
	r.Header.Set(endpoint.ClientHeader, "steady")
	return t.RoundTrip(r)
}

func (n *node) overHTTP(ctx context.Context) error {
	transport := new(namedTransport)
	transport.Protocols, transport.MaxIdleConnsPerHost = new(http.Protocols), 64
	transport.Protocols.SetHTTP1(n.via != "grpc")
	transport.Protocols.SetUnencryptedHTTP2(n.via == "grpc")
	transport.DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", strings.TrimPrefix(n.API, "unix:"))
	}
	defer transport.CloseIdleConnections()
	return usesOverHTTP[n.use](n, ctx, api.NewSamplerServiceClient(transport, "http://localhost", ways[n.via]))
}

func (n *node) callOverHTTP(ctx context.Context, daemon api.SamplerServiceClient) error {
	return n.job.EachRound(ctx, n.note, func() ([]peersample.Vote, error) {
		_, err := daemon.Sample(ctx, &pb.SampleRequest{Count: int32(n.count)})
		return nil, err
	})
}

// pollRequest has only fields that every release reads, since JSON with others is refused.
func (n *node) pollRequest() *pb.PollRequest {
	return &pb.PollRequest{Count: int32(n.count), Query: user.Query, Quorum: int32(n.quorum)}
}

func (n *node) pollOverHTTP(ctx context.Context, daemon api.SamplerServiceClient) error {
	var revision uint64
	return n.job.EachRound(ctx, n.note, func() ([]peersample.Vote, error) {
		m, err := daemon.Poll(ctx, n.pollRequest())
		result, errDecode := apiconv.DecodePollResult(m)
		errSet := n.replyOverHTTP(ctx, daemon, &revision)
		return result.Votes, cmp.Or(err, errDecode, errSet)
	})
}

func (n *node) streamOverHTTP(ctx context.Context, daemon api.SamplerServiceClient) error {
	stream, err := daemon.StreamRounds(ctx, &pb.StreamRoundsRequest{
		Round: &pb.SampleRequest{Count: int32(n.count)}, Interval: durationpb.New(n.roundEvery()), Ahead: durationpb.New(user.Ahead),
	})
	if err != nil {
		return err
	}
	for stream.Receive() && stream.Msg().GetRound() != nil {
		n.note(user.Report{Wait: user.Ahead - time.Until(stream.Msg().GetDueAt().AsTime())})
	}
	return cmp.Or(stream.Err(), errors.New("a round was refused"))
}

func (n *node) voteOverHTTP(ctx context.Context, daemon api.SamplerServiceClient) error {
	var revision uint64
	began := time.Now()
	stream, err := daemon.StreamPolls(ctx, &pb.StreamPollsRequest{Poll: n.pollRequest(), Interval: durationpb.New(n.roundEvery())})
	if err != nil {
		return err
	}
	for stream.Receive() {
		event, err := apiconv.DecodePollEvent(stream.Msg())
		n.note(user.Tally(time.Since(began)-time.Duration(event.Number-1)*n.roundEvery(), event.Votes))
		errSet := n.replyOverHTTP(ctx, daemon, &revision)
		if err := cmp.Or(err, event.Refusal, errSet); err != nil {
			return err
		}
	}
	return cmp.Or(stream.Err(), errors.New("the polls have ended"))
}

func (n *node) replyOverHTTP(ctx context.Context, daemon api.SamplerServiceClient, revision *uint64) error {
	for {
		m, err := daemon.SetReply(ctx, &pb.SetReplyRequest{Reply: n.voters.reply, IfRevision: revision})
		present, stale := apiconv.DecodeStale(err)
		if !stale {
			*revision = m.GetRevision()
			return err
		}
		*revision = present
	}
}
