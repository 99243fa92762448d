package driver

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"

	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// probeWait is how long a probe waits for a reply, or for a knock.
const probeWait = 3 * time.Second

// findings say whether a probe's ports have had a reply, a knock from a peer that they have called, and one from another.
type findings struct{ replied, called, uncalled atomic.Bool }

// note takes a caller of a port that has called the first of a pair, and reports whether the probe is decided.
func (f *findings) note(from, first, second prefix.Host) bool {
	switch from.AnyPort() {
	case second.AnyPort():
		f.uncalled.Store(true)
	case first.AnyPort():
		f.called.Store(true)
	}
	return f.uncalled.Load()
}

// pairProbe has two peers try a port that has called only one of them, and notes who gets in.
// A third can tell where that port is. It returns the peer, if any, that has spoilt the try by not replying.
type pairProbe func(ports [2]passingPort, first, second, third prefix.Host, found *findings) (absent prefix.Host, err error)

// probe is a presence.Probe.
func (d *Driver) probe(peers []prefix.Host) {
	d.Go(func(ctx context.Context) {
		var found findings
		if d.probeAmong(ctx, peers, 2, probeByKnocks, &found); !found.replied.Load() {
			return
		}
		// It may be the host's own firewall that has dropped them all, and not the router.
		if !found.called.Load() {
			d.probeAmong(ctx, peers, 3, probeByPings, &found)
		}
		d.Do(func(c *core.Core, _ core.Instant) {
			c.NoteProbe(peers[0], found.called.Load() && !found.uncalled.Load())
		})
	})
}

// probeAmong tries the peers, and then again without those that were absent, as long as it has as many as a try needs.
// Otherwise a few that have just left could spoil every pair.
func (d *Driver) probeAmong(ctx context.Context, peers []prefix.Host, needs int, try pairProbe, found *findings) {
	for len(peers) >= needs && !found.uncalled.Load() && ctx.Err() == nil {
		absent := d.probePairs(ctx, peers, try, found)
		present := slices.DeleteFunc(slices.Clone(peers), func(h prefix.Host) bool { return slices.Contains(absent, h) })
		if len(present) == len(peers) {
			return
		}
		peers = present
	}
}

// probePairs tries the peers in pairs, side by side, and returns who was absent from each.
func (d *Driver) probePairs(ctx context.Context, peers []prefix.Host, try pairProbe, found *findings) (absent []prefix.Host) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	absent = make([]prefix.Host, len(peers)/2)
	var pairs sync.WaitGroup
	for i := 1; i < len(peers); i += 2 {
		pairs.Go(func() {
			one, oneErr := d.openPassingPort(ctx)
			other, otherErr := d.openPassingPort(ctx)
			err := errors.Join(oneErr, otherErr)
			if err == nil {
				absent[i/2], err = try([2]passingPort{one, other}, peers[i-1], peers[i], peers[(i+1)%len(peers)], found)
			}
			if err != nil {
				d.TransportErrors.Add(1)
			}
		})
	}
	pairs.Wait()
	return absent
}

func probeByKnocks(ports [2]passingPort, first, second, _ prefix.Host, found *findings) (absent prefix.Host, err error) {
	reply, ok := ports[0].ping(first)
	if !ok {
		return first, nil
	}
	found.replied.Store(true)
	if other, ok := ports[1].ping(second); ok {
		ports[1].send(second, &wire.Packet{Kind: wire.Push, Flags: wire.Knocks, Cookie: other.Cookie, Host: reply.Host})
	} else {
		absent = second
	}
	ports[0].send(first, &wire.Packet{Kind: wire.Push, Flags: wire.Check, Cookie: reply.Cookie})
	ports[0].await(func(from prefix.Host, _ *wire.Packet) bool {
		return from != first && found.note(from, first, second)
	})
	return absent, nil
}

// probeByPings has the peers come from their own ports, for which the host's firewall can be opened beforehand.
// A packet that dies at the first hop does that, and leaves the router closed.
func probeByPings(ports [2]passingPort, first, second, third prefix.Host, found *findings) (absent prefix.Host, err error) {
	const pastRouters, discardPort = 3, 9
	tried, asking := ports[0], ports[1]
	outside, ok := tried.insist(third)
	if !ok {
		return third, nil
	}
	elsewhere := prefix.Host{Hi: first.Hi, Lo: first.Lo, Port: discardPort}
	if err := errors.Join(tried.punch(first, 1), tried.punch(second, 1), tried.punch(elsewhere, pastRouters)); err != nil {
		return absent, err
	}
	// Without the second, a router that lets in everybody would seem to filter.
	for _, peer := range []prefix.Host{second, first} {
		reply, ok := asking.insist(peer)
		if !ok || reply.Host.AnyPort() != outside.Host.AnyPort() {
			return peer, nil
		}
		asking.send(peer, &wire.Packet{Kind: wire.Push, Flags: wire.Introduce, Cookie: reply.Cookie, Host: outside.Host})
	}
	tried.await(func(from prefix.Host, _ *wire.Packet) bool {
		return (from == first || from == second) && found.note(from, first, second)
	})
	return absent, nil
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

// punch sends an empty packet that dies after so many hops. So does all that the port sends later.
func (p passingPort) punch(to prefix.Host, hops int) error {
	limit := ipv6.NewConn(p.socket).SetHopLimit
	if to.Is4() {
		limit = ipv4.NewConn(p.socket).SetTTL
	}
	if err := limit(hops); err != nil {
		return err
	}
	_, _ = p.socket.WriteToUDPAddrPort(nil, to.AddrPort()) // as in send
	return nil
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

// insist is a ping that is sent up to four times in the same wait, so that a lost packet does not pass for an absent peer.
func (p passingPort) insist(to prefix.Host) (reply wire.Packet, ok bool) {
	const tries = 4
	var nonces []wire.Nonce
	for len(nonces) < tries && !ok {
		nonces = append(nonces, p.sendPing(to))
		reply, ok = p.awaitFor(probeWait/tries, func(from prefix.Host, reply *wire.Packet) bool {
			return from == to && reply.Kind == wire.Cookie && slices.Contains(nonces, reply.Nonce)
		})
	}
	return reply, ok
}

// await returns the first packet that is wanted, if one comes in time.
func (p passingPort) await(wanted func(prefix.Host, *wire.Packet) bool) (packet wire.Packet, ok bool) {
	return p.awaitFor(probeWait, wanted)
}

func (p passingPort) awaitFor(wait time.Duration, wanted func(prefix.Host, *wire.Packet) bool) (packet wire.Packet, ok bool) {
	var buffer [wire.MaxPacket]byte
	for err := p.socket.SetReadDeadline(time.Now().Add(wait)); err == nil && !ok; {
		var n int
		var from netip.AddrPort
		n, from, err = p.socket.ReadFromUDPAddrPort(buffer[:])
		ok = err == nil && p.network.Parse(buffer[:n], &packet) == nil && wanted(prefix.From(from), &packet)
	}
	return packet, ok
}
