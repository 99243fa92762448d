package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// Seats that were drawn in haste after the cut would all be the attackers'.
func TestJumpInDemandGivesACutNoMoreSeats(t *testing.T) {
	t.Parallel()
	var got share
	for seed := range uint64(20) {
		s := newSiege(t, 3000, seed)
		s.settle(Config{})
		s.serve(time.Duration(seed) * Step)
		s.blocked = s.prefixes
		for cut := s.now; s.serving(); s.step() {
			round, _ := s.victim.Sample(s.now, Request{Count: 200}, nil)
			got.add(round.Peers, s.isHostile)
			if slices.ContainsFunc(round.Peers, func(p *Peer) bool { return p.Challenged > cut }) {
				t.Fatalf("siege %d: it deals a seat that was drawn in the cut", seed)
			}
		}
	}
	got.wantAtMost(t, 11.5)
}

// The link has room for a first view's draws, but not for the cap's. A refusal fails the caller.
func TestDemandDoesNotCutOffANodeOnAThinLink(t *testing.T) {
	t.Parallel()
	for _, link := range []struct{ perStep, queue int }{{15, 30}, {15, 100}, {20, 60}, {25, 30}, {25, 100}, {25, 300}, {35, 50}, {35, 200}, {50, 50}, {50, 300}} {
		t.Run(fmt.Sprint(link), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(6) {
				s, room := newSiege(t, 3000, seed), 0
				s.settle(Config{})
				s.serve(time.Duration(seed) * Step)
				s.each = func() { room = min(room+link.perStep, link.queue) }
				s.passes = func() bool {
					room--
					passes := room >= 0
					room = max(room, 0)
					return passes
				}
				s.serve(3*time.Minute, &caller{habit: habit{gap: usualGap, sizes: []int{200}, unstated: true}})
			}
		})
	}
}

// Attackers keep their answers and send them all at once, so that for a moment every answer is late.
func TestAttackersWhoTimeTheirAnswersHoldBackNoDraws(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		habit
		users int
	}{"unstated": {habit{gap: usualGap, unstated: true}, 1}, "four fast users of 40": {habit{gap: fastGap, sizes: []int{40}}, 4}} {
		for _, beat := range []time.Duration{2 * time.Second, 3 * time.Second, 3250 * time.Millisecond, 10 * time.Second} {
			t.Run(fmt.Sprint(name, ", every ", beat), func(t *testing.T) {
				t.Parallel()
				s, callers, misled := idleSiege(t, 3000), make([]*caller, c.users), 0
				for i := range callers {
					callers[i] = &caller{habit: c.habit}
				}
				s.tactic = func(prefix.Host, *wire.Packet, *wire.Packet) time.Duration { return beat - s.now%beat }
				s.serve(jumpTime, callers...)
				s.each = func() {
					// Theirs are read last, just before the node decides.
					slices.SortStableFunc(s.held[s.now], func(a, b datagram) int { return indexOf(b.from) - indexOf(a.from) })
					if s.victim.x.Slow() {
						misled++
					}
				}
				challenges := s.serve(3*time.Minute, callers...)
				var seen spells
				var got share
				tooSoon := 0
				for _, caller := range callers {
					seen, tooSoon = append(seen, caller.seen), tooSoon+caller.tooSoon
					for _, p := range slices.Concat(caller.seen...) {
						got.add([]*Peer{{Host: s.host(p)}}, s.isHostile)
					}
				}
				t.Logf("%s, %.0f challenges a second, %+v", seen.wantIndependent(t, s.prefixes), challenges, got)
				if got.wantAtMost(t, 10.8); tooSoon > got.all/2000 || misled > 0 {
					t.Errorf("%d seats came too soon, and in %d steps the link seemed slow", tooSoon, misled)
				}
			})
		}
	}
}

// Extra draws would make a proof within a second, but their winners are no first view.
func TestBusyNodeServesSteadilyAgainAfterAShortCut(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		s, starts := newSiege(t, 100, seed), 0
		s.settle(Config{})
		pass := func(span time.Duration) {
			for end := s.now + span; s.now < end; {
				served := s.serving()
				_, _ = s.victim.Sample(s.now, Request{Count: 80}, nil) // only the demand matters
				if s.step(); !served && s.serving() {
					starts++
				}
			}
		}
		pass(time.Minute)
		s.blocked = 30 + 10*int(seed%6)
		pass(3*time.Second + Step*time.Duration(seed/6))
		s.blocked = 0
		if pass(time.Minute); starts > 1 || !s.serving() {
			t.Errorf("siege %d: it has begun to serve %d times: %s", seed, starts, s.describe())
		}
	}
}
