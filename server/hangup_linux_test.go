package server

import (
	"testing"
	"time"
)

func TestAStreamEndsWithItsClientWhateverFollowedTheRequest(t *testing.T) {
	for name, after := range map[string]string{"a new line": "\r\n", "another call": rawCall("Sample", "application/json", `{"count":1}`)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			conn := r.dial(t)
			write(t, conn, rawStream(`{"round":{"count":1},"interval":"3600s"}`))
			await(t, "the stream is open", func() bool { return r.openStreams() == 1 })
			write(t, conn, after)
			if time.Sleep(watchEvery * 3 / 2); r.openStreams() != 1 {
				t.Fatal("the stream has ended though its client is there")
			}
			conn.Close()
			await(t, "the stream has ended", func() bool { return r.openStreams() == 0 })
		})
	}
}
