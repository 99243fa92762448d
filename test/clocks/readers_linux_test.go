package clocks

import (
	"bufio"
	"context"
	"fmt"
	"iter"
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/api/pipe"
	"github.com/tessellate/peersample/internal/node/host/clock"
	"github.com/tessellate/peersample/test/bubble"
)

// The limits of the manual's check.
const (
	validity   = 30 * time.Second
	pollLimit  = peersample.DefaultPollTimeout + time.Second
	roundLimit = ahead + time.Second
)

const (
	ahead = 500 * time.Millisecond
	// unpaced ends the names of the readers whose pace is not judged.
	unpaced = " (at any pace)"
	service = "http://localhost/peersample.v1.SamplerService/"
)

// event is a round or a result. A refusal has no peers.
type event struct {
	elapsed time.Duration
	peers   []peersample.Peer
	votes   []peersample.Vote
	// date is the one that its peers' expiries go by.
	date *date
}

func ofRound(e peersample.Event) event { return event{elapsed: e.Elapsed, peers: e.Peers} }
func ofPoll(e peersample.PollEvent) event {
	return event{elapsed: e.Elapsed, peers: e.Round().Peers, votes: e.Votes}
}

func ofNeighbours(hood peersample.Neighbourhood) event {
	if hood.Refusal != nil {
		return event{}
	}
	return event{peers: hood.Peers}
}

// reader yields what its application would use. It ends with ctx, or at a failure.
type reader = iter.Seq2[event, error]

func (w *world) allReaders(ctx context.Context) map[string]reader {
	type source interface {
		peersample.Streamer
		peersample.Voter
		peersample.NeighbourSource
		SampleRound(peersample.Request) (peersample.Round, error)
	}
	readers := map[string]reader{}
	library := struct {
		*peersample.Client
		peersample.NeighbourSource
	}{w.node.NewClient(), w.node}
	sources, protocols := map[string]source{"the library": library}, map[string]*date{}
	if w.socket != "" {
		sources["the Go client"], sources["a far Go client"] = w.client(&w.near), w.client(&w.far)
		protocols = map[string]*date{"a pipe": &w.near, "a paced pipe": &w.far, "Connect": &w.near, "gRPC": &w.far}
	}
	due := peersample.StreamRequest{Request: w.request, Interval: w.interval, Ahead: peersample.MaxAhead}
	readers["the library's WhenDue"+unpaced] = converted(peersample.WhenDue(ctx, library.Client, due, nil), ofRound, &w.near)
	for name, s := range sources {
		date := map[bool]*date{false: &w.near, true: &w.far}[name == "a far Go client"]
		schedule := peersample.PollSchedule{PollRequest: peersample.PollRequest{Request: w.request}, Interval: w.interval}
		readers[name+"'s Stream"] = converted(s.Stream(ctx, peersample.StreamRequest{Request: w.request, Interval: w.interval, Ahead: ahead}), ofRound, date)
		readers[name+"'s Polls"] = converted(s.Polls(ctx, schedule), ofPoll, date)
		readers[name+"'s Neighbours"+unpaced] = converted(s.Neighbours(ctx, peersample.NeighboursRequest{Count: 4}), ofNeighbours, date)
		readers[name+"'s Sample"] = func(yield func(event, error) bool) {
			for tick := time.Tick(w.interval); ctx.Err() == nil; <-tick {
				if round, _ := s.SampleRound(w.request); !yield(event{peers: round.Peers, date: date}, nil) {
					return
				}
			}
		}
	}
	interval := durationpb.New(w.interval)
	rounds := &pb.StreamRoundsRequest{Round: apiconv.EncodeRequest(w.request), Interval: interval, Ahead: durationpb.New(ahead)}
	for protocol, date := range protocols {
		readers["rounds by "+protocol] = w.checked(date, roundLimit, func(time.Duration) reader {
			return decoded(stream[pb.StreamRoundsResponse](ctx, w.socket, protocol, "StreamRounds", rounds), apiconv.DecodeEvent, ofRound)
		})
		readers["polls by "+protocol] = w.checked(date, pollLimit, func(behind time.Duration) reader {
			polls := &pb.StreamPollsRequest{Poll: &pb.PollRequest{Count: 20}, Interval: interval, Behind: durationpb.New(behind)}
			return decoded(stream[pb.StreamPollsResponse](ctx, w.socket, protocol, "StreamPolls", polls), apiconv.DecodePollEvent, ofPoll)
		})
	}
	return readers
}

func (w *world) client(d *date) *client.Client {
	c, err := client.New("unix:" + w.socket)
	check(w.t, err)
	w.t.Cleanup(func() { c.Close() })
	// The client reads its date under a lock, and virtual time can't pass while that is awaited.
	if c.WallClock = d.now; !bubble.Inside() {
		c.WallClock = func() time.Time { w.readers.pass(); return d.now() }
	}
	return c
}

// checked is the check of docs/reference.md, "Stale rounds".
func (w *world) checked(date *date, limit time.Duration, open func(behind time.Duration) reader) reader {
	return func(yield func(event, error) bool) {
		for next := clock.Now(); ; {
			start, asked := clock.Now(), clock.Now()
			askedOn := date.now()
			for e, err := range open(min(max(start-next, 0), peersample.MaxAhead)) {
				now := clock.Now()
				start = min(start, now-e.elapsed)
				age := now - (start + e.elapsed)
				stale := age > limit || (date.now().Sub(askedOn)-(now-asked)).Abs() > time.Second/2
				for i, p := range e.peers {
					stale, e.date = stale || age+p.Age >= validity, date
					e.peers[i].ExpiresAt = date.now().Add(validity - p.Age - age)
				}
				if err == nil && stale {
					break
				}
				if next = start + e.elapsed + w.interval; !yield(e, err) || err != nil {
					return
				}
			}
		}
	}
}

func converted[Event any](events iter.Seq2[Event, error], convert func(Event) event, date *date) reader {
	return decoded(events, func(e Event) (event, error) { return convert(e), nil }, func(e event) event { e.date = date; return e })
}

func decoded[Message, Event any](messages iter.Seq2[Message, error], decode func(Message) (Event, error), convert func(Event) event) reader {
	return func(yield func(event, error) bool) {
		for m, err := range messages {
			var e Event
			if err == nil {
				e, err = decode(m)
			}
			if !yield(convert(e), err) {
				return
			}
		}
	}
}

// stream gives the messages of a call on a connection of its own, and ends with an error.
func stream[Reply, Request any](ctx context.Context, socket, protocol, method string, request *Request) iter.Seq2[*Reply, error] {
	return func(yield func(*Reply, error) bool) {
		conn, err := bubble.DialContext(ctx, "unix", socket)
		if err != nil {
			yield(nil, err)
			return
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		var receive func() (*Reply, error)
		if protocol == "Connect" || protocol == "gRPC" {
			receive, err = overHTTP[Reply](ctx, conn, protocol == "gRPC", method, request)
		} else {
			receive, err = overPipe[Reply](conn, protocol == "a paced pipe", method, request)
		}
		for err == nil {
			var reply *Reply
			if reply, err = receive(); err == nil && !yield(reply, nil) {
				return
			}
		}
		yield(nil, err)
	}
}

func overHTTP[Reply, Request any](ctx context.Context, conn net.Conn, grpc bool, method string, request *Request) (func() (*Reply, error), error) {
	transport := &http.Transport{Protocols: new(http.Protocols), DialContext: func(context.Context, string, string) (net.Conn, error) { return conn, nil }}
	transport.Protocols.SetHTTP1(!grpc)
	transport.Protocols.SetUnencryptedHTTP2(grpc)
	option := connect.WithProtoJSON()
	if grpc {
		option = connect.WithGRPC()
	}
	replies, err := connect.NewClient[Request, Reply](&http.Client{Transport: transport}, service+method, option).CallServerStream(ctx, connect.NewRequest(request))
	return func() (*Reply, error) {
		if !replies.Receive() {
			return nil, fmt.Errorf("the stream has ended: %w", replies.Err())
		}
		return replies.Msg(), nil
	}, err
}

func overPipe[Reply any](conn net.Conn, paced bool, method string, request any) (func() (*Reply, error), error) {
	const codec = apiconv.JSON("json")
	frame, err := pipe.Append(nil, codec, request, false)
	if err != nil {
		return nil, err
	}
	header, in, begun := map[bool]string{true: pipe.PacedHeader + ": 1\r\n"}[paced], bufio.NewReader(conn), false
	fmt.Fprintf(conn, "GET %s%s HTTP/1.1\r\nHost: x\r\nConnection: upgrade\r\nUpgrade: pipe+json\r\n%s\r\n%s", service, method, header, frame)
	_, err = http.ReadResponse(in, nil) //nolint:bodyclose // it ends with conn
	return func() (*Reply, error) {
		if paced && begun {
			_, _ = conn.Write(make([]byte, 5)) // the read finds any failure
		}
		message, failed, err := pipe.Read(in, nil, 1<<20)
		if begun = true; err != nil || failed {
			return nil, fmt.Errorf("the stream has ended with %q: %w", message, err)
		}
		reply := new(Reply)
		return reply, codec.Unmarshal(message, reply)
	}, err
}
