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

// draw challenges a fake for a seat so many times in each of some seconds, and returns the answers.
func (r *rig) draw(each, seconds int) (answers []sent) {
	for range seconds {
		r.run(time.Second)
		for range each {
			answers = append(answers, r.ask(r.plan.Fakes[0].Addr, wire.Challenge, wire.Seat)...)
		}
	}
	return answers
}

func TestQuittersGoSilentOnlyAfterLuckAndReturn(t *testing.T) {
	r := newRig(t, using(scenario.QuitAhead)+"flood = 0")
	if got := len(r.draw(4, 200)); got != 800 {
		t.Fatalf("%d of 800 even draws were answered", got)
	}
	if got := len(r.draw(8, 20)); got == 0 || got > 80 {
		t.Errorf("%d of 160 lucky draws were answered", got)
	}
	if r.draw(2, 20); len(r.draw(2, 10)) != 20 {
		t.Error("they stayed silent")
	}
}

func TestPouncersAnswerAtOnceOnlyWhileLucky(t *testing.T) {
	r := newRig(t, using(scenario.Pounce)+"flood = 0")
	r.draw(10, 10)
	unlucky, lucky := r.draw(2, 3), r.draw(30, 1)
	if a, b := unlucky[len(unlucky)-1].delay, lucky[len(lucky)-1].delay; a != longestHold || b != 0 {
		t.Errorf("an unlucky answer waited %v, and a lucky one %v", a, b)
	}
}

func TestEveryAnswerWaitsAsLongAsTheScenarioSays(t *testing.T) {
	if got := newRig(t, `attack.answer_after = "1.6s"`).draw(1, 1)[0].delay; got != 1600*time.Millisecond {
		t.Errorf("it waited %v", got)
	}
}

func TestTradersHoldNoMoreAtOnceAndKeepToTheirBudget(t *testing.T) {
	r := newRig(t, using(scenario.Trade)+"flood = 0")
	answering := func(fakes []plan.Fake) (hosts []prefix.Host) {
		for _, fake := range fakes {
			if len(r.ask(fake.Addr, wire.Ping, 0)) > 0 {
				hosts = append(hosts, fake.Addr)
			}
		}
		return hosts
	}
	all, own, announced := slices.Concat(r.plan.Fakes, r.plan.Spares), len(r.plan.HostilePrefixes), 0
	for second := range 300 {
		r.run(time.Second)
		held := answering(all)
		if got := len(prefixesOf(held)); got != own {
			t.Fatalf("after %d s they hold %d prefixes, not %d", second, got, own)
		}
		announced += count(r.ask(held[second*997%len(held)], wire.Challenge, wire.Seat), func(s sent) bool { return s.Kind == wire.Ping })
	}
	named := prefixesOf(r.ask(answering(all)[0], wire.Pull, 0)[0].Tips.AppendHosts(nil))
	if spares := answering(r.plan.Spares); announced != own/2 || len(spares) == 0 || !named[plan.PrefixOf(spares[0])] {
		t.Errorf("in 5 minutes they traded %d of %d prefixes, and hold %d spares", announced, own, len(spares))
	}
}

func TestShortlistIsAllLiveAndBarelyMeetsTheFloor(t *testing.T) {
	r := newRig(t, "churn = 0.0\nlinks.far = 0.15\n"+using(scenario.Shortlist))
	r.now = time.Minute
	tips := slices.Concat(r.lists(200, wire.Crawl|wire.Long)...)
	far := count(tips, func(h prefix.Host) bool {
		owner, _ := r.plan.Lookup(h)
		return owner.Link.Delay() >= 350*time.Millisecond
	})
	if share := float64(len(prefixesOf(tips))) / float64(r.plan.Size); len(r.dead(tips)) > 0 || share < 0.82 || share > 0.85 || far > len(tips)/50 {
		t.Errorf("lists name %.2f of the prefixes, with %d dead hosts and %d far ones of %d", share, len(r.dead(tips)), far, len(tips))
	}
}

func TestPaddedShortlistSeemsToNameMore(t *testing.T) {
	r := newRig(t, "churn = 0.0\n"+using(scenario.Shortlist)+"padding = 0.5")
	r.now = time.Minute
	tips := slices.Concat(r.lists(200, wire.Crawl|wire.Long)...)
	if dead := float64(len(r.dead(tips))) / float64(len(tips)); dead < 0.06 || dead > 0.1 {
		t.Errorf("%.3f of its hosts are dead", dead)
	}
}

func TestOnlyACrawlsListsAreHeldUp(t *testing.T) {
	r := newRig(t, using(scenario.SlowLists))
	for flags, want := range map[wire.Flags]time.Duration{wire.Crawl: 1500 * time.Millisecond, wire.Long: 0} {
		if got := r.agent.HoldsUp(0, testNetwork.AppendMarshal(nil, &wire.Packet{Kind: wire.Pull, Flags: flags})); got != want {
			t.Errorf("a pull with flags %#x is held for %v", flags, got)
		}
	}
}
