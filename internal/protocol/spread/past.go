package spread

import (
	"math"

	"github.com/tessellate/peersample/internal/protocol/exchange"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// pastTries is how many drawn peers in a row a node asks for an earlier change of keys. There may have been none.
const pastTries = 8

// lastOf returns the rank after which the first file is a change from a rotation.
func lastOf(rotation int) wire.Rank {
	last := wire.Rank{Rotation: rotation, Edition: wire.Edition{Serial: math.MaxUint32}}
	for i := range last.Digest {
		last.Digest[i] = math.MaxUint8
	}
	return last
}

// askPast fetches a change of keys from before the node's local file, from a drawn peer that has the same newest file.
func (s *Spreader) askPast(peer exchange.Contact) {
	lacks := s.Chain.Lacks()
	if lacks != s.lacked {
		s.lacked, s.pastAsked = lacks, 0
	}
	if lacks > 0 && s.pastAsked < pastTries && !s.Ignore && s.fromDrawn.Take(s.x.Now()) {
		s.pastAsked++
		s.newTransfer(peer, false).askFor(wanted{rank: lastOf(lacks - 1), past: true})
	}
}
