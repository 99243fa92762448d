package core

import (
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

func cutUnderAStaleFloor(t *testing.T, lead time.Duration) (w *world, newcomer *node) {
	return cutLeaving(t, 45, lead)
}

// cutLeaving leaves so many of 100 real nodes on the side of a newcomer whose floor is 40.
// The first ten stand for attackers, and state no size.
func cutLeaving(t *testing.T, left int, lead time.Duration) (w *world, newcomer *node) {
	const all, hostile = 100, 10
	w = newWorld(t)
	w.floor = 40
	seeds := []prefix.Host{public(0), public(hostile)}
	for i := range all {
		w.start(public(i), Config{Seeds: seeds})
	}
	silent := func(d *datagram) bool {
		if p := d.parse(); p.Kind == wire.Answer && indexOf(d.from) < hostile {
			p.Facts.Size = 0
			d.data = testWire.AppendMarshal(nil, p)
		}
		return true
	}
	w.filter = silent
	w.run(2*time.Minute, nil)
	cut := func() {
		far := func(h prefix.Host) bool { return indexOf(h) >= left && indexOf(h) < all }
		w.filter = func(d *datagram) bool { return far(d.from) == far(d.to) && silent(d) }
	}
	if lead < 0 {
		cut()
		w.run(-lead, nil)
	}
	newcomer = w.start(public(all), Config{Seeds: seeds})
	w.run(lead, nil)
	cut()
	return w, newcomer
}

func TestANewcomerWithAStaleFloorGoesByTheSizeThatItsPeersState(t *testing.T) {
	t.Parallel()
	for _, lead := range []time.Duration{-time.Minute, 20 * time.Second} {
		t.Run(fmt.Sprint("it starts before the cut by ", lead), func(t *testing.T) {
			t.Parallel()
			w, newcomer := cutUnderAStaleFloor(t, lead)
			w.await("it refuses", 30*time.Second, func() bool { return !newcomer.Serving(w.now) })
			w.run(3*time.Minute, func() {
				if round, err := newcomer.Sample(w.now, Request{Count: 20}, nil); err == nil {
					t.Fatalf("it serves, with a reach of %.2f", round.Reach)
				}
				if round, err := newcomer.Sample(w.now, Request{Count: 20, AllowPartial: true}, nil); err == nil && (!round.Partial || round.Reach > FloorShare) {
					t.Fatalf("it gives a round whose Partial is %v, with a reach of %.2f", round.Partial, round.Reach)
				}
			})
			if refusal := newcomer.status().Refusal; !errors.Is(refusal, ErrCutOff) || refusal.Need != RightFloor(99) && refusal.Need != RightFloor(100) {
				t.Errorf("it says %v", refusal)
			}
			w.filter = nil
			w.await("all serve", time.Minute, func() bool { return allServe(w.nodes) })
			w.shareOf(w.nodes[:10], []*node{newcomer}, time.Minute).wantAtMost(t, 13)
		})
	}
}

// The cut lowers the newcomer's first usual size, which it has before its peers have noticed.
func TestACutAtTheEndOfANewcomersFirstMinuteStopsItToo(t *testing.T) {
	t.Parallel()
	for lead := 44 * time.Second; lead <= 50*time.Second; lead += 2 * time.Second {
		t.Run(lead.String(), func(t *testing.T) {
			t.Parallel()
			w, newcomer := cutLeaving(t, 63, lead)
			w.await("it refuses", 40*time.Second, func() bool { return !newcomer.Serving(w.now) })
			w.run(2*time.Minute, func() {
				if newcomer.Serving(w.now) {
					t.Fatalf("it serves, with a usual size of %d", newcomer.status().Usual)
				}
			})
			w.filter = nil
			w.await("all serve", time.Minute, func() bool { return allServe(w.nodes) })
		})
	}
}

func TestAllowPartialLiftsEveryRefusalForACutAndNoOther(t *testing.T) {
	t.Parallel()
	w, newcomer := cutUnderAStaleFloor(t, -time.Minute)
	cfg := Config{Seeds: newcomer.cfg.Seeds}
	returning := cfg
	returning.Saved, returning.Downtime = Snapshot{Usual: usualOf(45)}, time.Minute
	nodes := map[string]*node{
		"a newcomer that meets its floor": newcomer,
		"a newcomer under its floor":      w.start(public(101), cfg),
		"a node with a stale size":        w.start(public(102), returning),
		"a node that has served":          w.nodes[20],
	}
	nodes["a newcomer under its floor"].SetFloors(w.now, Floors{All: 80})
	reasons := map[string]map[error]bool{}
	compare := func() {
		for name, n := range nodes {
			_, plain := n.Sample(w.now, Request{Count: 20}, nil)
			round, err := n.Sample(w.now, Request{Count: 20, AllowPartial: true}, nil)
			cutOff := errors.Is(plain, ErrCutOff)
			if cutOff && !round.Partial || !cutOff && (round.Partial || !errors.Is(err, errors.Unwrap(plain))) {
				t.Fatalf("%s refuses with %v, and with AllowPartial gives %v, partial: %v", name, plain, err, round.Partial)
			}
			if reasons[name] == nil {
				reasons[name] = map[error]bool{}
			}
			reasons[name][errors.Unwrap(plain)] = true
		}
	}
	w.run(time.Minute, nil)
	w.run(time.Minute, compare)
	for _, n := range nodes {
		n.acceptLoss(w.now, 30)
	}
	w.run(time.Minute, compare)
	for name := range nodes {
		if met := reasons[name]; !met[ErrCutOff] || !met[ErrCatchingUp] || !met[nil] {
			t.Errorf("%s was not cut off, catching up and serving in turn: %v", name, met)
		}
	}
}

func TestAnOperatorsOrAPersonsWordOutranksPeersThatLackIt(t *testing.T) {
	t.Parallel()
	w, first := cutUnderAStaleFloor(t, -time.Minute)
	cfg := Config{Seeds: first.cfg.Seeds}
	reset, shrunk, crashed, untold := first, w.start(public(101), cfg), w.start(public(102), cfg), w.start(public(103), cfg)
	w.run(time.Minute, nil)
	restart := func(n *node) *node {
		n.down, n.cfg.Saved, n.cfg.Downtime = true, n.Snapshot(), time.Hour
		return w.start(n.host, n.cfg)
	}
	reset.ResetReach(w.now)
	shrunk.acceptLoss(w.now, 36)
	crashed.ResetReach(w.now)
	crashed, untold = restart(crashed), restart(untold)
	w.await("those that were told serve", 30*time.Second, func() bool { return allServe([]*node{reset, shrunk, crashed}) })
	if w.run(30*time.Second, nil); untold.Serving(w.now) {
		t.Error("a restart alone has outranked its peers")
	}
}

// The node is as near its floor as may be, and attackers answer first, last, or all at once.
func TestAttackersWhoStateAHugeSizeStopNoNewcomer(t *testing.T) {
	t.Parallel()
	late := allowMisses(t, 3)
	for seed := range uint64(30) {
		for _, lag := range []time.Duration{0, 2 * time.Second} {
			s := toldAHugeSize(t, lag, seed)
			if lag == 0 {
				s.passUntil(true, 30*time.Second)
			} else {
				took := s.passUntil(true, time.Minute)
				late.want(took <= 30*time.Second, "siege %d takes %v", s.salt, took)
			}
			s.passWhile(true, time.Minute)
		}
	}
}

func TestNewcomerOnASlowLinkCanBelieveAHugeSizeForSeconds(t *testing.T) {
	t.Parallel()
	believes := false
	for seed := uint64(0); seed < 600 && !believes; seed++ {
		s := toldAHugeSize(t, 2*time.Second, seed)
		s.each = func() { believes = believes || s.victim.gate.Size.Stated() > 0 }
		s.passUntil(true, time.Minute)
	}
	knownbug.Shows(t, "huge-size-delays-a-start", believes, "it believes them: %v", believes)
}

func toldAHugeSize(t *testing.T, lag time.Duration, seed uint64) *siege {
	s := newSiege(t, 1000, seed)
	s.blocked, s.lag = 120, lag
	const period = 3 * time.Second
	s.tactic = func(_ prefix.Host, _, reply *wire.Packet) time.Duration {
		if reply.Kind == wire.Answer {
			reply.Facts.Size = math.MaxUint16
		}
		return []time.Duration{0, period, period - s.now%period}[seed%3]
	}
	s.join(Config{Saved: Snapshot{Hosts: s.decayedDisk(1).Hosts}})
	return s
}

// One saved its size when the network had 45 prefixes, as its floor tells, and one when it had all 100.
func TestANodeThatReturnsWithAStaleSizeGoesByItsPeersButPassesNothingOn(t *testing.T) {
	t.Parallel()
	w, newcomer := cutUnderAStaleFloor(t, -time.Minute)
	back := func(i int, usual float64) *node {
		return w.start(public(i), Config{Seeds: newcomer.cfg.Seeds, Saved: Snapshot{Usual: usualOf(usual)}, Downtime: time.Minute})
	}
	stale, informed := back(101, 45), back(102, 100)
	w.run(3*time.Minute, func() {
		if stale.Serving(w.now) || informed.Serving(w.now) {
			t.Fatal("one serves")
		}
	})
	for n, usual := range map[*node]int{newcomer: 0, stale: 45, informed: 100} {
		if s := n.status(); s.Usual != usual || !errors.Is(s.Refusal, ErrCutOff) || n.gate.Warns(true) != (n == informed) {
			t.Errorf("one that has seen %d states %d, says %v, and warns: %v", usual, s.Usual, s.Refusal, n.gate.Warns(true))
		}
	}
	w.filter = nil
	w.await("all serve", time.Minute, func() bool { return allServe(w.nodes) })
}

// stating has so many in a hundred of the honest peers state a size.
func (s *siege) stating(percent int, size uint16) {
	s.honest = func(i int, _, reply *wire.Packet) time.Duration {
		if reply.Kind == wire.Answer && i%100 < percent {
			reply.Facts.Size = size
		}
		return 0
	}
}

// Its peers have seen 1,400 prefixes, and its floor is confirmed for 900. Attackers have a sixth of those in its reach.
func TestANewcomerInACutNeverServesIfHalfOfItsPeersAreInformed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		s := newSiege(t, 1400, seed)
		s.floor, s.blocked, s.lag = RightFloor(900), 1400-800, Step*time.Duration(seed%4)
		s.stating(60, 1400)
		s.join(Config{})
		s.victim.SetFloors(s.now, Floors{All: s.floor, Confirmed: today})
		s.passWhile(false, 3*time.Minute)
	}
}

// Of the 800 prefixes in its reach, 268 state the size. Half of its counts then show under a third.
func TestANewcomerAmongJustAThirdOfInformedPeersNeverServes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		s := newSiege(t, 1400, seed)
		s.floor, s.blocked = 500, 1400-800
		s.stating(44, 1400)
		s.join(Config{})
		if s.passWhile(false, 30*time.Second); seed < 6 {
			s.passWhile(false, 11*time.Minute)
		}
	}
}

func TestANewcomerThatIsToldTheSizeServesAsSoonAsOneWithTheRightFloor(t *testing.T) {
	t.Parallel()
	took := map[int]time.Duration{}
	for seed := range uint64(10) {
		for floor, percent := range map[int]int{500: 100, 800: 0} {
			s := newSiege(t, 1000, seed)
			s.stating(percent, 1000)
			s.join(Config{MinPrefixes: floor})
			began := s.now
			s.passUntil(true, time.Minute)
			took[floor] += (s.now - began) / 10
			s.passWhile(true, 20*time.Second)
		}
	}
	if t.Log(took); took[500] > took[800]+time.Second {
		t.Error("it takes over a second longer")
	}
}

func TestANodeSaysCutOffThoughItCountsAboutWhatItsOwnSizeRequires(t *testing.T) {
	t.Parallel()
	w, newcomer := cutUnderAStaleFloor(t, -time.Minute)
	var nodes []*node
	for i := range 8 {
		saved := Snapshot{Usual: usualOf(float64(62 + 2*i))}
		nodes = append(nodes, w.start(public(101+i), Config{Seeds: newcomer.cfg.Seeds, Saved: saved, Downtime: time.Minute}))
	}
	w.run(40*time.Second, nil)
	w.run(3*time.Minute, func() {
		for _, n := range nodes {
			if _, err := n.Sample(w.now, Request{Count: 20}, nil); !errors.Is(err, ErrCutOff) {
				t.Fatalf("one that requires %.0f gives the error %v", n.gate.Size.Required(), err)
			}
		}
	})
}

func TestAResetOutlastsRestartsWhilePeersStateMore(t *testing.T) {
	t.Parallel()
	w, n := cutUnderAStaleFloor(t, -time.Minute)
	n.ResetReach(w.now)
	for _, served := range []time.Duration{70 * time.Second, 10 * time.Second, 3 * time.Minute} {
		w.run(served, nil)
		n.down, n.cfg.Saved, n.cfg.Downtime = true, n.Snapshot(), time.Second
		n = w.start(n.host, n.cfg)
		w.await("it serves again", time.Minute, func() bool { return n.Serving(w.now) })
	}
}

func TestAResetOutlastsPeersThatAreNearAThird(t *testing.T) {
	if testing.Short() {
		t.Skip("runs 46 nodes for over half an hour of virtual time")
	}
	t.Parallel()
	w, first := cutUnderAStaleFloor(t, -time.Minute)
	// Of the 46 on this side, 18 go on stating the old size.
	reset := append(w.nodes[28:45:45], first)
	for _, n := range reset {
		n.ResetReach(w.now)
	}
	// Nothing but their size keeps the word for so long. The far side is of no more use.
	for _, far := range w.nodes[45:100] {
		far.down = true
	}
	w.run(35*time.Minute, nil)
	for _, n := range reset {
		if !n.gate.Size.Lasting().Accepted {
			t.Fatalf("%v has dropped its operator's word", n.host)
		}
	}
}

func TestAResetIsKeptWhileThoseWhoStateMoreAreAway(t *testing.T) {
	t.Parallel()
	w, n := cutUnderAStaleFloor(t, -time.Minute)
	// Of the 46 on this side, 21 go on stating the old size, and the floor is met without them.
	warners := w.nodes[10:31]
	for _, other := range append(w.nodes[31:45:45], n) {
		other.SetFloors(w.now, Floors{All: 20})
		other.ResetReach(w.now)
	}
	w.run(20*time.Second, nil)
	for _, away := range []bool{true, false} {
		for _, warner := range warners {
			warner.down = away
		}
		w.run(time.Minute, nil)
	}
	if !n.Serving(w.now) {
		t.Fatal("it does not serve before its restart")
	}
	n.down, n.cfg.Saved, n.cfg.Downtime = true, n.Snapshot(), time.Second
	n = w.start(n.host, n.cfg)
	w.await("it serves again", time.Minute, func() bool { return n.Serving(w.now) })
}

// Hope comes in long spells, so one node's 3 minutes say little.
func TestNodeThatHopesInVainStillWarnsABracedPeer(t *testing.T) {
	t.Parallel()
	for _, loss := range []float64{31, 32, 34} {
		warns, steps := 0, 0
		for seed := range uint64(3) {
			o := newOutage(t, 12_000, *sweepSeed+seed)
			o.settle(Config{MinPrefixes: 6000})
			o.lose(loss)
			o.passUntil(false, 10*time.Minute)
			for range 3 * time.Minute / Step {
				o.step()
				warns, steps = warns+oneIf(o.victim.gate.Warns(true)), steps+1
			}
		}
		if t.Logf("at %v%% lost they warn in %d of %d steps", loss, warns, steps); warns < steps/2 {
			t.Fail()
		}
	}
}

// Attackers are all that it reaches. They are a third of only a very stale floor.
func TestALieThatANewcomerHasBelievedEndsWithItsEclipse(t *testing.T) {
	t.Parallel()
	for floor, believed := range map[int]int{800: 0, 200: math.MaxUint16} {
		s := newSiege(t, 1000, 1)
		s.tell(lies[0])
		list := s.tactic
		s.tactic = func(fake prefix.Host, request, reply *wire.Packet) time.Duration {
			reply.Facts.Size = math.MaxUint16
			return list(fake, request, reply)
		}
		s.blocked = s.prefixes - s.hostile
		s.join(Config{MinPrefixes: floor})
		if s.passWhile(false, 3*time.Minute); s.victim.status().Stated != believed {
			t.Fatal(s.describe())
		}
		s.blocked = 0
		s.passUntil(true, 40*time.Second)
		s.passWhile(true, time.Minute)
	}
}
