//go:build !linux || portableudp

package udp

import (
	"errors"
	"net"
	"net/netip"
	"sync"
)

// queueBytes bounds what waits between two calls of ReadBatch.
const queueBytes = 2 << 20

// Socket is a bound UDP socket. Here it cannot tell which of several addresses
// was contacted, so a multi-homed host should bind one of them.
type Socket struct {
	conn    *net.UDPConn
	local   netip.AddrPort
	maxSize int

	mu      sync.Mutex
	filling queue

	reading queue // belongs to ReadBatch
	next    int
}

type queue struct {
	packets []Packet
	bytes   []byte
}

// Listen binds a socket. Either wildcard address serves both IPv4 and IPv6
// where the system has them. Packets read are cut to maxSize bytes.
func Listen(addr netip.AddrPort, maxSize int) (*Socket, error) {
	addr = unmap(addr)
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(addr))
	if err != nil {
		return nil, err
	}
	// Some systems refuse a large buffer; the queue makes up for a small one.
	_ = conn.SetReadBuffer(bufferBytes)
	port := conn.LocalAddr().(*net.UDPAddr).AddrPort().Port()
	s := &Socket{conn: conn, local: netip.AddrPortFrom(addr.Addr(), port), maxSize: maxSize}
	go s.fill()
	return s, nil
}

func (s *Socket) fill() {
	room := make([]byte, s.maxSize)
	for {
		n, from, err := s.conn.ReadFromUDPAddrPort(room)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			continue // Windows reports oversized packets and ICMP errors here.
		}
		s.mu.Lock()
		if q := &s.filling; (len(q.packets)+1)*s.maxSize <= queueBytes {
			q.bytes = append(q.bytes, room[:n]...)
			q.packets = append(q.packets, Packet{Remote: unmap(from), Local: s.local, Data: q.bytes[len(q.bytes)-n:]})
		}
		s.mu.Unlock()
	}
}

// LocalAddr returns the bound address, with the port that the system chose.
func (s *Socket) LocalAddr() netip.AddrPort { return s.local }

// Capacity returns about how many full-size packets can wait to be read.
func (s *Socket) Capacity() int { return queueBytes / s.maxSize }

// ReadBatch fills packets with those that are waiting and returns how many. A
// count below len(packets) means that none is left from the last burst. Each
// Data belongs to the socket, and is valid until the next call.
func (s *Socket) ReadBatch(packets []Packet) (int, error) {
	if s.next == len(s.reading.packets) {
		s.mu.Lock()
		s.reading, s.filling = s.filling, queue{s.reading.packets[:0], s.reading.bytes[:0]}
		s.mu.Unlock()
		s.next = 0
	}
	n := copy(packets, s.reading.packets[s.next:])
	s.next += n
	return n, nil
}

// WriteBatch sends packets and returns how many the system took. One that
// cannot be sent is skipped, and the last such failure is the error.
func (s *Socket) WriteBatch(packets []Packet) (sent int, err error) {
	for _, p := range packets {
		if _, failure := s.conn.WriteToUDPAddrPort(p.Data, p.Remote); failure != nil {
			err = failure
		} else {
			sent++
		}
	}
	return sent, err
}

// Close releases the socket.
func (s *Socket) Close() error { return s.conn.Close() }
