package share

import (
	"net"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

func (s *socket) Read(p []byte) (int, error) { return len(p), nil }

func (s *socket) SyscallConn() (syscall.RawConn, error) { return nil, net.ErrClosed }

// oneThread runs the test as a daemon runs.
func oneThread(t *testing.T) {
	before := runtime.GOMAXPROCS(1)
	t.Cleanup(func() { runtime.GOMAXPROCS(before) })
}

func TestClientThatDoesNotReadIsNotRead(t *testing.T) {
	c := NewLedger(small).open(&socket{}, "")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	deaf, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer deaf.Close()
	if c.Conn, err = listener.Accept(); err != nil {
		t.Fatal(err)
	}
	defer c.Close()

	written := make(chan error, 1)
	go func() { _, err := c.Write(make([]byte, 64<<20)); written <- err }()
	_, _ = deaf.Read(make([]byte, 1)) // the write has begun
	_, _ = deaf.Write([]byte("ping"))
	time.AfterFunc(50*time.Millisecond, func() { c.Close() })
	if n, _ := c.Read(make([]byte, 4)); n != 0 || <-written == nil {
		t.Errorf("%d bytes were read from a client that takes none, or the write did not fail", n)
	}
}

func TestWorkBeginsBeforeMoreIsRead(t *testing.T) {
	oneThread(t)
	c := NewLedger(small).open(&socket{}, "")
	var begun atomic.Int32
	for range 100 {
		go begun.Add(1)
		_, _ = c.Read(nil)
	}
	if begun.Load() < 90 {
		t.Errorf("%d of 100 handlers had begun", begun.Load())
	}
}

func TestOthersRunBetweenLargeReplies(t *testing.T) {
	oneThread(t)
	const clients = 50
	l := NewLedger(Limits{Connections: clients, Calls: clients, ReplyBytes: clients})
	var built atomic.Int32
	var builders sync.WaitGroup
	defer builders.Wait()
	for i := range clients {
		call := l.open(&socket{}, strconv.Itoa(i)).begin(true)
		builders.Go(func() { _ = call.BuildLarge(t.Context(), 1, func() { built.Add(1) }) })
	}
	for seen := int32(0); seen < clients; runtime.Gosched() {
		now := built.Load()
		if now > seen+clients/2 {
			t.Fatalf("%d replies were built in a row", now-seen)
		}
		seen = now
	}
}

func TestOthersRunBetweenAStreamsMessages(t *testing.T) {
	oneThread(t)
	const messages = 100
	call := NewLedger(small).open(&socket{}, "").begin(true)
	var sent atomic.Int32
	go func() {
		for range messages {
			_ = call.Send(func() error { sent.Add(1); return nil })
		}
	}()
	for seen := int32(0); seen < messages; runtime.Gosched() {
		now := sent.Load()
		if now > seen+messages/2 {
			t.Fatalf("%d messages were sent in a row", now-seen)
		}
		seen = now
	}
}
