package poller

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	rcmgr "github.com/libp2p/go-libp2p/p2p/host/resource-manager"
	"github.com/libp2p/go-libp2p/x/rate"
)

// What one address may take of a host. It may hold 50 voters. In a small network each
// has a connection each way, and if the host is short of room replaces the two about
// every three seconds.
const (
	connsPerAddress = 128
	// dialsPerAddress is the new connections a second, in and out together.
	dialsPerAddress = 32
	// An IPv6 subscriber has a /56, which counts as one address. A site's /48 counts as this many.
	addressesPerSite = 4
)

// Limits is an option of libp2p.New that fits a host for polls. It is LimitsWith and the
// default resource limits, with room to keep a connection to every peer that will be
// polled again, and from every node that will poll again. That saves three dials in four.
// In a large network a node holds about 450 each way, and one that is alone in its prefix
// is dialled four times as often.
func Limits() libp2p.Option {
	limits := rcmgr.DefaultLimits
	libp2p.SetDefaultServiceLimits(&limits)
	system := &limits.SystemBaseLimit
	system.ConnsInbound, system.ConnsOutbound, system.Conns = 4096, 3072, 7168
	// These count handshakes under way. A dial to a dead peer lasts until its round is
	// over, so a network that is mostly dead must leave room for the rest.
	transient := &limits.TransientBaseLimit
	transient.ConnsInbound, transient.ConnsOutbound, transient.Conns = 256, 512, 768
	// Idle streams may take half of each of these, and the rest must do for all who poll.
	for _, scope := range []*rcmgr.BaseLimit{transient, &limits.ProtocolBaseLimit} {
		scope.StreamsInbound, scope.Streams = 1024, 1024+scope.StreamsOutbound
	}
	system.StreamsOutbound += limits.ProtocolBaseLimit.StreamsOutbound // gossip's callers can take one protocol's share
	system.StreamsInbound, system.Streams = 4096, 4096+system.StreamsOutbound
	for _, scope := range []*rcmgr.BaseLimit{system, transient, &limits.ProtocolBaseLimit} {
		scope.ConnsInbound, scope.Conns = scope.ConnsInbound+reserve, scope.Conns+reserve
		scope.StreamsInbound, scope.Streams = scope.StreamsInbound+reserve, scope.Streams+reserve
	}
	return limitsWith(rcmgr.NewFixedLimiter(limits.AutoScale()), reserve)
}

// LimitsWith is Limits for an application that has resource limits of its own.
//
// It raises the limits for each address, which libp2p sets for one peer that seldom dials,
// and keeps any one network from using up those on inbound connections and streams.
// It lifts the limit on connections to one peer ID, unless that is zero.
// It also turns off libp2p's detection of black holes. That takes 95 failed dials
// in 100 for a blocked network, and refuses to dial. But live peers stay connected and
// dead ones are dialled for each round, so a few dead peers would silence every newcomer.
func LimitsWith(limiter rcmgr.Limiter, options ...rcmgr.Option) libp2p.Option {
	return limitsWith(limiter, 0, options...)
}

func limitsWith(limiter rcmgr.Limiter, reserve int, options ...rcmgr.Option) libp2p.Option {
	return func(config *libp2p.Config) error {
		own, err := rcmgr.NewResourceManager(byAddress{limiter}, append(addressLimits(), options...)...)
		if err != nil {
			return err
		}
		return config.Apply(libp2p.ResourceManager(newShares(own.(manager), limiter, reserve)), libp2p.UDPBlackHoleSuccessCounter(nil), libp2p.IPv6BlackHoleSuccessCounter(nil))
	}
}

// byAddress leaves it to the limits for addresses and the host to bound a peer's connections.
// Each liar who relays to a peer has a connection under its ID, so a few would use up any limit
// on that, and it stops no attacker, to whom IDs cost nothing.
type byAddress struct{ rcmgr.Limiter }

func (b byAddress) GetPeerLimits(id peer.ID) rcmgr.Limit {
	return anyConns{b.Limiter.GetPeerLimits(id)}
}

type anyConns struct{ rcmgr.Limit }

func (a anyConns) GetConnTotalLimit() int { return lifted(a.Limit.GetConnTotalLimit()) }

func (a anyConns) GetConnLimit(direction network.Direction) int {
	return lifted(a.Limit.GetConnLimit(direction))
}

// lifted keeps a limit of zero, by which an application blocks a peer.
func lifted(limit int) int {
	if limit == 0 {
		return 0
	}
	return math.MaxInt
}

func addressLimits() []rcmgr.Option {
	conns := func(bits, addresses int) rcmgr.ConnLimitPerSubnet {
		return rcmgr.ConnLimitPerSubnet{PrefixLength: bits, ConnCount: addresses * connsPerAddress}
	}
	dials := func(bits, addresses int) rate.SubnetLimit {
		// The burst lets every connection be lost and made again at once.
		return rate.SubnetLimit{PrefixLength: bits, Limit: rate.Limit{RPS: float64(addresses * dialsPerAddress), Burst: 2 * addresses * connsPerAddress}}
	}
	rates := &rate.Limiter{SubnetRateLimiter: rate.SubnetLimiter{
		IPv4SubnetLimits: []rate.SubnetLimit{dials(32, 1)},
		IPv6SubnetLimits: []rate.SubnetLimit{dials(56, 1), dials(48, addressesPerSite)},
		GracePeriod:      time.Minute, // libp2p's own, for keeping an idle address's count
	}}
	// Loopback stays unlimited, as it is in libp2p: all local callers come from one address.
	for _, loopback := range []string{"127.0.0.0/8", "::1/128"} {
		rates.NetworkPrefixLimits = append(rates.NetworkPrefixLimits, rate.PrefixLimit{Prefix: netip.MustParsePrefix(loopback)})
	}
	return []rcmgr.Option{
		rcmgr.WithLimitPerSubnet([]rcmgr.ConnLimitPerSubnet{conns(32, 1)}, []rcmgr.ConnLimitPerSubnet{conns(56, 1), conns(48, addressesPerSite)}),
		rcmgr.WithConnRateLimiters(rates),
	}
}

// checkAddressLimits refuses a host that has libp2p's own limits for each address. They
// turn away the votes of honest nodes, and not those of an attacker with addresses to
// spare. A resource manager does not show them, so this books connections that are never
// made. It books them for the host's own addresses, so a host on loopback passes.
func checkAddressLimits(h host.Host) error {
	for _, addr := range h.Network().ListenAddresses() {
		if !isQUIC(addr) {
			continue
		}
		for range dialsPerAddress { // twice the burst that libp2p allows
			scope, err := h.Network().ResourceManager().OpenConnection(network.DirOutbound, false, addr)
			if errors.Is(err, network.ErrResourceLimitExceeded) {
				return nil // the host is busy, which says nothing of these limits
			}
			if err != nil {
				return fmt.Errorf("the host's limits for each address would cost votes (%w): pass poller.Limits() or poller.LimitsWith to libp2p.New", err)
			}
			scope.Done()
		}
	}
	return nil
}
