package view

import (
	"maps"
	"time"

	"github.com/tessellate/peersample/internal/protocol/keyed"
	"github.com/tessellate/peersample/internal/protocol/memory"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// A prefix whose remembered hosts are on standby holds no seat, so its other hosts would have no
// contest to win. Such a prefix gets a contest without a seat, whose winner is asked first at its next draw.
type understudy struct {
	rival prefix.Host
	order memory.Order
	until time.Duration
}

// seekUnderstudy opens that contest for a tenure. There are no more of them than of slots.
func (v *View) seekUnderstudy(key prefix.Key) {
	maps.DeleteFunc(v.understudies, func(_ prefix.Key, u *understudy) bool { return u.until <= v.x.Now() })
	if v.understudies[key] == nil && len(v.understudies) < len(v.slots) {
		order := memory.Order{Seed: keyed.New(v.x.Random), Even: v.x.Random.IntN(2) == 0}
		v.understudies[key] = &understudy{order: order, until: v.x.Now() + v.tenure}
	}
}

// takeUnderstudy ends a prefix's contest, and returns its winner or zero.
func (v *View) takeUnderstudy(key prefix.Key) (rival prefix.Host) {
	if u := v.understudies[key]; u != nil {
		rival = u.rival
		delete(v.understudies, key)
	}
	return rival
}
