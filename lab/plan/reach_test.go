package plan_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/lab/network"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

func TestFloorIsAShareOfFourFifthsOfTheLivePrefixes(t *testing.T) {
	p := fromText(t, `population = {prefixes = 540}
node.floor = 0.5
fault = [{kind = "floor", floor = 0.1, at = "3m"}, {kind = "floor", floor = 1.0, at = "2m"}]`)
	want := plan.Counts{{From: 0, Prefixes: 240}, {From: 2 * time.Minute, Prefixes: 480}, {From: 3 * time.Minute, Prefixes: 48}}
	if p.Size != 600 || p.LivePrefixes(time.Minute) != 600 || !slices.Equal(p.Floors, want) {
		t.Errorf("%d prefixes have the floors %v", p.Size, p.Floors)
	}
}

func TestHidingGrowsAndEndsAtOnce(t *testing.T) {
	p := fromText(t, `attack.prefix_share = 0.0
fault = [{kind = "hide", count = 1, hidden = 0.25, more = 0.1, at = "1m", every = "1m", repeat = 3, for = "4m"}]`)
	victim := &p.Nodes[slices.IndexFunc(p.Nodes, func(n plan.Node) bool { return n.Link.Faults != 0 })]
	reach, others := p.Reach(victim.Link), p.Reach(network.Link{DelayMS: 1})
	for seconds, want := range map[int]float64{50: 1, 60: 0.75, 120: 0.65, 180: 0.55, 299: 0.55, 300: 1} {
		at := time.Duration(seconds) * time.Second
		if got := float64(reach.At(at)) / float64(p.Size); math.Abs(got-want) > 0.005 || others.At(at) < p.Size-1 {
			t.Errorf("at %v the victim reaches %.3f, want %.2f; the others %d of %d", at, got, want, others.At(at), p.Size)
		}
	}
}

func TestVisitorsBringPrefixesAndLeave(t *testing.T) {
	p := fromText(t, `fault = [{kind = "join", pick = "prefixes", count = 40, at = "1m", for = "30s"}]`)
	checkSound(t, p)
	for seconds, want := range map[int]int{59: 0, 60: 40, 89: 40, 90: 0} {
		at := time.Duration(seconds) * time.Second
		if got := p.LivePrefixes(at) - p.Size; got != want || p.LastingPrefixes() != p.Size {
			t.Errorf("%d visitors at %v, want %d", got, at, want)
		}
	}
}

func TestRewritingRouterLeavesOthersTheirPorts(t *testing.T) {
	p := build(t, load(t, "../sim/testdata/shared-ip.toml", scenario.Overrides{}), 0)
	sharing := 0
	for i, n := range p.Nodes {
		if n.NAT != network.Symmetric {
			continue
		}
		sharing += len(n.TakenPorts)
		router := network.NewNAT(n.NAT, n.Addr, time.Minute)
		router.Taken = n.TakenPorts
		for _, peer := range p.Fakes {
			if owner, _ := p.Lookup(router.Send(0, peer.Addr)); owner.Index != i || owner.Fake() {
				t.Fatalf("a reply to node %d would go to %+v", i, owner)
			}
		}
	}
	if sharing == 0 {
		t.Error("no router shares its address")
	}
}
