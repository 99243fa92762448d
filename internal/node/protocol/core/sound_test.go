package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/protocol/limit"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// refusesBehindAPolicer reports whether a node that may send so many packets a second refuses once 16% of its peers are silent.
func refusesBehindAPolicer(t *testing.T, packets int) (refused bool) {
	const all, silent = 100, 16
	w := newWorld(t)
	w.floor = 80
	for i := range all + 1 {
		w.start(public(i), Config{Seeds: []prefix.Host{public(0)}})
	}
	victim := w.nodes[1]
	victim.SetServing(false, 0)
	w.await("it serves", time.Minute, func() bool { return victim.Serving(w.now) })
	w.run(30*time.Second, nil)
	policer := limit.NewBucket(w.now, float64(packets), packets)
	w.filter = func(d *datagram) bool {
		return (d.from != victim.host || policer.Take(w.now)) && indexOf(d.from) <= all-silent
	}
	w.run(time.Minute, func() { refused = refused || !victim.Serving(w.now) })
	return refused
}

func TestSoundingsLeaveAThinLinkServing(t *testing.T) {
	t.Parallel()
	for _, packets := range []int{31, 60} {
		if refusesBehindAPolicer(t, packets) {
			t.Errorf("it refuses with room for %d packets a second", packets)
		}
	}
}

// police lets so many of the victim's packets through each second.
func (s *siege) police(packets int) {
	policer := limit.NewBucket(s.now, float64(packets), packets)
	s.passes = func() bool { return policer.Take(s.now) }
}

// thinLink has room for so many packets a second. Its node also remembers so many dead prefixes, beside 1,000 live ones.
type thinLink struct{ packets, ghosts int }

// bear has a node behind that link lose 16% for two minutes, and reports whether it has served through that.
func (l thinLink) bear(t *testing.T, seed uint64) (s *siege, borne bool) {
	s = newSiege(t, 1000, seed)
	s.askEvery(time.Second)
	s.join(Config{})
	if l.packets < 40 {
		s.victim.needed = byAPoll // the margin takes a sampler three more
	}
	s.passUntil(true, time.Minute)
	s.passWhile(true, 2*time.Minute)
	for _, ghost := range strangers(2 * l.ghosts)[l.ghosts:] {
		s.victim.memory.Vouch(s.victim.x.Rules.Of(ghost), ghost)
	}
	s.police(l.packets)
	s.blocked = 160
	// A full link leaves too few tries to rule out a cut among as many dead, so the node may lack them for moments.
	var lapsed time.Duration
	for range 2 * time.Minute / Step {
		if s.step(); !s.serving() {
			if lapsed += Step; l.ghosts == 0 || !s.victim.gate.Open() || lapsed > 5*time.Second {
				return s, false
			}
		}
	}
	return s, true
}

// On a link that the loss just fills, about one node in 30 refuses: see the next test.
func TestThinLinkTellsABearableLossFromACut(t *testing.T) {
	t.Parallel()
	for link, c := range map[thinLink]struct {
		runs   uint64
		misses int
	}{{37, 0}: {64, 7}, {40, 0}: {32, 2}, {45, 0}: {8, 0}, {60, 0}: {8, 0}, {150, 1000}: {64, 7}} {
		t.Run(fmt.Sprint(link), func(t *testing.T) {
			t.Parallel()
			refused := allowMisses(t, c.misses)
			for seed := range c.runs {
				s, borne := link.bear(t, seed)
				if refused.want(borne, "siege %d refuses: %s", s.salt, s.describe()) {
					s.passUntil(true, 5*time.Second)
				} else {
					s.blocked = 0
					s.passUntil(true, time.Minute)
				}
				s.blocked = 400
				s.passUntil(false, 20*time.Second)
			}
		})
	}
}

func TestLossThatJustFillsAThinLinkCanStopANodeOverItsFloor(t *testing.T) {
	t.Parallel()
	borne := true
	for seed := uint64(0); seed < 200 && borne; seed++ {
		_, borne = thinLink{packets: 37}.bear(t, seed)
	}
	knownbug.Shows(t, "loss-fills-a-thin-link", !borne, "a node refuses with 84%% in reach: %v", !borne)
}

// Attackers answer only repeats, as if the node's link were full. The promise is 40 s, and rarely over 20.
func TestLateAttackersCallNoSoundingsOff(t *testing.T) {
	t.Parallel()
	late := allowMisses(t, 2)
	for seed := range uint64(36) {
		s := newSiege(t, 2000, seed)
		s.tactic = func(prefix.Host, *wire.Packet, *wire.Packet) time.Duration { return 2 * time.Second }
		s.askEvery(time.Second)
		s.settle(Config{})
		s.blocked = s.prefixes * 34 / 100
		took := s.passUntil(false, 40*time.Second)
		late.want(took <= 20*time.Second, "siege %d takes %v", s.salt, took)
	}
}
