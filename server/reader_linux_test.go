package server

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/api/pipe"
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

// watchForStandstill returns a function that reports whether this process has not run for so long at any time since.
func watchForStandstill(t *testing.T, limit time.Duration) func() bool {
	var mu sync.Mutex
	last, stood := time.Now(), false
	look := func() bool {
		mu.Lock()
		defer mu.Unlock()
		stood, last = stood || time.Since(last) > limit, time.Now()
		return stood
	}
	go func() {
		for ctx := t.Context(); ctx.Err() == nil && !look(); {
			sleep(ctx, limit/20)
		}
	}()
	return look
}

func TestReaderThatNeverEmptiesItsSocketLosesNothing(t *testing.T) {
	for method, request := range map[string]string{
		"StreamRounds": `{"round":{"count":1},"interval":"0.02s","ahead":"1s"}`,
		"StreamPolls":  `{"poll":{"count":1},"interval":"0.02s"}`,
	} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			r, stoodStill := newRig(t), watchForStandstill(t, readerSlack/2)
			receive := r.unbufferedPipe(t, method, request)
			for want := uint64(1); want < 80; want++ {
				await(t, "the reader is three behind", func() bool { return r.fake.drawn() > int(want)+3 || stoodStill() })
				if got := numberOf(t, receive); stoodStill() {
					t.Skip("the machine has stood still, so the reader may have fallen far behind")
				} else if got != want {
					t.Fatalf("got %d, want %d", got, want)
				}
			}
		})
	}
}

func TestLargeRoundsOfABunchAreNotTakenForABacklog(t *testing.T) {
	r := newRig(t)
	receive := r.unbufferedPipe(t, "StreamRounds", `{"round":{"count":33},"interval":"0.5s","bunch":4}`)
	await(t, "the bunch is drawn", func() bool { return r.fake.drawn() >= 4 })
	for want := uint64(1); want <= 4; want++ {
		if got := numberOf(t, receive); got != want {
			t.Fatalf("got %d, want %d", got, want)
		}
	}
}

func TestLargeStreamsOutlastAStallShorterThanAhead(t *testing.T) {
	t.Parallel()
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
			for g := range room.guests {
				if g.waitingSince.Load() != 0 {
					return false
				}
			}
			return true
		})
	}
}
