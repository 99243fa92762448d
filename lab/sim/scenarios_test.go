package sim

import (
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/check"
	"github.com/tessellate/peersample/lab/check/measure"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

const (
	// gateNodes gives about 100 honest prefixes and 11 hostile ones.
	gateNodes = 125
	// gateDuration leaves every first node a full 5-minute window.
	gateDuration = 7 * time.Minute
)

// quickScenarios is what is run under -short or the race detector: between them
// they have every kind of liar, restarts and a split.
var quickScenarios = []string{"demo", "tessellate"}

// mainScenarios is what is run without -all: every kind of liar, fault and population, mostly several to a run.
var mainScenarios = []string{
	"blackout", "crowd", "deep-loss", "demo", "gauntlet", "lasting-loss", "lossy", "mass-exit", "nat",
	"near-the-floor", "neighbours", "seedless-newcomer", "slow-launch", "split", "tessellate", "visit",
}

var all = flag.Bool("all", false, "run every built-in scenario, and the larger networks")

func isChosen(name string) bool {
	if testing.Short() || raceDetector {
		return slices.Contains(quickScenarios, name)
	}
	return *all || slices.Contains(mainScenarios, name)
}

// demand is something that a run must show, beyond its verdicts.
type demand func(t *testing.T, s *check.Summary)

// demands holds them for the built-ins that have any.
var demands = map[string][]demand{
	"deep-loss":            {lossIsJudged, keepsMargin, neverHalts},
	"exodus":               {nobodyStops, attackersEndWith(0.11, 0.125)},
	"floor-half":           {newcomersDrawAtMost(0.2)},
	"founder":              {trueReach},
	"lasting-loss":         {trueReach, haltsOnce},
	"liars-20":             {shareFollowsPrefixes},
	"liars-30":             {shareFollowsPrefixes},
	"liars-40":             {shareFollowsPrefixes},
	"liars-50":             {shareFollowsPrefixes},
	"lost-disk":            {trueReach},
	"mass-exit":            {nobodyStops},
	"near-the-floor":       {someStayNearTheFloor, trueReach},
	"seedless-newcomer":    {trueReach},
	"slow-rolling-restart": {neverHalts},
	"slow-eclipse":         {trueReach},
	"start-before-split":   {trueReach},
	"trade":                {lossIsJudged, keepsMargin},
	"visit":                {nobodyStops, trueReach},
}

// beyondThePromise are those in which attackers hold over a tenth, at this size at least.
var beyondThePromise = []string{"busiest", "liars-20", "liars-30", "liars-40", "liars-50"}

func nobodyStops(t *testing.T, s *check.Summary) {
	if s.Interruptions > 0 {
		t.Errorf("nodes went from serving to refusing %d times", s.Interruptions)
	}
}

func trueReach(t *testing.T, s *check.Summary) {
	if s.Reach.Off > 0.01 {
		t.Errorf("the stated reach was over 10 points out in more than one round in 100: %+v", s.Reach)
	}
}

// someStayNearTheFloor keeps a scenario from passing because all its victims refuse.
func someStayNearTheFloor(t *testing.T, s *check.Summary) {
	if !slices.ContainsFunc(s.Splits, func(side check.SplitSide) bool { return side.Cut && side.Refused < side.Nodes && side.Share > 0.12 }) {
		t.Errorf("no node served throughout a cut with over 12%% hostile: %+v", s.Splits)
	}
}

func neverHalts(t *testing.T, s *check.Summary) {
	if len(s.Halts) > 0 {
		t.Errorf("the network halted in %v", s.Halts)
	}
}

func haltsOnce(t *testing.T, s *check.Summary) {
	if len(s.Halts) != 1 {
		t.Errorf("the network halted in %v", s.Halts)
	}
}

func shareFollowsPrefixes(t *testing.T, s *check.Summary) {
	if math.Abs(s.MeanShare-s.HostileShare) > 0.02 {
		t.Errorf("attackers got %.3f of the samples with %.3f of the prefixes", s.MeanShare, s.HostileShare)
	}
}

func attackersEndWith(low, high float64) demand {
	return func(t *testing.T, s *check.Summary) {
		if s.HostileShare < low || s.HostileShare > high || s.ShareLimit != check.FairLimit {
			t.Errorf("attackers end with %.3f of the prefixes, under a limit of %.3f", s.HostileShare, s.ShareLimit)
		}
	}
}

func newcomersDrawAtMost(share float64) demand {
	return func(t *testing.T, s *check.Summary) {
		if i := slices.IndexFunc(s.Starts, func(c measure.StartCost) bool { return c.Cause == "later_join" }); i < 0 || s.Starts[i].Share > share {
			t.Errorf("the first 10 s should be at most %.2f hostile: %+v", share, s.Starts)
		}
	}
}

// startsHaveSlack asks for 50 s of the promised 60, from when a node may serve.
func startsHaveSlack(t *testing.T, s *check.Summary) {
	for _, r := range s.Recoveries {
		if t.Logf("%s: %.1f s", r.Cause, r.AfterFloor.Max); r.AfterFloor.Max >= 50 {
			t.Errorf("the slowest %s left no slack", r.Cause)
		}
	}
}

// everyStartServes keeps a short run from passing because it ends within the time to serve.
func everyStartServes(t *testing.T, s *check.Summary) {
	if r := s.Recoveries[0]; r.Unfinished > s.NodesJudged-s.Nodes {
		t.Errorf("more first starts never served than nodes left: %+v", r)
	}
}

// wantOutcome runs a plan, which must break no promise. A run that is long enough
// must give the outcome for all that depend on the attackers' share.
func wantOutcome(t *testing.T, p *plan.Plan, outcome check.Outcome, demands ...demand) {
	t.Helper()
	s := simulate(t, p, Options{})
	for _, v := range s.Verdicts {
		settled := v.Outcome == outcome || v.Promise == "verified" && v.Outcome == check.Held
		if v.Outcome == check.Broken || v.Outcome == check.Halted || !settled && p.Duration >= gateDuration {
			t.Errorf("%s %s: %s\n%s", v.Promise, v.Outcome, v.Detail, strings.Join(v.Lines(), "\n"))
		}
	}
	for _, demand := range demands {
		demand(t, s)
	}
	if t.Failed() && p.Scenario.Name != "" {
		t.Logf("replay: peersample-lab sim %s --nodes %d --duration %v --seed %d --measures", p.Scenario.Name, p.Scenario.Nodes, p.Duration, p.Scenario.Seed)
	}
}

// onTwoSeedsOfThree is for a limit that is tighter than any promise, and that the unluckiest
// node of a sound run can miss. The scenario's own seed must be one of the two. Whatever else a run checks must hold on all three.
func onTwoSeedsOfThree(t *testing.T, keepsLimit func(t *testing.T, laterSeed uint64) bool) {
	var missed atomic.Int32
	t.Run("seed", func(t *testing.T) {
		for later := range uint64(3) {
			t.Run(fmt.Sprint("plus ", later), func(t *testing.T) {
				t.Parallel()
				if !keepsLimit(t, later) {
					if missed.Add(1); later == 0 {
						t.Error("the scenario's own seed missed the limit")
					}
				}
			})
		}
	})
	if missed.Load() > 1 {
		t.Errorf("%d runs of 3 missed the limit", missed.Load())
	}
}

func skipIfQuick(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("simulates a network for minutes")
	}
	t.Parallel()
}

func skipUnlessAll(t *testing.T) {
	if !*all {
		t.Skip("runs with -all")
	}
	skipIfQuick(t)
}

func TestEveryBuiltinScenarioKeepsItsPromises(t *testing.T) {
	t.Parallel()
	for _, name := range scenario.Builtins() {
		// These have tests of their own.
		if name == "floor-half-cut" || name == "quarter-lost" || !isChosen(name) {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// A fault shrinks with its run, so a scenario keeps its length and a
			// long one has fewer nodes instead.
			nodes, outcome := gateNodes, check.Held
			if name == "split-hour" || raceDetector {
				nodes /= 3
			}
			if slices.Contains(beyondThePromise, name) {
				outcome = check.Outside
			}
			wantOutcome(t, builtin(t, name, nodes, 0), outcome, append(demands[name], startsHaveSlack)...)
		})
	}
}

// A list covers a network of gateNodes, which hides every fault in piecing one together.
func TestNetworksThatNoListCovers(t *testing.T) {
	skipUnlessAll(t)
	for name, c := range map[string]struct {
		seconds int
		demands []demand
	}{
		"tessellate": {200, []demand{shareFollowsPrefixes}},
		"liars-40":   {90, []demand{shareFollowsPrefixes}},
		"floor-half": {70, []demand{newcomersDrawAtMost(0.2)}},
		"mass-exit":  {180, []demand{nobodyStops, trueReach}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			wantOutcome(t, beyondOneList(t, name, c.seconds, 0), check.Held, c.demands...)
		})
	}
}

func beyondOneList(t *testing.T, name string, seconds int, laterSeed uint64) *plan.Plan {
	s := builtin(t, name, 700, time.Duration(seconds)*time.Second).Scenario
	s.Seed += laterSeed
	p := planOf(t, s)
	if p.Size < 3*wire.MaxPacked/2 {
		t.Fatalf("one list nearly covers its %d prefixes", p.Size)
	}
	return p
}

// Times count from a node's start, or from when the floor can first be met. The launch goes on for 15 s after that, and
// a first view waits while the network grows, or attackers would get more of it. Nine in ten must serve 10 s later.
func TestASlowLaunchServesNineTenthsSoonAfterItsEndAndAllInThirtyFiveSeconds(t *testing.T) {
	skipUnlessAll(t)
	onTwoSeedsOfThree(t, func(t *testing.T, laterSeed uint64) bool {
		slowest := 0.0
		wantOutcome(t, beyondOneList(t, "slow-launch", 150, laterSeed), check.Held, everyStartServes, func(t *testing.T, s *check.Summary) {
			for _, r := range s.Recoveries {
				if slowest = max(slowest, r.AfterFloor.Max); r.AfterFloor.P90 > 15+10 {
					t.Errorf("one %s in ten took %.1f s or more", r.Cause, r.AfterFloor.P90)
				}
			}
		})
		t.Logf("the slowest took %.1f s", slowest)
		return slowest <= 35
	})
}

// oldFloor is two thirds of the network, as a share of the right floor.
const oldFloor = (2.0 / 3) / core.FloorShare

func TestLongSplitBreaksFairnessUnlessTheFloorHasItsMargin(t *testing.T) {
	skipUnlessAll(t)
	for floor, broken := range map[float64]bool{oldFloor: true, 1: false} {
		t.Run(fmt.Sprintf("%.2f", floor), func(t *testing.T) {
			t.Parallel()
			long := builtin(t, "testdata/long-split.toml", 0, 0).Scenario
			// The usual size would stop the nodes whatever their floor, so it is lowered in both cases.
			long.Node.Floor, long.Node.MinReach = floor, oldFloor*core.FloorShare
			s := simulate(t, planOf(t, long), Options{})
			if v := s.Verdicts[0]; (v.Outcome == check.Broken) != broken || (s.ExitStatus() == 1) != broken {
				t.Errorf("exit status %d, fairness %s: %s", s.ExitStatus(), v.Outcome, v.Detail)
			}
		})
	}
}

// Under the right floor, attackers in a fifth of the prefixes could stop a node by their silence.
func TestLowerFloorBearsTheSilenceOfAFifth(t *testing.T) {
	skipUnlessAll(t)
	s := builtin(t, "liars-20", gateNodes, 0).Scenario
	s.Name, s.Node.Floor = "", oldFloor
	s.Attack.Tactics = append(s.Attack.Tactics, scenario.Drip, scenario.Flicker)
	wantOutcome(t, planOf(t, s), check.Outside, shareFollowsPrefixes)
}

// Under the right floor their silence stops nodes, but it must buy them no sample.
func TestAttackersInAFifthOrMoreStopNodesByGoingSilent(t *testing.T) {
	skipUnlessAll(t)
	var stopped atomic.Int32
	t.Run("liars", func(t *testing.T) {
		for _, name := range []string{"liars-20", "liars-30", "liars-40", "liars-50"} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				silent := builtin(t, name, gateNodes, 0).Scenario
				silent.Attack.Tactics = append(silent.Attack.Tactics, scenario.Drip, scenario.Flicker)
				s := simulate(t, planOf(t, silent), Options{})
				if fair, verified := s.Verdicts[0], s.Verdicts[1]; fair.Outcome != check.Outside || verified.Outcome != check.Held {
					t.Errorf("fairness %s: %s\nverified %s: %s", fair.Outcome, fair.Detail, verified.Outcome, verified.Detail)
				}
				if shareFollowsPrefixes(t, s); s.ExitStatus() == 1 {
					stopped.Add(1)
				}
			})
		}
	})
	if stopped.Load() == 0 {
		t.Error("nodes served on, though up to half of the prefixes went silent")
	}
}

func TestOneFileEndsTheHaltAfterACrowd(t *testing.T) {
	skipUnlessAll(t)
	s := simulate(t, builtin(t, "testdata/crowd-leaves.toml", gateNodes, 0), Options{})
	if haltsOnce(t, s); !s.PromisesHeld {
		t.Errorf("%+v", s.Verdicts)
	}
}

// The usual size protects every node that has seen the whole network, and those tell the rest.
func TestStaleFloorFailsNoNodeInASplit(t *testing.T) {
	skipUnlessAll(t)
	s := simulate(t, builtin(t, "floor-half-cut", gateNodes, 0), Options{})
	for _, v := range s.Verdicts {
		for _, f := range v.Failures {
			t.Errorf("%s: %s", v.Promise, f.Text)
		}
		if v.Outcome != check.Held {
			t.Errorf("%s %s: %s", v.Promise, v.Outcome, v.Detail)
		}
	}
	trueReach(t, s)
}

// A network that would rather go on ships a lower floor and min-reach. This exodus then leaves attackers with 13%,
// where a window's noise alone can pass 15%. So two runs of three must keep that limit. In each they must
// get no more than they hold, and nobody may refuse.
func TestExodusGivesAttackersOnlyTheirNewShare(t *testing.T) {
	skipIfQuick(t)
	onTwoSeedsOfThree(t, func(t *testing.T, laterSeed uint64) bool {
		exodus := builtin(t, "exodus", gateNodes, 0).Scenario
		exodus.Seed += laterSeed
		exodus.Node.Floor, exodus.Node.MinReach, exodus.Faults[0].Share = oldFloor, 2.0/3, 0.25
		v := bearExodus(t, exodus).Verdicts[0]
		t.Logf("fairness %s: %s", v.Outcome, v.Detail)
		return v.Outcome == check.Held
	})
}

// The default min-reach bears the loss of an eighth. Under the lower floor it alone decides.
func TestExodusAtTheDefaultMinReachGivesAttackersOnlyTheirNewShare(t *testing.T) {
	skipIfQuick(t)
	for name, floor := range map[string]float64{"right floor": 1, "lower floor": oldFloor} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			exodus := builtin(t, "exodus", gateNodes, 0).Scenario
			exodus.Node.Floor = floor
			if v := bearExodus(t, exodus).Verdicts[0]; v.Outcome != check.Held {
				t.Errorf("fairness %s: %s", v.Outcome, v.Detail)
			}
		})
	}
}

// bearExodus wants every promise but fairness held, nobody to refuse, and attackers to get what they hold.
func bearExodus(t *testing.T, exodus *scenario.Scenario) *check.Summary {
	s := simulate(t, planOf(t, exodus), Options{})
	for _, v := range s.Verdicts[1:] {
		if v.Outcome != check.Held {
			t.Errorf("%s %s: %s\n%s", v.Promise, v.Outcome, v.Detail, strings.Join(v.Lines(), "\n"))
		}
	}
	nobodyStops(t, s)
	after := s.OverTime[len(s.OverTime)/3:]
	var mean float64
	for _, m := range after {
		mean += *m.Mean / float64(len(after))
	}
	// A node leaves itself out, which adds a hundredth to the others' shares.
	if math.Abs(mean-s.HostileShare) > 0.004 {
		t.Errorf("attackers got %.4f of the samples with %.4f of the prefixes", mean, s.HostileShare)
	}
	// Noise puts the worst of about 100 nodes 1 to 1.5 points over their share.
	if s.WorstWindowShare > s.HostileShare+0.02 {
		t.Errorf("a node drew %.4f hostile, where attackers hold %.4f", s.WorstWindowShare, s.HostileShare)
	}
	return s
}

func TestLayoutsThatOnceFailed(t *testing.T) {
	skipIfQuick(t)
	for _, name := range []string{"next-door", "shared-ip"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			wantOutcome(t, builtin(t, "testdata/"+name+".toml", 0, 0), check.Held)
		})
	}
}

func TestLastingLossHaltsANetworkThatKeepsItsFloor(t *testing.T) {
	skipIfQuick(t)
	s := simulate(t, builtin(t, "testdata/lasting-loss.toml", gateNodes, 5*time.Minute), Options{})
	if v := s.Verdicts[2]; v.Outcome != check.Halted || s.MinSamplesPerSecond != 0 || s.ExitStatus() != 1 {
		t.Errorf("steady %s: %s", v.Outcome, v.Detail)
	}
}

// In the map, AS64500 has 20.0.0.0/8 and no other address is known.
func TestAMapCapsAnAttackerInACloud(t *testing.T) {
	skipIfQuick(t)
	layout := "attacker 20.0.0.0/9 512\n"
	for i := range 120 {
		layout += fmt.Sprintf("honest 30.%d.0.1:7946\n", i)
	}
	path := filepath.Join(t.TempDir(), "layout")
	if err := os.WriteFile(path, []byte(layout), 0o600); err != nil {
		t.Fatal(err)
	}
	s, err := scenario.Load("flood-10", scenario.Overrides{Layout: path, ASMap: "testdata/one-cloud.asmap", Duration: 90 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	p := planOf(t, s)
	// 2.5% of a floor of 98 is about 2 prefixes, in place of 128.
	if p.Size != 122 || p.Floors.At(0) != 98 {
		t.Fatalf("%d prefixes, and a floor of %d", p.Size, p.Floors.At(0))
	}
	wantOutcome(t, p, check.Held, attackersEndWith(0.016, 0.017), shareFollowsPrefixes, trueReach)
}

// At 125 nodes nobody is busy enough to overflow under the usual flood.
func TestStarvedNodesServeThoughTheirSocketsOverflow(t *testing.T) {
	if testing.Short() {
		t.Skip("takes minutes under the race detector")
	}
	t.Parallel()
	s, err := scenario.Parse([]byte(`nodes = 60
duration = "150s"
attack.flood = 3000
fault = [{kind = "cpu", cpu = 0.1, share = 0.1, spare_seeds = true, at = "60s"}]`))
	if err != nil {
		t.Fatal(err)
	}
	for _, v := range simulate(t, planOf(t, s), Options{}).Verdicts {
		if v.Outcome == check.Broken {
			t.Errorf("%s: %s\n%s", v.Promise, v.Detail, strings.Join(v.Lines(), "\n"))
		}
	}
}
