package view

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/protocol/exchange"
	"github.com/tessellate/peersample/internal/protocol/keyed"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// sounding is an attempt for no seat. Its hosts are asked as a slot's are, or it would count fewer prefixes.
type sounding struct {
	attempt
	alarm, lastTurn time.Duration
	answered        bool
}

// sound makes the soundings that the gate asks for.
func (v *View) sound() {
	v.sounded.expire(v.x.Now())
	if v.x.Repeating() && v.gate.CallOffSoundings() {
		v.soundings, v.calledOff = nil, v.x.Now()
	}
	for n := v.gate.Soundings(); n > 0 && v.memory.Len() > 0; n-- {
		s, ranking := &sounding{alarm: v.x.Now(), lastTurn: v.x.Now() + v.slowed(firstNotice) - lastCall}, NewRanking(keyed.New(v.x.Random))
		v.sounded.keep(v.x.Now(), ranking.seed)
		_, hosts := ranking.Next(v.memory, s.hosts[:0])
		s.count, s.try = uint8(len(hosts)), v.gate.Meter.Sound(v.x.Now(), v.memory.Population())
		v.soundings = append(v.soundings, s)
	}
	v.soundings = slices.DeleteFunc(v.soundings, func(s *sounding) bool { return s.answered || s.asked == s.count })
	for _, s := range v.soundings {
		for s.asked < s.count && min(s.alarm, s.lastTurn) <= v.x.Now() {
			v.soundHost(s)
		}
	}
}

func (v *View) soundHost(s *sounding) {
	host, alarm := s.next(v.x.Now())
	s.alarm = alarm
	nth, asked := s.asked, v.x.Now()
	moot := func() bool { return s.answered || asked <= v.calledOff || s.asked > nth && !v.gate.Hopeful() }
	v.x.Ask(exchange.Request{Kind: wire.Challenge, To: host, Tries: exchange.Insist, Moot: moot, Done: func(r *exchange.Reply) {
		if r != nil && r.Flags&wire.NotServing == 0 && !s.answered {
			s.answered = true
			v.noteAnswer(&s.attempt, r)
		}
	}})
}
