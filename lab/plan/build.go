package plan

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/lab/network"
	"github.com/tessellate/peersample/lab/scenario"
)

// nodesPerHost is what a one-core host is meant to carry.
const nodesPerHost = 50

// New makes the plan of a scenario for a number of hosts. With 0 hosts it
// assumes one for every 50 nodes. The host count changes only the placement,
// and whom the faults that name hosts pick.
func New(s *scenario.Scenario, hosts int) (*Plan, error) {
	if err := s.Validate(); err != nil {
		return nil, err
	}
	if hosts <= 0 {
		hosts = (s.Nodes + nodesPerHost - 1) / nodesPerHost
	}
	b, err := settle(s, hosts, s.Attack.PrefixShare)
	// Under a map the honest prefixes are capped more than the attackers' few. So those get fewer, until their counted share is right.
	for err == nil && s.ASMap != "" && s.Layout == nil && float64(b.AttackedPrefixes()-1) > s.Attack.PrefixShare*float64(b.Size) {
		b, err = settle(s, hosts, b.blockShare*s.Attack.PrefixShare*float64(b.Size)/float64(b.AttackedPrefixes()))
	}
	if err == nil {
		err = inOrder(b.addJoiners, b.pickVictims, b.runTimetable, b.settleSpares, b.markTakenPorts)
	}
	if err != nil {
		return nil, err
	}
	fakes := slices.Concat(b.Fakes, b.Spares)
	b.Directory, b.owned = newDirectory(b.Nodes, fakes), newSieve(b.Nodes, fakes)
	return b.Plan, nil
}

// settle begins a plan with the addresses and floor of its start.
func settle(s *scenario.Scenario, hosts int, blockShare float64) (*builder, error) {
	b := &builder{
		Plan:       &Plan{Scenario: s, Duration: s.Duration.Duration, Hosts: hosts, hostile: map[prefix.Key]int32{}},
		s:          s,
		rng:        rand.New(rand.NewPCG(s.Seed, 0x706c616e)),
		blockShare: blockShare,
	}
	b.space = newSpace(b.rng, s)
	return b, inOrder(b.settleHonest, b.settleAttackers, b.setFloors)
}

func inOrder(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// builder holds what is needed only while a plan is made.
type builder struct {
	*Plan
	s        *scenario.Scenario
	rng      *rand.Rand
	space    *space
	homes    []home
	lineages []lineage // founders first, then the rest of the start, then joiners
	victims  [][]int   // the lineages that each fault picked
	// blockShare is the attackers' share of the prefixes, before any cap.
	blockShare float64
}

// A home is an honest prefix. When its only node is replaced, the home moves to
// a new prefix, so that prefixes come and go while their number and skew stay.
type home struct {
	block   netip.Prefix
	members int
	place   uint8 // see network.Link
}

// A lineage is a node and all its replacements. They keep its home, host and
// role, so that churn changes neither the load on a host nor a split's sides.
type lineage struct {
	home  int
	first prefix.Host
	start time.Duration
	// joiner is the fault that brought it, if one did.
	joiner *scenario.Fault
	host   int
	faults uint32

	nat        network.NATKind
	greedy     bool
	neverReads bool
	noClient   bool

	state
}

// portion returns a share of n, and at least one unless the share is zero.
func portion(share float64, n int) int {
	if share == 0 {
		return 0
	}
	return min(n, max(1, int(math.Round(share*float64(n)))))
}

// choose returns count different numbers below n, or all n if there are fewer.
func (b *builder) choose(count, n int) []int {
	if count > n/4 {
		return b.rng.Perm(n)[:min(count, n)]
	}
	chosen, seen := make([]int, 0, count), make(map[int]bool, count)
	for len(chosen) < count {
		if i := b.rng.IntN(n); !seen[i] {
			chosen, seen[i] = append(chosen, i), true
		}
	}
	return chosen
}

func tooBig(what string, count float64, limit int) error {
	if count <= float64(limit) {
		return nil
	}
	return fmt.Errorf("the scenario needs %.0f %s; the limit is %d", count, what, limit)
}
