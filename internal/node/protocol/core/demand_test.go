package core

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/view"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// The gaps between rounds at 4, 20 and 50 a second.
	usualGap, fastGap, fastestGap = 250 * time.Millisecond, 50 * time.Millisecond, 20 * time.Millisecond
	// jumpTime is how long the draws may take to follow a jump in demand.
	jumpTime = 20 * time.Second
	// The margin for unseen freezes takes 2.25 s of a sampler's seats, so that it needs shortened times as many.
	shortened = 21 / 18.75
)

func TestRoundsAreIndependentHoweverTheyAreAsked(t *testing.T) {
	t.Parallel()
	forty, everySize := []int{40}, []int{24, 100, 400, 3000}
	for name, c := range map[string]struct {
		habit
		users    int
		kin      *Kin
		networks []int
		trouble  func(*siege)
		// Among 3,000 prefixes it takes no more than mostChallenges a second. Only pastCap may over one seat in 2,000 come too soon.
		mostChallenges float64
		pastCap        bool
		// meanOver, if set, is how long the challenges are counted for.
		meanOver time.Duration
	}{
		"one a minute":               {habit: habit{gap: time.Minute}, mostChallenges: 20},
		"one a second":               {habit: habit{gap: time.Second}, mostChallenges: 20},
		"4 a second":                 {habit: habit{gap: usualGap}, networks: everySize, mostChallenges: 20},
		"4.4 a second":               {habit: habit{gap: 229 * time.Millisecond}, mostChallenges: 20},
		"5 a second":                 {habit: habit{gap: 200 * time.Millisecond}, mostChallenges: 25},
		"4 a second, unevenly":       {habit: habit{gap: usualGap, uneven: true}, mostChallenges: 31, meanOver: 20 * time.Minute},
		"20 a second":                {habit: habit{gap: fastGap}, networks: everySize, mostChallenges: 31},
		"50 a second":                {habit: habit{gap: fastestGap}, mostChallenges: 31},
		"rounds of 40":               {habit: habit{gap: usualGap, sizes: forty}, mostChallenges: 40},
		"rounds of 40, fast":         {habit: habit{gap: fastGap, sizes: forty}, networks: everySize, mostChallenges: 62},
		"mixed sizes":                {habit: habit{gap: fastGap, sizes: []int{1, 8, 20, 40}}, networks: everySize, mostChallenges: 62},
		"bursts 2 s apart":           {habit: habit{idle: 2 * time.Second}, mostChallenges: 31},
		"bursts 6 s apart":           {habit: habit{idle: 6 * time.Second}, mostChallenges: 31},
		"bursts 12 s apart":          {habit: habit{idle: 12 * time.Second}, mostChallenges: 31},
		"bursts 100 s apart":         {habit: habit{idle: 100 * time.Second}, mostChallenges: 31},
		"four users":                 {habit: habit{gap: usualGap}, users: 4, mostChallenges: 20},
		"four fast users":            {habit: habit{gap: fastGap}, users: 4, networks: everySize, mostChallenges: 31},
		"four fast ones of a caller": {habit: habit{gap: fastGap}, users: 4, kin: new(Kin), mostChallenges: 123},
		"four fast users of 40":      {habit: habit{gap: fastGap, sizes: forty}, users: 4, mostChallenges: 62},
		"half missed":                {habit: habit{gap: fastGap, missOneIn: 2}, mostChallenges: 70},
		"a tenth missed":             {habit: habit{gap: usualGap, missOneIn: 10}, mostChallenges: 27, meanOver: 20 * time.Minute},
		"a third missed, told late":  {habit: habit{gap: fastGap, missOneIn: 3, lateBy: 4}, mostChallenges: 52},
		"unstated":                   {habit: habit{gap: usualGap, unstated: true}, networks: everySize, mostChallenges: 90},
		"a new user each time":       {habit: habit{gap: usualGap, fickle: true}, mostChallenges: 90},
		"a tenth dead, four users":   {habit: habit{gap: fastGap}, users: 4, trouble: func(s *siege) { s.haunt(0.11) }, mostChallenges: 50},
		"unstated, slow":             {habit: habit{gap: time.Second, unstated: true}, mostChallenges: 33},
		"unstated, fast":             {habit: habit{gap: fastGap, unstated: true}, mostChallenges: view.MostDraws, pastCap: true},
		"30 users":                   {habit: habit{gap: usualGap}, users: 30, mostChallenges: 31},
		"a tenth dead":               {habit: habit{gap: usualGap}, trouble: func(s *siege) { s.haunt(0.11) }, mostChallenges: 30, meanOver: 30 * time.Minute},
		"a third dead":               {habit: habit{gap: usualGap}, trouble: func(s *siege) { s.haunt(0.5) }, mostChallenges: 72},
		"a third dead, fast":         {habit: habit{gap: fastGap}, trouble: func(s *siege) { s.haunt(0.5) }, mostChallenges: 105},
		"a tenth dead, bursts":       {habit: habit{idle: 100 * time.Second}, trouble: func(s *siege) { s.haunt(0.11) }, mostChallenges: 40},
		"a slow link, fast":          {habit: habit{gap: fastGap}, trouble: func(s *siege) { s.lag, s.loss = 2*time.Second, 0.05 }, mostChallenges: 100},
		// The node is then at its floor, where its reach now and then calls for more draws than its caller does.
		"a fifth on standby, fast": {habit: habit{gap: fastGap}, mostChallenges: 40, meanOver: 10 * time.Minute, trouble: func(s *siege) {
			s.honest = func(_ int, _, reply *wire.Packet) time.Duration {
				if reply.Kind == wire.Answer && s.random.IntN(5) == 0 {
					reply.Flags |= wire.Standby
				}
				return 0
			}
		}},
	} {
		if c.networks == nil {
			c.networks = []int{3000}
		}
		for _, prefixes := range c.networks {
			t.Run(fmt.Sprint(name, " among ", prefixes), func(t *testing.T) {
				t.Parallel()
				s, callers := idleSiege(t, prefixes), make([]*caller, max(c.users, 1))
				for i := range callers {
					callers[i] = &caller{habit: c.habit, client: Client{Kin: c.kin}}
				}
				if c.trouble != nil {
					c.trouble(s)
				}
				s.serve(jumpTime, callers...)
				rounds := 4000
				if c.missOneIn > 2 {
					// A run of misses is a jump in demand, and makes dozens of seats too soon at once.
					rounds = int(time.Hour / usualGap)
				}
				span := min((c.gap+c.idle/streakRounds)*time.Duration(rounds)/time.Duration(len(callers)), time.Hour)
				s.serve(span, callers...)
				tooSoon := 0
				var seen spells
				for _, caller := range callers {
					seen, tooSoon = append(seen, caller.seen), tooSoon+caller.tooSoon
				}
				// A caller that misses at random misses far more than its share in some minutes, and draws more for that.
				// Among so many dead prefixes, too, one minute in twenty costs a third more.
				if span = time.Minute; c.missOneIn > 0 || strings.HasPrefix(name, "a third dead") {
					span = 5 * time.Minute
				}
				challenges := s.serve(max(span, c.meanOver), callers...)
				t.Logf("%s, %.1f challenges a second, %d seats too soon", seen.wantIndependent(t, prefixes), challenges, tooSoon)
				mostTooSoon := rounds / 100
				if c.idle > time.Minute && c.trouble != nil {
					// Each burst is a jump in demand, and among the dead one in five lacks some seats. That makes 35 on average.
					knownbug.Shows(t, "k79-dependent-after-a-jump", tooSoon > mostTooSoon, "%d seats come too soon", tooSoon)
					mostTooSoon = 90
				}
				if prefixes == 3000 && (challenges > 1.01*shortened*c.mostChallenges || tooSoon > mostTooSoon != c.pastCap) {
					t.Errorf("want at most %v challenges, and seats too soon only past the cap", c.mostChallenges)
				}
			})
		}
	}
}

func TestUsualUserNeedsNoExtraDraw(t *testing.T) {
	t.Parallel()
	for _, prefixes := range []int{1000, 12_000} {
		s, c := idleSiege(t, prefixes), &caller{habit: habit{gap: usualGap, needed: briefly}}
		s.loss = 0.02
		s.haunt(0.05)
		for range 20 * time.Minute / Step {
			// A real timer is a little late, by varying amounts.
			c.next = s.now + time.Duration(s.random.Int64N(int64(Step/2)))
			if s.serve(Step, c); s.victim.view.DrawsPerSecond() != DefaultDraws || c.tooSoon > 0 {
				t.Fatalf("among %d prefixes it draws %d a second, and %d seats came too soon", prefixes, s.victim.view.DrawsPerSecond(), c.tooSoon)
			}
		}
	}
}

// A seat must be dealt four times in its tenure, and with one open round it has time for only just that.
func TestEachOpenRoundCostsAUsualUserOneDrawASecond(t *testing.T) {
	t.Parallel()
	for _, open := range []int{1, 2, 3, 6, 12} {
		s, c := idleSiege(t, 12_000), &caller{habit: habit{gap: usualGap, needed: briefly}, client: Client{Open: open}}
		s.loss = 0.02
		s.haunt(0.05)
		s.serve(jumpTime, c)
		if s.serve(10*time.Minute, c); s.victim.view.DrawsPerSecond() > DefaultDraws+open || c.tooSoon > 0 {
			t.Errorf("with %d open it draws %d a second, and %d seats came too soon", open, s.victim.view.DrawsPerSecond(), c.tooSoon)
		}
	}
}

func TestGreedyCallerUsesUpNobodyElsesDraws(t *testing.T) {
	t.Parallel()
	// Streams without a name are one caller's users.
	for _, c := range []struct {
		unstated bool
		kin      *Kin
	}{{}, {unstated: true}, {kin: new(Kin)}} {
		user := func(h habit) *caller { return &caller{habit: h, client: Client{Kin: c.kin}} }
		s, greedy := idleSiege(t, 3000), user(habit{gap: fastGap, sizes: []int{MaxCount}, unstated: c.unstated})
		before, after, rare := user(habit{gap: usualGap}), user(habit{gap: fastGap}), &caller{habit: habit{gap: time.Minute}}
		s.serve(jumpTime, before)
		if s.serve(time.Minute, greedy, before); before.tooSoon > 0 {
			t.Errorf("as it begins, %d of another's seats come too soon", before.tooSoon)
		}
		// A user's first round is an unstated one, so it shares the lot of an unstated greedy caller.
		if s.serve(jumpTime, greedy, before, after, rare); rare.tooSoon > 0 && !c.unstated {
			t.Errorf("%d seats of a new user's first round come too soon", rare.tooSoon)
		}
		challenges := s.serve(2*time.Minute, greedy, before, after, rare)
		spells{before.seen, after.seen}.wantIndependent(t, s.prefixes)
		if others := before.tooSoon + after.tooSoon + rare.tooSoon; others > 0 || greedy.tooSoon == 0 || challenges > view.MostDraws+1 {
			t.Errorf("%d of its seats and %d of the others' come too soon, at %.0f challenges a second", greedy.tooSoon, others, challenges)
		}
	}
}

// Of callers that take turns, each gets every so-manieth round.
func TestCallersThatShareAUserFallIntoNoRhythm(t *testing.T) {
	t.Parallel()
	for _, h := range []habit{{gap: usualGap / 20}, {gap: usualGap / 20, unstated: true}, {gap: fastGap}} {
		s, all, most := idleSiege(t, 3000), &caller{habit: h}, 0.0
		s.serve(jumpTime, all)
		s.serve(3000*h.gap, all)
		for callers := 1; callers <= 64; callers++ {
			most = max(most, all.seen.shared(callers))
		}
		if t.Logf("%+v: a caller's successive rounds share up to %.1f peers", h, most); most > 2 {
			t.Error("that is over two")
		}
	}
}

// Callers of every kind come and go, while peers die, contests pass seats on, and the node is paused and cut off.
// The last two users are one caller's.
func TestSeatComesAgainToACallerOnlyAfterItsRestUnlessTheRoundSaysSo(t *testing.T) {
	t.Parallel()
	type seat struct {
		host       prefix.Host
		challenged Instant
		peer       *Peer
		caller     int
	}
	type dealing struct{ user, seen int }
	for _, prefixes := range []int{200, 3000} {
		s, last, reused := idleSiege(t, prefixes), map[seat]dealing{}, 0
		s.haunt(0.1)
		kin := new(Kin)
		clients, seen := []*Client{nil, {}, {}, {Kin: kin}, {Kin: kin}}, make([]int, 5)
		for step := range 4000 {
			s.step()
			fake := beside(public(s.random.IntN(s.hostile)), step)
			s.victim.push(fake, wire.Announce, fake)
			if s.blocked = 0; step%1000 > 960 {
				s.blocked = prefixes
			} else if step%300 == 0 {
				s.pause(Step * time.Duration(s.random.IntN(40)))
			}
			for range s.random.IntN(1 + step/100%8) {
				user := s.random.IntN(1 + step/150%len(clients))
				if step%2000 > 1000 {
					user = max(user, 1) // the draws for nameless calls leave the others little need of a seat again
				}
				round, _ := s.victim.Sample(s.now, Request{Count: 20, Client: clients[user]}, nil)
				if s.random.IntN(5) == 0 {
					s.victim.Discount(clients[user], round.Distinct)
					continue
				}
				if seen[user]++; round.TooSoon > 0 {
					continue
				}
				for _, p := range round.Peers {
					if before, again := last[seat{p.Host, p.Challenged, p, min(user, 3)}]; again {
						if reused++; user == 0 || before.user != user || seen[user]-before.seen < streakRounds {
							t.Fatalf("a seat of %+v comes in round %d of user %d", before, seen[user], user)
						}
					}
					if last[seat{p.Host, p.Challenged, p, min(user, 3)}] = (dealing{user, seen[user]}); s.now >= min(p.Until, p.Challenged+MaxAge) {
						t.Fatalf("at %v it deals %+v", s.now, p)
					}
				}
			}
		}
		if reused < 1000 {
			t.Errorf("only %d seats came again", reused)
		}
	}
}

func TestUsersThatAskOnlyOnceUseUpNobodyElsesDraws(t *testing.T) {
	t.Parallel()
	s, steady, crowd := idleSiege(t, 3000), &caller{habit: habit{gap: usualGap}}, &caller{habit: habit{gap: time.Millisecond, fickle: true}}
	s.serve(jumpTime, steady)
	if s.serve(time.Minute, steady, crowd); steady.tooSoon > 0 {
		t.Errorf("%d of a steady user's seats come too soon", steady.tooSoon)
	}
}

// Single minutes cost up to half more, so the test above has wider bounds for them.
func TestTheUsualMinuteOfAMemoryThatIsAThirdDeadTakesFewChallenges(t *testing.T) {
	t.Parallel()
	for gap, most := range map[time.Duration]float64{usualGap: 65, fastGap: 100} {
		s, c := idleSiege(t, 3000), &caller{habit: habit{gap: gap}}
		s.haunt(0.5)
		s.serve(jumpTime, c)
		minutes := make([]float64, 21)
		for i := range minutes {
			minutes[i] = s.serve(time.Minute, c)
		}
		t.Logf("a round each %v takes %.0f challenges a second", gap, minutes)
		if slices.Sort(minutes); minutes[len(minutes)/2] > 1.01*shortened*most {
			t.Errorf("want at most %v in the median minute", most)
		}
	}
}
