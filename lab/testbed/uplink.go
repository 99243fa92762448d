package testbed

import (
	"context"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample/internal/node/host/clock"
)

const (
	// uplinkTick is how often the uplink reads its socket and its mailboxes.
	uplinkTick = 25 * time.Millisecond
	// gatherUnit is the step in which Config.Gather is given.
	gatherUnit = 2 * uplinkTick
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
	taps    []tap
	// others are the uplinks, and bags the letters that wait for them, by host.
	others []netip.AddrPort
	bags   []bag
	grid   grid
	timetable
	// neighbours are the hosts that it greets, each once in so many ticks.
	neighbours []int
	greetEvery int
	// size bounds its datagrams.
	size int
	now  time.Duration

	greeted []bool
	heard   atomic.Int32
	// datagrams counts those sent.
	datagrams atomic.Uint64
}

// bag is the letters that wait for one host.
type bag struct {
	letters []byte
	// leaves is the tick in which they must be sent, and sent that in which the last were.
	leaves, sent int
}

func (h *host) openUplink() (*uplink, error) {
	c, err := listen(h.socket(h.placement.uplink(h.Index)), h.header(), maxParcel)
	if err != nil {
		return nil, err
	}
	u := &uplink{
		carrier: c, routes: h.routes, taps: h.taps, timetable: newTimetable(len(h.Hosts), int(h.Gather/uplinkTick), h.Relay),
		bags: make([]bag, len(h.Hosts)), greeted: make([]bool, len(h.Hosts)),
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
func (h *host) runUplink(ctx context.Context) error {
	if len(h.Hosts) == 1 {
		return nil
	}
	sleeper, err := clock.NewSleeper()
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, sleeper.Stop)
	// Hosts take turns, or the network would get all their bursts at once.
	phase := uplinkTick * time.Duration(h.Index) / time.Duration(len(h.Hosts))
	h.uplink.tick = h.Index
	for now, tick := h.clock(), 0; ; tick++ {
		due := (now - phase).Round(uplinkTick) + uplinkTick + phase
		if !sleeper.Sleep(max(1, due-h.clock())) {
			return nil
		}
		now = h.clock()
		if 0 <= due && due < h.plan.Duration {
			h.vitals.woke(now - due)
		}
		h.turnUplink(tick, now)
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
			u.enclose(greeting, host, u.ownLeaves(host))
		}
	}
}

// step sorts the letters that have come, and sends those whose time it is.
func (u *uplink) step(now time.Duration) {
	u.now, u.carrier.burst = now, uint8(u.burst()-u.tick)
	for more, batches := true, 0; more && batches < maxTickBatches; batches++ {
		more, _ = u.carrier.receive(u.sort) // a real network may lose packets too
	}
	for i := range u.taps {
		u.taps[i].toUplink.drain(u.post)
	}
	for host := range u.bags {
		if u.grid.silent[host]++; len(u.bags[host].letters) > 0 && u.bags[host].leaves <= u.tick {
			u.send(host)
		}
	}
	u.carrier.flush()
	u.tick++
}

// sort takes a letter from another host.
func (u *uplink) sort(l letter) {
	if !u.carrier.fromAfar(len(u.others)) {
		return
	}
	sender := int(u.carrier.sender.host)
	u.grid.silent[sender] = 0
	u.hear(sender, int(u.carrier.sender.burst))
	at, _, honest := u.routes.find(l.to())
	if !honest {
		if !u.greeted[sender] {
			u.greeted[sender] = true
			u.heard.Add(1)
		}
		return
	}
	u.routes.links[sender].count(l, u.now)
	if at.host != u.carrier.host {
		u.enclose(l, u.hop(at), u.relayed())
	} else if tap := &u.taps[at.port]; tap.getTenant() != (tenant{}) {
		tap.fromUplink.put(l)
	}
}

// post takes a letter from one of this host's nodes.
func (u *uplink) post(l letter) {
	at, _, _ := u.routes.find(l.to()) // the node has found it too
	host := u.hop(at)
	u.enclose(l, host, u.ownLeaves(host))
}

// hop returns the next host on a letter's way, and counts the letter as sent to it.
func (u *uplink) hop(to place) int {
	host := u.grid.next(int(u.carrier.host), int(to.host))
	u.routes.links[host].sent.Add(1)
	return host
}

func (u *uplink) ownLeaves(host int) int {
	return u.own(host, u.grid.inRow(int(u.carrier.host), host), u.bags[host].sent)
}

func (u *uplink) enclose(l letter, host, leaves int) {
	b := &u.bags[host]
	if headerSize+len(b.letters)+len(l) > u.size {
		u.send(host)
	}
	if len(b.letters) == 0 || leaves < b.leaves {
		b.leaves = leaves
	}
	b.letters = append(b.letters, l...)
}

func (u *uplink) send(host int) {
	b := &u.bags[host]
	u.carrier.forward(u.others[host], b.letters)
	b.letters, b.sent = b.letters[:0], u.tick
	u.datagrams.Add(1)
}
