package core

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

func TestSevenPeersRefuseAndEightServe(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	seeds := []prefix.Host{public(0)}
	for i := range MinPeers {
		w.start(public(i), Config{Seeds: seeds})
	}
	w.run(40*time.Second, nil)
	for _, n := range w.nodes {
		_, err := n.Sample(w.now, Request{Count: 20}, nil)
		if want := "too_few_peers: 7 verified prefixes, need 8"; err == nil || err.Error() != want {
			t.Fatalf("%v says %v, want %s", n.host, err, want)
		}
	}
	w.start(public(MinPeers), Config{Seeds: seeds})
	w.await("all nine serve", 15*time.Second, func() bool { return allServe(w.nodes) })
}

func TestJoinerRefusesUntilItKnowsTheNetwork(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.found(400)
	w.run(10*time.Second, nil)
	joiner := w.start(public(400), Config{Seeds: []prefix.Host{public(3)}})
	w.await("the joiner serves", 15*time.Second, func() bool { return joiner.Serving(w.now) })
	if known := joiner.Status(w.now).Remembered; known < 360 {
		t.Errorf("it serves knowing %d of 400 prefixes", known)
	}
}

func TestRestartWithADiskNeedsNoSeed(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		founders        int
		downtime, limit time.Duration
	}{"good": {100, 0, 10 * time.Second}, "day old": {60, 24 * time.Hour, 15 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			old := w.found(c.founders)[5]
			w.run(30*time.Second, nil)
			old.down = true
			again := w.start(old.host, Config{Saved: old.Snapshot(), Downtime: c.downtime, Seeds: []prefix.Host{public(999)}})
			w.await("it serves", c.limit, func() bool { return again.Serving(w.now) })
		})
	}
}

func TestFieldCase19HourLongSplitHeals(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.found(40)
	w.run(time.Minute, nil)
	west := func(h prefix.Host) bool { return h.Lo < public(20).Lo }
	w.filter = func(d *datagram) bool { return west(d.from) == west(d.to) }
	w.run(20*time.Second, nil)
	w.run(time.Hour, func() {
		for _, n := range nodes {
			if _, err := n.Sample(w.now, Request{Count: 20}, nil); !errors.Is(err, ErrCutOff) {
				t.Fatalf("at %v, %v reaches half the network and says %v", w.now, n.host, err)
			}
		}
	})
	round, err := nodes[1].Sample(w.now, Request{Count: 20, AllowPartial: true}, nil)
	if err != nil || !round.Partial || round.Reach > 0.6 {
		t.Errorf("a partial round: %+v, %v", round, err)
	}
	w.filter = nil
	w.await("all serve after the heal", 30*time.Second, func() bool { return allServe(nodes) })
	for _, n := range nodes {
		if known := n.Status(w.now).Remembered; known < 36 {
			t.Errorf("%v serves knowing %d of 39 prefixes", n.host, known)
		}
	}
	if seen := len(w.tally(10*time.Second, nodes[:20])); seen != len(nodes) {
		t.Errorf("the west samples %d of %d nodes", seen, len(nodes))
	}
}

func TestResetReachAcceptsASmallerNetwork(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.found(40)
	w.run(time.Minute, nil)
	for _, n := range nodes[15:] {
		n.down = true
	}
	w.await("it refuses", 15*time.Second, func() bool { return !nodes[0].Serving(w.now) })
	nodes[0].ResetReach(w.now)
	w.await("it serves again", 30*time.Second, func() bool { return nodes[0].Serving(w.now) })
}

func TestCallersAloneDoNotMakeANodeReady(t *testing.T) {
	t.Parallel()
	for what, seed := range map[string]prefix.Host{"silent": public(999), "not admitted": mustParse("10.0.0.1:7946")} {
		w := newWorld(t)
		n := w.start(public(0), Config{Seeds: []prefix.Host{seed}})
		for i := range 20 {
			w.puppet(public(100+i), nil, nil)
			w.announce(public(100+i), wire.Announce)
		}
		w.run(3*time.Minute, nil)
		if _, err := n.Sample(w.now, Request{Count: 20}, nil); !errors.Is(err, ErrCatchingUp) {
			t.Errorf("with its only seed %s it says: %v", what, err)
		}
	}
}

func TestNewcomerWaitsForItsOnlyHonestSeed(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	honest := w.found(180)[0]
	w.run(10*time.Second, nil)
	var fakes []prefix.Host
	for i := range 20 {
		fakes = append(fakes, public(500+i))
	}
	for _, fake := range fakes {
		w.puppet(fake, fakes, nil)
	}
	honest.down = true
	n := w.start(public(200), Config{Seeds: append(fakes[:7:7], honest.host)})
	w.run(45*time.Second, func() {
		if n.Serving(w.now) {
			t.Fatal("it serves from hostile seeds alone")
		}
	})
	honest.down = false
	w.await("it serves", 15*time.Second, func() bool { return n.Serving(w.now) })
	if known := n.Status(w.now).Remembered; known < 170 {
		t.Errorf("it serves knowing %d of 200 prefixes", known)
	}
}

// The honest seed has had its say, but the network behind it is out of reach.
func TestNewcomerWaitsUntilItKnowsWhatItsHonestSeedNames(t *testing.T) {
	t.Parallel()
	for _, loss := range []float64{0.85, 1} {
		w, hostile := newWorld(t), attackers(20)
		honest := w.found(180)[3].host
		for _, fake := range hostile {
			w.puppet(fake, hostile, nil)
		}
		n := w.start(public(200), Config{Seeds: append(hostile[:7:7], honest)})
		w.await("the honest seed answers", time.Second, func() bool { return findSeed(n.seeds, honest).heard })
		back := w.now + 45*time.Second
		w.filter = func(d *datagram) bool {
			return d.to != n.host || slices.Contains(hostile, d.from) || w.now > back || w.random.Float64() >= loss
		}
		w.wantFairStart(n, hostile)
	}
}

// However long the honest network was out of reach, it is found soon after.
func TestNewcomerKeepsAskingASeedThatItHasNotMatched(t *testing.T) {
	t.Parallel()
	w, hostile := newWorld(t), attackers(20)
	honest := w.found(180)[3].host
	for _, fake := range hostile {
		w.puppet(fake, hostile, nil)
	}
	n := w.start(public(200), Config{Seeds: append(hostile[:7:7], honest)})
	w.filter = func(d *datagram) bool {
		return d.to != n.host || slices.Contains(hostile, d.from) || d.from == honest && d.parse().Kind == wire.Peers
	}
	w.run(2*time.Minute, nil)
	w.filter = nil
	w.await("it knows the network", 15*time.Second, func() bool { return n.pool.Len() > 170 })
}

func TestCrawlEndsThoughLiarsKeepNamingGhosts(t *testing.T) {
	t.Parallel()
	w, hostile := newWorld(t), attackers(20)
	honest := w.found(180)[3].host
	ghosts := slices.Clone(hostile)
	for i := range 150 {
		ghosts = append(ghosts, public(2000+i))
	}
	for _, fake := range hostile {
		w.puppet(fake, ghosts, nil)
	}
	n := w.start(public(200), Config{Seeds: append(hostile[:7:7], honest), MinPrefixes: 130})
	w.await("it serves", 25*time.Second, func() bool { return n.Serving(w.now) })
	w.wantFairStart(n, hostile)
	if sent := n.counters.Sent; sent > 2000 {
		t.Errorf("joining 200 prefixes took %d packets", sent)
	}
}

// A node that is cut off forgets no proven host, so after a long split much of its memory is dead.
func TestHealDoesNotWaitForTheDeadToBeForgotten(t *testing.T) {
	inEachRelease(t, func(t *testing.T, packers float64) {
		s := newSiege(t, 4000, 1, packers)
		s.answerPulls(func(prefix.Host) []prefix.Host { return nil })
		s.join(Config{})
		s.wantFairStart()
		s.pass(time.Minute)
		whole := s.prefixes
		s.prefixes = s.hostile
		s.pass(30 * time.Second)
		if s.victim.phase != cutOff {
			t.Fatalf("among attackers alone it is in phase %d", s.victim.phase)
		}
		for i := range whole {
			s.victim.vouch(public(2*whole + i))
		}
		s.prefixes = whole
		s.wantFairStart()
	})
}

// The only seed is honest, but too busy to answer twice, and its one list is lost.
func TestSeedThatIsNeverMatchedDoesNotLeaveANewcomerToItsCallers(t *testing.T) {
	t.Parallel()
	w, hostile := newWorld(t), attackers(20)
	seed := w.found(180)[3].host
	n := w.start(public(200), Config{Seeds: []prefix.Host{seed}})
	w.await("the seed answers", time.Second, func() bool { return n.seeds[0].heard })
	w.filter = func(d *datagram) bool { return d.to != n.host || slices.Contains(hostile, d.from) }
	for _, fake := range hostile {
		w.puppet(fake, hostile, nil)
		w.announce(fake, wire.Announce)
	}
	w.run(90*time.Second, func() {
		if n.Serving(w.now) {
			t.Fatal("it serves from its callers alone")
		}
	})
	w.filter = nil
	w.wantFairStart(n, hostile)
}

func TestSeedWhoseNameDoesNotResolveCountsAsSilent(t *testing.T) {
	t.Parallel()
	for others, wait := range []time.Duration{2 * time.Minute, 45 * time.Second} {
		w, hostile := newWorld(t), attackers(20)
		n := w.start(public(0), Config{SeedsPending: true})
		n.SetSeeds(w.now, hostile[:others], true)
		for _, fake := range hostile {
			w.puppet(fake, hostile, nil)
			w.announce(fake, wire.Announce)
		}
		w.run(wait, func() {
			if n.Serving(w.now) {
				t.Fatalf("with %d hostile seeds it serves attackers alone", others)
			}
		})
	}
}

// The only seed dies as soon as it has answered, and the pings that audit its list are lost.
func TestOneListFromASeedIsEnough(t *testing.T) {
	inEachRelease(t, func(t *testing.T, packers float64) {
		s := newSiege(t, 2000, 1, packers)
		s.answerPulls(func(prefix.Host) []prefix.Host { return nil })
		s.victim = s.start(public(s.prefixes), Config{Seeds: []prefix.Host{public(s.prefixes - 1)}})
		for !s.victim.seeds[0].heard {
			s.step()
		}
		s.thaw = never
		for range 4 * time.Second / Step {
			s.flying = nil
			s.step()
		}
		s.wantFairStart()
	})
}

func TestSilentSeedIsMatchedOnlyByWitnessesOfARecentFullList(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		flags   wire.Flags
		silence time.Duration
		matched bool
	}{
		"witnesses answer in time": {0, 30 * time.Second, true},
		"they answer too late":     {0, 70 * time.Second, false},
		"the seed was catching up": {wire.CatchingUp, 0, false},
	} {
		w, seed, named := newWorld(t), public(500), attackers(20)
		n := w.start(public(0), Config{Advertise: public(0), Seeds: []prefix.Host{seed}})
		for _, host := range named {
			w.puppet(host, named, nil)
			n.vouch(host)
		}
		w.at[seed] = func(d datagram) {
			delete(w.at, seed)
			w.inject(seed, n.host, &wire.Packet{Kind: wire.Peers, Flags: c.flags, Nonce: d.parse().Nonce, Tips: wire.AppendTips(nil, named)})
		}
		ends := w.now + c.silence
		w.filter = func(d *datagram) bool { return w.now > ends || d.from == seed || d.parse().Kind != wire.Peers }
		if w.run(2*time.Minute, nil); n.seeds[0].matched != c.matched {
			t.Errorf("%s: matched is %v", name, !c.matched)
		}
	}
}
