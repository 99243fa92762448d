package poller

import (
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/libp2p/go-libp2p/core/connmgr"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	rcmgr "github.com/libp2p/go-libp2p/p2p/host/resource-manager"
	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"
)

// freeParts: once a limit is half used, a network may hold one part in so many of what is free.
const freeParts = 16

// No sharing keeps a limit from as many prefixes as it has places. So Limits adds a reserve, in which each
// prefix has ownPlaces, whatever the others hold. It outlasts the 1,220 prefixes that are a tenth of 50,000 nodes'.
const (
	ownPlaces = 2
	reserve   = 1500 * ownPlaces
)

var errOverShare = fmt.Errorf("the caller's network has had its share: %w", network.ErrResourceLimitExceeded)

// origin is where a caller is: in a prefix, and in a subnet of it. It is zero for one that is exempt.
type origin struct{ prefix, subnet netip.Prefix }

// account shares out one of the host's limits. The first half goes to whoever comes. The third quarter
// is for subnets that hold little, and the last for prefixes that do. So one holder, with any number
// of addresses and keys, leaves room for the others, and even for a neighbour.
type account struct {
	// The limit leaves out any reserve, which libp2p's manager bounds. A prefix may always hold own.
	limit, used, own int
	held             map[netip.Prefix]int
}

func newAccount(limit, reserve int) *account {
	return &account{limit: limit - reserve, own: min(reserve, ownPlaces), held: map[netip.Prefix]int{}}
}

func (a *account) roomy() bool { return a.limit-a.used > a.limit/2 }

func (a *account) admits(from origin) bool {
	free := a.limit - a.used
	switch {
	case from == origin{} || a.roomy() || a.held[from.prefix] < a.own:
		return true
	case free > a.limit/4:
		return a.held[from.subnet] <= free/freeParts
	}
	return a.held[from.prefix] <= free/freeParts
}

func (a *account) add(from origin, count int) {
	a.used += count
	for _, place := range []netip.Prefix{from.prefix, from.subnet} {
		if a.held[place] += count; a.held[place] == 0 {
			delete(a.held, place)
		}
	}
}

// manager is all that libp2p's resource manager offers.
type manager interface {
	network.ResourceManager
	rcmgr.ResourceManagerState
	connmgr.GetConnLimiter
}

// shares is a resource manager that keeps an account of each inbound limit that polls need.
// libp2p's own counts streams only by peer ID, which costs nothing, and connections by address.
type shares struct {
	manager
	limiter rcmgr.Limiter
	// reserve is part of each of the limits.
	reserve int

	mu sync.Mutex
	// A connection is in handshakes until it has a peer, and a stream in unnamed until it has a protocol.
	conns, handshakes, streams, unnamed *account
	// protocols has an entry for each that has a stream.
	protocols map[protocol.ID]*account
	// origins has those of each peer's open connections.
	origins map[peer.ID][]origin
}

func newShares(m manager, limiter rcmgr.Limiter, reserve int) *shares {
	system, transient := limiter.GetSystemLimits(), limiter.GetTransientLimits()
	return &shares{
		manager: m, limiter: limiter, reserve: reserve,
		conns: newAccount(system.GetConnLimit(network.DirInbound), reserve), handshakes: newAccount(transient.GetConnLimit(network.DirInbound), reserve),
		streams: newAccount(system.GetStreamLimit(network.DirInbound), reserve), unnamed: newAccount(transient.GetStreamLimit(network.DirInbound), reserve),
		protocols: map[protocol.ID]*account{}, origins: map[peer.ID][]origin{},
	}
}

// VerifySourceAddress has QUIC prove a caller's address once handshakes are shared out, or a forger could use up any prefix's.
func (s *shares) VerifySourceAddress(addr net.Addr) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.handshakes.roomy() || s.manager.VerifySourceAddress(addr)
}

// originOf exempts what libp2p does: loopback, and the application's allowlist.
func (s *shares) originOf(addr ma.Multiaddr) origin {
	raw, _ := manet.ToIP(addr)
	ip, ok := netip.AddrFromSlice(raw)
	ip = ip.Unmap()
	switch {
	case !ok || ip.IsLoopback() || rcmgr.GetAllowlist(s.manager).Allowed(addr):
		return origin{}
	case ip.Is4():
		return origin{netip.PrefixFrom(ip, 16).Masked(), netip.PrefixFrom(ip, 24).Masked()}
	}
	return origin{netip.PrefixFrom(ip, 28).Masked(), netip.PrefixFrom(ip, 48).Masked()}
}

// booking is the place of one connection or stream in the accounts. Its methods need shares.mu.
type booking struct {
	from     origin
	accounts []*account
}

// enter books a place in all the accounts, or in none.
func (b *booking) enter(accounts ...*account) bool {
	if slices.ContainsFunc(accounts, func(a *account) bool { return !a.admits(b.from) }) {
		return false
	}
	for _, a := range accounts {
		a.add(b.from, 1)
	}
	b.accounts = append(b.accounts, accounts...)
	return true
}

// leave gives up the place in an account, if it has one.
func (b *booking) leave(a *account) {
	if i := slices.Index(b.accounts, a); i >= 0 {
		a.add(b.from, -1)
		b.accounts = slices.Delete(b.accounts, i, i+1)
	}
}

func (b *booking) leaveAll() {
	for len(b.accounts) > 0 {
		b.leave(b.accounts[0])
	}
}

func (s *shares) OpenConnection(direction network.Direction, usesFD bool, addr ma.Multiaddr) (network.ConnManagementScope, error) {
	c := &sharedConn{shares: s, booking: booking{from: s.originOf(addr)}}
	s.mu.Lock()
	defer s.mu.Unlock()
	if direction == network.DirInbound && !c.enter(s.conns, s.handshakes) {
		return nil, errOverShare
	}
	var err error
	if c.ConnManagementScope, err = s.manager.OpenConnection(direction, usesFD, addr); err != nil {
		c.leaveAll()
		return nil, err
	}
	return c, nil
}

type sharedConn struct {
	network.ConnManagementScope
	booking
	shares *shares
	peer   peer.ID
	done   bool
}

func (c *sharedConn) SetPeer(id peer.ID) error {
	s := c.shares
	s.mu.Lock()
	defer s.mu.Unlock()
	err := c.ConnManagementScope.SetPeer(id)
	if err == nil && !c.done {
		c.leave(s.handshakes)
		c.peer, s.origins[id] = id, append(s.origins[id], c.from)
	}
	return err
}

func (c *sharedConn) Done() {
	s := c.shares
	s.mu.Lock()
	defer s.mu.Unlock()
	c.ConnManagementScope.Done()
	c.leaveAll()
	if i := slices.Index(s.origins[c.peer], c.from); i >= 0 && !c.done {
		if s.origins[c.peer] = slices.Delete(s.origins[c.peer], i, i+1); len(s.origins[c.peer]) == 0 {
			delete(s.origins, c.peer)
		}
	}
	c.done = true
}

func (s *shares) OpenStream(id peer.ID, direction network.Direction) (network.StreamManagementScope, error) {
	if direction != network.DirInbound {
		return s.manager.OpenStream(id, direction)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	stream := &sharedStream{shares: s}
	// libp2p does not say which connection it is on. A liar can relay one of them, and then use up
	// its own share, so the peer's lightest origin pays.
	if origins := s.origins[id]; len(origins) > 0 {
		stream.from = slices.MinFunc(origins, func(a, b origin) int { return s.streams.held[a.subnet] - s.streams.held[b.subnet] })
	}
	if !stream.enter(s.streams, s.unnamed) {
		return nil, errOverShare
	}
	var err error
	if stream.StreamManagementScope, err = s.manager.OpenStream(id, direction); err != nil {
		stream.leaveAll()
		return nil, err
	}
	return stream, nil
}

type sharedStream struct {
	network.StreamManagementScope
	booking
	shares *shares
}

func (t *sharedStream) SetProtocol(id protocol.ID) error {
	s := t.shares
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Contains(t.accounts, s.unnamed) { // it has ended, or has a protocol
		return t.StreamManagementScope.SetProtocol(id)
	}
	if s.protocols[id] == nil {
		limitOf := func(id protocol.ID) int { return s.limiter.GetProtocolLimits(id).GetStreamLimit(network.DirInbound) }
		reserve := s.reserve
		if limitOf(id) != limitOf("") { // libp2p's own protocols have limits without one
			reserve = 0
		}
		s.protocols[id] = newAccount(limitOf(id), reserve)
	}
	if !t.enter(s.protocols[id]) {
		return errOverShare
	}
	t.leave(s.unnamed)
	return t.StreamManagementScope.SetProtocol(id) // after an error its caller ends it
}

func (t *sharedStream) Done() {
	t.shares.mu.Lock()
	defer t.shares.mu.Unlock()
	t.StreamManagementScope.Done()
	t.leaveAll()
	maps.DeleteFunc(t.shares.protocols, func(_ protocol.ID, a *account) bool { return a.used == 0 })
}
