package geth_test

import (
	"flag"
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/p2p/enode"
	"github.com/ethereum/go-ethereum/p2p/netutil"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/knownbug"
)

var seeds = flag.Int("seeds", 8, "networks in which neighbours play tricks")

const hostileNet = 66

// slot is a neighbour, and what it publishes at present.
type slot struct {
	host
	published peersample.Peer
}

func (s slot) hostile() bool { return s.at.Addr().As4()[0] == hostileNet }

// tricks is a server whose slots change hands at random, among honest servers that fail and attackers who never do.
type tricks struct {
	*world
	*rand.Rand
	server host
	// own are the operator's peers: static, trusted and added ones.
	own   []host
	slots []slot
	drawn int
}

// draw returns a new neighbour, which is hostile one time in five.
func (k *tricks) draw() slot {
	k.drawn++
	first := 20
	if k.IntN(5) == 0 {
		first = hostileNet
	}
	h := k.start(address(first, k.drawn%256, k.drawn/256, 1), 10)
	return slot{h, h.peer()}
}

// play has an attacker publish somebody's key, or a new one whose hello is timed. Its earlier servers keep running.
func (k *tricks) play(s slot) slot {
	switch k.IntN(4) {
	case 0:
		s.published = s.naming(k.own[k.IntN(len(k.own))].PrivateKey)
	case 1:
		if other := k.slots[k.IntN(len(k.slots))]; !other.hostile() {
			s.published = s.naming(other.PrivateKey)
		}
	default:
		s.host = k.start(s.at.Addr(), 10)
		k.listen(s.at, listener{server: s.Server, late: time.Duration(k.IntN(29)) * time.Second})
		s.published = s.peer()
	}
	return s
}

func (k *tricks) published() (peers []peersample.Peer) {
	for _, s := range k.slots {
		peers = append(peers, s.published)
	}
	return peers
}

// hostile counts the attackers' slots, and their outbound connections.
func (k *tricks) hostile() (slots, connections int) {
	for _, s := range k.slots {
		if s.hostile() {
			slots++
		}
	}
	for _, p := range k.server.Peers() {
		if !p.Inbound() && p.RemoteAddr().(*net.TCPAddr).IP.To4()[0] == hostileNet {
			connections++
		}
	}
	return slots, connections
}

// It holds in the mean, and at every look outside a handover. The slots' own share is for the node's tests.
func TestAttackersHaveNoMoreOutboundPlacesThanSlotsWhateverTheyPublish(t *testing.T) {
	var places, hostileSlots, hostilePlaces int
	for seed := range *seeds {
		inWorld(t, func(w *world) {
			k := &tricks{world: w, Rand: rand.New(rand.NewPCG(uint64(seed), 89))}
			static, trusted, added := w.start(address(30, 1, 0, 1), 10), w.start(address(30, 2, 0, 1), 10), w.start(address(30, 3, 0, 1), 10)
			k.own = []host{static, trusted, added}
			k.server = w.start(address(10, 0, 0, 1), []int{6, 25, 12, 50}[seed%4], func(s *p2p.Server) {
				s.StaticNodes, s.TrustedNodes = []*enode.Node{static.node()}, []*enode.Node{trusted.node()}
			})
			k.server.AddPeer(added.node())
			trusted.AddPeer(k.server.node())
			w.gate(k.server)
			source := w.follow(k.server)
			w.callers(k.server, k.server.MaxInboundConns(), func(i int) netip.Addr { return address(hostileNet, 0, 200, i+1) })
			first := map[host]*p2p.Peer{}
			for _, h := range k.own {
				first[h] = k.server.connection(h)
			}
			for range k.server.MaxDialedConns() - 1 {
				k.slots = append(k.slots, k.draw())
			}

			for step := range 24 {
				outage := step >= 10 && step < 16
				for i, s := range k.slots {
					switch {
					case k.IntN(20) == 0:
						k.slots[i] = k.draw()
					case s.hostile():
						k.slots[i] = k.play(s)
					case step == 16 || !outage && k.IntN(10) == 0:
						w.stop(s.host)
						k.slots[i].host = w.start(s.at.Addr(), 10, func(again *p2p.Server) { again.PrivateKey = s.PrivateKey })
					}
					if outage && !k.slots[i].hostile() {
						w.stop(k.slots[i].host)
					}
				}
				tell(source, k.published()...)
				var slots, connections int
				for range 5 {
					time.Sleep(3 * time.Second)
					slots, connections = k.hostile()
					places, hostileSlots, hostilePlaces = places+len(k.slots), hostileSlots+slots, hostilePlaces+connections
				}
				if connections > slots {
					w.t.Fatalf("seed %d, step %d: attackers have %d slots and %d connections", seed, step, slots, connections)
				}
			}

			time.Sleep(time.Minute)
			for _, s := range k.slots {
				if !s.hostile() && k.server.connection(s.host) == nil {
					w.t.Errorf("seed %d: the honest neighbour at %v has no connection", seed, s.at)
				}
			}
			for h, connection := range first {
				if connection == nil || k.server.connection(h) != connection {
					w.t.Errorf("seed %d: the operator's peer at %v did not keep its connection", seed, h.at)
				}
			}
		})
	}
	t.Logf("of %d places, attackers had the slots of %d and connections in %d", places, hostileSlots, hostilePlaces)
	if hostilePlaces == 0 || hostilePlaces > hostileSlots {
		t.Error("attackers never connected, or had more than their share")
	}
}

// Attackers connect at once and never fail, and honest servers are all down. Slots change hands every 5 minutes in the mean.
func TestHandoversGainAttackersUnderTwoPointsOfThePlaces(t *testing.T) {
	for _, maxPeers := range []int{3, 12} {
		inWorld(t, func(w *world) {
			k := &tricks{world: w, Rand: rand.New(rand.NewPCG(uint64(maxPeers), 89)), server: w.start(address(10, 0, 0, 1), maxPeers)}
			source := w.follow(k.server)
			k.slots = make([]slot, k.server.MaxDialedConns())
			var places, hostileSlots, hostilePlaces int
			for step := range 3000 {
				for i := range k.slots {
					if step == 0 || k.IntN(100) == 0 {
						if k.slots[i] = k.draw(); !k.slots[i].hostile() {
							w.stop(k.slots[i].host)
						}
					}
				}
				tell(source, k.published()...)
				time.Sleep(3 * time.Second)
				slots, connections := k.hostile()
				places, hostileSlots, hostilePlaces = places+len(k.slots), hostileSlots+slots, hostilePlaces+connections
			}
			w.t.Logf("of %d places, attackers had the slots of %d and connections in %d", places, hostileSlots, hostilePlaces)
			if hostileSlots == 0 || hostilePlaces < hostileSlots || hostilePlaces > hostileSlots+places/50 {
				w.t.Error("they have lost connections, or gained too many")
			}
		})
	}
}

func TestAServerKeepsAPeerWhileItsNextNeighbourConnects(t *testing.T) {
	inWorld(t, func(w *world) {
		server, first, next := w.start(address(10, 0, 0, 1), 3), w.start(address(20, 1, 0, 1), 10), w.start(address(20, 2, 0, 1), 10)
		w.listen(next.at, listener{server: next.Server, late: 3 * time.Second})
		source := w.follow(server)
		tell(source, first.peer())
		time.Sleep(time.Minute)
		tell(source, next.peer())
		for range 30 {
			if time.Sleep(time.Second / 2); server.PeerCount() == 0 {
				w.t.Fatal("it has no peer")
			}
		}
		if server.connection(first) != nil || server.connection(next) == nil {
			w.t.Errorf("it has %v", server.Peers())
		}
	})
}

func TestAPeerThatTheOperatorHasAddedOutlastsItsTimeAsANeighbour(t *testing.T) {
	inWorld(t, func(w *world) {
		server, added, next := w.start(address(10, 0, 0, 1), 3), w.start(address(20, 1, 0, 1), 10), w.start(address(20, 2, 0, 1), 10)
		source := w.follow(server)
		tell(source, added.peer())
		time.Sleep(time.Second)
		server.AddPeer(added.node())
		tell(source, next.peer())
		if time.Sleep(time.Minute); server.connectedOf([]host{added, next}) != 2 {
			w.t.Errorf("it has %v", server.Peers())
		}
	})
}

func TestANeighbourIsDialledOnlyWhereTheOperatorAllows(t *testing.T) {
	inWorld(t, func(w *world) {
		trusted, outsider, fine := w.start(address(20, 1, 0, 1), 10), w.start(address(30, 1, 0, 1), 10), w.start(address(20, 2, 0, 1), 10)
		server := w.start(address(10, 0, 0, 1), 25, func(s *p2p.Server) {
			s.TrustedNodes, s.NetRestrict = []*enode.Node{trusted.node(), fine.node()}, &netutil.Netlist{}
			s.NetRestrict.Add("20.0.0.0/8")
		})
		relay := host{trusted.Server, netip.AddrPortFrom(address(20, hostileNet, 0, 1), 30303)}
		w.listen(relay.at, listener{server: trusted.Server})
		tell(w.follow(server), relay.peer(), outsider.peer(), fine.peer())
		if time.Sleep(time.Minute); server.PeerCount() != 1 || server.connection(fine) == nil {
			w.t.Errorf("it has %v", server.Peers())
		}
	})
}

func TestANeighbourThatIsTrustedWithoutAnAddressIsDialled(t *testing.T) {
	inWorld(t, func(w *world) {
		trusted := w.start(address(20, 1, 0, 1), 10)
		server := w.start(address(10, 0, 0, 1), 25, func(s *p2p.Server) {
			s.TrustedNodes = []*enode.Node{enode.NewV4(&trusted.PrivateKey.PublicKey, nil, 0, 0)}
		})
		tell(w.follow(server), trusted.peer())
		if time.Sleep(time.Second); server.connection(trusted) == nil {
			w.t.Error("it is not")
		}
	})
}

func TestALiarThatRelaysDoesNotKeepAServerWithoutTheProtocolFromItsNeighbour(t *testing.T) {
	inWorld(t, func(w *world) {
		server, honest := w.start(address(10, 0, 0, 1), 25), w.start(address(20, 1, 0, 1), 10)
		relay := host{honest.Server, netip.AddrPortFrom(address(hostileNet, 0, 0, 1), 30303)}
		w.listen(relay.at, listener{server: honest.Server})
		source := w.follow(server)
		tell(source, relay.peer())
		time.Sleep(time.Second)
		tell(source, relay.peer(), honest.peer())
		time.Sleep(time.Minute)
		path := server.connection(honest).RemoteAddr().String()
		knownbug.Shows(w.t, "geth-relay-takes-key", path != honest.at.String(), "its connection leads to %s", path)
	})
}

func TestANeighbourThatHasCalledIsDialledOnceThatConnectionEnds(t *testing.T) {
	inWorld(t, func(w *world) {
		server, other := w.start(address(10, 0, 0, 1), 25), w.start(address(20, 1, 0, 1), 10)
		other.AddPeer(server.node())
		time.Sleep(time.Second)
		tell(w.follow(server), other.peer())
		time.Sleep(time.Second)
		other.RemovePeer(server.node())
		time.Sleep(2 * time.Second)
		if p := server.connection(other); p == nil || p.Inbound() {
			w.t.Errorf("it has %v", server.Peers())
		}
	})
}
