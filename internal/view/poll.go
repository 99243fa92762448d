package view

import (
	"github.com/tessellate/peersample/internal/exchange"
	"github.com/tessellate/peersample/internal/keyed"
	"github.com/tessellate/peersample/internal/wire"
)

// Poll makes draws that only the meter hears of. A ping with a secret nonce shows
// that a prefix is live as well as a challenge does, and costs neither end a signature.
func (v *View) Poll(count int) {
	if count == 0 || v.pool.Len() == 0 {
		return
	}
	ranking := NewRanking(keyed.New(v.x.Random))
	for range count {
		a, live := v.drawPrefix(&ranking), false
		for _, host := range a.hosts[:a.count] {
			// Attackers lose no packets, but here a miss errs toward refusing.
			v.x.Ask(exchange.Request{Kind: wire.Ping, To: host, Insist: a.count == 1, Done: func(r *exchange.Reply) {
				if r != nil && r.Flags&wire.NotServing == 0 && !live {
					live = true
					v.gate.Meter.Answered(a.try, !host.Is4())
				}
			}})
		}
	}
}
