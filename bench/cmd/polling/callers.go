//go:build linux

package main

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peerstore"

	"github.com/tessellate/peersample/bench/internal/world"
)

// seatTime is how long a node keeps a peer in its view.
const seatTime = 21 * time.Second

// pollsPerSeat is how often a node polls a peer meanwhile.
func (o *options) pollsPerSeat() int { return max(1, meanPolled/o.draws) }

// callers are the nodes that poll the application. Each dials ahead, polls a few times
// over one seating, and hangs up when asked to.
type callers struct {
	*far
	polls, answered atomic.Int64
}

// run counts the polls that are due from one time until another.
func (c *callers) run(ctx context.Context, from, until time.Time) {
	each := c.pollsPerSeat()
	if c.polled <= 0 {
		return
	}
	var all sync.WaitGroup
	defer all.Wait()
	next := netip.AddrFrom4([4]byte{127, 252, 0, 0}) // past the world's prefixes
	for at := time.Now(); at.Before(until) && sleepUntil(ctx, at); at = at.Add(time.Duration(float64(each) / c.polled * float64(time.Second))) {
		for next = next.Next(); world.Hostile(next); {
			next = next.Next()
		}
		if _, gone := c.fate(next); !gone {
			h := c.hostAt(next)
			all.Go(func() { c.call(ctx, h, each, from, until) })
		}
	}
}

func (c *callers) call(ctx context.Context, h *farHost, left int, from, until time.Time) {
	h.calling.Store(true)
	defer h.calling.Store(false)
	made, err := h.start()
	if err != nil {
		return // hostAt has reported it
	}
	_, application := identity(c.application.Addr())
	defer func() { _ = made.Network().ClosePeer(application) }()
	gap := seatTime / time.Duration(left)
	for due := time.Now().Add(c.ahead); left > 0 && due.Before(until) && sleepUntil(ctx, due.Add(-c.ahead)); left-- {
		dialling, cancel := context.WithDeadline(network.WithForceDirectDial(ctx, "poll"), due)
		made.Peerstore().AddAddr(application, quicAddr(c.application), peerstore.TempAddrTTL)
		conn, err := made.Network().DialPeer(dialling, application)
		cancel()
		var hangUp bool
		if sleepUntil(ctx, due); err == nil {
			hangUp, err = ask(conn, time.Now().Add(c.wait))
		}
		if hangUp {
			_ = conn.Close()
		}
		if due.After(from) {
			if c.polls.Add(1); err == nil {
				c.answered.Add(1)
			}
		}
		due = due.Add(gap)
	}
}
