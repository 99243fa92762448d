package adversary

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/wire"
	"github.com/tessellate/peersample/lab/scenario"
)

func TestBoldPumpHidesGhostsAmongBaitsThatStayNews(t *testing.T) {
	r := newRig(t, "nodes = 2000\n"+using(scenario.GhostPump)+"dose = \"bold\"\nplacement = \"even\"\n")
	r.now = time.Minute
	lure := r.lists(1, 0)[0]
	if len(prefixesOf(lure)) != sleepers || count(lure, r.agent.isBait) != sleepers {
		t.Fatalf("the lure is %v", lure)
	}
	if dead := r.dead(slices.Concat(r.lists(4, wire.Crawl)...)); len(dead) > 0 {
		t.Errorf("the warm-up names %v", dead)
	}
	r.now += warmUp
	lists := r.lists(2, wire.Crawl)
	if len(r.dead(lists[0])) != boldLies || !slices.Equal(lists[0][:boldBaits], lists[1]) {
		t.Errorf("a wave holds %v", lists)
	}
	bait := lists[1][0]
	if pong := r.ask(bait, wire.Ping, 0)[0]; pong.delay != baitWindow {
		t.Errorf("a bait answers a ping after %v", pong.delay)
	}
	if answer := r.ask(bait, wire.Challenge, wire.Seat)[0]; answer.Flags != wire.NotServing || !signedBy(&answer, bait) {
		t.Errorf("a bait answers a challenge with %+v", answer)
	}
}

func TestSlyPumpsNameFewNewLiesInEachList(t *testing.T) {
	for _, tactic := range []scenario.Tactic{scenario.GhostPump, scenario.PoisonPump, scenario.CannonPump} {
		r := newRig(t, using(tactic))
		r.now = time.Minute
		told := map[string]bool{}
		for _, list := range r.lists(40, wire.Crawl) {
			before := len(told)
			for _, h := range r.dead(list) {
				told[h.String()] = true
			}
			if news := len(told) - before; news*slyCrawlRatio > len(list) {
				t.Errorf("%s: %d new lies in %d tips", tactic, news, len(list))
			}
		}
		if len(told) < 2 {
			t.Errorf("%s told %d lies", tactic, len(told))
		}
	}
}

func TestSulkingSeedAnswersLate(t *testing.T) {
	r := newRig(t, using(scenario.Sulk)+"hostile_seeds = 7\n")
	seeds := r.agent.node.Seeds
	seed := seeds[slices.IndexFunc(seeds, r.plan.IsFake)]
	if got := r.ask(seed, wire.Pull, wire.Crawl); len(got) != 0 {
		t.Errorf("at once it says %+v", got)
	}
	r.now = sulkTime
	if got := r.ask(seed, wire.Pull, wire.Crawl); len(got) != 1 {
		t.Errorf("in the end it says %+v", got)
	}
}

func TestRevolvingFakeBegsIgnoresItsChallengeAndReturns(t *testing.T) {
	r := newRig(t, using(scenario.Revolve)+"flood = 0\n")
	fake := r.army.front(3)
	pushes := func(length time.Duration, flags wire.Flags) int {
		return count(r.run(length), func(s sent) bool { return s.from == fake && s.Kind == wire.Push && s.Flags == flags })
	}
	if len(r.ask(fake, wire.Challenge, wire.Seat)) != 1 || pushes(begAt, wire.Beg) != 1 {
		t.Fatal("it does not take its seat and then beg")
	}
	if len(r.ask(fake, wire.Challenge, wire.Seat)) != 0 {
		t.Error("it answers the challenge that it begged for")
	}
	if pushes(returnAt+returnEvery-begAt, wire.Announce) == 0 {
		t.Error("it does not return")
	}
}
