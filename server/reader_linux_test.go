package server

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/api/pipe"
	"github.com/tessellate/peersample/test/bubble"
)

func numberOf(t *testing.T, receive func() (string, bool)) uint64 {
	t.Helper()
	text, _ := receive()
	var event struct {
		Number uint64 `json:",string"`
	}
	check(t, json.Unmarshal([]byte(text), &event))
	return event.Number
}

// unbufferedPipe takes nothing from the socket but the message that is asked for.
func (r *rig) unbufferedPipe(t *testing.T, method, request string) (receive func() (string, bool)) {
	conn := r.dial(t)
	write(t, conn, "GET "+serviceURL+method+" HTTP/1.1\r\nHost: x\r\nConnection: upgrade\r\nUpgrade: pipe+json\r\n\r\n"+envelope(request))
	for head, b := "", make([]byte, 1); !strings.HasSuffix(head, "\r\n\r\n"); head += string(b) {
		_, err := conn.Read(b)
		check(t, err)
	}
	return func() (string, bool) {
		message, failed, err := pipe.Read(conn, nil, 1<<20)
		check(t, err)
		return string(message), failed
	}
}

// streamInBubble serves a pipe's stream on a bubble's clock, through a real socket. That clock stands still
// during a read, so next sleeps until there is a message, and gives its number.
func streamInBubble(t *testing.T, method, request string) (r *rig, next func() uint64) {
	afterEpoch()
	r = &rig{fake: new(fakeNode)}
	r.service = newService(r.fake, r.fake.newClient, r.fake.newClient())
	r.now = func() time.Duration { return time.Since(epoch) }
	client, socket := socketPair(t)
	c := &call{rooms: &r.rooms}
	c.conn = &conn{Conn: socket, room: r.rooms.connections}
	ctx, cancel := context.WithCancel(context.WithValue(t.Context(), callKey{}, c))
	var serving sync.WaitGroup
	t.Cleanup(func() { cancel(); serving.Wait() })
	serve := r.pipedMethods()["/peersample.v1.SamplerService/"+method]
	serving.Go(func() { _ = serve(ctx, &pipeEnd{call: c, codec: apiconv.JSON("json")}, []byte(request)) }) // next finds any failure
	return r, func() uint64 {
		await(t, "a message is sent", func() bool { return socket.Queued() > 0 })
		return numberOf(t, func() (string, bool) {
			message, failed, err := pipe.Read(client, nil, 1<<20)
			check(t, err)
			return string(message), failed
		})
	}
}

func TestReaderThatNeverEmptiesItsSocketLosesNothing(t *testing.T) {
	for method, request := range map[string]string{
		"StreamRounds": `{"round":{"count":1},"interval":"0.02s","ahead":"1s"}`,
		"StreamPolls":  `{"poll":{"count":1},"interval":"0.02s"}`,
	} {
		synctest.Test(t, func(t *testing.T) {
			r, next := streamInBubble(t, method, request)
			began := time.Now()
			for want := uint64(1); want < 400; want++ {
				await(t, method+": the reader is three behind", func() bool { return r.fake.drawn() > int(want)+3 })
				if got := next(); got != want || time.Since(began) > time.Duration(want+4)*20*time.Millisecond {
					t.Fatalf("%s: got %d after %v, want %d", method, got, time.Since(began), want)
				}
			}
		})
	}
}

func TestStalledReaderFindsOnlyWhatCanBeInTime(t *testing.T) {
	const stall = 32
	for ahead, c := range map[string]struct{ queued, then uint64 }{"0s": {1, stall + 1}, "0.1s": {11, stall + 1 - 10}, "3s": {stall + 1, stall + 2}} {
		synctest.Test(t, func(t *testing.T) {
			r, next := streamInBubble(t, "StreamRounds", `{"round":{"count":1},"interval":"0.01s","ahead":"`+ahead+`"}`)
			time.Sleep(stall*peersample.MinInterval + time.Millisecond)
			if drawn := uint64(r.fake.drawn()); drawn != c.queued {
				t.Fatalf("ahead %s: %d rounds were drawn, want %d", ahead, drawn, c.queued)
			}
			for want := uint64(1); want <= c.queued; want++ {
				if got := next(); got != want {
					t.Fatalf("ahead %s: round %d was queued in place of %d", ahead, got, want)
				}
			}
			if got, dropped := next(), r.droppedRounds.Load(); got != c.then || dropped != c.then-c.queued-1 {
				t.Errorf("ahead %s: then came round %d, want %d, and %d count as dropped", ahead, got, c.then, dropped)
			}
		})
	}
}

func TestLargeRoundsOfABunchAreNotTakenForABacklog(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		receive := r.unbufferedPipe(t, "StreamRounds", `{"round":{"count":33},"interval":"0.5s","bunch":4}`)
		await(t, "the bunch is drawn", func() bool { return r.fake.drawn() >= 4 })
		for want := uint64(1); want <= 4; want++ {
			if got := numberOf(t, receive); got != want {
				t.Fatalf("got %d, want %d", got, want)
			}
		}
	})
}

func TestLargeStreamsOutlastAStallShorterThanAhead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		var streams []func() (string, bool)
		for range 3 {
			streams = append(streams, r.unbufferedPipe(t, "StreamRounds", `{"round":{"count":600},"interval":"0.1s","ahead":"3s"}`))
		}
		time.Sleep(time.Second)
		for want := uint64(1); want <= 4; want++ {
			for _, receive := range streams {
				if got := numberOf(t, receive); got != want {
					t.Fatalf("got %d, want %d", got, want)
				}
			}
		}
	})
}

func TestChannelThatReadsDoesNotLookStalled(t *testing.T) {
	r := newRig(t)
	channel := r.httpClient(t, true)
	for url, body := range map[string]string{serviceURL + "StreamRounds": `{"round":{"count":1},"interval":"3600s"}`, healthURL + "Watch": "{}"} {
		reply, err := channel.Post(url, "application/connect+json", strings.NewReader(envelope(body)))
		check(t, err)
		defer reply.Body.Close()
		_, err = io.ReadFull(reply.Body, make([]byte, 5))
		check(t, err)
	}
	fetch(t, channel, http.MethodPost, serviceURL+"Status", "{}")
	for name, room := range map[string]*room{"connection": r.rooms.connections, "calls": r.rooms.multiplexed} {
		await(t, "nothing waits for the client among its "+name, func() bool {
			room.mu.Lock()
			defer room.mu.Unlock()
			for g := range room.occupants {
				if g.waitingSince.Load() != 0 {
					return false
				}
			}
			return true
		})
	}
}
