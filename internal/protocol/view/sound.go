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

// sounded is what soundings have in common.
type sounded struct {
	// They go through a lap of their own, which counts a small network exactly. In that of the seats, they would leave those a random part.
	lap lap
	// last is when the latest was made.
	last time.Duration
	// packets counts their challenges since the last step, at which the node had sent so many in all.
	packets    int
	challenges uint64
}

// sound makes the soundings that the gate asks for.
func (v *View) sound() {
	if v.x.Repeating() && v.gate.CallOffSoundings() {
		v.soundings, v.calledOff = nil, v.x.Now()
	}
	if v.x.Now() > v.sounded.last+notice && !v.gate.Close() {
		v.sounded.lap = lap{}
	}
	for n := v.gate.Soundings(); n > 0 && v.memory.Len() > 0; n-- {
		s := &sounding{alarm: v.x.Now(), lastTurn: v.x.Now() + v.slowed(firstNotice) - lastCall}
		_, hosts, population := v.nextOf(&v.sounded.lap, keyed.New(v.x.Random), s.hosts[:0])
		s.count, s.try = uint8(len(hosts)), v.gate.Meter.Sound(v.x.Now(), population)
		v.soundings, v.sounded.last = append(v.soundings, s), v.x.Now()
	}
	v.soundings = slices.DeleteFunc(v.soundings, func(s *sounding) bool { return s.answered || s.asked == s.count })
	for _, s := range v.soundings {
		for s.asked < s.count && min(s.alarm, s.lastTurn) <= v.x.Now() {
			v.soundHost(s)
		}
	}
	v.gate.Spend(v.sounded.packets, int(v.x.Counters.Challenges-v.sounded.challenges)-v.sounded.packets)
	v.sounded.packets, v.sounded.challenges = 0, v.x.Counters.Challenges
}

func (v *View) soundHost(s *sounding) {
	host, alarm := s.next(v.x.Now())
	s.alarm = alarm
	nth, asked := s.asked, v.x.Now()
	moot := func() bool {
		if s.answered || asked <= v.calledOff || s.skips(nth) {
			return true
		}
		v.sounded.packets++
		return false
	}
	v.sounded.packets++
	v.x.Ask(exchange.Request{Kind: wire.Challenge, To: host, Tries: exchange.Insist, Moot: moot, Done: func(r *exchange.Reply) {
		if r != nil && r.Flags&wire.NotServing == 0 && !s.answered {
			s.answered = true
			v.noteAnswer(&s.attempt, r)
		}
	}})
}
