package view

import (
	"github.com/tessellate/peersample/internal/protocol/exchange"
	"github.com/tessellate/peersample/internal/protocol/keyed"
	"github.com/tessellate/peersample/internal/protocol/reach"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// Survey makes draws that only the meter hears of. A newcomer's first proof can do with pings, which
// cost neither end a signature. But a host may answer those and no challenge, as a clone does. So
// a new view's proof takes challenges, and so does a node that states its reach in rounds, partial or not.
func (v *View) Survey(count int) {
	if count == 0 || v.memory.Len() == 0 {
		return
	}
	ranking, kind := NewRanking(keyed.New(v.x.Random)), wire.Ping
	if v.gate.Phase() >= reach.Filling || v.gate.CutOff() {
		kind = wire.Challenge
	}
	for range count {
		try := v.gate.Meter.Survey(v.x.Now(), v.memory.Population())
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
