package view

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// Among few prefixes most draws name a host that has answered moments ago. An extra draw takes that answer, and sends nothing.
// It is still a draw of its own, so rounds are as independent, and its seat's times are fixed before the host is known.
//
// The seat must end before the answer is too old. If only such seats were shorter, a prefix would gain by having
// many hosts. So all extra seats are, which pays only in a small network. Standing draws always ask, so a cut still shows.

const (
	// Among up to fewPrefixes, a draw may take an answer to a challenge of the last reuseTime.
	// A longer time would leave its seat too short for three contests.
	fewPrefixes = 128
	reuseTime   = 3 * time.Second
)

func (v *View) amongFew() bool { return v.memory.Population() <= fewPrefixes }

// tenureOf returns how long a slot's seats last.
func (v *View) tenureOf(i int) time.Duration {
	if isExtra(i) && v.amongFew() {
		return tenure - reuseTime
	}
	return tenure
}

// worth returns that as a part of the usual.
func (v *View) worth(i int) float64 { return v.tenureOf(i).Seconds() / tenureSeconds }

// answerers has the slot whose own challenge a host has last answered, by a hash of the host. A collision costs only a challenge.
type answerers [1 << answererBits]uint16

const answererBits = 10

func (a *answerers) of(h prefix.Host) *uint16 {
	return &a[(h.Hi^h.Lo^uint64(h.Port)<<48)*goldenRatio>>(64-answererBits)]
}

// offerAnswer lets other draws find a slot's successor.
func (v *View) offerAnswer(i int) {
	if s := v.slots[i]; v.amongFew() && s.successor().Peer.Challenged >= s.drawn {
		*v.answerers.of(s.successor().Host) = uint16(i)
	}
}

// recentAnswer returns one of a host that waits for another seat, and is good for the whole of an extra slot's too, or nil.
func (v *View) recentAnswer(i int, host prefix.Host) *exchange.Reply {
	if v.tenureOf(i) == tenure {
		return nil
	}
	if s, r := v.slots[i], v.lastAnswer(host); r != nil && r.Peer.Challenged+MaxAge >= s.ends+s.term {
		return r
	}
	return nil
}

// lastAnswer returns a host's latest among few prefixes, while that waits for its seat.
func (v *View) lastAnswer(host prefix.Host) *exchange.Reply {
	if i := int(*v.answerers.of(host)); i < len(v.slots) {
		if r := v.slots[i].successor(); r != nil && r.Host == host {
			return r
		}
	}
	return nil
}

// answeredSince reports whether a host is known to have answered a challenge from a time on.
func (v *View) answeredSince(host prefix.Host, sent time.Duration) bool {
	r := v.lastAnswer(host)
	return r != nil && r.Peer.Challenged >= sent
}
