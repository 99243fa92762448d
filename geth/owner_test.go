package geth_test

import (
	"context"
	"errors"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/p2p"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/geth"
)

// daemon says that it has the ID of the node at an address. Without one it is away.
type daemon struct {
	peersample.NeighbourSource
	at atomic.Pointer[netip.Addr]
}

func (d *daemon) Status(context.Context) (*pb.StatusResponse, error) {
	if at := d.at.Load(); at != nil {
		return &pb.StatusResponse{Id: nodeAt(*at).String()}, nil
	}
	return nil, errors.New("away")
}

type embedded struct {
	peersample.NeighbourSource
	id peersample.ID
}

func (e embedded) ID() peersample.ID { return e.id }

func (w *world) startNamed(at netip.Addr, source peersample.NeighbourSource) host {
	return w.start(at, 25, func(s *p2p.Server) { s.Protocols = append(s.Protocols, geth.Protocol(source)) })
}

func TestNoRelayKeepsTwoServersFromTheirOwnConnection(t *testing.T) {
	for _, stalls := range []bool{false, true} {
		for _, liarIsOwnNeighbour := range []bool{false, true} {
			inWorld(t, func(w *world) {
				here, there, d := address(10, 0, 0, 1), address(20, 1, 0, 1), new(daemon)
				d.at.Store(&there)
				server, honest := w.startNamed(here, embedded{id: nodeAt(here)}), w.startNamed(there, d)
				source, named := w.follow(server), server
				liars := w.follow(honest)
				if liarIsOwnNeighbour {
					liars, named = source, honest
				}
				relay := host{named.Server, netip.AddrPortFrom(address(hostileNet, 0, 0, 1), 30303)}
				w.listen(relay.at, listener{server: named.Server, stalls: stalls})
				tell(liars, relay.peer())
				time.Sleep(time.Second)
				if liarIsOwnNeighbour {
					tell(source, relay.peer(), honest.peer())
				} else {
					tell(source, honest.peer())
				}
				time.Sleep(7 * time.Second)
				direct := server.connection(honest)
				if time.Sleep(5 * time.Minute); direct == nil || direct.Inbound() || direct.RemoteAddr().String() != honest.at.String() || server.connection(honest) != direct {
					w.t.Errorf("stalls %t, its own neighbour %t: it had %v, and has %v", stalls, liarIsOwnNeighbour, direct, server.Peers())
				}
			})
		}
	}
}

func TestTheProtocolCostsNoHonestConnection(t *testing.T) {
	inWorld(t, func(w *world) {
		here, old := address(10, 0, 0, 1), address(99, 0, 0, 1)
		away, wiped := new(daemon), new(daemon)
		wiped.at.Store(&old)
		server := w.startNamed(here, embedded{id: nodeAt(here)})
		earlier := w.start(address(20, 1, 0, 1), 25)
		neighbours := []host{earlier, w.startNamed(address(20, 2, 0, 1), away), w.startNamed(address(20, 3, 0, 1), wiped)}
		static, caller := w.startNamed(address(30, 1, 0, 1), embedded{id: peersample.ID{1}}), w.start(address(30, 2, 0, 1), 25)
		static.AddPeer(server.node())
		static.AddPeer(neighbours[2].node())
		tell(w.follow(caller), server.peer())
		time.Sleep(10 * time.Second)
		wiped.at.Store(new(neighbours[2].at.Addr()))
		tell(w.follow(server), earlier.peer(), neighbours[1].peer(), neighbours[2].peer())
		for _, wait := range []time.Duration{time.Second, 10 * time.Second, 10 * time.Minute} {
			if time.Sleep(wait); server.connectedOf(append(neighbours, static, caller)) != 5 {
				w.t.Errorf("it has %v", server.Peers())
			}
		}
	})
}
