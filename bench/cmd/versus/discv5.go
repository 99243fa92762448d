package main

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/p2p/discover"
	"github.com/ethereum/go-ethereum/p2p/enode"
	"github.com/ethereum/go-ethereum/p2p/netutil"
)

const (
	// iterators: each starts at most one lookup a second, so one cannot yield 80 nodes.
	iterators = 4
	// pingers are many, so that a ping that times out holds up no other.
	pingers = 16
	// ahead is two seconds of samples, which bridges the pauses between lookups.
	ahead = 2 * int(wantRate)
	// pingLife leaves a cached ping the time to pass through the queue.
	pingLife = maxAge - 3*time.Second
)

// discv5System samples with RandomNodes, and verifies by a ping, which discv5
// authenticates. Both run ahead of the client, so that a round does not wait.
type discv5System struct {
	layout     *layout
	everyone   bool
	cachePings bool
	services   []*discover.UDPv5
}

func (s *discv5System) clients() int {
	if s.everyone {
		return len(s.layout.addrs)
	}
	return s.layout.honest
}

func (s *discv5System) start(_ context.Context, index int, m *meter) (node, identity, error) {
	key, err := crypto.GenerateKey()
	if err != nil {
		return nil, identity{}, err
	}
	loopback, err := netutil.ParseNetlist("127.0.0.0/8")
	if err != nil {
		return nil, identity{}, err
	}
	db, err := enode.OpenDB("")
	if err != nil {
		return nil, identity{}, err
	}
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(s.layout.addrs[index], 0)))
	if err != nil {
		db.Close()
		return nil, identity{}, err
	}
	bound := conn.LocalAddr().(*net.UDPAddr)
	local := enode.NewLocalNode(db, key)
	local.SetStaticIP(bound.IP)
	local.SetFallbackUDP(bound.Port)
	service, err := discover.ListenV5(meteredConn{conn, m}, local, discover.Config{PrivateKey: key, NetRestrict: loopback})
	if err != nil {
		db.Close()
		conn.Close()
		return nil, identity{}, err
	}
	s.services = append(s.services, service)

	n := &discv5Node{service: service, cachePings: s.cachePings, pinged: map[enode.ID]time.Time{}, ready: make(chan verified, ahead)}
	return n, identityOf(service.Self()), nil
}

// settle gives every node the full table that it would have after hours, by offering it
// all others in random order. A young network's lookups find fewer nodes, each at a higher cost.
func (s *discv5System) settle() {
	var all sync.WaitGroup
	for i, service := range s.services {
		all.Go(func() {
			for _, other := range rand.New(rand.NewPCG(s.layout.seed, uint64(i))).Perm(len(s.services)) {
				service.AddKnownNode(s.services[other].Self())
			}
		})
	}
	all.Wait()
}

func identityOf(n *enode.Node) identity {
	addr, _ := n.UDPEndpoint()
	return identity{n.ID(), addr}
}

type verified struct {
	identity
	at time.Time
}

type discv5Node struct {
	service    *discover.UDPv5
	cachePings bool
	ready      chan verified

	mu     sync.Mutex
	pinged map[enode.ID]time.Time // one entry for each node of the layout at most
}

func (n *discv5Node) prefetch(ctx context.Context) {
	found := make(chan *enode.Node, ahead)
	for range iterators {
		go n.find(ctx, found)
	}
	for range pingers {
		go n.verify(ctx, found)
	}
}

func (n *discv5Node) find(ctx context.Context, found chan<- *enode.Node) {
	it := n.service.RandomNodes()
	defer it.Close()
	for it.Next() {
		select {
		case found <- it.Node():
		case <-ctx.Done():
			return
		}
	}
}

func (n *discv5Node) verify(ctx context.Context, found <-chan *enode.Node) {
	for {
		select {
		case peer := <-found:
			if at, ok := n.ping(peer); ok {
				select {
				case n.ready <- verified{identityOf(peer), at}:
				case <-ctx.Done():
				}
			}
		case <-ctx.Done():
			return
		}
	}
}

// ping returns when the peer was last sent a ping that it answered.
func (n *discv5Node) ping(peer *enode.Node) (time.Time, bool) {
	now := time.Now()
	n.mu.Lock()
	last := n.pinged[peer.ID()]
	n.mu.Unlock()
	if n.cachePings && now.Sub(last) < pingLife {
		return last, true
	}
	if _, err := n.service.Ping(peer); err != nil {
		return now, false
	}
	n.mu.Lock()
	n.pinged[peer.ID()] = now
	n.mu.Unlock()
	return now, true
}

func (n *discv5Node) round(buf []sample) []sample {
	timeout := time.NewTimer(roundGap)
	defer timeout.Stop()
	for len(buf) < roundSize {
		select {
		case v := <-n.ready:
			if age := time.Since(v.at); age < maxAge-roundGap {
				buf = append(buf, sample{v.identity, age})
			}
		case <-timeout.C:
			return buf
		}
	}
	return buf
}

type meteredConn struct {
	*net.UDPConn
	meter *meter
}

func (c meteredConn) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	n, from, err := c.UDPConn.ReadFromUDPAddrPort(b)
	c.meter.received(from, time.Now())
	return n, from, err
}

func (c meteredConn) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	c.meter.sent(len(b))
	return c.UDPConn.WriteToUDPAddrPort(b, to)
}
