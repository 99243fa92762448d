package adversary

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

func using(tactic scenario.Tactic) string {
	return fmt.Sprintf("[attack]\nvictims = 1\ntactics = [%q]\n", tactic)
}

func TestPlainFakesPassForHonestAndNameOnlyThemselves(t *testing.T) {
	r := newRig(t, "")
	fake := r.plan.Fakes[5].Addr
	if got := r.ask(fake, wire.Ping, 0); len(got) != 1 || got[0].Kind != wire.Cookie || got[0].Host != r.victim {
		t.Errorf("a ping got %+v", got)
	}
	got := r.ask(fake, wire.Challenge, wire.Seat)
	if len(got) != 1 || got[0].from != fake || got[0].delay != 0 || got[0].Nonce[1] != r.asked || !signedBy(&got[0], fake) {
		t.Errorf("a challenge got %+v", got)
	}
	if other := r.ask(r.plan.Fakes[6].Addr, wire.Challenge, 0); other[0].Key == got[0].Key {
		t.Error("two identities share a key")
	}
	tips := slices.Concat(r.lists(3, 0)...)
	if count(tips, r.plan.IsFake) != len(tips) || len(prefixesOf(tips)) != len(r.plan.HostilePrefixes) {
		t.Errorf("%d tips, %d of them fakes, in %d prefixes", len(tips), count(tips, r.plan.IsFake), len(prefixesOf(tips)))
	}
}

func TestLiesAreDeadAndLieWhereTheyShould(t *testing.T) {
	for tactic, fits := range map[scenario.Tactic]func(r *rig, honest bool, h prefix.Host) bool{
		scenario.Ghosts:  func(r *rig, honest bool, h prefix.Host) bool { return h.Is4() && !honest && !r.plan.InHostilePrefix(h) },
		scenario.Ghosts6: func(_ *rig, honest bool, h prefix.Host) bool { return !h.Is4() && !honest },
		scenario.Poison:  func(_ *rig, honest bool, _ prefix.Host) bool { return honest },
		scenario.AimedPoison: func(r *rig, _ bool, h prefix.Host) bool {
			return prefixesOf(r.army.Targets())[plan.PrefixOf(h)]
		},
		scenario.Cannon: func(r *rig, _ bool, h prefix.Host) bool { return h.Addr() == r.army.Bystander().Addr() },
	} {
		r := newRig(t, "[population]\nipv6 = 0.2\n"+using(tactic))
		honest, tips := r.honestPrefixes(), slices.Concat(r.lists(50, 0)...)
		dead := r.dead(tips)
		if own := count(tips, r.plan.IsFake); len(dead) < 500 || own == 0 || own+len(dead) != len(tips) {
			t.Errorf("%s: of %d tips, %d are dead and %d fakes", tactic, len(tips), len(dead), own)
		}
		for _, h := range dead {
			if !fits(r, honest[plan.PrefixOf(h)], h) || h.Scope() != prefix.Public {
				t.Fatalf("%s named %v", tactic, h)
			}
		}
		if tactic == scenario.Ghosts6 && len(prefixesOf(dead)) < len(dead)-1 {
			t.Errorf("%d IPv6 ghosts lie in only %d prefixes", len(dead), len(prefixesOf(dead)))
		}
	}
}

func TestSlyListsFillTheQuotasAndNoMore(t *testing.T) {
	r := newRig(t, "nodes = 5000\n[attack]\ntactics = [\"ghosts\", \"poison\"]\ndose = \"sly\"")
	honest, crowded := r.honestPrefixes(), prefixesOf(r.army.crowded)
	for _, list := range r.lists(20, 0) {
		ghosts := count(list, func(h prefix.Host) bool { return !honest[plan.PrefixOf(h)] })
		full := count(list, func(h prefix.Host) bool { return crowded[plan.PrefixOf(h)] })
		if roomy := len(list) - ghosts - full; len(r.dead(list)) != wire.MaxTips || ghosts != slyNewPrefixes || roomy > slyNewHosts || roomy < slyNewHosts/2 {
			t.Fatalf("%d tips: %d ghosts, %d in full prefixes, %d in others", len(list), ghosts, full, roomy)
		}
	}
	known := r.lists(1, wire.Crawl)[0]
	for _, list := range r.lists(20, wire.Crawl) {
		news := count(list, func(h prefix.Host) bool { return !slices.Contains(known, h) })
		if news != len(r.dead(list)) || news != len(list)/slyCrawlRatio {
			t.Fatalf("a crawler got %d new tips in %d", news, len(list))
		}
	}
}

func TestFalseReadyCoversEveryHonestPrefixOfACrawler(t *testing.T) {
	r := newRig(t, "[population]\nipv6 = 0.2\n"+using(scenario.FalseReady))
	if got, want := len(prefixesOf(r.dead(slices.Concat(r.lists(20, wire.Crawl)...)))), len(r.honestPrefixes()); got != want {
		t.Errorf("dead addresses in %d of %d honest prefixes", got, want)
	}
	if dead := r.dead(slices.Concat(r.lists(20, 0)...)); len(dead) > 0 {
		t.Errorf("%d dead addresses for a node that has caught up", len(dead))
	}
}

func TestNeverReadyClaimsToCatchUp(t *testing.T) {
	r := newRig(t, using(scenario.NeverReady))
	r.now = time.Hour
	if got := r.ask(r.plan.Fakes[0].Addr, wire.Pull, wire.Crawl)[0]; got.Flags&wire.CatchingUp == 0 {
		t.Errorf("flags %b", got.Flags)
	}
}

// answering returns one identity of each hostile prefix that answers a ping.
func (r *rig) answering() (fakes []prefix.Host) {
	for _, p := range r.plan.HostilePrefixes {
		if fake := r.plan.Fakes[p.First].Addr; len(r.ask(fake, wire.Ping, 0)) > 0 {
			fakes = append(fakes, fake)
		}
	}
	return fakes
}

func TestDripShowsOneLivePrefixASecond(t *testing.T) {
	r := newRig(t, using(scenario.Drip))
	for want := 11; want < 40; want += 10 {
		r.run(10 * time.Second)
		live := r.answering()
		named := r.ask(live[0], wire.Pull, wire.Crawl)[0].Tips.AppendHosts(nil)
		if len(live) != want || len(prefixesOf(named)) != want || len(prefixesOf(append(named, live...))) != want {
			t.Errorf("at %v, %d prefixes answer and %d are named; want the same %d", r.now, len(live), len(prefixesOf(named)), want)
		}
	}
}

func TestFlickerGoesSilentAndReturns(t *testing.T) {
	r := newRig(t, using(scenario.Flicker)+"flicker_every = \"10s\"")
	all := len(r.plan.HostilePrefixes)
	for _, want := range []int{all, 0, all} {
		r.run(5 * time.Second)
		if live, flood := len(r.answering()), len(r.run(4*time.Second)); live != want || (flood > 0) != (want > 0) {
			t.Errorf("before %v, %d prefixes answer and %d packets come; want %d prefixes", r.now, live, flood, want)
		}
		r.run(time.Second)
	}
}

func TestRekeyMakesNewValidKeys(t *testing.T) {
	for text, want := range map[string]int{"": 1, using(scenario.Rekey): 4} {
		r := newRig(t, text)
		fake, keys := r.plan.Fakes[0].Addr, map[sign.Key]bool{}
		for ; r.now < 12*time.Second; r.now += time.Second {
			if answer := r.ask(fake, wire.Challenge, 0)[0]; signedBy(&answer, fake) {
				keys[answer.Key] = true
			}
		}
		if len(keys) != want {
			t.Errorf("%q: %d valid keys in 12 s, want %d", text, len(keys), want)
		}
	}
}

func TestAFakeThatIsPolledChangesOnlyAKeyThatItsVictimCannotUse(t *testing.T) {
	for gap, want := range map[time.Duration]int{keptFor: 1, keptFor + time.Second: 4} {
		r := newRig(t, using(scenario.Rekey))
		r.agent.army.KeepKeys()
		fake, keys := r.plan.Fakes[0].Addr, map[sign.Key]bool{}
		for range 4 {
			keys[r.ask(fake, wire.Challenge, 0)[0].Key] = true
			r.now += gap
		}
		if len(keys) != want {
			t.Errorf("%d keys in four answers %v apart, want %d", len(keys), gap, want)
		}
	}
}

func TestReplayCheatsFirstAndAnswersTrulyAfter(t *testing.T) {
	r := newRig(t, using(scenario.Replay))
	fake, seen := r.plan.Fakes[0].Addr, map[string]bool{}
	var previous sign.Signature
	for range 200 {
		got := r.ask(fake, wire.Challenge, wire.Seat)
		first, last := got[0], got[len(got)-1]
		if last.from != fake || !signedBy(&last, fake) || last.delay > cheatLead {
			t.Fatalf("no true answer in %+v", got)
		}
		_, boxed := first.Box()
		switch {
		case len(got) == 1:
			seen["no cheat"] = true
		case first.Kind == wire.Challenge:
			honest := wire.Packet{Kind: wire.Answer, Nonce: first.Nonce, Key: sign.Key{7}, Signature: sign.Signature{8}}
			relayed := r.tell(fake, honest)
			if len(relayed) != 1 || relayed[0].from != fake || relayed[0].Nonce != last.Nonce || relayed[0].Signature != honest.Signature {
				t.Fatalf("an honest answer became %+v", relayed)
			}
			seen[fmt.Sprint("relay, renamed: ", first.Host == fake)] = true
		case first.delay > 30*time.Second:
			seen["stale repeat"] = true
		case first.from != fake && last.delay > 0:
			seen["forged source"] = true
		case boxed && first.Key == last.Key && last.delay > 0:
			seen["bad box"] = true
		case first.Signature == previous && first.Nonce == last.Nonce && last.delay > 0:
			seen["old signature"] = true
		}
		previous = last.Signature
	}
	if len(seen) != 1+cheats {
		t.Errorf("saw only %v", seen)
	}
}

func TestWrongAddressIsOneLieFromAllFakes(t *testing.T) {
	r := newRig(t, using(scenario.WrongAddress))
	first := r.ask(r.plan.Fakes[0].Addr, wire.Ping, 0)[0].Host
	last := r.ask(r.plan.Fakes[len(r.plan.Fakes)-1].Addr, wire.Challenge, 0)[0].Host
	if first != last || !r.plan.IsFake(first) {
		t.Errorf("%v was told that it is %v and %v", r.victim, first, last)
	}
}

func seats(s sent) bool {
	return s.err == nil && s.Kind == wire.Challenge && s.Flags == wire.Seat && s.Cookie == cookieFor(s.from)
}

func TestFlatterPretendsToSeatEveryNode(t *testing.T) {
	if n := count(newRig(t, using(scenario.Flatter)).run(20*time.Second), seats); n < 10 {
		t.Errorf("flattered %d times in 20 s", n)
	}
}

func TestNeighboursBegFlatterAndNameTheirOwn(t *testing.T) {
	text := "[population]\nneighbours = 2\n" + using(scenario.Neighbours)
	neighbour := newRig(t, text, func(p *plan.Plan, n *plan.Node) bool { return p.InHostilePrefix(n.Addr) })
	if n := count(neighbour.run(10*time.Second), seats); n < 5 {
		t.Errorf("the honest neighbour was flattered %d times in 10 s", n)
	}

	r := newRig(t, text, func(p *plan.Plan, n *plan.Node) bool { return !p.InHostilePrefix(n.Addr) })
	beside := func(h prefix.Host) bool {
		return r.plan.IsFake(h) && plan.PrefixOf(h) == plan.PrefixOf(neighbour.victim)
	}
	all := r.run(10 * time.Second)
	begs := count(all, func(s sent) bool {
		return isGossip(s) && s.Kind == wire.Push && s.Flags&wire.Announce != 0 && beside(s.from)
	})
	if begs < len(all)/20 || count(all, seats) > 0 {
		t.Errorf("a stranger got %d begs from the shared prefix and %d challenges in %d packets", begs, count(all, seats), len(all))
	}
	if tips := slices.Concat(r.lists(5, 0)...); count(tips, beside) != len(tips) {
		t.Errorf("%d of %d tips are fakes of the shared prefix", count(tips, beside), len(tips))
	}
}

func TestCannonForgesAndIntroducesTheBystander(t *testing.T) {
	r := newRig(t, using(scenario.Cannon))
	all, bystander := r.run(10*time.Second), r.army.Bystander()
	forged := count(all, func(s sent) bool { return isGossip(s) && s.Kind == wire.Pull && s.from == bystander })
	introduced := count(all, func(s sent) bool { return isGossip(s) && s.Flags == wire.Introduce && s.Host == bystander })
	if forged < 50 || introduced < 50 {
		t.Errorf("%d forged pulls and %d introductions", forged, introduced)
	}
}

func TestMixedScenariosUseEveryTactic(t *testing.T) {
	// These hold identities or answers back, which would weaken the others. Each has a
	// built-in of its own name instead.
	alone := []scenario.Tactic{scenario.GhostPump, scenario.PoisonPump, scenario.CannonPump, scenario.Revolve, scenario.Sulk, scenario.Trade, scenario.QuitAhead}
	for _, tactic := range alone {
		if s, err := scenario.Load(string(tactic), scenario.Overrides{}); err != nil || !s.Attack.Uses(tactic) {
			t.Errorf("no built-in uses %s: %v", tactic, err)
		}
	}
	haste, err := scenario.Load("haste", scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	alone = append(alone, haste.Attack.Tactics...)
	for _, name := range []string{"liars", "tessellate"} {
		s, err := scenario.Load(name, scenario.Overrides{})
		if err != nil {
			t.Fatal(err)
		}
		for _, tactic := range scenario.Tactics() {
			// FalseSerials acts only in a run that publishes a file.
			if !s.Attack.Uses(tactic) && !slices.Contains(alone, tactic) && tactic != scenario.FalseSerials {
				t.Errorf("%s leaves out %s", name, tactic)
			}
		}
	}
}
