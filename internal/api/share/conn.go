package share

import (
	"context"
	"net"
	"net/http"
	"runtime"
	"sync"
)

// Serve is server.Serve within the ledger's limits. It wraps the server's Handler,
// which can then use CallOf.
func (l *Ledger) Serve(server *http.Server, listener net.Listener) error {
	server.Handler = admit(server.Handler)
	own := server.ConnContext
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		if own != nil {
			ctx = own(ctx, conn)
		}
		return context.WithValue(ctx, connKey{}, conn)
	}
	return server.Serve(&admitter{Listener: listener, ledger: l})
}

type connKey struct{}

type admitter struct {
	net.Listener
	ledger   *Ledger
	accepted int
}

// yieldsToSpeak is how many yields to the scheduler a connection has, at least, before a
// flood of others can displace it. More would slow the kernel's queue, in which a
// newcomer waits behind the flood.
const yieldsToSpeak = 8

func (a *admitter) Accept() (net.Conn, error) {
	a.accepted++
	if a.accepted*yieldsToSpeak >= a.ledger.connections.limit {
		a.accepted = 0
		runtime.Gosched()
	}
	socket, err := a.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return a.ledger.open(socket, clientName(socket)), nil
}

func (l *Ledger) open(socket net.Conn, client string) *Conn {
	c := &Conn{Conn: socket, ledger: l, client: l.join(client)}
	c.hold = hold{conn: c, size: 1}
	l.take(&l.connections, &c.hold)
	return c
}

func clientName(socket net.Conn) string {
	if unix, ok := socket.(*net.UnixConn); ok {
		return processOf(unix)
	}
	host, _, _ := net.SplitHostPort(socket.RemoteAddr().String()) // nameless clients count as one
	return host
}

func (l *Ledger) join(name string) *client {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.clients[name] == nil {
		l.clients[name] = &client{name: name, sending: newTurn()}
	}
	l.clients[name].connections++
	return l.clients[name]
}

// Conn is a client's connection.
type Conn struct {
	net.Conn
	ledger  *Ledger
	client  *client
	writing sync.RWMutex

	// The ledger's mutex guards these.
	hold hold
	gone bool
	// calls counts those under way, and held is the result of pool.total.
	calls, held int
}

// Read takes no more from a client until the work that it has caused has begun, and
// waits while a write does. HTTP/2 would otherwise pile up calls that the ledger has
// yet to see, and an answer to each ping of a client that takes none.
func (c *Conn) Read(p []byte) (int, error) {
	runtime.Gosched()
	c.writing.RLock()
	c.writing.RUnlock() //nolint:staticcheck // it only waits
	return read(c.Conn, p)
}

func (c *Conn) Write(p []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	return write(c.Conn, p)
}

// Close also releases all that the connection holds.
func (c *Conn) Close() error {
	c.ledger.mu.Lock()
	c.ledger.forget(c)
	c.ledger.mu.Unlock()
	return c.Conn.Close()
}
