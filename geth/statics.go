package geth

import (
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/p2p/enode"

	"github.com/tessellate/peersample"
)

// statics are a server's static peers. It knows them by key, and any neighbour can publish any key.
// So one that leaves must not take with it another neighbour, or one of the server's StaticNodes.
type statics struct {
	server *p2p.Server

	mu sync.Mutex
	// nodes may have a key more than once. The server dials the first.
	nodes []*enode.Node
}

func newStatics(server *p2p.Server) *statics {
	return &statics{server: server, nodes: slices.Clone(server.StaticNodes)}
}

func (s *statics) add(p peersample.Peer) {
	if n, err := Enode(p); err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.nodes = append(s.nodes, n)
		s.server.AddPeer(s.first(n.ID()))
	}
}

func (s *statics) remove(p peersample.Peer) {
	n, err := Enode(p)
	if err != nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	dialled, own := s.first(n.ID()), len(s.server.StaticNodes)
	i := own + slices.IndexFunc(s.nodes[own:], func(other *enode.Node) bool { return other.URLv4() == n.URLv4() })
	s.nodes = slices.Delete(s.nodes, i, i+1)
	if next := s.first(n.ID()); next != dialled {
		if s.server.RemovePeer(dialled); next != nil {
			s.server.AddPeer(next)
		}
	}
}

func (s *statics) first(id enode.ID) *enode.Node {
	if i := slices.IndexFunc(s.nodes, func(n *enode.Node) bool { return n.ID() == id }); i >= 0 {
		return s.nodes[i]
	}
	return nil
}
