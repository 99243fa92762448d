package view

import (
	"slices"

	"github.com/tessellate/peersample/internal/protocol/exchange"
	"github.com/tessellate/peersample/internal/protocol/keyed"
	"github.com/tessellate/peersample/internal/protocol/memory"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// A prefix whose remembered hosts are on standby holds no seat, so its voters would have no contest
// to win. Such a prefix gets a contest without a seat, whose winner is asked first at its next draw.
// It goes by a secret rank, since fakes would win every race.
type understudy struct {
	passedOver, rival prefix.Host
	order             memory.Order
}

// maxUnderstudies bounds those contests. A fifth of the draws open so many in two minutes.
const maxUnderstudies = 512

// seekUnderstudy opens one, unless the prefix has a free place for any caller.
func (v *View) seekUnderstudy(key prefix.Key, passedOver prefix.Host) {
	var places [memory.Places]prefix.Host
	if v.understudies[key] != nil || len(v.memory.AppendHosts(places[:0], key)) < memory.Places {
		return
	}
	if len(v.understudies) >= maxUnderstudies {
		clear(v.understudies) // later draws open them again
	}
	order := memory.Order{Seed: keyed.New(v.x.Random), Even: v.x.Random.IntN(2) == 0}
	v.understudies[key] = &understudy{passedOver: passedOver, order: order}
}

// ledBy reports whether a caller would lead the contest, which may be nil. Any rank may enter, since the draw's own handshake verifies the winner.
func (u *understudy) ledBy(caller prefix.Host, loud bool) bool {
	return u != nil && (u.order.Even || !loud) && (u.rival.IsZero() || u.order.Compare(caller, u.rival) < 0)
}

// plan gives an attempt the hosts of the prefix that was drawn, after the winner of any such contest.
func (v *View) plan(a *attempt, key prefix.Key, hosts []prefix.Host) {
	u := v.understudies[key]
	delete(v.understudies, key)
	if u != nil && !u.rival.IsZero() && !slices.Contains(hosts, u.rival) && v.mayStandIn(u.rival, hosts[0]) {
		a.understudy, hosts = u, slices.Insert(hosts, 0, u.rival)
	}
	a.count = uint8(copy(a.hosts[:], hosts))
}

// mayStandIn keeps an AS that is over its cap from taking a draw that its quota has not allowed.
func (v *View) mayStandIn(rival, drawn prefix.Host) bool {
	return v.memory.CappedAS(rival) == 0 || v.x.Rules.SameAS(rival, drawn)
}

// remember gives an attempt's winner a place in the memory. An understudy that is not on standby gets that of the host which was.
func (v *View) remember(a *attempt, r *exchange.Reply) {
	key := r.Peer.Prefix
	if u := a.understudy; u != nil && u.rival == r.Host && !onStandby(r) && v.memory.Classify(key, r.Host) >= memory.Crowded {
		v.memory.Forget(key, u.passedOver, false)
	}
	v.memory.Prove(key, r.Host)
}
