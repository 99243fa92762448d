package bubble

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
)

// backlog is how many connections can wait for Accept.
const backlog = 1024

var (
	// listeners has those of all bubbles, by address. No port is given twice, so tests can't meet.
	listeners sync.Map
	ports     atomic.Uint32
)

type listener struct {
	addr    net.Addr
	waiting chan net.Conn
	closed  chan struct{}

	mu sync.Mutex
}

// Listen listens in memory if the caller is in a bubble, and is net.Listen otherwise. The network is "unix" or "tcp".
func Listen(network, address string) (net.Listener, error) {
	if !Inside() {
		return net.Listen(network, address)
	}
	l := &listener{addr: &net.UnixAddr{Net: network, Name: address}, waiting: make(chan net.Conn, backlog), closed: make(chan struct{})}
	if network == "tcp" {
		if strings.HasSuffix(address, ":0") {
			address = freeAddress()
		}
		l.addr = net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address))
	}
	if _, taken := listeners.LoadOrStore(address, l); taken {
		return nil, &net.OpError{Op: "listen", Net: network, Addr: l.addr, Err: syscall.EADDRINUSE}
	}
	return l, nil
}

func freeAddress() string {
	const each = 60_000
	n := ports.Add(1)
	return fmt.Sprintf("127.0.0.%d:%d", 1+n/each, 1+n%each)
}

// Dial connects to what Listen has opened.
func Dial(network, address string) (net.Conn, error) {
	return DialContext(context.Background(), network, address)
}

// DialContext is Dial with a context. In a bubble it never reaches the kernel.
func DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if !Inside() {
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	failure := &net.OpError{Op: "dial", Net: network, Addr: &net.UnixAddr{Net: network, Name: address}, Err: ctx.Err()}
	if failure.Err != nil {
		return nil, failure
	}
	failure.Err = syscall.ECONNREFUSED
	found, ok := listeners.Load(address)
	if !ok {
		return nil, failure
	}
	l := found.(*listener)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.isClosed() {
		return nil, failure
	}
	near, far := socketPair(l.addr)
	select {
	case l.waiting <- far:
		return near, nil
	default:
		failure.Err = syscall.EAGAIN
		return nil, failure
	}
}

func (l *listener) isClosed() bool {
	select {
	case <-l.closed:
		return true
	default:
		return false
	}
}

func (l *listener) Addr() net.Addr { return l.addr }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.waiting:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.isClosed() {
		return net.ErrClosed
	}
	listeners.Delete(l.addr.String())
	close(l.closed)
	for {
		select {
		case conn := <-l.waiting:
			_ = conn.Close() // it never fails
		default:
			return nil
		}
	}
}
