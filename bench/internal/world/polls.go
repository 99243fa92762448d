//go:build linux

package world

import (
	"encoding/binary"

	"github.com/tessellate/peersample/internal/host/udp"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/sign"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// Polls is the other nodes' end of a daemon's polls, which the world leaves to its user.
type Polls struct {
	// Queue has the packets of polls that the daemon sends to any node, and writes from any.
	Queue   udp.Prompt
	Network *wire.Network
	Daemon  prefix.Host
}

// PollsEnd is of use only if Options.Seated is set.
func (w *world) PollsEnd() Polls { return Polls{w.polls, w.network, w.daemon} }

// Signer has the key of the node at an address.
func Signer(at prefix.Host) sign.Signer {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], at.Lo)
	return sign.Ed25519{}.Signer(seed)
}
