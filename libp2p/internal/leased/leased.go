// Package leased tells gossip that a host has had a poller, which alone then offers and withdraws its node.
package leased

import (
	"crypto/rand"

	"github.com/libp2p/go-libp2p/core/host"
)

const key = "peersample/leased"

// run tells this process's mark from one that a peerstore has kept on its disk.
var run = rand.Text()

// Mark notes that for as long as the host lasts.
func Mark(h host.Host) error { return h.Peerstore().Put(h.ID(), key, run) }

// Is reports whether the host has been marked.
func Is(h host.Host) bool {
	mark, err := h.Peerstore().Get(h.ID(), key)
	return err == nil && mark == run
}
