package exchange

import (
	"time"

	"github.com/tessellate/peersample/internal/protocol/limit"
)

// In a small network a node often draws a host that it has only just challenged. One
// handshake then serves both draws. That favours nobody, since the host was chosen first.

const (
	// ShareTime is how long after it was first sent a challenge may serve another asker.
	// A peer that old can still be held for a whole tenure.
	ShareTime = 3 * time.Second
	// sharedAnswers is about as many as a node gets in that time.
	sharedAnswers = 64
)

// shared holds the latest answers to challenges that may be shared. It has no room until there is one.
type shared struct{ limit.Ring[Reply] }

func (s *shared) keep(reply *Reply) {
	if s.Len() == 0 {
		s.Ring = limit.NewRing[Reply](sharedAnswers)
	}
	s.Add(*reply)
}

// share gives a challenge the outcome of a recent one to the same host, and reports whether there is any.
func (x *Exchange) share(ask *Request) bool {
	for n := range x.shared.Len() {
		if reply := x.shared.Latest(n); reply.Host == ask.To && x.now-reply.Peer.Challenged <= ShareTime {
			ask.Done(new(*reply))
			return true
		}
	}
	for i := range x.requests.open {
		r := &x.requests.open[i]
		// One that is moot may have skipped a try, which would count against a host that loses packets.
		if r.Shares && r.To == ask.To && x.now-r.sent <= ShareTime && (r.Moot == nil || !r.Moot()) {
			first, second := r.Done, ask.Done
			r.Moot, r.Done = nil, func(reply *Reply) { first(reply); second(reply) }
			return true
		}
	}
	return false
}
