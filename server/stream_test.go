package server

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/json"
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
	"github.com/tessellate/peersample/test/bubble"
)

var twenty = peersample.Request{Count: 20}

func TestStreamCarriesRefusalsAndEndsWithTheDaemon(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.fake.refuse(&peersample.Refusal{Reason: peersample.ErrCatchingUp})
		var last uint64
		var refusals, rounds int
		var end error
		for event, err := range r.client.Rounds(t.Context(), twenty, peersample.MinInterval) {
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
	})
}

func TestSlowLoopGetsTheNewestRound(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		var before, caughtUp uint64
		for event, err := range r.client.Rounds(t.Context(), twenty, peersample.MinInterval) {
			check(t, err)
			if caughtUp = event.Number; before != 0 {
				break
			}
			before = event.Number
			time.Sleep(21 * peersample.MinInterval)
		}
		if caughtUp < before+20 {
			t.Errorf("round %d followed round %d after a stall", caughtUp, before)
		}
		await(t, "leaving the loop closes the stream", func() bool { return r.openStreams() == 0 })
	})
}

// openStream starts a Connect stream of JSON on a connection that nothing reads ahead.
func (r *rig) openStream(t *testing.T, body string, headers ...string) net.Conn {
	conn, err := bubble.Dial("unix", r.path)
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	_, err = io.WriteString(conn, rawStream(body, headers...))
	check(t, err)
	return conn
}

func rawCall(method, contentType, body string, headers ...string) string {
	head := append([]string{"Host: x", "Content-Type: " + contentType, fmt.Sprint("Content-Length: ", len(body))}, headers...)
	return fmt.Sprintf("POST %s%s HTTP/1.1\r\n%s\r\n\r\n%s", serviceURL, method, strings.Join(head, "\r\n"), body)
}

func rawStream(body string, headers ...string) string {
	return rawCall("StreamRounds", "application/connect+json", envelope(body), headers...)
}

func envelope(message string) string {
	return string(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message)))) + message
}

// messages returns a function that reads the text of a stream's next message.
func messages(t *testing.T, conn net.Conn) func() []byte {
	response, err := http.ReadResponse(bufio.NewReader(conn), nil) //nolint:bodyclose // it ends with conn
	check(t, err)
	return func() []byte {
		var header [5]byte
		_, err := io.ReadFull(response.Body, header[:])
		check(t, err)
		text := make([]byte, binary.BigEndian.Uint32(header[1:]))
		_, err = io.ReadFull(response.Body, text)
		check(t, err)
		return text
	}
}

// hasSent reports whether anything has been written to a stream.
func (r *rig) hasSent() bool {
	r.rooms.streams.mu.Lock()
	defer r.rooms.streams.mu.Unlock()
	for g := range r.rooms.streams.occupants {
		if g.conn.written.Load() > 0 {
			return true
		}
	}
	return false
}

func TestStalledReaderOverHTTPFindsOneRoundOrAllThatItLooksAhead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		if runtime.GOOS != "linux" {
			t.Skip("only Linux says whether a socket has been read")
		}
		// After 32 intervals of 10 ms round 21 is overdue without look-ahead, and not with 3 s unless this machine stands still.
		for ahead, want := range map[string]uint64{"0s": 1, "3s": 21} {
			r := newRig(t)
			conn := r.openStream(t, `{"round":{"count":1},"interval":"0.01s","ahead":"`+ahead+`"}`)
			await(t, "the first round is sent", r.hasSent)
			time.Sleep(32 * peersample.MinInterval)
			drawn := uint64(r.fake.drawn())
			next, queued := messages(t, conn), uint64(0)
			for ; queued < 21; queued++ {
				var reply pb.StreamRoundsResponse
				check(t, protojson.Unmarshal(next(), &reply))
				if reply.GetNumber() != queued+1 {
					if reply.GetNumber() < 21 {
						t.Errorf("ahead %s: after %d queued rounds came the stale round %d", ahead, queued, reply.GetNumber())
					}
					break
				}
			}
			if dropped := r.droppedRounds.Load(); queued != want || queued+dropped < 21 {
				t.Errorf("ahead %s: %d rounds were queued, and %d dropped", ahead, queued, dropped)
			}
			if queued < 21 && drawn > queued {
				t.Errorf("ahead %s: %d rounds were drawn, and %d sent", ahead, drawn, queued)
			}
		}
	})
}

func TestStreamedJSONSaysWhenToPollAndToHangUp(t *testing.T) {
	asked := time.Now()
	text := messages(t, newRig(t).openStream(t, `{"round":{"count":1},"ahead":"1.5s"}`))()
	var reply struct {
		DueAt time.Time
		Round struct {
			Peers []struct{ KeepUntil time.Time }
		}
	}
	check(t, json.Unmarshal(text, &reply))
	if reply.DueAt.Before(asked.Add(1500*time.Millisecond)) || reply.Round.Peers[0].KeepUntil.Sub(reply.DueAt) != 5*time.Second {
		t.Errorf("asked at %v and got %s", asked, text)
	}
}

// The client here has no deadline of its own, so the verdict is the daemon's.
func TestStreamEndsAtItsDeadline(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		next := messages(t, newRig(t).openStream(t, `{"round":{"count":1},"interval":"3600s"}`, "Connect-Timeout-Ms: 100"))
		end := next()
		if bytes.Contains(end, []byte("peers")) {
			end = next()
		}
		if !bytes.Contains(end, []byte(`"deadline_exceeded"`)) {
			t.Errorf("the stream ended with %s", end)
		}
	})
}

func (r *rig) openStreams() int {
	streams, _ := r.rooms.streams.usage()
	return streams
}

func TestStreamsAreBounded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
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
	})
}

func TestBadStreamsNameTheCause(t *testing.T) {
	r := newRig(t)
	api := r.grpc(t)
	for want, request := range map[string]*pb.StreamRoundsRequest{
		"count is 0":                             {},
		"interval is 1ms":                        {Round: &pb.SampleRequest{Count: 1}, Interval: durationpb.New(time.Millisecond)},
		"ahead is -1s, and must not be negative": {Round: &pb.SampleRequest{Count: 1}, Ahead: durationpb.New(-time.Second)},
		"ahead is 30s, and must be at most":      {Round: &pb.SampleRequest{Count: 1}, Ahead: durationpb.New(30 * time.Second)},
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
		bubble.Run(t, name, func(t *testing.T) {
			api := peersamplev1connect.NewSamplerServiceClient(newRig(t).httpClient(t, http2), "http://localhost")
			// No deadline of an earlier call on the connection may end the stream.
			_, err := api.Sample(t.Context(), &pb.SampleRequest{Count: 1})
			check(t, err)
			stream, err := api.StreamRounds(t.Context(), &pb.StreamRoundsRequest{Round: &pb.SampleRequest{Count: 1}})
			check(t, err)
			for stream.Receive() && stream.Msg().GetNumber() < uint64(10*time.Second/peersample.DefaultInterval)+4 {
			}
			check(t, stream.Err())
		})
	}
}
