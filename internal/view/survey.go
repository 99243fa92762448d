package view

import (
	"github.com/tessellate/peersample/internal/exchange"
	"github.com/tessellate/peersample/internal/keyed"
	"github.com/tessellate/peersample/internal/reach"
	"github.com/tessellate/peersample/internal/wire"
)

// Survey makes draws that only the meter hears of. A first proof can do with pings, which cost
// neither end a signature. The proof of the new view, and all that follows, takes challenges.
func (v *View) Survey(count int) {
	if count == 0 || v.pool.Len() == 0 {
		return
	}
	ranking, kind := NewRanking(keyed.New(v.x.Random)), wire.Ping
	if v.gate.Phase() >= reach.Filling {
		kind = wire.Challenge
	}
	for range count {
		try := v.gate.Meter.Survey(v.x.Now(), v.pool.Population())
		a := v.drawPrefix(&ranking, try)
		for _, host := range a.hosts[:a.count] {
			v.x.Ask(exchange.Request{Kind: kind, To: host, Tries: exchange.Insist, Done: func(r *exchange.Reply) {
				if r != nil && r.Flags&wire.NotServing == 0 && !a.answered {
					a.answered = true
					v.gate.Meter.Answered(a.try, !host.Is4())
				}
			}})
		}
	}
}
