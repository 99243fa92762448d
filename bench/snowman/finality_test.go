package snowman

import (
	"cmp"
	"context"
	"flag"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ava-labs/avalanchego/ids"
)

var (
	settings Settings
	realTime = flag.Bool("real", false, "run in real time, in which CPU and a busy machine cost time too")
	byClient = flag.Bool("client", false, "run in real time, and reach each node by the Go client")
)

func init() {
	flag.IntVar(&settings.Nodes, "nodes", 30, "how many nodes answer")
	flag.IntVar(&settings.Engines, "engines", 0, "how many of them also poll (default all)")
	flag.Uint64Var(&settings.Seed, "seed", 1, "the seed of the delays and the faults")
	flag.Float64Var(&settings.Loss, "loss", 0.005, "the share of packets that are lost")
	flag.StringVar(&settings.Way, "way", "votes", "votes (Votes, which the engine stops), quorum (Poll with a Quorum) or poll (without one)")
	flag.DurationVar(&settings.Steady, "steady", 5*time.Second, "how long all answer, and how long a tenth are silent")
	flag.DurationVar(&settings.Aftermath, "aftermath", 5*time.Second, "how long to go on after a tenth have died")
}

func TestFinalityOnPollsIsNearThatOnAKnownList(t *testing.T) {
	s := settings
	if s.Engines = cmp.Or(s.Engines, s.Nodes); *byClient {
		s.Sockets = t.TempDir()
	}
	measure := func(t *testing.T) {
		phases, err := Run(t.Context(), s)
		if err != nil {
			t.Fatal(err)
		}
		for _, p := range phases {
			if t.Log(p); !(p.Ratio(List) <= 1.2) || p.Refusals > 0 {
				t.Errorf("%s: polls must take at most 1.2 times as long, and never be refused", p.Name)
			}
		}
	}
	if t.Logf("%+v", s); *realTime || *byClient {
		measure(t)
	} else {
		synctest.Test(t, measure)
	}
}

func TestAQuorumSparesPollTheWaitForSilentPeers(t *testing.T) {
	for way, quick := range map[string]bool{"quorum": true, "poll": false} {
		synctest.Test(t, func(t *testing.T) {
			phases, err := Run(t.Context(), Settings{Nodes: leastNodes, Engines: 4, Seed: 1, Way: way, Steady: 8 * time.Second})
			if err != nil {
				t.Fatal(err)
			}
			if silent := phases[1]; quick && !(silent.Ratio(List) < 1.5) || !quick && !(silent.Ratio(List) > 2) {
				t.Errorf("by %s, %v", way, silent)
			}
		})
	}
}

func TestTwentyPollsWithFourOpenTakeFiveRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		hosts := newNetwork(leastNodes, 0, random).hosts
		for _, h := range hosts {
			h.delay = 25 * time.Millisecond
		}
		e, err := newEngine(knownList(hosts[0], 0, random), ids.ID{1})
		if err != nil {
			t.Fatal(err)
		}
		for range 3 {
			if took, err := e.finalise(t.Context()); err != nil || took != 5*100*time.Millisecond {
				t.Errorf("a block took %v, error %v", took, err)
			}
		}
		for _, h := range hosts[15:] {
			h.silent.Store(true)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := e.finalise(ctx); err == nil {
			t.Error("14 voters have made a block final")
		}
	})
}
