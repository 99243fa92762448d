package testbed

import (
	"context"
	"net/netip"
	"sync/atomic"
	"time"
)

const (
	// uplinkTick is how often the uplink reads its socket and sends a burst.
	uplinkTick = 50 * time.Millisecond
	// maxGather is one step of a node. Much more would make its requests time out.
	maxGather = 250 * time.Millisecond
	// greetTicks is the time in which a waiting host writes to all the others.
	greetTicks = int(5 * time.Second / uplinkTick)
	// maxTickBatches keeps the uplink from holding up the clients.
	maxTickBatches = 128
)

// uplink is the host process's own socket.
//
// Until the run starts it greets every other host. That shows a dead link while
// there is time to mend it, and opens the paths that a network sets up on first
// use (neighbour tables, tunnels), which else would delay the first nodes.
//
// With Config.Gather, the nodes' letters to other hosts pass through it. It sends
// them in bursts, and those for one host together, because a virtual machine pays
// far more for each datagram and each wake-up than for bytes. A letter carries
// its time of arrival, so the wait counts towards its emulated delay.
type uplink struct {
	carrier *carrier
	routes  *routes
	// local is the real socket at this host's port 0, and others are the uplinks, by host.
	local  netip.AddrPort
	others []netip.AddrPort
	// bags has the datagram being filled for each host. It waits for up to turns ticks.
	bags  [][]byte
	turns int
	heard atomic.Int32
}

func (h *host) openUplink() (*uplink, error) {
	c, err := listen(h.socket(h.placement.uplink(h.Index)), h.header(), maxParcel)
	if err != nil {
		return nil, err
	}
	c.links = make([]link, len(h.Hosts))
	u := &uplink{carrier: c, routes: h.routes, local: h.local, bags: make([][]byte, len(h.Hosts)), turns: max(1, int(h.Gather/uplinkTick))}
	for i, base := range h.Hosts {
		u.others = append(u.others, offset(base, h.placement.uplink(i)))
	}
	return u, nil
}

// runUplink returns when ctx ends.
func (h *host) runUplink(ctx context.Context) {
	// Hosts take turns, or the network would get all their bursts at once.
	phase := uplinkTick * time.Duration(h.Index) / time.Duration(len(h.Hosts))
	for tick := 0; len(h.Hosts) > 1 && h.sleepUntil(ctx, (h.clock()-phase).Round(uplinkTick)+uplinkTick+phase); tick++ {
		if h.clock() < 0 {
			h.uplink.greet(tick)
		}
		h.uplink.step(tick)
	}
}

func (u *uplink) greet(tick int) {
	c, heard := u.carrier, int32(0)
	for host := range u.others {
		switch {
		case host == int(c.host):
			continue
		case (host+int(c.host)+tick)%greetTicks == 0:
			c.queue(u.others[host], c.append(nil))
		}
		if c.links[host].received.Load() > 0 {
			heard++
		}
	}
	u.heard.Store(heard)
}

// step sorts the letters that have come, and sends the bags whose turn it is.
func (u *uplink) step(tick int) {
	for more, batches := true, 0; more && batches < maxTickBatches; batches++ {
		more, _ = u.carrier.receive(u.sort) // a real network may lose packets too
	}
	for host := tick % u.turns; host < len(u.bags); host += u.turns {
		u.send(host)
	}
	u.carrier.flush()
}

// sort hands a letter to a node of this host, or bags one that such a node wrote.
func (u *uplink) sort(l letter) {
	c := u.carrier
	switch at, _, honest := u.routes.find(l.to()); {
	case !honest:
	case at.host == c.host:
		c.forward(offset(u.local, int(at.port)), c.sender, l)
	case c.sender == c.header:
		if headerSize+len(u.bags[at.host])+len(l) > maxDatagram {
			u.send(int(at.host))
		}
		u.bags[at.host] = append(u.bags[at.host], l...)
	}
}

func (u *uplink) send(host int) {
	bag, via := u.bags[host], u.others[host]
	first, rest := cutLetter(bag)
	if first == nil {
		return
	}
	if len(rest) == 0 { // a lone letter needs no sorting at the other end
		at, _, _ := u.routes.find(first.to())
		via = u.routes.socket(at)
	}
	u.carrier.forward(via, u.carrier.header, bag)
	u.bags[host] = bag[:0]
}
