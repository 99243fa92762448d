package adversary

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
	"github.com/tessellate/peersample/lab/scenario"
)

// The times after a fake's challenge at which it acts, and how long it then
// takes the next challenge for the answer to its begging.
const (
	begAt     = 5500 * time.Millisecond
	returnAt  = 24 * time.Second
	begWindow = 750 * time.Millisecond
	// returnEvery gathers the returns, to claim all places freed meanwhile.
	returnEvery = 3 * time.Second
	maxLeavers  = 64
)

// leaver is a fake that has just been drawn. It begs, and ignores the challenge
// that follows, so that the victim forgets its prefix while it still holds the
// slot. After the tenure it returns as a newcomer, which may take another slot.
type leaver struct {
	fake          prefix.Host
	drawn, begged time.Duration
	asked         bool
	ignored       wire.Nonce
}

// ignores notes a challenge, and reports whether to leave it unanswered.
func (g *Agent) ignores(now time.Duration, fake prefix.Host, challenge *wire.Packet) bool {
	if !g.uses(now, scenario.Revolve) || challenge.Flags&wire.Seat == 0 {
		return false
	}
	i := slices.IndexFunc(g.leavers, func(l leaver) bool { return l.fake == fake })
	if i < 0 {
		if len(g.leavers) < maxLeavers {
			g.leavers = append(g.leavers, leaver{fake: fake, drawn: now})
		}
		return false
	}
	l := &g.leavers[i]
	if l.begged > 0 && now-l.begged <= begWindow && l.ignored == (wire.Nonce{}) {
		l.ignored = challenge.Nonce
	}
	return l.ignored == challenge.Nonce
}

// revolve sends what the leavers have due, given when it last did.
func (g *Agent) revolve(now, last time.Duration, out Outbox) {
	returning := now/returnEvery != last/returnEvery
	kept := g.leavers[:0]
	for _, l := range g.leavers {
		switch age := now - l.drawn; {
		case returning && age >= returnAt:
			g.askCookie(l.fake, g.node.Addr, out)
			continue
		case age >= begAt && !l.asked:
			l.asked = true
			out.Send(l.fake, g.node.Addr, g.encode(&wire.Packet{Kind: wire.Ping, Nonce: g.nonce(purposeBeg)}), 0)
		}
		kept = append(kept, l)
	}
	g.leavers = kept
}

// beg uses the cookie that a leaver has asked for.
func (g *Agent) beg(now time.Duration, fake, victim prefix.Host, cookie uint64, out Outbox) {
	if i := slices.IndexFunc(g.leavers, func(l leaver) bool { return l.fake == fake }); i >= 0 {
		g.leavers[i].begged = now
		out.Send(fake, victim, g.encode(&wire.Packet{Kind: wire.Push, Flags: wire.Beg, Cookie: cookie}), 0)
	}
}
