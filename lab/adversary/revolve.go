package adversary

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/scenario"
)

const (
	// A challenge within sameDraw of a fake's seating belongs to that draw.
	sameDraw = 4 * time.Second
	// returnAt is how long after its seating a fake returns. returnEvery gathers
	// the returns, to claim all places freed meanwhile.
	returnAt    = 24 * time.Second
	returnEvery = 3 * time.Second
	maxLeavers  = 64
)

// leaver is a fake that has just been drawn. It ignores the next draw that finds it,
// so that the victim forgets its prefix while it still holds the slot. After the
// tenure it returns as a newcomer, which may take another slot.
type leaver struct {
	fake    prefix.Host
	drawn   time.Duration
	ignored wire.Nonce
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
	if now-l.drawn > sameDraw && l.ignored == (wire.Nonce{}) {
		l.ignored = challenge.Nonce
	}
	return l.ignored == challenge.Nonce
}

// revolve brings back the leavers that are due, given when it last looked.
func (g *Agent) revolve(now, last time.Duration, out Outbox) {
	if now/returnEvery == last/returnEvery {
		return
	}
	kept := g.leavers[:0]
	for _, l := range g.leavers {
		if now-l.drawn >= returnAt {
			g.askCookie(l.fake, g.victim, out)
		} else {
			kept = append(kept, l)
		}
	}
	g.leavers = kept
}
