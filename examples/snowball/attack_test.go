package main

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/lab/check"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
	"github.com/tessellate/peersample/lab/sim"
	"github.com/tessellate/peersample/lab/snowball"
)

// Honest nodes all start red, and attackers always vote blue. They have a tenth of the
// prefixes and four fifths of the identities. Only the sampler differs between the two votes.
func TestAttackersSteerOnlyAUniformSampler(t *testing.T) {
	s := scenario.Default()
	s.Nodes, s.Population.Prefixes, s.Churn, s.Duration.Duration = 36, 36, 0, 75*time.Second
	s.Attack.PrefixShare, s.Attack.IdentitiesPerNode, s.Attack.Flood = 0.1, 4, 1
	p, err := plan.New(s, 0)
	if err != nil {
		t.Fatal(err)
	}
	wantDecision(t, p, simulatedRounds(t, p), snowball.Red)

	var everyone []prefix.Host
	for i := range p.Nodes {
		everyone = append(everyone, p.Nodes[i].Addr)
	}
	for i := range p.Fakes {
		everyone = append(everyone, p.Fakes[i].Addr)
	}
	uniform, random := make([][][]prefix.Host, len(p.Nodes)), rand.New(rand.NewPCG(1, 2))
	for i := range uniform {
		for range mostPolls {
			var round []prefix.Host
			for _, j := range random.Perm(len(everyone))[:snowball.PollSize] {
				round = append(round, everyone[j])
			}
			uniform[i] = append(uniform[i], round)
		}
	}
	wantDecision(t, p, uniform, snowball.Blue)
}

const mostPolls = 100

// wantDecision has each honest node poll its rounds in turn, and demands that all first become steady on one colour.
func wantDecision(t *testing.T, p *plan.Plan, rounds [][][]prefix.Host, want snowball.Colour) {
	t.Helper()
	states, decided := map[prefix.Host]*snowball.State{}, map[int]bool{}
	for i := range p.Nodes {
		states[p.Nodes[i].Addr] = &snowball.State{Preferred: snowball.Red}
	}
	for poll := range mostPolls {
		for i := range p.Nodes {
			if decided[i] || poll >= len(rounds[i]) {
				continue
			}
			var votes snowball.Tally
			for _, peer := range rounds[i][poll] {
				if p.IsFake(peer) {
					votes[snowball.Blue]++
				} else {
					votes[states[peer].Preferred]++
				}
			}
			state := states[p.Nodes[i].Addr]
			state.Record(votes)
			decided[i] = state.Steady()
			if decided[i] && state.Preferred != want {
				t.Errorf("node %d decided %v, want %v", i, state.Preferred, want)
			}
		}
	}
	for i := range p.Nodes {
		if !decided[i] {
			t.Errorf("node %d has not decided %v after %d rounds", i, want, min(len(rounds[i]), mostPolls))
		}
	}
}

// simulatedRounds returns the rounds that each honest node's client got.
func simulatedRounds(t *testing.T, p *plan.Plan) [][][]prefix.Host {
	t.Helper()
	var mu sync.Mutex
	var nodes []*recorded
	start := func(config core.Config, now core.Instant) sim.Node {
		mu.Lock()
		defer mu.Unlock()
		n := &recorded{Core: core.New(config, now)}
		nodes = append(nodes, n)
		return n
	}
	if _, err := sim.Run(t.Context(), p, check.FromPlan(p), sim.Options{Sampler: start}); err != nil {
		t.Fatal(err)
	}
	rounds := make([][][]prefix.Host, len(p.Nodes))
	for _, n := range nodes {
		rounds[slices.IndexFunc(p.Nodes, func(planned plan.Node) bool { return planned.Addr == n.addr })] = n.rounds
	}
	return rounds
}

// recorded is a node that keeps the rounds that it serves.
type recorded struct {
	*core.Core
	addr   prefix.Host
	rounds [][]prefix.Host
}

func (r *recorded) Receive(now core.Instant, from, local prefix.Host, packet []byte, out core.Outbox) {
	r.addr = local
	r.Core.Receive(now, from, local, packet, out)
}

func (r *recorded) Sample(now core.Instant, request core.Request, buf []*core.Peer) (core.Round, error) {
	round, err := r.Core.Sample(now, request, buf)
	if err == nil {
		hosts := make([]prefix.Host, len(round.Peers))
		for i, peer := range round.Peers {
			hosts[i] = peer.Host
		}
		r.rounds = append(r.rounds, hosts)
	}
	return round, err
}
