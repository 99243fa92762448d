package adversary

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

func TestBoldPumpHidesGhostsAmongBaitsThatStayNews(t *testing.T) {
	r := newRig(t, "nodes = 5000\n"+using(scenario.GhostPump)+"dose = \"bold\"\nplacement = \"even\"\n")
	r.now = time.Minute
	if fronts := r.lists(1, wire.Crawl)[0]; len(fronts) == 0 || count(fronts, r.agent.isBait) > 0 {
		t.Errorf("the first list is %v", fronts)
	}
	const baits = wavePrefixes + wavePlaces
	lists := r.lists(2, wire.Crawl)
	if len(r.dead(lists[0])) != waveLies || !slices.Equal(lists[0][:baits], lists[1][:baits]) || slices.Equal(lists[0], lists[1]) {
		t.Errorf("a wave holds %v", lists)
	}
	bait := lists[1][0]
	if pong := r.ask(bait, wire.Ping, 0)[0]; pong.delay != waveTime {
		t.Errorf("a bait answers a ping after %v", pong.delay)
	}
	if answer := r.ask(bait, wire.Challenge, wire.Seat)[0]; answer.Flags != wire.NotServing|wire.Seals || !signedBy(&answer, bait) {
		t.Errorf("a bait answers a challenge with %+v", answer)
	}
	r.now += waveTime
	if next := r.lists(1, wire.Crawl)[0]; slices.Contains(next, bait) {
		t.Errorf("the next wave holds %v again", bait)
	}
}

func TestSlyPumpAlternatesEmptyListsAndUncheckedPoison(t *testing.T) {
	r := newRig(t, using(scenario.PoisonPump)+"dose = \"sly\"\n")
	r.now = time.Minute
	lists, honest := r.lists(5, wire.Crawl)[1:], r.honestPrefixes()
	for i, list := range lists {
		poison := count(r.dead(list), func(h prefix.Host) bool { return honest[plan.PrefixOf(h)] })
		if want := slyNewHosts * (1 - i%2); len(list) != want || poison != want {
			t.Errorf("list %d has %d tips, %d of them poison", i, len(list), poison)
		}
	}
}

func TestCannonPumpNamesOnlyTheThirdParty(t *testing.T) {
	r := newRig(t, using(scenario.CannonPump)+"dose = \"sly\"\n")
	r.now = time.Minute
	for _, list := range r.lists(5, wire.Crawl)[1:] {
		if len(list) != 1 || list[0].Lo != r.army.Bystander().Lo {
			t.Errorf("it names %v", list)
		}
	}
}

func TestSulkingSeedsAnswerLateAndInTurn(t *testing.T) {
	r := newRig(t, using(scenario.Sulk)+"hostile_seeds = 7\n")
	for want := range 8 {
		r.now = sulkTime + time.Duration(want-1)*sulkGap
		got := count(r.agent.node.Seeds, func(seed prefix.Host) bool {
			return r.plan.IsFake(seed) && len(r.ask(seed, wire.Pull, wire.Crawl)) > 0
		})
		if got != want {
			t.Errorf("after %v, %d seeds answer", r.now, got)
		}
	}
}

func TestRevolvingFakeIgnoresItsSecondDrawAndReturns(t *testing.T) {
	r := newRig(t, using(scenario.Revolve)+"flood = 0\n")
	fake := r.army.front(3)
	if len(r.ask(fake, wire.Challenge, wire.Seat)) != 1 {
		t.Fatal("it does not take its seat")
	}
	r.run(sameDraw + time.Second)
	if len(r.ask(fake, wire.Challenge, wire.Seat)) != 0 {
		t.Error("it answers a second draw while it is seated")
	}
	announces := func(s sent) bool { return s.from == fake && s.Kind == wire.Push && s.Flags == wire.Announce }
	if count(r.run(returnAt+returnEvery-sameDraw), announces) == 0 {
		t.Error("it does not return")
	}
	if len(r.ask(fake, wire.Challenge, wire.Seat)) != 1 {
		t.Error("it does not take a seat after its return")
	}
}
