package view

import (
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
)

func TestNewCookieReachesOnlyItsPeersSeatsAndSuccessors(t *testing.T) {
	v := filled(standingSlots)
	restarted, other := v.slots[0].holder, v.slots[1].holder
	v.slots[2].search = &search{successor: &exchange.Reply{Contact: exchange.Contact{Host: restarted.Host}}}
	v.slots[3].search = &search{successor: &exchange.Reply{Contact: exchange.Contact{Host: other.Host}}}
	v.KeepCookie(restarted.Host, 7)
	got := [...]uint64{v.slots[0].holder.Cookie, v.slots[1].holder.Cookie, v.slots[2].search.successor.Cookie, v.slots[3].search.successor.Cookie}
	if got != [...]uint64{7, 0, 7, 0} {
		t.Errorf("its seat, another's, its waiting seat and another's have the cookies %v", got)
	}
}
