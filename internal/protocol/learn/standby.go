package learn

import (
	"github.com/tessellate/peersample/internal/protocol/exchange"
	"github.com/tessellate/peersample/internal/protocol/memory"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// A draw that finds a host on standby is usually made again in another prefix. So if such hosts held a
// prefix's few places in the memory, its voters would go unsampled. Two rules leave the places to voters.
// A caller on standby takes only a free place. And a host that a draw finds on standby yields
// its place to the next caller of its prefix that is not. Neither changes how often a prefix is drawn.

// maxYielding bounds the hosts that wait to yield. A fifth of the draws find so many in two minutes.
const maxYielding = 512

// NoteDraw notes the answer of a draw's winner.
func (l *Learner) NoteDraw(r *exchange.Reply) {
	var places [memory.Places]prefix.Host
	key := l.x.Rules.Of(r.Host)
	if r.Flags&wire.Standby == 0 || len(l.memory.AppendHosts(places[:0], key)) < memory.Places {
		return
	}
	if len(l.yielding) >= maxYielding {
		// Later draws find them again.
		clear(l.yielding)
	}
	l.yielding[key] = r.Host
}

// yieldTo gives a caller that has no place that of the host which waits to yield in its prefix, if one does.
func (l *Learner) yieldTo(key prefix.Key, caller prefix.Host) {
	if host, waits := l.yielding[key]; waits && l.memory.Classify(key, caller) != memory.Known {
		delete(l.yielding, key)
		l.memory.Forget(key, host, false)
		l.memory.Vouch(key, caller)
	}
}

// staysOut reports whether a caller says that it is on standby, and finds no free place.
func (l *Learner) staysOut(key prefix.Key, caller prefix.Host, flags wire.Flags) bool {
	return flags&wire.Standby != 0 && l.memory.Classify(key, caller) >= memory.Crowded
}
