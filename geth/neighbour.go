package geth

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/metrics"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/p2p/enode"
)

const (
	// A server refuses an address that has called it in the last 30 s, so only a call that nobody took is soon made again.
	callAgainAfter, tryAgainAfter = 32 * time.Second, 5 * time.Second
	// Two servers that call each other at once both refuse, and without jitter would do so every time.
	jitter      = 3 * time.Second
	dialTimeout = 15 * time.Second
	// lookEvery paces the looks at a server that has no room for a neighbour.
	lookEvery = time.Second
	// A neighbour that has gone is told so, and cut off after farewell, however slowly it reads.
	farewell = time.Second
)

// neighbour holds one outbound place. Attackers want more of them, or a say in other connections. The server knows
// its static peers by key alone, any neighbour can publish any key, and the server's own dials can't be called off.
// So the server is never told the key: it is handed a connection, which is closed when the place is lost.
type neighbour struct {
	server *p2p.Server
	room   *room
	// node is what the neighbour publishes. The peer of its connection has this very pointer.
	node *enode.Node
}

// keep has at most one connection open, in its handshakes or past them, and none once it returns.
func (n neighbour) keep(ctx context.Context) {
	if !n.allowed() {
		return
	}
	for ctx.Err() == nil {
		pause := lookEvery
		if n.room.book(n.node) {
			pause = n.call(ctx)
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

// call makes one connection in the place that was booked, and holds it. It returns how long the next must wait.
func (n neighbour) call(ctx context.Context) (pause time.Duration) {
	defer n.room.release(n.node)
	conn, err := n.dial(ctx)
	if err != nil {
		return tryAgainAfter
	}
	next := time.Now().Add(callAgainAfter + rand.N(jitter))
	n.hold(ctx, conn)
	return time.Until(next)
}

// allowed is false for a key that the operator has given another address, or that the server dials by a name.
// A liar could pass the handshake on to its owner, and so carry the only connection that the server has to that key.
func (n neighbour) allowed() bool {
	if only := n.server.NetRestrict; only != nil && !only.ContainsAddr(n.node.IPAddr()) {
		return false
	}
	elsewhere := func(known *enode.Node) bool { return known.ID() == n.node.ID() && known.IPAddr() != n.node.IPAddr() }
	return !slices.ContainsFunc(n.server.StaticNodes, elsewhere) &&
		!slices.ContainsFunc(n.server.TrustedNodes, func(known *enode.Node) bool { return known.IPAddr().IsValid() && elsewhere(known) })
}

func (n neighbour) dial(ctx context.Context) (net.Conn, error) {
	if n.server.Dialer != nil {
		return n.server.Dialer.Dial(ctx, n.node)
	}
	to, _ := n.node.TCPEndpoint()
	return (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", to.String())
}

// hold hands the server a connection, and returns once that has ended. It ends it when ctx does.
func (n neighbour) hold(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	open, closed := context.WithCancel(ctx)
	defer closed()
	shaken := context.AfterFunc(ctx, func() { _ = conn.Close() })
	// Without a flag it is outbound, and takes none of the dials that the server allows its static peers.
	err := n.server.SetupConn(watched{conn, closed}, 0, n.node)
	n.room.release(n.node)
	if shaken(); err != nil {
		return
	}
	<-open.Done()
	for end := time.Now().Add(farewell); time.Now().Before(end); time.Sleep(farewell / 100) {
		peers := n.server.Peers()
		at := slices.IndexFunc(peers, func(p *p2p.Peer) bool { return p.Node() == n.node })
		if at < 0 {
			return
		}
		peers[at].Disconnect(p2p.DiscRequested)
	}
}

// The server meters only the connections that it has made itself.
var ingress, egress = metrics.GetOrRegisterMeter("p2p/ingress", nil), metrics.GetOrRegisterMeter("p2p/egress", nil)

// watched is a connection that says when the server has closed it, and counts in the server's traffic.
type watched struct {
	net.Conn
	closed func()
}

func (c watched) Read(data []byte) (int, error) {
	n, err := c.Conn.Read(data)
	ingress.Mark(int64(n))
	return n, err
}

func (c watched) Write(data []byte) (int, error) {
	n, err := c.Conn.Write(data)
	egress.Mark(int64(n))
	return n, err
}

func (c watched) Close() error {
	defer c.closed()
	return c.Conn.Close()
}
