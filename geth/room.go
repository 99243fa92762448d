package geth

import (
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/p2p/enode"
)

// room lets a neighbour be dialled only if the server would take the connection. A call in vain would put the next one off.
type room struct {
	server *p2p.Server

	mu sync.Mutex
	// booked has the neighbours that are being dialled.
	booked map[*enode.Node]bool
}

// book reports whether there is a place, which is then kept until release.
func (r *room) book(n *enode.Node) bool {
	peers := slices.DeleteFunc(r.server.Peers(), (*p2p.Peer).IsBrowser)
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(peers)+len(r.booked) >= r.server.MaxPeers || slices.ContainsFunc(peers, func(p *p2p.Peer) bool { return p.ID() == n.ID() }) {
		return false
	}
	r.booked[n] = true
	return true
}

func (r *room) release(n *enode.Node) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.booked, n)
}
