package core

import (
	"flag"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

var (
	hoodSeed   = flag.Uint64("neighbours.seed", 1, "the seed of the tests of neighbours")
	hoodHours  = flag.Int("neighbours.hours", 1, "for how long attackers trade their prefixes")
	hoodPeriod = flag.Duration("neighbours.period", 10*time.Minute, "how often they trade each")
)

// keepNeighbours has the victim join, and fill so many slots.
func (s *siege) keepNeighbours(cfg Config, count int) (release func()) {
	s.t.Helper()
	s.settle(cfg)
	release = s.victim.KeepNeighbours(count)
	s.passWhile(true, time.Minute)
	if got := s.neighbourhood(count); len(got) != count {
		s.t.Fatalf("%d of %d slots are filled", len(got), count)
	}
	return release
}

// neighbourhood fails the test unless they are fresh, in distinct prefixes, and come without a refusal.
func (s *siege) neighbourhood(count int) (hosts []prefix.Host) {
	s.t.Helper()
	peers, refusal := s.victim.Neighbours(s.now, count, nil)
	for i, p := range peers {
		first := slices.IndexFunc(peers, func(o Peer) bool { return o.Prefix == p.Prefix })
		if hosts = append(hosts, p.Host); refusal != nil || first != i || s.now-p.Challenged >= Validity-Rest {
			s.t.Fatalf("neighbour %d has the prefix of %d and is %v old, with the refusal %v", i, first, s.now-p.Challenged, refusal)
		}
	}
	return hosts
}

// watchNeighbours counts those of all slots, once a second.
func (s *siege) watchNeighbours(duration time.Duration) (got share) {
	s.t.Helper()
	for end := s.now + duration; s.now < end; s.passWhile(true, time.Second) {
		for _, host := range s.neighbourhood(MaxNeighbours) {
			got.add([]*Peer{{Host: host}}, s.isHostile)
		}
	}
	return got
}

// meddle gives all hosts one tactic.
func (s *siege) meddle(tactic func(i int, request, reply *wire.Packet) time.Duration) {
	s.honest = tactic
	s.tactic = func(fake prefix.Host, request, reply *wire.Packet) time.Duration {
		return tactic(indexOf(fake), request, reply)
	}
}

func silentIf(condition bool) time.Duration {
	if condition {
		return never
	}
	return 0
}

func TestABetterPrefixThatComesBackTakesItsSlotAgain(t *testing.T) {
	t.Parallel()
	for _, withdraws := range []bool{false, true} {
		s := newSiege(t, 1000, *hoodSeed)
		s.now = 64 * time.Minute // the slots' seeds then last for half an hour
		s.keepNeighbours(Config{}, 2)
		first := s.neighbourhood(2)
		for _, away := range []time.Duration{45 * time.Second, 10 * time.Minute} {
			back := s.now + away
			s.meddle(func(i int, _, reply *wire.Packet) time.Duration {
				gone := i == indexOf(first[0]) && s.now < back
				if gone {
					reply.Flags |= wire.NotServing
				}
				return silentIf(gone && !withdraws)
			})
			s.passWhile(true, away)
			if got := s.neighbourhood(2); len(got) != 2 || got[0] == first[0] {
				t.Errorf("without the first of %v, it has %v", first, got)
			}
			s.passWhile(true, 3*time.Minute)
			if got := s.neighbourhood(2); len(got) != 2 || indexOf(got[0]) != indexOf(first[0]) || got[1] != first[1] {
				t.Errorf("after %v without the first of %v, it has %v", away, first, got)
			}
		}
	}
}

// fillSlots returns how long a node takes to find 16 neighbours, beside so many dead prefixes for each live one.
func fillSlots(t *testing.T, seed uint64, ghosts float64) time.Duration {
	const slots = 16
	s := newSiege(t, 1000, *hoodSeed+seed)
	s.settle(Config{})
	s.haunt(ghosts)
	s.passWhile(true, 5*time.Second)
	s.victim.KeepNeighbours(slots)
	asked := s.now
	for len(s.neighbourhood(slots)) < slots && s.now-asked < time.Minute {
		s.passWhile(true, Step)
	}
	return s.now - asked
}

func TestSlotsFillInTimeAmongTheDead(t *testing.T) {
	t.Parallel()
	late := allowMisses(t, 1)
	for seed := range uint64(24) {
		took := fillSlots(t, seed, 0.11)
		if late.want(took <= 15*time.Second, "seed %d takes %v", seed, took); took > 22*time.Second {
			t.Errorf("seed %d: that is over one call too long", seed)
		}
	}
}

func TestSlotsCanTakeOverFifteenSecondsToFillAmongManyDead(t *testing.T) {
	t.Parallel()
	var took time.Duration
	for seed := uint64(0); seed < 200 && took <= 15*time.Second; seed++ {
		took = fillSlots(t, seed, 1)
	}
	knownbug.Shows(t, "dead-run-delays-a-neighbour", took > 15*time.Second, "they take %v", took)
}

// Now and then every try of a call is lost, and that prefix takes its slot at the next call. A holder that misses two leaves its slot empty for one.
func TestOnlyTheirTurnsChangeNeighboursOnALossyLinkAmongLies(t *testing.T) {
	t.Parallel()
	unlucky := allowMisses(t, 2)
	for seed := range uint64(6) {
		s := newSiege(t, 3000, *hoodSeed+seed)
		s.tellEveryLie()
		s.keepNeighbours(Config{Saved: s.decayedDisk(1)}, 8)
		s.loss = 0.2
		var changes []Instant
		empty := time.Duration(0)
		for before, end := s.neighbourhood(8), s.now+64*time.Minute; s.now < end; s.step() {
			got := s.neighbourhood(8)
			if empty += Step * time.Duration(8-len(got)); empty > 8*time.Second {
				t.Fatalf("a slot was left empty: %v", got)
			}
			if !slices.Equal(got, before) {
				before, changes = got, append(changes, s.now.Round(time.Minute))
			}
		}
		turns := slices.DeleteFunc(slices.Clone(changes), func(at Instant) bool { return at%(8*time.Minute) != 0 })
		unlucky.want(len(changes) == 8 && empty == 0, "siege %d: they changed at %v", s.salt, changes)
		if len(slices.Compact(turns)) != 8 || len(changes) > 11 {
			t.Errorf("siege %d: they changed at %v", s.salt, changes)
		}
	}
}

func TestTheTimingOfAnswersBuysNoNeighbour(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 1000, *hoodSeed)
	s.settle(Config{})
	// Only a neighbour's challenge lacks the flag. Attackers answer at once, and later only at their second call.
	began, last := s.now, map[int]Instant{}
	s.meddle(func(i int, request, _ *wire.Packet) time.Duration {
		switch {
		case request.Kind != wire.Challenge || request.Flags&wire.Seat != 0:
			return 0
		case i >= s.hostile:
			return 3 * time.Second
		case s.now < last[i]+20*time.Second:
			return never
		}
		last[i] = s.now
		return 0
	})
	s.victim.KeepNeighbours(MaxNeighbours)
	for len(s.neighbourhood(MaxNeighbours)) == 0 && s.now < began+time.Minute {
		s.step()
	}
	if got := len(s.neighbourhood(MaxNeighbours)); got != 8 || s.now > began+7*time.Second {
		t.Errorf("%d came first, after %v", got, s.now-began)
	}
	s.passWhile(true, 10*time.Second)
	if got := s.watchNeighbours(5 * time.Minute); got.all < 300*(MaxNeighbours-1) {
		t.Errorf("only %d slots were filled", got.all/300)
	}
}

func TestNeighboursObeyTheCapOfAnAS(t *testing.T) {
	t.Parallel()
	s := besideACloud(t, 1000, *hoodSeed)
	s.hidden = 0
	s.keepNeighbours(Config{MinReach: floorAlone}, MaxNeighbours)
	if got := s.watchNeighbours(time.Minute); got.percent() < 50 {
		t.Fatalf("without a map the cloud has only %.0f%%", got.percent())
	}
	s.setMap(oneCloud(s.isHostile))
	s.passWhile(true, 2*time.Minute)
	s.watchNeighbours(2*time.Hour).wantAtMost(t, 6) // its 2%, and three standard errors
}

func TestNeighboursOutlastAPauseAndAReaderButThenCostNothing(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 1000, *hoodSeed)
	s.now = 64 * time.Minute
	release := s.keepNeighbours(Config{}, 4)
	first := s.neighbourhood(4)
	for _, pause := range []time.Duration{3 * time.Second, 7 * time.Second, time.Minute} {
		s.pause(pause)
		for end := s.now + time.Minute; s.now < end; s.step() {
			peers, refusal := s.victim.Neighbours(s.now, 4, nil)
			stale := slices.ContainsFunc(peers, func(p Peer) bool { return s.now-p.Challenged >= Validity })
			if len(peers) != 4 || stale && refusal == nil {
				t.Fatalf("after a pause of %v it has %v, and says %v", pause, peers, refusal)
			}
		}
	}
	release()
	s.passWhile(true, 50*time.Second)
	release = s.victim.KeepNeighbours(4)
	if got := s.neighbourhood(4); !slices.Equal(got, first) {
		t.Errorf("it had %v, and now has %v", first, got)
	}
	release()
	s.passWhile(true, 70*time.Second)
	s.sent = func(d datagram) {
		if p := d.parse(); p.Kind == wire.Challenge && p.Flags&wire.Seat == 0 {
			t.Fatalf("it still challenges %v", d.to)
		}
	}
	s.passWhile(true, time.Minute)
}

// Attackers hold a tenth of the live prefixes at any time. They keep those that hold the victim's
// slots, and trade all others for fresh ones, each once in a period.
func TestNewSeedsBoundWhatTradingPrefixesGains(t *testing.T) {
	t.Parallel()
	const honest, held, stock = 5400, 600, 14_000
	s := newSiege(t, stock+honest, *hoodSeed)
	s.hostile, s.hidden, s.floor = stock, stock, RightFloor(honest+held)
	var (
		holds [stock]bool
		queue []int
		fresh int
	)
	s.tactic = func(fake prefix.Host, _, _ *wire.Packet) time.Duration { return silentIf(!holds[indexOf(fake)]) }
	s.keepNeighbours(Config{}, MaxNeighbours)
	next := s.now
	s.each = func() {
		for ; len(queue) < held; fresh = (fresh + 1) % stock {
			if !holds[fresh] {
				holds[fresh], queue = true, append(queue, fresh)
				s.victim.memory.Vouch(s.victim.x.Rules.Of(s.host(fresh)), s.host(fresh))
			}
		}
		for ; next <= s.now; next += *hoodPeriod / held {
			oldest := queue[0]
			queue, holds[oldest] = queue[1:], slices.Contains(s.neighbourhood(MaxNeighbours), s.host(oldest))
			if holds[oldest] {
				queue = append(queue, oldest)
			}
		}
	}
	s.passWhile(true, 64*time.Minute)
	// This is the mean, over a seed's life, of their share of all the prefixes that it has ranked.
	trades := 64 / hoodPeriod.Minutes()
	expected := 1 - 9/trades*math.Log(1+trades/10)
	standardError := math.Sqrt(expected * (1 - expected) / float64(MaxNeighbours**hoodHours))
	t.Logf("%.1f%% ± %.1f are expected", 100*expected, 100*standardError)
	got := s.watchNeighbours(time.Duration(*hoodHours) * time.Hour)
	got.wantAtMost(t, 100*(expected+3*standardError))
	knownbug.Shows(t, "traded-prefixes-gain-neighbours", got.percent() > 15, "a tenth has %.1f%% of the slots", got.percent())
}

// The cloud keeps the prefixes that hold slots, and shows a few others for a minute each. So the quota sees few at a time.
func TestACloudThatShowsItsPrefixesInTurnHasAtMostFourNeighbours(t *testing.T) {
	t.Parallel()
	const shown, slots, turns = 20, MaxNeighbours, 64
	s := besideACloud(t, 1000, *hoodSeed)
	s.hidden = s.hostile
	var (
		first int
		hood  []prefix.Host
	)
	s.tactic = func(fake prefix.Host, _, _ *wire.Packet) time.Duration {
		i := indexOf(fake)
		return silentIf((i < first || i >= first+shown) && !slices.Contains(hood, fake))
	}
	s.keepNeighbours(Config{MinReach: floorAlone}, slots)
	s.setMap(oneCloud(s.isHostile))
	most, sum := 0, 0
	for range turns {
		first += shown
		for i := first; i < first+shown; i++ {
			s.victim.memory.Vouch(s.victim.x.Rules.Of(s.host(i)), s.host(i))
		}
		s.passWhile(true, 70*time.Second)
		if hood = s.neighbourhood(slots); len(hood) < slots-1 {
			t.Fatalf("only %d slots are filled", len(hood))
		}
		isHonest := func(h prefix.Host) bool { return !s.isHostile(h) }
		for count, allowed := range map[int]int{8: 1, 24: 2, 48: 3} {
			if held := len(slices.DeleteFunc(s.neighbourhood(count), isHonest)); held > allowed {
				t.Fatalf("the cloud has %d of %d slots", held, count)
			}
		}
		hood = slices.DeleteFunc(hood, isHonest)
		most, sum = max(most, len(hood)), sum+len(hood)
	}
	if most == 0 || most > 4 {
		t.Errorf("the cloud had up to %d of %d slots", most, slots)
	}
	share := 100 * float64(sum) / (turns * slots)
	knownbug.Shows(t, "cloud-rotates-neighbours", share > 2, "it had %.1f%% of the slots, for a cap of 2%%", share)
}

// Attackers stay in reach throughout, so they would take a tenth of each slot that came free, and lose none.
func TestCutsInQuickSuccessionCostNoNeighbourItsSlot(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 1000, *hoodSeed)
	s.keepNeighbours(Config{}, MaxNeighbours)
	first, began := s.neighbourhood(MaxNeighbours), s.now
	var healed Instant
	s.honest = func(int, *wire.Packet, *wire.Packet) time.Duration { return silentIf(s.now < healed) }
	kept := slices.Clone(first)
	for i := range 12 {
		for healed = s.now + 12*time.Second; s.now < healed || !s.serving(); s.step() {
			if s.now > healed+time.Minute {
				t.Fatalf("it does not serve again: %s", s.describe())
			}
		}
		s.passWhile(true, time.Duration(i%4)*time.Second)
		peers, _ := s.victim.Neighbours(s.now, MaxNeighbours, nil)
		kept = slices.DeleteFunc(kept, func(h prefix.Host) bool {
			return !slices.ContainsFunc(peers, func(p Peer) bool { return p.Host == h })
		})
	}
	if lost, turns := len(first)-len(kept), int((s.now-began)/time.Minute)+1; lost > 2*turns { // a new holder may come from a later slot
		t.Errorf("%d neighbours are lost in %d turns", lost, turns)
	}
}
