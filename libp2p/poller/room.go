package poller

import (
	"fmt"
	"log/slog"
	"math"
	"sync"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	rcmgr "github.com/libp2p/go-libp2p/p2p/host/resource-manager"
)

// room is the part of a host's connection limits that polls may use.
type room struct {
	manager network.ResourceManager
	// outbound is the most connections that the pool holds.
	outbound int
	// inbound is the most that the host takes, apart from any reserve.
	inbound               int
	noteCrowded, noteFull func()
}

func measureRoom(h host.Host, count int, log *slog.Logger) (*room, error) {
	r := &room{manager: h.Network().ResourceManager(), outbound: math.MaxInt, inbound: math.MaxInt}
	err := r.manager.ViewSystem(func(scope network.ResourceScope) error {
		if limited, ok := scope.(rcmgr.ResourceScopeLimiter); ok {
			limit := limited.Limit()
			// Half of the total is left to callers, and a quarter of the rest to the application.
			r.outbound = min(limit.GetConnLimit(network.DirOutbound), limit.GetConnTotalLimit()/2) / 4 * 3
			r.inbound = min(limit.GetConnLimit(network.DirInbound), limit.GetConnTotalLimit()-r.outbound)
		}
		return nil
	})
	if s, ok := r.manager.(*shares); ok {
		r.inbound -= s.reserve
	}
	if err == nil && r.outbound < 2*count {
		err = fmt.Errorf("the host's limits leave %d connections for polls, and rounds of %d need %d: pass poller.Limits() to libp2p.New", r.outbound, count, 2*count)
	}
	const advice = "pass poller.Limits() to libp2p.New"
	r.noteCrowded = sync.OnceFunc(func() {
		log.Info("short of inbound connections: callers dial again for each poll", "limit", r.inbound, "advice", advice)
	})
	r.noteFull = sync.OnceFunc(func() {
		log.Warn("out of inbound connections: some callers get no vote", "limit", r.inbound, "advice", advice)
	})
	return r, err
}

// crowded reports whether callers should hang up between polls. The other half of
// the limit is for those that have dialled ahead.
func (r *room) crowded() bool {
	var open int
	_ = r.manager.ViewSystem(func(scope network.ResourceScope) error { // passes on only this function's error
		open = scope.Stat().NumConnsInbound
		return nil
	})
	if open >= r.inbound {
		r.noteFull()
	}
	if open <= r.inbound/2 {
		return false
	}
	r.noteCrowded()
	return true
}
