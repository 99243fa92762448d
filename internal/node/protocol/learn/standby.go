package learn

import (
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// staysOut reports whether a caller says that it is on standby, and finds no free place. A draw that finds a host
// on standby is usually made again in another prefix, so such hosts leave their prefix's places and contests to its voters.
func (l *Learner) staysOut(key prefix.Key, caller prefix.Host, flags wire.Flags) bool {
	return flags&wire.Standby != 0 && l.memory.Classify(key, caller) >= memory.Crowded
}
