// Package peersampletest runs your own rule on a network of real nodes, against the lab's attackers, in one
// process and in virtual time. It needs no root, and opens no socket. docs/testing.md is the guide.
//
// One goroutine runs at a time, in an order that follows from the seed. So a seed always gives the same history, and
// rules may share variables without locks. To keep it so, a rule takes its chances from [Node.Rand], starts
// goroutines with [Node.Go], waits only in peersample's calls, [Node.Sleep] and [Node.Wait], and does not depend on the order of a map.
// Nor does it select among channels that can be ready together, since Go picks one at random. A rule that does otherwise
// still runs, but needs its locks, and may not repeat. To check that, run a seed twice and compare the histories.
//
// Some things are not real:
//
//   - Ed25519 is replaced by a quick hash. Votes are sealed as ever.
//   - A node's work takes no time, and no link is full. The fault "cpu" stops a node for part of each 100 ms.
//   - Nodes reach each other only by polls. A rule's own connections are not emulated.
//   - The fault "clock-step" moves [Node.Now], and not time.Now.
//   - Of a scenario's table "clients", vote_every only says that the network votes, and none leaves nodes without a rule.
//   - Nothing judges the samples. [Node.Hostile] tells attackers apart, for a test that wants to count them.
package peersampletest

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dchest/siphash"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

// seedVariable replaces the seed of every run, to replay one.
const seedVariable = "PEERSAMPLETEST_SEED"

// Network describes a run. Scenario and Rule are required.
type Network struct {
	// Scenario gives the nodes, attack, churn and faults. It is the path of a file, as
	// lab/docs/scenarios.md describes them, or the name of a built-in one, such as "voting".
	Scenario string
	// Nodes, Duration and Seed replace the scenario's, unless they are zero.
	// The environment variable PEERSAMPLETEST_SEED replaces any seed.
	Nodes    int
	Duration time.Duration
	Seed     uint64

	// Rule is the application of an honest node. It is called each time that one starts, and must return
	// once ctx ends, which is when the node is killed or the run is over. If it returns sooner, the node runs on.
	Rule func(ctx context.Context, node *Node)
	// Lie returns the vote of any attacker whom a node asks. It may know all that the rules do, and must not wait.
	// Attackers are silent if it returns nil, or is nil.
	Lie func(asker *Node, query []byte) (reply []byte)
}

// A History is a hash of every packet that the honest nodes of a run sent, and of when they did.
type History uint64

func (h History) String() string { return fmt.Sprintf("%016x", uint64(h)) }

func (h *History) add(now time.Duration, from, to prefix.Host, packet []byte) {
	*h = History(siphash.Hash(uint64(*h)+uint64(now), from.Lo<<32^to.Lo, packet))
}

// Run plays the scenario to its end, and returns once every rule has. If the test fails, then or later, it logs how to
// replay the run. Rules run in a bubble of testing/synctest, so their time.Now is virtual, and they must not wait for anything outside it.
func Run(t *testing.T, n Network) History {
	t.Helper()
	p, err := n.plan()
	if err != nil {
		t.Fatal("peersampletest: ", err)
	}
	r := newRun(t, n, p)
	if r.files, err = p.Files(networkName); err != nil {
		t.Fatal("peersampletest: ", err)
	}
	t.Cleanup(func() {
		if t.Helper(); t.Failed() {
			t.Logf("history %v\nreplay: %s=%d go test -run %s", r.history, seedVariable, p.Scenario.Seed, pattern(t.Name()))
		}
	})
	synctest.Test(t, func(*testing.T) { r.play() })
	return r.history
}

// pattern returns the shell's word for -run that picks one test.
func pattern(name string) string {
	exact := "^" + strings.ReplaceAll(regexp.QuoteMeta(name), "/", "$/^") + "$"
	return "'" + strings.ReplaceAll(exact, "'", `'\''`) + "'"
}

func (n *Network) plan() (*plan.Plan, error) {
	if n.Scenario == "" || n.Rule == nil {
		return nil, fmt.Errorf("a Network needs a Scenario, such as %q, and a Rule", "voting")
	}
	s, err := scenario.Load(n.Scenario, scenario.Overrides{Nodes: n.Nodes, Duration: n.Duration})
	if err != nil {
		return nil, err
	}
	s.Seed = cmp.Or(n.Seed, s.Seed)
	if text := os.Getenv(seedVariable); text != "" {
		if s.Seed, err = strconv.ParseUint(text, 10, 64); err != nil {
			return nil, fmt.Errorf("%s is %q, and must be a whole number", seedVariable, text)
		}
	}
	return plan.New(s, 0)
}
