package poll

import (
	"encoding/binary"

	"github.com/tessellate/peersample/internal/protocol/keyed"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// repeatCells remember nine in ten of the queries that the busiest honest node gets in a second.
const repeatCells = 4096

// repeats knows the latest queries again. A flood can make it forget one, which is then
// served twice. Nobody can make it take a new query for a repeat.
type repeats struct {
	hash  keyed.Hash
	cells [repeatCells]sighting
}

type sighting struct {
	tag    uint32
	served bool
}

// note returns the sighting of a query, and whether it is older than this call.
func (r *repeats) note(from prefix.Host, nonce wire.Nonce) (s *sighting, repeated bool) {
	sum := r.hash.Sum(binary.LittleEndian.Uint64(nonce[:]), binary.LittleEndian.Uint64(nonce[8:]), from.Hi^from.Lo)
	s, tag := &r.cells[sum%repeatCells], uint32(sum>>32)
	if s.tag == tag {
		return s, true
	}
	*s = sighting{tag: tag}
	return s, false
}
