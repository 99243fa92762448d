package view

import (
	"slices"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// A prefix whose remembered hosts are on standby holds no seat, so its voters would have no contest
// to win. Such a prefix gets a contest without a seat, which goes by a secret rank, since fakes would win every race.
// The winner is verified at the prefix's next draw, and takes it only if the drawn host turns out to be on standby.
// Fakes can open such a contest at will, so it must cost a remembered voter nothing.
type understudy struct {
	rival prefix.Host
	order memory.Order
	// answer is the rival's at that draw, unless it is silent or on standby too.
	answer *exchange.Reply
}

// maxUnderstudies bounds those contests. A fifth of the draws open so many in two minutes.
const maxUnderstudies = 512

// seekUnderstudy opens one, unless the prefix has a free place for any caller.
func (v *View) seekUnderstudy(key prefix.Key) {
	var places [memory.Places]prefix.Host
	if v.understudies[key] != nil || len(v.memory.AppendHosts(places[:0], key)) < memory.Places {
		return
	}
	if len(v.understudies) >= maxUnderstudies {
		clear(v.understudies) // later draws open them again
	}
	order := memory.Order{Seed: keyed.New(v.x.Random), Even: v.x.Random.IntN(2) == 0}
	v.understudies[key] = &understudy{order: order}
}

// ledBy reports whether a caller would lead the contest, which may be nil. Any rank may enter.
func (u *understudy) ledBy(caller prefix.Host, loud bool) bool {
	return u != nil && (u.order.Even || !loud) && (u.rival.IsZero() || u.order.Compare(caller, u.rival) < 0)
}

// plan gives an attempt the hosts of the prefix that was drawn, after the winner of any such contest.
func (v *View) plan(a *attempt, key prefix.Key, hosts []prefix.Host) {
	v.marks.putWinnersLast(key, hosts)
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

// holdsBack reports whether the answer of the nth host to be asked is an understudy's, and keeps it if so.
func (a *attempt) holdsBack(nth uint8, r *exchange.Reply) bool {
	waits := a.understudy != nil && nth == 1
	if waits && !onStandby(r) {
		a.understudy.answer = new(*r)
	}
	return waits
}

// standIn returns the answer that wins a draw. A host on standby gives up both the draw and its place in the memory to an understudy.
func (v *View) standIn(u *understudy, drawn *exchange.Reply) *exchange.Reply {
	if u == nil || u.answer == nil || !onStandby(drawn) {
		return drawn
	}
	if key := drawn.Peer.Prefix; v.memory.Classify(key, u.rival) >= memory.Crowded {
		v.memory.Forget(key, drawn.Host, false)
	}
	v.memory.Prove(drawn.Peer.Prefix, u.rival)
	return u.answer
}
