package transfer

import (
	"cmp"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// maxPerHost keeps one host from holding many of the server's connections.
	maxPerHost = 4
	// turn is how long a connection is safe from a caller whose network holds no fewer than its own.
	// Without it, a crowd of honest callers would push each other out before any had its block.
	turn = 3 * time.Second
)

// quota shares out the server's connections. When all are taken, the network that holds the most
// gives one up. So no caller waits behind another's idle connections, however many those are.
type quota struct {
	mu sync.Mutex
	// open has the oldest first.
	open []caller
}

type caller struct {
	conn  net.Conn
	since time.Time
	// An attacker and a volunteer may share a prefix, or a subnet too.
	prefix, subnet, host netip.Prefix
}

func newCaller(conn net.Conn) caller {
	ip := conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	within := func(bits4, bits6 int) netip.Prefix {
		if ip.Is4() {
			return netip.PrefixFrom(ip, bits4).Masked()
		}
		return netip.PrefixFrom(ip, bits6).Masked()
	}
	return caller{conn, time.Now(), within(16, 28), within(24, 48), within(32, 64)}
}

// track is the server's ConnState. It closes a connection that has no place before any TLS is spent on it.
func (q *quota) track(conn net.Conn, state http.ConnState) {
	if state != http.StateNew && state != http.StateClosed {
		return
	}
	if state == http.StateNew {
		if conn = q.admit(newCaller(conn)); conn == nil {
			return
		}
		// TLS would first write a goodbye, and wait for a peer that does not read.
		if wrapper, ok := conn.(interface{ NetConn() net.Conn }); ok {
			wrapper.NetConn().Close()
		} else {
			conn.Close()
		}
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.open = slices.DeleteFunc(q.open, func(c caller) bool { return c.conn == conn })
}

// admit enters a caller, and returns the connection that must go, if any. That may be the caller's.
func (q *quota) admit(newest caller) net.Conn {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.open = append(q.open, newest)
	held := map[netip.Prefix]int{}
	for _, c := range q.open {
		held[c.prefix]++
		held[c.subnet]++
		held[c.host]++
	}
	if held[newest.host] > maxPerHost {
		return newest.conn
	}
	if len(q.open) <= maxServed {
		return nil
	}
	byLoad := func(a, b caller) int {
		return cmp.Or(held[a.prefix]-held[b.prefix], held[a.subnet]-held[b.subnet], held[a.host]-held[b.host])
	}
	heaviest := slices.MaxFunc(q.open, byLoad) // the oldest, of several
	if byLoad(heaviest, newest) == 0 && newest.since.Sub(heaviest.since) < turn {
		return newest.conn
	}
	return heaviest.conn
}
