package testbed

import (
	"fmt"
	"math"
	"net/netip"
	"os"
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/lab/check/measure"
	"github.com/tessellate/peersample/lab/network"
	"github.com/tessellate/peersample/lab/plan"
)

// nodesPerAttacker is how many nodes' ports one attacker process floods. Each
// holds a whole plan, and one has a single thread with which to keep up.
const nodesPerAttacker = 128

// place is where a node's real socket is: a host, and a port counted from that
// host's base.
type place struct{ host, port uint16 }

// placement gives every node of a plan a port. All hosts compute the same one.
type placement struct {
	places []place // by node
	ports  []int   // by host: how many ports its nodes use
}

// placeNodes gives each lineage a port, since only one of its nodes lives at a time.
func placeNodes(p *plan.Plan, hosts []netip.AddrPort) (*placement, error) {
	pl := &placement{places: make([]place, len(p.Nodes)), ports: make([]int, len(hosts))}
	byLineage := map[int]place{}
	for i := range p.Nodes {
		n := &p.Nodes[i]
		at, ok := byLineage[n.Lineage]
		if !ok {
			at = place{uint16(n.Host), uint16(pl.ports[n.Host])}
			byLineage[n.Lineage] = at
			pl.ports[n.Host]++
		}
		pl.places[i] = at
	}
	return pl, pl.checkPorts(hosts)
}

// attackers returns how many attacker processes a host runs. Their ports follow the nodes'.
func (pl *placement) attackers(host int) int {
	return (pl.ports[host] + nodesPerAttacker - 1) / nodesPerAttacker
}

// uplink returns a host's last port, which is the host process's own.
func (pl *placement) uplink(host int) int { return pl.ports[host] + pl.attackers(host) }

func (pl *placement) checkPorts(hosts []netip.AddrPort) error {
	sharing := map[netip.Addr][]int{}
	end := func(i int) int { return int(hosts[i].Port()) + pl.uplink(i) + 1 }
	for i, host := range hosts {
		if end(i) > math.MaxUint16+1 {
			return fmt.Errorf("host %d would need UDP ports %d to %d; use a lower base port or more hosts", i, host.Port(), end(i)-1)
		}
		for _, other := range sharing[host.Addr()] {
			if int(host.Port()) < end(other) && int(hosts[other].Port()) < end(i) {
				return fmt.Errorf("hosts %d and %d share %s and their UDP ports overlap: %d to %d, and %d to %d",
					other, i, host.Addr(), hosts[other].Port(), end(other)-1, host.Port(), end(i)-1)
			}
		}
		sharing[host.Addr()] = append(sharing[host.Addr()], i)
	}
	return nil
}

// routes finds the real socket behind an honest node's emulated address. The
// host writes it once and its nodes map it, so they need no plan of their own.
type routes struct {
	hosts     []prefix.Host
	links     []link // by host, and counted by all the nodes
	places    []place
	directory plan.Directory
}

// link counts the letters to and from another host.
type link struct{ sent, received, late atomic.Uint32 }

// count notes a letter that had not yet come at that time.
func (from *link) count(l letter, awaited time.Duration) {
	if from.received.Add(1); l.due()+measure.Late < awaited {
		from.late.Add(1)
	}
}

// routeSizes are the lengths of the tables of routes.
type routeSizes struct{ Hosts, Nodes, Directory int }

func (s routeSizes) bytes() int {
	return s.Hosts*(sizeOf[prefix.Host]()+sizeOf[link]()) + s.Nodes*sizeOf[place]() + s.Directory
}

// writeRoutes returns the file that openRoutes maps.
func writeRoutes(p *plan.Plan, hosts []netip.AddrPort, places []place) (*os.File, routeSizes, error) {
	directory := p.HonestDirectory()
	sizes := routeSizes{len(hosts), len(places), len(directory)}
	file, err := newMemory("routes", sizes.bytes())
	if err != nil {
		return nil, sizes, err
	}
	memory, err := mapMemory[byte](file, 0, sizes.bytes())
	if err != nil {
		return nil, sizes, err
	}
	defer unmapMemory(memory)
	r := carveRoutes(memory, sizes)
	for i, host := range hosts {
		r.hosts[i] = prefix.From(host)
	}
	copy(r.places, places)
	copy(r.directory, directory)
	return file, sizes, nil
}

func openRoutes(file *os.File, sizes routeSizes) (*routes, error) {
	memory, err := mapMemory[byte](file, 0, sizes.bytes())
	if err != nil {
		return nil, err
	}
	return carveRoutes(memory, sizes), nil
}

func carveRoutes(memory []byte, sizes routeSizes) *routes {
	hosts, memory := carve[prefix.Host](memory, sizes.Hosts)
	links, memory := carve[link](memory, sizes.Hosts)
	places, memory := carve[place](memory, sizes.Nodes)
	return &routes{hosts, links, places, memory}
}

// find returns the zero link, an attacker's, for an address that is no honest node's.
func (r *routes) find(addr prefix.Host) (at place, link network.Link, honest bool) {
	owner, ok := r.directory.Lookup(addr)
	if !ok {
		return at, link, false
	}
	return r.places[owner.Index], owner.Link, true
}

func (r *routes) socket(at place) netip.AddrPort {
	socket := r.hosts[at.host]
	socket.Port += at.port
	return socket.AddrPort()
}
