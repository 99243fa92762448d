package driver

import (
	"context"
	"crypto/rand"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// probeWait is how long a probe waits for a reply, or for a knock.
const probeWait = 3 * time.Second

// findings say whether a probe's ports have had a reply, a knock from a peer that they have called, and one from another.
type findings struct{ replied, called, uncalled atomic.Bool }

// probe is a presence.Probe. It tries the peers in pairs, side by side.
func (d *Driver) probe(peers []prefix.Host) {
	d.Go(func(ctx context.Context) {
		var found findings
		var pairs sync.WaitGroup
		for i := 1; i < len(peers); i += 2 {
			pairs.Go(func() {
				if d.probePair(ctx, peers[i-1], peers[i], &found) != nil {
					d.TransportErrors.Add(1)
				}
			})
		}
		pairs.Wait()
		if found.replied.Load() {
			d.Do(func(c *core.Core, _ core.Instant) {
				c.NoteProbe(peers[0], found.called.Load() && !found.uncalled.Load())
			})
		}
	})
}

// probePair has two peers knock at a port that has called only the first, and notes whose knock gets in.
func (d *Driver) probePair(ctx context.Context, first, second prefix.Host, found *findings) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var ports [2]passingPort
	for i := range ports {
		var err error
		if ports[i], err = d.openPassingPort(ctx); err != nil {
			return err
		}
	}
	reply, ok := ports[0].ping(first)
	if !ok {
		return nil
	}
	found.replied.Store(true)
	other, ok := ports[1].ping(second)
	if ok {
		ports[1].send(second, &wire.Packet{Kind: wire.Push, Flags: wire.Knocks, Cookie: other.Cookie, Host: reply.Host})
	}
	ports[0].send(first, &wire.Packet{Kind: wire.Push, Flags: wire.Check, Cookie: reply.Cookie})
	ports[0].await(func(from prefix.Host, _ *wire.Packet) bool {
		if from.AnyPort() == second.AnyPort() {
			found.uncalled.Store(true)
		} else if from.AnyPort() == first.AnyPort() && from != first {
			found.called.Store(true)
		}
		return found.uncalled.Load()
	})
	return nil
}

type passingPort struct {
	socket  *net.UDPConn
	network *wire.Network
}

// openPassingPort opens one until ctx ends.
func (d *Driver) openPassingPort(ctx context.Context) (passingPort, error) {
	socket, err := net.ListenUDP("udp", anyPortOf(d.LocalAddr().Addr()))
	if err != nil {
		return passingPort{}, err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	return passingPort{socket, wire.NewNetwork(d.network)}, nil
}

// send takes a packet that can't be sent for a lost one.
func (p passingPort) send(to prefix.Host, packet *wire.Packet) {
	_, _ = p.socket.WriteToUDPAddrPort(p.network.AppendMarshal(nil, packet), to.AddrPort())
}

func (p passingPort) sendPing(to prefix.Host) wire.Nonce {
	ping := wire.Packet{Kind: wire.Ping, Flags: wire.Seat | wire.Met, Host: to}
	rand.Read(ping.Nonce[:])
	p.send(to, &ping)
	return ping.Nonce
}

func (p passingPort) ping(to prefix.Host) (wire.Packet, bool) {
	nonce := p.sendPing(to)
	return p.await(func(from prefix.Host, reply *wire.Packet) bool {
		return from == to && reply.Kind == wire.Cookie && reply.Nonce == nonce
	})
}

// await returns the first packet that is wanted, if one comes in time.
func (p passingPort) await(wanted func(prefix.Host, *wire.Packet) bool) (packet wire.Packet, ok bool) {
	var buffer [wire.MaxPacket]byte
	for err := p.socket.SetReadDeadline(time.Now().Add(probeWait)); err == nil && !ok; {
		var n int
		var from netip.AddrPort
		n, from, err = p.socket.ReadFromUDPAddrPort(buffer[:])
		ok = err == nil && p.network.Parse(buffer[:n], &packet) == nil && wanted(prefix.From(from), &packet)
	}
	return packet, ok
}
