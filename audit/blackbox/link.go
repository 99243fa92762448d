package blackbox

import (
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// Each daemon is so far from the middle, which gives round trips of 20 to 300 ms.
	nearest, farthest = 5 * time.Millisecond, 75 * time.Millisecond
	lossShare         = 0.01
	linkSeed          = 1
)

// link carries a trial's packets, late and not always. On bare loopback a reply
// is back before its asker can be frozen or its socket filled.
//
// A daemon binds an inner address and advertises an outer one, which the link
// holds. What A sends to B's outer address reaches B's inner one from A's outer
// one. Anything from another sender is dropped.
//
// A modem is the first hop, and gets a daemon's packets in the order in which they were sent. So those
// first pass it, from A's outer address to B's outer one, and only then are delayed by where they go.
type link struct {
	ports []*port
	// bySource has each port by its inner address, and by its outer one if it has a modem.
	bySource map[netip.AddrPort]*port
	forger   *forger // or nil
	readers  sync.WaitGroup
}

type port struct {
	inner netip.AddrPort
	outer *net.UDPConn
	delay time.Duration
	modem bool

	mu       sync.Mutex
	lastTo   *port         // its next list to this port is its last packet,
	lastSent chan struct{} // which closes this
	silent   bool
	cutFrom  []*port
}

func newLink(addresses []string, modems []int, forges bool) (*link, error) {
	l := &link{bySource: map[netip.AddrPort]*port{}}
	if forges {
		l.forger = newForger()
	}
	random := rand.New(rand.NewPCG(linkSeed, 0))
	for i, a := range addresses {
		outer := netip.MustParseAddrPort(a)
		conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(outer))
		if err == nil {
			// A modem's queue counts against the first.
			err = errors.Join(conn.SetWriteBuffer(4<<20), conn.SetReadBuffer(4<<20))
		}
		if err != nil {
			l.close()
			return nil, err
		}
		p := &port{inner: netip.AddrPortFrom(outer.Addr(), outer.Port()+1), outer: conn, modem: slices.Contains(modems, i)}
		p.delay = nearest + time.Duration(random.Int64N(int64(farthest-nearest)))
		l.ports, l.bySource[p.inner] = append(l.ports, p), p
		if p.modem {
			l.bySource[outer] = p
		}
	}
	for i, p := range l.ports {
		l.readers.Go(func() { l.carry(p, rand.New(rand.NewPCG(linkSeed, uint64(i+1)))) })
	}
	return l, nil
}

func (l *link) carry(to *port, random *rand.Rand) {
	buffer := make([]byte, 2*maxPacket)
	for {
		size, source, err := to.outer.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		from := l.bySource[source]
		if err != nil || from == nil {
			continue
		}
		if from.modem && source == from.inner {
			_, _ = from.outer.WriteTo(buffer[:size], to.outer.LocalAddr()) // a failure is one more loss
			continue
		}
		if random.Float64() < lossShare || !from.passes(to, buffer[:size]) {
			continue
		}
		packet := slices.Clone(buffer[:size])
		time.AfterFunc(from.delay+to.delay, func() {
			for _, p := range append(l.forger.forge(from, to, packet), packet) {
				_, _ = from.outer.WriteToUDPAddrPort(p, to.inner) // a failure is one more loss
			}
		})
	}
}

// silenceAfterList makes the next list from one daemon to another the last that anybody hears of it.
func (l *link) silenceAfterList(from, to int) <-chan struct{} {
	p := l.ports[from]
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lastTo, p.lastSent = l.ports[to], make(chan struct{})
	return p.lastSent
}

// cut drops what one daemon sends to some others, in place of its last cut.
func (l *link) cut(from int, others []int) {
	p := l.ports[from]
	p.mu.Lock()
	defer p.mu.Unlock()
	p.cutFrom = nil
	for _, i := range others {
		p.cutFrom = append(p.cutFrom, l.ports[i])
	}
}

func (p *port) passes(to *port, packet []byte) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.silent || slices.Contains(p.cutFrom, to) {
		return false
	}
	if to == p.lastTo && len(packet) > 1 && packet[1] == peersKind {
		p.silent = true
		close(p.lastSent)
	}
	return true
}

func (l *link) close() {
	for _, p := range l.ports {
		p.outer.Close()
	}
	l.readers.Wait()
}
