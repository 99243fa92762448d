package server

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/knownbug"
)

// lateWriter holds each write back.
type lateWriter struct {
	to    io.Writer
	delay time.Duration
}

func (w lateWriter) Write(p []byte) (int, error) {
	time.Sleep(w.delay)
	return w.to.Write(p)
}

// farAway returns an address at which what a client sends reaches the daemon after a delay.
func (r *rig) farAway(t *testing.T, delay time.Duration) string {
	path := socketPath(t)
	listener, err := net.Listen("unix", path)
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	carry := func(near net.Conn) {
		defer near.Close()
		if far, err := net.Dial("unix", r.path); err == nil {
			defer far.Close()
			go func() { _, _ = io.Copy(near, far) }()
			_, _ = io.Copy(lateWriter{far, delay}, near)
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go carry(near)
		}
	}()
	return "unix:" + path
}

func TestPromptReaderOfAFarDaemonLosesRounds(t *testing.T) {
	t.Parallel()
	const wanted = 12
	c := newClient(t, newRig(t).farAway(t, 50*time.Millisecond))
	request := peersample.StreamRequest{Request: twenty, Interval: peersample.MinInterval, Ahead: 200 * time.Millisecond}
	var numbers []uint64
	for event, err := range c.Stream(t.Context(), request) {
		check(t, err)
		if numbers = append(numbers, event.Number); len(numbers) == wanted {
			break
		}
	}
	knownbug.Shows(t, "far-client-loses-rounds", numbers[wanted-1] > wanted, "it got the rounds %v", numbers)
}
