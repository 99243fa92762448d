package bubble

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// capacity is how much a socket holds for its reader, as in Linux.
const capacity = 208 << 10

// socket is one end of a connection. It tells what package rawconn asks of the kernel.
type socket struct {
	// changed is shared by both ends, and its lock guards them.
	changed *sync.Cond
	other   *socket
	addr    net.Addr

	unread          bytes.Buffer
	received        uint64
	closed          bool
	readBy, writeBy time.Time
}

func socketPair(server net.Addr) (near, far *socket) {
	changed := sync.NewCond(new(sync.Mutex))
	near, far = &socket{changed: changed, addr: server}, &socket{changed: changed, addr: server}
	near.other, far.other = far, near
	return near, far
}

func (s *socket) lock() (unlock func()) {
	s.changed.L.Lock()
	return s.changed.L.Unlock
}

func (s *socket) change(do func()) error {
	defer s.lock()()
	do()
	s.changed.Broadcast()
	return nil
}

// await waits until the call can go on, and otherwise says why it has failed.
func (s *socket) await(deadline *time.Time, ready func() bool) error {
	for {
		switch {
		case s.closed:
			return net.ErrClosed
		case !deadline.IsZero() && !time.Now().Before(*deadline):
			return os.ErrDeadlineExceeded
		case ready() || s.other.closed:
			return nil
		case deadline.IsZero():
			s.changed.Wait()
		default:
			alarm := time.AfterFunc(time.Until(*deadline), func() { _ = s.change(func() {}) })
			s.changed.Wait()
			alarm.Stop()
		}
	}
}

func (s *socket) Read(p []byte) (int, error) {
	defer s.lock()()
	if err := s.await(&s.readBy, func() bool { return s.unread.Len() > 0 }); err != nil {
		return 0, err
	}
	if s.unread.Len() == 0 {
		return 0, io.EOF
	}
	n, err := s.unread.Read(p)
	s.received += uint64(n)
	s.changed.Broadcast()
	return n, err
}

func (s *socket) Write(p []byte) (written int, _ error) {
	defer s.lock()()
	for to := &s.other.unread; written < len(p); s.changed.Broadcast() {
		if err := s.await(&s.writeBy, func() bool { return to.Len() < capacity }); err != nil {
			return written, err
		}
		if s.other.closed {
			return written, syscall.EPIPE
		}
		n, _ := to.Write(p[written:min(len(p), written+capacity-to.Len())])
		written += n
	}
	return written, nil
}

func (s *socket) Close() error         { return s.change(func() { s.closed = true }) }
func (s *socket) LocalAddr() net.Addr  { return s.addr }
func (s *socket) RemoteAddr() net.Addr { return s.addr }

func (s *socket) SetDeadline(t time.Time) error {
	return s.change(func() { s.readBy, s.writeBy = t, t })
}
func (s *socket) SetReadDeadline(t time.Time) error  { return s.change(func() { s.readBy = t }) }
func (s *socket) SetWriteDeadline(t time.Time) error { return s.change(func() { s.writeBy = t }) }

func (s *socket) Received() uint64 {
	defer s.lock()()
	return s.received
}

func (s *socket) Arrived() uint64 {
	defer s.lock()()
	return s.received + uint64(s.unread.Len())
}

func (s *socket) Queued() int {
	defer s.lock()()
	if s.other.closed {
		return 0
	}
	return s.other.unread.Len()
}

func (s *socket) HungUp() bool {
	defer s.lock()()
	return s.closed || s.other.closed
}

func (s *socket) StillReads() bool { return !s.HungUp() }
