package core

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/poll"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// vote has some nodes answer polls, and tells every node that the network votes.
func vote(nodes []*node) {
	for _, n := range nodes[0].world.nodes {
		n.SetNetworkVotes(true)
	}
	answer(nodes)
}

func answer(nodes []*node) {
	for _, n := range nodes {
		n.SetAnswering(poll.Never)
	}
}

// shareOf returns the share of the samplers' samples that go to some nodes, and fails if any sampler refuses.
func (w *world) shareOf(some, samplers []*node, span time.Duration) (s share) {
	w.t.Helper()
	w.run(span, func() {
		for _, n := range samplers {
			peers := n.sample()
			if peers == nil {
				w.t.Fatalf("%v refuses: %v", n.host, n.status().Refusal)
			}
			s.add(peers, func(h prefix.Host) bool {
				return slices.ContainsFunc(some, func(n *node) bool { return n.host == h })
			})
		}
	})
	return s
}

func TestNodesThatCannotVoteAreSampledOnlyAsFarAsTheFloorNeedsThem(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		nodes, idle, floor int
		most               float64
	}{
		{65, 6, 52, 0},
		// A floor that is too low spares no more of them than the right one.
		{65, 15, 40, 4},
		{40, 9, 24, 4},
		// Thirty other voters leave a floor of 32 two short, which is 6% of the seats.
		{40, 9, 32, 7.5},
	} {
		w := newWorld(t)
		w.floor = c.floor
		for i := range c.nodes {
			w.start(public(i), Config{Seeds: []prefix.Host{public(0)}})
		}
		idle, voters := w.nodes[:c.idle], w.nodes[c.idle:]
		least := 89 * float64(c.idle) / float64(c.nodes)
		w.run(30*time.Second, nil)
		if before := w.shareOf(idle, voters, 5*time.Second); before.percent() < least {
			t.Errorf("%+v: while nobody votes they get only %.1f%%", c, before.percent())
		}
		vote(voters)
		for began := w.now; slices.ContainsFunc(idle, func(n *node) bool { return !n.status().Standing.Standby }); w.shareOf(idle, w.nodes, Step) {
			if w.now-began > 10*time.Second {
				t.Fatalf("%+v: the idle do not go on standby", c)
			}
		}
		// Their earlier seats last this long.
		w.shareOf(idle, w.nodes, MaxAge)
		w.shareOf(idle, voters, 30*time.Second).wantAtMost(t, c.most)
		vote(idle)
		w.run(30*time.Second, nil)
		if after := w.shareOf(idle, voters, 5*time.Second); after.percent() < least {
			t.Errorf("%+v: once they vote they get only %.1f%%", c, after.percent())
		}
	}
}

// Passing over all nine would give any four of the 30 other voters 13.3%, so some votes have to be lost.
func TestIdleNodesBeyondAFifthAreSampledSoThatATenthGetsAnEighth(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.floor = 24
	for i := range 40 {
		w.start(public(i), Config{Seeds: []prefix.Host{public(0)}})
	}
	idle, voters := w.nodes[:9], w.nodes[9:]
	vote(voters)
	w.run(90*time.Second, nil)
	if got := w.shareOf(idle, voters, 2*time.Minute).percent(); got < 5 || got > 8.5 {
		t.Errorf("they get %.1f%% of the voters' samples, where 6.25%% is needed", got)
	}
	w.shareOf(voters[:4], voters[4:], 2*time.Minute).wantAtMost(t, 13)
}

// Counting them for the floor and never seating them would give the attackers every sample.
func TestStandbyGivesAttackersNoMoreThanTheFloorAllows(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.found(100)
	attackers, honest := nodes[:10], nodes[10:]
	w.run(30*time.Second, nil)
	for _, n := range honest {
		n.SetStandby(true, 0)
	}
	w.shareOf(attackers, honest, time.Minute).wantAtMost(t, 100*float64(len(attackers))/float64(w.floor)+0.5)
}

func TestPeersThatAnswerPutNobodyOnStandbyInANetworkThatDoesNotVote(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.found(50)
	answer(nodes[:40])
	w.run(2*time.Minute, func() {
		if slices.ContainsFunc(nodes, func(n *node) bool { return n.status().Standing.Standby }) {
			t.Fatal("a node is on standby")
		}
	})
}

// restartSyncing restarts some of 50 voters with their disks, and has each say that it is syncing.
func restartSyncing(t *testing.T, count int, say func(*node)) (w *world, nodes []*node) {
	w = newWorld(t)
	nodes = w.found(50)
	vote(nodes)
	w.run(20*time.Second, nil)
	for i, old := range nodes[:count] {
		old.down, old.cfg.Saved = true, old.Snapshot()
		nodes[i] = w.start(old.host, old.cfg)
		say(nodes[i])
	}
	return w, nodes
}

func TestANetworkServesHoweverManyOfItsNodesSyncOnStandby(t *testing.T) {
	t.Parallel()
	for _, count := range []int{17, 50} {
		w, nodes := restartSyncing(t, count, func(n *node) { n.SetStandby(true, 0) })
		w.await("all serve", 20*time.Second, func() bool { return allServe(nodes) })
		w.shareOf(nil, nodes, 30*time.Second)
	}
}

func TestANodeCountsTheWithdrawnThatHoldItUnderItsFloor(t *testing.T) {
	t.Parallel()
	const withdrawnKept = 130 * time.Second // longer than a node that serves remembers them
	for _, count := range []int{17, 50} {
		w, nodes := restartSyncing(t, count, func(n *node) { n.SetServing(false, 0) })
		w.run(withdrawnKept, nil)
		for _, n := range nodes {
			if s := n.status(); s.Refusal == nil || s.Live+s.Standing.Withdrawn < s.Required {
				t.Fatalf("%d restarted: %d live and %d withdrawn, refusal %v", count, s.Live, s.Standing.Withdrawn, s.Refusal)
			}
		}
		for _, n := range nodes {
			n.SetServing(true, 0)
		}
		w.await("all serve", time.Minute, func() bool { return allServe(nodes) })
		w.await("none counts as withdrawn", withdrawnKept, func() bool { return nodes[49].status().Standing.Withdrawn == 0 })
	}
}

func TestClonesDoNotCountAsWithdrawn(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	original := w.found(12)[1]
	w.start(public(12), original.cfg)
	w.run(time.Minute, func() {
		if withdrawn := original.status().Standing.Withdrawn; withdrawn > 0 {
			t.Fatalf("%d count as withdrawn", withdrawn)
		}
	})
	if original.status().Counters.DuplicateKey == 0 {
		t.Error("it has not met its clone")
	}
}

func TestTheShareOnStandbyIsOfTheDrawsSinceANodeServes(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.floor = 20
	for i := range 24 {
		w.start(public(i), Config{Seeds: []prefix.Host{public(0)}}).SetNetworkVotes(true)
	}
	w.await("all serve", time.Minute, func() bool {
		for _, n := range w.nodes {
			if s := n.status(); s.Refusal != nil && s.Standing.StandbyShare > 0 {
				t.Fatalf("%v has given no sample, and has a share of %v", n.host, s.Standing.StandbyShare)
			}
		}
		return allServe(w.nodes)
	})
	answer(w.nodes[:12])
	w.run(2*time.Minute, nil)
	if got := w.nodes[0].status().Standing.StandbyShare; got < 0.4 || got > 0.65 {
		t.Errorf("12 of 23 peers are on standby, and the share is %v", got)
	}
}
