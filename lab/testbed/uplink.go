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
	// greetTicks is the time in which a waiting host writes to all its neighbours.
	greetTicks = int(5 * time.Second / uplinkTick)
	// relayGreetTicks is that time for a host that relays, which greets throughout the run.
	relayGreetTicks = int(500 * time.Millisecond / uplinkTick)
	// maxTickBatches keeps the uplink from holding up the clients.
	maxTickBatches = 128
)

// uplink is the host process's own socket.
//
// Until the run starts it greets every host that it will write to. That shows a dead link while
// there is time to mend it, and opens the paths that a network sets up on first
// use (neighbour tables, tunnels), which else would delay the first nodes.
//
// With Config.Gather, the nodes' letters to other hosts pass through it. It sends
// them in bursts, and those for one host together, because a virtual machine pays
// far more for each datagram and each wake-up than for bytes. A letter carries
// its time of arrival, so the wait counts towards its emulated delay.
// Among very many hosts few letters meet, unless they are relayed (grid.go).
type uplink struct {
	carrier *carrier
	routes  *routes
	// local is the real socket at this host's port 0, and others are the uplinks, by host.
	local  netip.AddrPort
	others []netip.AddrPort
	grid   grid
	// neighbours are the hosts that it greets, each once in so many ticks.
	neighbours []int
	greetEvery int
	// size bounds its datagrams.
	size int
	// outbound has the letters that wait for each host, and inbound those for
	// each port, which wait only within a tick.
	outbound, inbound [][]byte
	// waited counts the ticks that each host's oldest letter has seen. Counting from
	// it, and not by a fixed round, fills more datagrams for the same longest wait.
	waited []int
	turns  int
	now    time.Duration

	greeted []bool
	heard   atomic.Int32
}

func (h *host) openUplink() (*uplink, error) {
	c, err := listen(h.socket(h.placement.uplink(h.Index)), h.header(), maxParcel)
	if err != nil {
		return nil, err
	}
	u := &uplink{
		carrier: c, routes: h.routes, local: h.local, turns: max(1, int(h.Gather/uplinkTick)),
		outbound: make([][]byte, len(h.Hosts)), inbound: make([][]byte, h.placement.ports[h.Index]),
		waited: make([]int, len(h.Hosts)), greeted: make([]bool, len(h.Hosts)),
	}
	u.grid, u.size, u.greetEvery = newGrid(len(h.Hosts), h.Relay), maxDatagram, greetTicks
	if u.neighbours = u.grid.neighbours(h.Index); h.Relay {
		u.size, u.greetEvery = maxParcel, relayGreetTicks
	}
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
		h.turnUplink(tick, h.clock())
	}
}

// turnUplink does the work of one tick. A host that relays greets for as long as it lives,
// since the others take its silence for a failure.
func (h *host) turnUplink(tick int, now time.Duration) {
	if now < 0 || h.Relay {
		h.uplink.greet(tick)
	}
	h.uplink.step(now)
}

// greeting is an empty letter to nobody.
var greeting = appendLetter(nil, &envelope{}, nil, 0)

// greet writes to a share of the neighbours, in datagrams that other letters may fill.
func (u *uplink) greet(tick int) {
	for _, host := range u.neighbours {
		if (host+int(u.carrier.host)+tick)%u.greetEvery == 0 {
			u.enclose(greeting, host)
		}
	}
}

// step sorts the letters that have come, and sends those that have waited long enough.
func (u *uplink) step(now time.Duration) {
	u.now = now
	for more, batches := true, 0; more && batches < maxTickBatches; batches++ {
		more, _ = u.carrier.receive(u.sort) // a real network may lose packets too
	}
	for port := range u.inbound {
		u.deliver(port)
	}
	for host, bag := range u.outbound {
		if u.grid.silent[host]++; len(bag) == 0 {
			continue
		}
		if u.waited[host]++; u.waited[host] >= u.grid.share(u.turns, int(u.carrier.host), host) {
			u.send(host)
		}
	}
	u.carrier.flush()
}

func (u *uplink) sort(l letter) {
	c := u.carrier
	if c.fromAfar(len(u.others)) {
		u.grid.silent[c.sender.host] = 0
	}
	switch at, _, honest := u.routes.find(l.to()); {
	case honest && c.sender == c.header:
		u.post(l, at)
	case !c.fromAfar(len(u.others)):
	case honest && at.host == c.host:
		u.routes.links[c.sender.host].count(l, u.now)
		if headerSize+len(u.inbound[at.port])+len(l) > min(u.size, maxFloodParcel) {
			u.deliver(int(at.port))
		}
		u.inbound[at.port] = append(u.inbound[at.port], l...)
	case honest:
		u.routes.links[c.sender.host].count(l, u.now)
		u.post(l, at)
	case !u.greeted[c.sender.host]:
		u.greeted[c.sender.host] = true
		u.heard.Add(1)
	}
}

// post adds a letter to those for the next host on its way.
func (u *uplink) post(l letter, to place) {
	host := u.grid.next(int(u.carrier.host), int(to.host))
	u.routes.links[host].sent.Add(1)
	u.enclose(l, host)
}

func (u *uplink) enclose(l letter, host int) {
	if headerSize+len(u.outbound[host])+len(l) > u.size {
		u.send(host)
	}
	u.outbound[host] = append(u.outbound[host], l...)
}

func (u *uplink) deliver(port int) {
	if bag := u.inbound[port]; len(bag) > 0 {
		u.carrier.forward(offset(u.local, port), header{u.carrier.mark, noHost}, bag)
		u.inbound[port] = bag[:0]
	}
}

func (u *uplink) send(host int) {
	bag, via := u.outbound[host], u.others[host]
	first, rest := cutLetter(bag)
	if first == nil {
		return
	}
	if at, _, honest := u.routes.find(first.to()); honest && len(rest) == 0 && int(at.host) == host {
		via = u.routes.socket(at) // a lone letter needs no sorting at the other end
	}
	u.carrier.forward(via, u.carrier.header, bag)
	u.outbound[host], u.waited[host] = bag[:0], 0
}
