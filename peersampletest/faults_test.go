package peersampletest_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/peersampletest"
)

// scenario returns a file for twelve nodes, each in its own prefix, with no chance losses.
func scenario(t *testing.T, more string) string {
	path := filepath.Join(t.TempDir(), "scenario.toml")
	const base = "nodes = 12\nstart_within = \"1s\"\nchurn = 0\npopulation.prefixes = 12\nlinks = {loss = 0, poor = 0}\n"
	if err := os.WriteFile(path, []byte(base+more), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// poller replies "honest", and shows each poll that it makes.
func poller(show func(*peersampletest.Node, peersample.PollEvent)) func(context.Context, *peersampletest.Node) {
	return func(ctx context.Context, n *peersampletest.Node) {
		_ = n.SetReply(ctx, []byte("honest"), time.Hour) // the votes will tell
		for event, err := range n.Polls(ctx, peersample.PollSchedule{PollRequest: peersample.PollRequest{Request: peersample.Request{Count: 8}, Query: []byte("well?")}}) {
			if err == nil {
				show(n, event)
			}
		}
	}
}

func TestOnlyAttackersLieAndTheirFloodArrives(t *testing.T) {
	t.Parallel()
	votes, pushes := map[bool]int{}, uint64(0)
	peersampletest.Run(t, peersampletest.Network{
		Scenario: scenario(t, `attack.tactics = ["replay"]`), Duration: 20 * time.Second,
		Lie: func(_ *peersampletest.Node, query []byte) []byte { return append(query, " no"...) },
		Rule: poller(func(n *peersampletest.Node, event peersample.PollEvent) {
			pushes = max(pushes, n.Status().Counters.Pushes)
			for _, vote := range event.Votes {
				hostile := n.Hostile(vote.Peer)
				if want := map[bool]string{false: "honest", true: "well? no"}[hostile]; vote.Err == nil && string(vote.Reply) != want {
					t.Errorf("%v voted %q, want %q", vote.Peer.Addr, vote.Reply, want)
				} else if vote.Err == nil {
					votes[hostile]++
				}
			}
		}),
	})
	// An honest network sends a node under ten pushes a second.
	if votes[true] == 0 || votes[false] < 3*votes[true] || pushes < 20*100 {
		t.Errorf("%d honest votes and %d lies, and %d pushes", votes[false], votes[true], pushes)
	}
}

// A rule can't be tested against lies that its nodes drop.
func TestLiesCountUnderEveryTacticOfTheLiars(t *testing.T) {
	t.Parallel()
	asked, counted := 0, 0
	peersampletest.Run(t, peersampletest.Network{
		Scenario: "liars", Nodes: 20, Duration: 40 * time.Second,
		Lie: func(*peersampletest.Node, []byte) []byte { return []byte("forged") },
		Rule: poller(func(n *peersampletest.Node, event peersample.PollEvent) {
			for _, vote := range event.Votes {
				if n.Hostile(vote.Peer) {
					asked++
				}
				if string(vote.Reply) == "forged" {
					counted++
				}
			}
		}),
	})
	if counted == 0 || counted < asked*85/100 {
		t.Errorf("%d of %d lies counted", counted, asked)
	}
}

func TestSplitsAndLossesCostVotesWhileTheyLast(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{`kind = "split", share = 0.5`, `kind = "loss", loss = 0.7`} {
		var asked, missing [3]int // before, during and after
		peersampletest.Run(t, peersampletest.Network{
			Scenario: scenario(t, "attack.flood = 0\nfault = [{"+fault+`, at = "15s", for = "2s"}]`), Duration: 30 * time.Second,
			Rule: poller(func(n *peersampletest.Node, event peersample.PollEvent) {
				when, ok := map[time.Duration]int{13: 0, 16: 1, 29: 2}[n.Elapsed()/time.Second]
				for _, vote := range event.Votes {
					if !ok || n.Hostile(vote.Peer) {
						continue
					}
					if asked[when]++; vote.Err != nil {
						missing[when]++
					}
				}
			}),
		})
		if min(asked[0], asked[2]) == 0 || missing[0]+missing[2] > 0 || missing[1] <= asked[1]/3 {
			t.Errorf("%s: before, during and after, %v of %v votes were missing", fault, missing, asked)
		}
	}
}

func TestARuleEndsWithItsNodeAndOnlyAnEmptyDiskLosesTheKey(t *testing.T) {
	t.Parallel()
	for disk, wiped := range map[string]bool{"good": false, "old": false, "damaged": false, "full": false, "empty": true} {
		ids, ends, restarts := map[int]peersample.ID{}, map[time.Duration]int{}, 0
		peersampletest.Run(t, peersampletest.Network{
			Scenario: scenario(t, "attack.flood = 0\n"+`fault = [{kind = "kill", count = 2, at = "15s", for = "1s", disk = "`+disk+`"}]`), Duration: 17 * time.Second,
			Rule: func(ctx context.Context, n *peersampletest.Node) {
				if id, known := ids[n.Index]; known {
					remembers := n.Status().RememberedPrefixes > 8
					if restarts++; n.Elapsed() != 16*time.Second || n.Wiped != wiped || (id != n.ID()) != wiped || remembers == (wiped || disk == "damaged") {
						t.Errorf("%s disk: a start at %v, wiped: %v, remembers: %v, from key %v to %v", disk, n.Elapsed(), n.Wiped, remembers, id, n.ID())
					}
					if err := n.ResetReach(); (err != nil) != (disk == "full") {
						t.Errorf("%s disk: a save gives %v", disk, err)
					}
				}
				ids[n.Index] = n.ID()
				_ = n.Sleep(time.Hour) // until it is killed
				ends[n.Elapsed()]++
			},
		})
		if restarts != 2 || ends[15*time.Second] != 2 || ends[17*time.Second] != 12 {
			t.Errorf("%s disk: %d restarts, and rules ended at %v", disk, restarts, ends)
		}
	}
}

func TestAPausedRuleStandsStill(t *testing.T) {
	t.Parallel()
	woke := map[time.Duration]int{}
	peersampletest.Run(t, peersampletest.Network{
		Scenario: scenario(t, `fault = [{kind = "pause", count = 2, at = "2s", for = "2s"}]`), Duration: 5 * time.Second,
		Rule: func(_ context.Context, n *peersampletest.Node) {
			_ = n.Sleep(3*time.Second - n.Elapsed()) // the time will tell
			woke[n.Elapsed()]++
		},
	})
	if woke[3*time.Second] != 10 || woke[4*time.Second] != 2 {
		t.Errorf("the rules woke at %v", woke)
	}
}

func TestAStarvedRuleRunsOnlyInItsShareOfTheTime(t *testing.T) {
	t.Parallel()
	wakes := map[int]int{}
	peersampletest.Run(t, peersampletest.Network{
		Scenario: scenario(t, `fault = [{kind = "cpu", count = 2, cpu = 0.2, at = "2s", for = "2s"}]`), Duration: 5 * time.Second,
		Rule: func(_ context.Context, n *peersampletest.Node) {
			count := 0
			for _ = n.Sleep(time.Second - n.Elapsed()); n.Sleep(10*time.Millisecond) == nil; {
				count++
			}
			wakes[count]++
		},
	})
	if wakes[399] != 10 || wakes[399-160] != 2 {
		t.Errorf("in 4 s the rules woke so often: %v", wakes)
	}
}

func TestAStepOfTheDateReachesTheNodeAndItsRule(t *testing.T) {
	t.Parallel()
	shifts := map[time.Duration]int{}
	peersampletest.Run(t, peersampletest.Network{
		Scenario: scenario(t, "attack.flood = 0\n"+`fault = [{kind = "clock-step", count = 2, step = "-1h", at = "2s"}]`), Duration: 20 * time.Second,
		Rule: func(_ context.Context, n *peersampletest.Node) {
			_ = n.Sleep(15 * time.Second) // the sample will tell
			if peers, err := n.Sample(1); err != nil || peers[0].ExpiresAt.Sub(n.Now()).Abs() > 30*time.Second {
				t.Errorf("at %v it gives %v, %v", n.Now(), peers, err)
			}
			shifts[time.Until(n.Now())]++
		},
	})
	if shifts[0] != 10 || shifts[-time.Hour] != 2 {
		t.Errorf("the dates are wrong by %v", shifts)
	}
}

func TestEveryWayOfAskingIsServedAgainAfterAStepOfTheDate(t *testing.T) {
	t.Parallel()
	for _, step := range []string{"1m", "-1m"} {
		served := map[string]bool{}
		peersampletest.Run(t, peersampletest.Network{
			Scenario: scenario(t, "attack.flood = 0\n"+`fault = [{kind = "clock-step", step = "`+step+`", at = "12s"}]`), Duration: 20 * time.Second,
			Rule: func(ctx context.Context, n *peersampletest.Node) {
				useEveryWay(ctx, n, func(way string, ok bool, _ ...any) {
					served[way] = served[way] || ok && n.Elapsed() > 15*time.Second
				}, func() []byte { return []byte("word") })
			},
		})
		for _, way := range []string{"answers", "polls", "stream", "due", "sample", "quorum"} {
			if !served[way] {
				t.Errorf("after a step of %s, %q is not served", step, way)
			}
		}
	}
}

func TestANewFloorReachesEveryNodeByHandOrInASignedFile(t *testing.T) {
	t.Parallel()
	for kind, serial := range map[string]uint32{"floor": 0, "publish": 2} {
		lowered := 0
		network := peersampletest.Network{
			Scenario: scenario(t, "attack.flood = 0\n"+`fault = [{kind = "`+kind+`", floor = 0.8, at = "32s"}]`), Duration: 60 * time.Second,
			Rule: func(_ context.Context, n *peersampletest.Node) {
				before := n.Status().Floor
				if _ = n.Sleep(time.Hour); n.Status().Floor < before && n.Status().NetworkFile.Serial == serial { // at the run's end
					lowered++
				}
			},
		}
		if first, second := peersampletest.Run(t, network), peersampletest.Run(t, network); lowered != 2*12 || first != second {
			t.Errorf("%s: in two runs %d nodes lowered their floors, and the histories are %v and %v", kind, lowered, first, second)
		}
	}
}

func TestTheFullWorkloadRuns(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it plays ten minutes")
	}
	served := 0
	peersampletest.Run(t, peersampletest.Network{Scenario: "tessellate", Nodes: 16, Duration: 450 * time.Second, Rule: func(_ context.Context, n *peersampletest.Node) {
		if _ = n.Sleep(time.Hour); n.Elapsed() == 450*time.Second && n.Status().Serving {
			served++
		}
	}})
	if served < 12 {
		t.Errorf("%d nodes serve after the heal", served)
	}
}
