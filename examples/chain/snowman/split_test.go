package snowman

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/lab/check"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
	"github.com/tessellate/peersample/lab/sim"
)

var (
	splits     = flag.Int("splits", 1, "how many splits to try, from 50:50 to 75:25")
	splitNodes = flag.Int("nodes", 99, "the honest nodes in each split")
)

const splitAt, healAt, recoverBy = 40 * time.Second, 70 * time.Second, 130 * time.Second

// The lab's simulator runs the real sampler through a split, and validators poll the rounds that it
// has dealt. Liars have a tenth of the prefixes, and reach both sides. In the split they agree with
// whoever asks, and afterwards they back the smaller side.
func TestNoSplitForksTheChain(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for i := range *splits {
		s := scenario.Default()
		s.Seed, s.Nodes, s.Population.Prefixes, s.Churn = uint64(1+i), *splitNodes, *splitNodes, 0
		s.Duration.Duration, s.StartWithin.Duration = recoverBy, 0
		s.Attack.PrefixShare, s.Attack.IdentitiesPerNode, s.Attack.Flood = 0.1, 1, 1
		// The fewest draws notice a cut last, and so does a floor that the network has outgrown by a ninth.
		s.Node.DrawsPerSecond, s.Node.Floor = []int{core.MinDraws, core.DefaultDraws}[i%2], []float64{0.9, 1, 1}[i%3]
		share := 0.5 - 0.25*float64(i)/float64(max(1, *splits-1))
		s.Faults = []scenario.Fault{{Kind: scenario.Split, Share: share, At: scenario.Duration{Duration: splitAt}, For: scenario.Duration{Duration: healAt - splitAt}}}
		t.Run(fmt.Sprintf("%.2f cut off, %+v", share, s.Node), func(t *testing.T) {
			t.Parallel()
			p, err := plan.New(s, 0)
			if err != nil {
				t.Fatal(err)
			}
			pollRounds(t, p, dealtRounds(t, p))
		})
	}
}

func pollRounds(t *testing.T, p *plan.Plan, rounds []dealt) {
	n := newNetwork(t, p.Scenario.Seed)
	nodes, places := n.newNodes(len(p.Nodes)), map[prefix.Host]int{}
	for i := range p.Nodes {
		places[p.Nodes[i].Addr] = i
		nodes[i].joiner.Launch = true // a network of this size begins its chain only on that word
	}
	smaller := slices.IndexFunc(p.Nodes, func(planned plan.Node) bool { return p.Network.Windows[0].Picks(planned.Link) })
	var loser *node
	for _, r := range rounds {
		n.now = r.at
		asker := places[r.by]
		v := nodes[asker]
		if loser == nil && n.now >= healAt {
			loser = &node{State: New(branch()), chain: nodes[smaller].chain}
		}
		var votes []Vote
		for _, drawn := range r.peers {
			peer := &peersample.Peer{Age: drawn.age}
			peer.Prefix.Range, _ = drawn.host.AddrPort().Addr().Prefix(16)
			if other, honest := places[drawn.host]; !honest {
				votes = append(votes, cmp.Or(loser, v).voteFor(v, peer))
			} else if p.Network.Connected(n.now, p.Nodes[asker].Link, p.Nodes[other].Link) {
				votes = append(votes, nodes[other].voteFor(v, peer))
			}
		}
		n.record(v, votes, r.required, atOnce)
		made := v.newest.Sub(time.Unix(0, 0))
		if made > splitAt && n.now < healAt && (p.Network.Windows[0].Picks(p.Nodes[asker].Link) || p.Scenario.Faults[0].Share > 0.45) {
			t.Fatalf("after %v a side with about half of the prefixes, or fewer, has finalised a block of its own", n.now)
		}
		if len(votes) > 0 && n.random.IntN(4*len(nodes)) == 0 {
			n.propose(v)
		}
	}
	stuck := slices.DeleteFunc(nodes, func(v *node) bool { return v.newest.After(time.Unix(0, 0).Add(healAt)) })
	if len(stuck) > 0 {
		t.Errorf("a minute after the heal, %d validators have finalised no new block", len(stuck))
	}
}

// dealt is a round, or a refusal.
type dealt struct {
	at       time.Duration
	by       prefix.Host
	required int
	peers    []drawn
}

type drawn struct {
	host prefix.Host
	age  time.Duration
}

// dealtRounds returns the rounds of all honest nodes, in order of time.
func dealtRounds(t *testing.T, p *plan.Plan) (all []dealt) {
	var mu sync.Mutex
	var dealers []*dealer
	_, err := sim.Run(t.Context(), p, check.FromPlan(p), sim.Options{Workers: 1, Sampler: func(config core.Config, now core.Instant) sim.Node {
		mu.Lock()
		defer mu.Unlock()
		dealers = append(dealers, &dealer{Core: core.New(config, now), addr: config.Advertise, started: now})
		return dealers[len(dealers)-1]
	}})
	if err != nil {
		t.Fatal(err)
	}
	for _, d := range dealers {
		all = append(all, d.rounds...)
	}
	slices.SortStableFunc(all, func(a, b dealt) int { return cmp.Compare(a.at, b.at) })
	return all
}

type dealer struct {
	*core.Core
	addr prefix.Host
	// started is by its own clock. All start together.
	started core.Instant
	rounds  []dealt
}

func (d *dealer) Sample(now core.Instant, request core.Request, buf []*core.Peer) (core.Round, error) {
	kept := dealt{at: now - d.started, by: d.addr, required: d.Status(now).Required}
	round, err := d.Core.Sample(now, request, buf)
	if err == nil && round.Distinct >= PollSize {
		for _, peer := range round.Peers {
			kept.peers = append(kept.peers, drawn{peer.Host, now - peer.Challenged})
		}
	}
	d.rounds = append(d.rounds, kept)
	return round, err
}
