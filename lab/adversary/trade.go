package adversary

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/scenario"
)

// trader cheats a node that draws each prefix once before any twice. A prefix that has just
// been drawn has a long wait ahead, so attackers give it up for a fresh one, whose turn may be
// still to come. They hold no more at any moment. Each victim gets the trades that suit its own draws.
type trader struct {
	// spareFor has the spare that now stands in for a hostile prefix, and prefixFor what each spare was taken for.
	spareFor  map[int]int
	prefixFor []int
}

// prefixOf returns the hostile prefix that a fake is in or stands in for, and whether the attackers hold the fake now.
func (g *Agent) prefixOf(fake prefix.Host) (index int, held bool) {
	p, t := g.army.plan, &g.trader
	owner, _ := p.Lookup(fake)
	switch spare := owner.Index - len(p.Fakes); {
	case spare < 0:
		index = int(p.Fakes[owner.Index].Prefix)
		_, traded := t.spareFor[index]
		return index, !traded
	case spare < len(t.prefixFor):
		return t.prefixFor[spare], t.spareFor[t.prefixFor[spare]] == spare
	}
	return 0, false
}

// trade replaces the prefix of a fake that has just answered for a seat, if the attackers can afford it.
func (g *Agent) trade(now time.Duration, fake, victim prefix.Host, challenge *wire.Packet, out Outbox) {
	if challenge.Flags&wire.Seat == 0 || !g.singledOut || !g.uses(now, scenario.Trade) {
		return
	}
	p, t, attack := g.army.plan, &g.trader, g.army.attack
	since := max(g.born, attack.Start.Duration)
	afforded := int(attack.TradeShare * float64(len(p.HostilePrefixes)) * (now - since).Minutes())
	spare := len(t.prefixFor)
	if spare >= min(afforded, len(p.Spares)) {
		return
	}
	if t.spareFor == nil {
		t.spareFor = map[int]int{}
	}
	index, _ := g.prefixOf(fake)
	t.spareFor[index], t.prefixFor = spare, append(t.prefixFor, index)
	g.askCookie(p.Spares[spare].Addr, victim, out)
}
