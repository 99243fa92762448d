package learn

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/limit"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// A prefix's first push in up to pushPeriod is always heard. With pushBytes, 1,200 prefixes
	// that flood at once have one other prefix in 27 taken for theirs. One that the node's sector lacks is heard all the same.
	pushPeriod = 8 * time.Second
	pushBytes  = 4 << 10
	// All other pushes share repeatRate a second. Honest nodes send far fewer.
	repeatRate, repeatBurst = 10, 100
)

// pushers rations the announcements that are pushed to a node without a proof.
//
// Attackers want a start to be dear, and have any number of addresses but few prefixes. Such a node holds no
// contests, and needs a push only as a way into a prefix that it lacks. So one from each prefix is enough.
// A node with a proof hears all, or fakes could shut an honest neighbour out of its contests.
type pushers struct {
	heard   limit.Recent
	repeats limit.Bucket
}

func newPushers(now time.Duration, hash keyed.Hash) pushers {
	return pushers{limit.NewRecent(now, pushBytes, pushPeriod, hash), limit.NewBucket(now, repeatRate, repeatBurst)}
}

// Pushed is Announced for a Push. Its cookie must have been checked, or a forger could use up another prefix's turn.
func (l *Learner) Pushed(caller prefix.Host, flags wire.Flags) {
	p, now := &l.relay.pushers, l.x.Now()
	if l.need.Met || p.heard.Add(now, uint64(l.x.Rules.Of(caller)), 0) || l.wouldKeep(caller) || p.repeats.Take(now) {
		l.Announced(exchange.Contact{Host: caller}, flags)
	}
}
