package poll

import (
	"encoding/binary"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// repeatCells remember 93% of the busiest honest node's queries until their first repeat, at 20 rounds a second.
const repeatCells = 8192

// repeats knows the latest queries again. A flood can make it forget one, which is then
// served twice. Nobody can make it take a new query for a repeat.
type repeats struct {
	hash  keyed.Hash
	cells *[repeatCells]sighting
}

type sighting struct {
	tag uint32
	// served says that the query was let in, at servedAt, and dropped that the application had no time for it.
	// Echoed says that it came again after that.
	served, dropped, echoed bool
	servedAt                time.Duration
}

// note returns the sighting of a query, and whether it is older than this call. One from
// another port is new, since the reply to the last went astray.
func (r *repeats) note(from prefix.Host, nonce wire.Nonce) (s *sighting, repeated bool) {
	sum := r.hash.Sum(binary.LittleEndian.Uint64(nonce[:]), binary.LittleEndian.Uint64(nonce[8:]), from.Hi^from.Lo^uint64(from.Port)<<48)
	s, tag := &r.cells[sum%repeatCells], uint32(sum>>32)
	if s.tag == tag {
		return s, true
	}
	*s = sighting{tag: tag}
	return s, false
}
