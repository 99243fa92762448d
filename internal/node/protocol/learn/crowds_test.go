package learn

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/limit"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/view"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// crowdOf returns so many hosts in each of a prefix's subnets, from the first to before the last.
func crowdOf(group, first, last, each int) (all []prefix.Host) {
	for subnet := first; subnet < last; subnet++ {
		for address := range each {
			h := host(group, subnet)
			h.Lo += uint64(address)
			all = append(all, h)
		}
	}
	return all
}

// newRelayRig returns a rig whose prefixes up to a number are full. Its relay's clock is that of a large network.
func newRelayRig(t *testing.T, prefixes int) *rig {
	r := newRig(t)
	for subnet := range 4 {
		r.prove(hosts(0, prefixes, subnet))
	}
	return r
}

// second lets one pass, in which each of the callers calls with a chance.
func (r *rig) second(callers []prefix.Host, chance float64) {
	r.now += time.Second
	r.x.Begin(r.now, r)
	r.relay.passSecond(fullMemory)
	for range int(chance*float64(len(callers)) + r.x.Random.Float64()) {
		r.Announced(exchange.Contact{Host: callers[r.x.Random.IntN(len(callers))]}, wire.Announce)
	}
}

// marked returns the hosts that a list names twice in a row.
func (r *rig) marked() (marked []prefix.Host) {
	list := r.insertCrowds(hosts(1000, 100, 0), 0)
	for n := range len(list) - 1 {
		if list[n] == list[n+1] {
			marked = append(marked, list[n])
		}
	}
	return marked
}

// honestChance is that of a host's pull coming to a node that is alone in its prefix.
const honestChance = 1.0 / fullMemory

func TestOnlyAGreatCrowdIsMarkedHoweverLoudTheRest(t *testing.T) {
	const prefixes, seconds = 300, 2000
	r, great := newRelayRig(t, prefixes), crowdOf(0, 0, 250, 10)
	var loud []prefix.Host
	for group := 1; group < prefixes; group++ {
		loud = append(loud, crowdOf(group, 0, 2, 20)...)
	}
	for range relayPeriod / time.Second {
		r.second(great, honestChance)
	}
	var ofGreat, ofLoud int
	for range seconds / 2 {
		r.second(great, 2*honestChance)
		r.second(loud, 0.02)
		for _, h := range r.marked() {
			if r.x.Rules.Of(h) == r.x.Rules.Of(great[0]) {
				ofGreat++
			} else {
				ofLoud++
			}
		}
	}
	if ofGreat < seconds/2*9/10 || ofGreat > seconds/2 || ofLoud > ofGreat/20 {
		t.Errorf("%d lists mark %d hosts of the great crowd, and %d of the %d loud prefixes", seconds/2, ofGreat, ofLoud, prefixes-1)
	}
}

// Each hostile prefix has two fakes in each of 70 subnets. Each fake calls the node six times an hour.
func TestHostileCrowdsLeaveAGreatCrowdItsShareOfTheMarks(t *testing.T) {
	const lists = 60_000
	for _, crowds := range []int{100, 400, 1201} {
		r, great := newRelayRig(t, crowds), crowdOf(0, 0, 250, 10)
		var fakes []prefix.Host
		for group := 1; group < crowds; group++ {
			fakes = append(fakes, crowdOf(group, 0, 70, 2)...)
		}
		for range 100 {
			r.second(fakes, 6.0/3600)
		}
		marks := 0
		for n := range lists {
			if n%40 == 0 {
				r.second(fakes, 6.0/3600)
				r.second(great, 2*honestChance)
			}
			if slices.ContainsFunc(r.marked(), func(h prefix.Host) bool { return r.x.Rules.Of(h) == r.x.Rules.Of(great[0]) }) {
				marks++
			}
		}
		if due := lists * mostMarks / crowds; marks < due*9/10 {
			t.Errorf("among %d crowds the honest one has %d marks, and is due %d", crowds, marks, due)
		}
	}
}

// The relay's clock wraps after nine days alone, or 71 among eight prefixes.
func TestCrowdsAreToldFromSmallPrefixesAtAnyAgeOfTheNode(t *testing.T) {
	for _, clock := range []time.Duration{0, math.MaxInt64 - 5*time.Minute, math.MinInt64 / 2} {
		// Chance decides when the great one is first noticed, and gives it lulls. One node in 1,000 marks the small one for seconds.
		const nodes = 16
		great, small := crowdOf(0, 0, 250, 10), crowdOf(1, 0, 2, 20)
		var ofGreat, mistaken int
		for seed := range uint64(nodes) {
			r := newRelayRig(t, 2)
			*r.x.Random = *rand.New(rand.NewPCG(r.x.Random.Uint64(), seed))
			r.relay = newRelay(r.x)
			r.relay.clock = clock
			r.relay.shown = clock
			r.relay.mentioned = limit.NewRecent(clock, relayBytes, relayPeriod, r.relay.hash)
			var marked []prefix.Host
			for range 1000 {
				r.second(great, 2*honestChance)
				r.second(small, 0.1)
				marked = append(marked, r.marked()...)
			}
			all := len(marked)
			marked = slices.DeleteFunc(marked, func(h prefix.Host) bool { return slices.Contains(small, h) })
			ofGreat, mistaken = ofGreat+len(marked), mistaken+min(all-len(marked), 1)
		}
		t.Logf("from a clock of %v, 1,000 lists mark the great crowd %d times on average, and %d nodes mark the small one", clock, ofGreat/nodes, mistaken)
		if ofGreat < 825*nodes || mistaken > 1 {
			t.Fail()
		}
	}
}

func TestCellsOfCrowdsAreBoundedAndGivenUp(t *testing.T) {
	r := newRelayRig(t, 1)
	c := &r.relay.crowds
	for key := range prefix.Key(2 * view.MostCrowds) {
		c.hear(0, key, ringEntry{}, mentions{}, r.x.Random)
	}
	if len(c.cells) != view.MostCrowds || len(c.cellOf) != view.MostCrowds {
		t.Errorf("%d prefixes have %d cells", len(c.cellOf), len(c.cells))
	}
	if c.expire(mentionWorth); len(c.cells)+len(c.cellOf) > 0 {
		t.Errorf("%d prefixes keep %d cells", len(c.cellOf), len(c.cells))
	}
}

// Half of the hosts are in subnets of 4, and half in subnets of 20.
func TestHostsOfFullSubnetsAreMarkedOftener(t *testing.T) {
	r, sparse, full := newRelayRig(t, 1), crowdOf(0, 0, 200, 4), crowdOf(0, 200, 240, 20)
	crowd := slices.Concat(sparse, full)
	var marks, ofFull float64
	for range 5 * relayPeriod / time.Second {
		r.second(crowd, honestChance)
		for _, h := range r.marked() {
			if marks++; h.Lo >= full[0].Lo {
				ofFull++
			}
		}
	}
	if share := ofFull / marks; !(share > 0.55 && share < 0.85) {
		t.Errorf("they have %.2f of %v marks", share, marks)
	}
}

func TestLoneVolunteerIsRelayedAsOftenAsASubnetOfFakes(t *testing.T) {
	const subnets = 100
	r, volunteers := newRelayRig(t, 1), crowdOf(0, subnets, 2*subnets, 1)
	callers := slices.Concat(crowdOf(0, 0, subnets, 10), volunteers)
	r.relay.crowded = newRing(100 * subnets)
	for range 4 * relayPeriod / time.Second {
		r.second(callers, 0.005)
	}
	var ofVolunteers, ofFakes int
	for _, e := range r.relay.crowded.entries.All() {
		if e.host.Lo >= volunteers[0].Lo {
			ofVolunteers++
		} else {
			ofFakes++
		}
	}
	if ofVolunteers < ofFakes || ofFakes < ofVolunteers/3 {
		t.Errorf("the volunteers are relayed %d times, and as many subnets of fakes %d", ofVolunteers, ofFakes)
	}
}

// Each host challenges the node 20 times as often as it pulls, and pushes if it is wanted.
func TestHonestCrowdIsSeldomAskedToPush(t *testing.T) {
	r, crowd := newRelayRig(t, 1), crowdOf(0, 0, 250, 10)
	const seconds = int(3 * relayPeriod / time.Second)
	pushes := 0
	for range seconds {
		r.second(crowd, honestChance)
		for range 20 * len(crowd) / fullMemory {
			if caller := crowd[r.x.Random.IntN(len(crowd))]; r.Wants(caller, 0) {
				r.Announced(exchange.Contact{Host: caller}, wire.Announce)
				pushes++
			}
		}
	}
	if pulls := seconds * len(crowd) / fullMemory; pushes > pulls/2 {
		t.Errorf("it is asked for %d pushes, beside its %d pulls", pushes, pulls)
	} else {
		t.Log(pushes, pulls)
	}
}
