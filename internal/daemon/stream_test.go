package daemon

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/api/peersample/v1/peersamplev1connect"
)

var twenty = peersample.Request{Count: 20}

func TestStreamCarriesRefusalsAndEndsWithTheDaemon(t *testing.T) {
	r := newRig(t)
	r.fake.refuse(&peersample.Refusal{Reason: peersample.ErrCatchingUp})
	var last uint64
	var refusals, rounds int
	var end error
	for event, err := range r.client.Rounds(t.Context(), twenty, minInterval) {
		if end = err; err != nil {
			break
		}
		if event.Number <= last {
			t.Fatalf("round %d came after %d", event.Number, last)
		}
		last = event.Number
		if errors.Is(event.Refusal, peersample.ErrCatchingUp) {
			refusals++
			r.fake.refuse(nil)
		} else if len(event.Peers) == 20 {
			rounds++
			r.stop()
		}
	}
	if refusals == 0 || rounds == 0 || connect.CodeOf(end) != connect.CodeUnavailable {
		t.Errorf("%d refusals, %d rounds, and then %v", refusals, rounds, end)
	}
}

func TestSlowLoopGetsTheNewestRound(t *testing.T) {
	r := newRig(t)
	var before, caughtUp uint64
	for event, err := range r.client.Rounds(t.Context(), twenty, minInterval) {
		check(t, err)
		if caughtUp = event.Number; before != 0 {
			break
		}
		before = event.Number
		drawn := r.fake.drawn()
		await(t, "more rounds are sent", func() bool { return r.fake.drawn() > drawn+20 })
	}
	if caughtUp < before+2 {
		t.Errorf("round %d followed round %d after a stall", caughtUp, before)
	}
	await(t, "leaving the loop closes the stream", func() bool { return r.streams.Load() == 0 })
}

func TestNothingIsQueuedForAStalledReader(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux says whether a socket has been read")
	}
	r := newRig(t)
	conn, err := net.Dial("unix", r.path)
	check(t, err)
	defer conn.Close()
	const body = `{"round":{"count":1},"interval":"0.01s"}`
	_, err = fmt.Fprintf(conn, "POST %sStreamRounds HTTP/1.1\r\nHost: x\r\nContent-Type: application/connect+json\r\nContent-Length: %d\r\n\r\n\x00\x00\x00\x00%c%s",
		serviceURL, 5+len(body), len(body), body)
	check(t, err)
	await(t, "the first round is drawn", func() bool { return r.fake.drawn() > 0 })
	time.Sleep(20 * minInterval) // the stall itself
	if drawn := r.fake.drawn(); drawn != 1 {
		t.Errorf("%d rounds were drawn for a reader that took none", drawn)
	}

	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	check(t, err)
	defer response.Body.Close()
	defer conn.Close() // first, or closing the body would read it to its end
	next := func() uint64 {
		var header [5]byte
		_, err := io.ReadFull(response.Body, header[:])
		check(t, err)
		text := make([]byte, binary.BigEndian.Uint32(header[1:]))
		_, err = io.ReadFull(response.Body, text)
		check(t, err)
		var reply pb.StreamRoundsResponse
		check(t, protojson.Unmarshal(text, &reply))
		return reply.GetNumber()
	}
	if first, second := next(), next(); first != 1 || second <= 20 || r.droppedRounds.Load() < 19 {
		t.Errorf("got rounds %d and %d, with %d dropped", first, second, r.droppedRounds.Load())
	}
}

func TestStreamsAreBounded(t *testing.T) {
	r := newRig(t)
	open := func() (func(), error) {
		next, stop := iter.Pull2(r.client.Rounds(t.Context(), twenty, time.Hour))
		t.Cleanup(stop)
		_, err, _ := next()
		return stop, err
	}
	var stop func()
	for range maxStreams {
		var err error
		stop, err = open()
		check(t, err)
	}
	if _, err := open(); connect.CodeOf(err) != connect.CodeResourceExhausted {
		t.Errorf("a stream over the limit: %v", err)
	}
	_, err := r.client.Sample(1)
	check(t, err)
	stop()
	await(t, "a freed stream can be used", func() bool { _, err := open(); return err == nil })
}

func TestBadStreamsNameTheCause(t *testing.T) {
	r := newRig(t)
	api := peersamplev1connect.NewSamplerServiceClient(r.httpClient(t, true), "http://localhost", connect.WithGRPC())
	for want, request := range map[string]*pb.StreamRoundsRequest{
		"count is 0":      {},
		"interval is 1ms": {Round: &pb.SampleRequest{Count: 1}, Interval: durationpb.New(time.Millisecond)},
	} {
		stream, err := api.StreamRounds(t.Context(), request)
		check(t, err)
		if stream.Receive() || connect.CodeOf(stream.Err()) != connect.CodeInvalidArgument || !strings.Contains(stream.Err().Error(), want) {
			t.Errorf("got %v, want %q", stream.Err(), want)
		}
	}
}

func TestStreamsOutliveTheHeaderTimeout(t *testing.T) {
	if testing.Short() {
		t.Skip("takes as long as the timeout")
	}
	for name, http2 := range map[string]bool{"HTTP1": false, "HTTP2": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			api := peersamplev1connect.NewSamplerServiceClient(newRig(t).httpClient(t, http2), "http://localhost")
			stream, err := api.StreamRounds(t.Context(), &pb.StreamRoundsRequest{Round: &pb.SampleRequest{Count: 1}})
			check(t, err)
			for stream.Receive() && stream.Msg().GetNumber() < uint64(headerTimeout/defaultInterval)+4 {
			}
			check(t, stream.Err())
		})
	}
}
