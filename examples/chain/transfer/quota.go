package transfer

import (
	"net"
	"net/http"
	"net/netip"
	"sync"
)

// maxPerHost keeps one host from holding all of the server's connections.
const maxPerHost = 4

// quota counts the open connections of each host. It has an entry only while one is open.
type quota struct {
	mu   sync.Mutex
	open map[netip.Prefix]int
}

// track is the server's ConnState. It closes a connection over the quota before any TLS is spent on it.
func (q *quota) track(conn net.Conn, state http.ConnState) {
	host := hostOf(conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap())
	q.mu.Lock()
	defer q.mu.Unlock()
	switch state {
	case http.StateNew:
		q.open[host]++
		if q.open[host] > maxPerHost {
			conn.Close()
		}
	case http.StateClosed:
		q.open[host]--
		if q.open[host] == 0 {
			delete(q.open, host)
		}
	}
}

// hostOf returns an IPv4 address, or the /64 of an IPv6 one.
func hostOf(ip netip.Addr) netip.Prefix {
	return netip.PrefixFrom(ip, min(ip.BitLen(), 64)).Masked()
}
