package view

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// A node that serves makes at least leastSounded of its soundings, however full its host.
const leastSounded = 0.25

// sounding is an attempt for no seat. Its hosts are asked as a slot's are, or it would count fewer prefixes.
// Its answer is not verified, which saves most of its cost: attackers could sign one anyway.
type sounding struct {
	attempt
	alarm, lastTurn time.Duration
	answered        bool
}

type soundings struct {
	// open ones have hosts still to ask.
	open []*sounding
	// packets counts their challenges since the last step, at which the node had sent so many in all.
	packets    int
	challenges uint64
}

// sound makes the soundings that the gate asks for.
func (v *View) sound() {
	all, now := &v.soundings, v.x.Now()
	v.sounded.expire(now)
	if v.x.Repeating() && v.gate.CallOffSoundings() {
		all.open, v.calledOff = nil, now
	}
	// They must not cost the nodes of a full host their rounds. A start can wait, but a stop can't.
	part := v.x.Spare()
	if v.gate.Open() && part < leastSounded {
		part = leastSounded
		v.gate.Hamper()
	}
	n := int(part * float64(v.gate.Soundings()))
	for ; n > 0 && v.memory.Len() > 0; n-- {
		s := &sounding{attempt: attempt{hasty: v.hastens()}, alarm: now, lastTurn: now + v.slowed(firstNotice) - lastCall}
		ranking := NewRanking(keyed.New(v.x.Random))
		key, hosts := ranking.Next(v.memory, s.hosts[:0])
		if len(v.sounded) < mostSounded {
			v.sounded = append(v.sounded, pick{key, ranking, now})
		}
		s.count, s.try = uint8(len(hosts)), v.gate.Meter.Sound(now, v.memory.Population())
		all.open = append(all.open, s)
	}
	all.open = slices.DeleteFunc(all.open, func(s *sounding) bool { return s.answered || s.asked == s.count })
	for _, s := range all.open {
		for s.asked < s.count && min(s.alarm, s.lastTurn) <= now {
			v.soundHost(s)
		}
	}
	v.gate.Spend(all.packets, int(v.x.Counters.Challenges-all.challenges)-all.packets)
	all.packets, all.challenges = 0, v.x.Counters.Challenges
}

func (v *View) soundHost(s *sounding) {
	host, alarm := s.next(v.x.Now())
	s.alarm = alarm
	nth, asked := s.asked, v.x.Now()
	moot := func() bool {
		if s.answered || asked <= v.calledOff || s.skips(nth) {
			return true
		}
		v.soundings.packets++
		return false
	}
	v.soundings.packets++
	v.x.Ask(exchange.Request{Kind: wire.Challenge, To: host, Tries: exchange.Insist, Unchecked: true, Moot: moot, Done: func(r *exchange.Reply) {
		if r != nil && r.Flags&wire.NotServing == 0 && !s.answered {
			s.answered = true
			v.noteAnswer(&s.attempt, r)
		}
	}})
}
