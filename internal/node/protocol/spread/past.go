package spread

import (
	"math"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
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
		s.fetchPast(peer)
	}
}

func (s *Spreader) fetchPast(peer exchange.Contact) {
	s.newTransfer(peer).askFor(wanted{rank: lastOf(s.Chain.Lacks() - 1), take: Chain.TakePast})
}

// copyGap slows a search that may never end, since no peer need have a whole copy.
const copyGap = 2 * time.Second

// askCopy fetches such a peer's copy of the newest file, if the node's own is short of signatures.
func (s *Spreader) askCopy(peer exchange.Contact) {
	if now := s.x.Now(); s.Chain.Short() && now >= s.copyDue {
		s.copyDue = now + copyGap
		before := wire.Rank{Rotation: s.rank.Rotation, Edition: wire.Edition{Serial: s.rank.Serial}}
		s.newTransfer(peer).askFor(wanted{rank: before, take: Chain.TakeCopy})
	}
}
