//go:build linux

package main

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// pathQueue is how many packets a path holds each way. A poll never fills it.
const pathQueue = 128

// path is the packet connection of one far host. It delays and loses what passes
// between that host and the application, and leads nowhere else.
type path struct {
	local, application netip.AddrPort
	oneWay             time.Duration
	loss               float64
	in, out            chan parcel
	lastUsed           atomic.Int64
	closed             chan struct{}
	close              func()
}

type parcel struct {
	data []byte
	due  time.Time
}

func newPath(local, application netip.AddrPort, roundTrip time.Duration, loss float64, deliver func([]byte)) *path {
	p := &path{local: local, application: application, oneWay: roundTrip / 2, loss: loss}
	p.in, p.out, p.closed = make(chan parcel, pathQueue), make(chan parcel, pathQueue), make(chan struct{})
	p.close = sync.OnceFunc(func() { close(p.closed) })
	p.lastUsed.Store(time.Now().UnixNano())
	go func() {
		for data, open := p.take(p.out); open; data, open = p.take(p.out) {
			deliver(data)
		}
	}()
	return p
}

func (p *path) put(queue chan parcel, data []byte) {
	now := time.Now()
	p.lastUsed.Store(now.UnixNano())
	if rand.Float64() < p.loss {
		return
	}
	select {
	case queue <- parcel{slices.Clone(data), now.Add(p.oneWay)}:
	default:
	}
}

func (p *path) take(queue chan parcel) (data []byte, open bool) {
	select {
	case next := <-queue:
		time.Sleep(time.Until(next.due))
		return next.data, true
	case <-p.closed:
		return nil, false
	}
}

func (p *path) ReadFrom(b []byte) (int, net.Addr, error) {
	data, open := p.take(p.in)
	if !open {
		return 0, nil, net.ErrClosed
	}
	return copy(b, data), net.UDPAddrFromAddrPort(p.application), nil
}

func (p *path) WriteTo(b []byte, _ net.Addr) (int, error) {
	p.put(p.out, b)
	return len(b), nil
}

func (p *path) LocalAddr() net.Addr { return net.UDPAddrFromAddrPort(p.local) }

func (p *path) Close() error {
	p.close()
	return nil
}

// SetReadDeadline closes the path: quic-go sets one only to end its last read.
func (p *path) SetReadDeadline(time.Time) error { return p.Close() }
func (*path) SetDeadline(time.Time) error       { return nil }
func (*path) SetWriteDeadline(time.Time) error  { return nil }
