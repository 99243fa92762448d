package check

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

const tick = 250 * time.Millisecond

// ideal plays a perfect sampler over a World: 160 slots, 20 reseeded a second,
// each drawing a live prefix and then a member of it. It has no network.
type ideal struct {
	world           *World
	honest, hostile [][]resident
	// tamper changes what a node does in one tick.
	tamper func(node int, t time.Duration, act *act)
}

type resident struct {
	peer core.Peer
	up   []Span
}

// act is one node's tick.
type act struct {
	hostileShare float64
	refuse, skip bool
	reason       string
	// frozen keeps the view as it is, and silent reseeds it with no handshake.
	frozen, silent bool
	// fresh draws every sample anew, so that rounds are independent.
	fresh bool
	// shun is an address that is never seated.
	shun prefix.Host
	edit func(round []*core.Peer)
}

func peerAt(h prefix.Host) core.Peer {
	p := core.Peer{Host: h}
	binary.LittleEndian.PutUint64(p.Key[:], hashHost(h))
	return p
}

// flatWorld has nodes in pairs to a prefix, and attackers in a tenth of prefixes.
func flatWorld(nodes int, duration time.Duration) *World {
	w := &World{Name: "flat", Command: "peersample-lab sim flat", Duration: duration, HostileShare: 0.1}
	for i := range nodes {
		w.Nodes = append(w.Nodes, Node{Host: prefix.V4(uint32(20<<24|i/2<<16|i%2<<8|1), 7946), Up: []Span{{0, Forever}}, Slow: i < 40})
	}
	for i := range nodes / 18 {
		w.Fakes = append(w.Fakes, prefix.V4(uint32(90<<24|i<<16|1), 7946))
	}
	return w
}

func plannedWorld(t testing.TB, name string, o scenario.Overrides, hosts int) (*World, *plan.Plan) {
	s, err := scenario.Load(name, o)
	if err != nil {
		t.Fatal(err)
	}
	p, err := plan.New(s, hosts)
	if err != nil {
		t.Fatal(err)
	}
	return FromPlan(p), p
}

func newIdeal(w *World) *ideal {
	group := func(groups [][]resident, index map[prefix.Key]int32, m resident) [][]resident {
		i := number(index, w.Rules.Of(m.peer.Host))
		if int(i) == len(groups) {
			groups = append(groups, nil)
		}
		groups[i] = append(groups[i], m)
		return groups
	}
	d, honest, hostile := &ideal{world: w}, map[prefix.Key]int32{}, map[prefix.Key]int32{}
	for _, n := range w.Nodes {
		if !n.Unreachable {
			d.honest = group(d.honest, honest, resident{peerAt(n.Host), n.Up})
		}
	}
	for _, h := range w.Fakes {
		d.hostile = group(d.hostile, hostile, resident{peerAt(h), []Span{{0, Forever}}})
	}
	return d
}

func (d *ideal) draw(rng *rand.Rand, t time.Duration, self prefix.Host, a *act) *core.Peer {
	groups := d.honest
	if rng.Float64() < a.hostileShare {
		groups = d.hostile
	}
	for {
		group := groups[rng.IntN(len(groups))]
		for i, first := 0, rng.IntN(len(group)); i < len(group); i++ {
			if m := &group[(first+i)%len(group)]; m.peer.Host != self && m.peer.Host != a.shun && anyHolds(m.up, t) {
				return &m.peer
			}
		}
	}
}

// play runs one node's whole life.
func (d *ideal) play(j *Judge, node int) {
	r, n, rng := j.Node(node), &d.world.Nodes[node], rand.New(rand.NewPCG(1, uint64(node)))
	for life, up := range n.Up {
		r.Up(up.From, Start(min(life, 1)))
		var slots [160]*core.Peer
		round, next := make([]*core.Peer, 0, RoundSize), 0
		for t := up.From + tick; t < min(up.To, d.world.Duration); t += tick {
			a := act{hostileShare: 0.1, refuse: t < up.From+10*time.Second}
			if d.tamper != nil {
				d.tamper(node, t, &a)
			}
			for k := 0; k < 5 && !a.frozen; k, next = k+1, (next+1)%len(slots) {
				p := d.draw(rng, t, n.Host, &a)
				if slots[next] = p; !a.silent {
					r.Handshake(t, Handshake{Peer: p.Host, Key: p.Key, Sent: t - tick})
				}
			}
			switch {
			case a.refuse:
				r.Refusal(t, cmp.Or(a.reason, "catching_up"))
			case !a.skip:
				for round = round[:0]; len(round) < RoundSize; {
					p := slots[rng.IntN(len(slots))]
					if a.fresh {
						p = d.draw(rng, t, n.Host, &a)
						r.Handshake(t, Handshake{Peer: p.Host, Key: p.Key, Sent: t - tick})
					}
					if !slices.ContainsFunc(round, func(q *core.Peer) bool { return d.world.Rules.Of(p.Host) == d.world.Rules.Of(q.Host) }) {
						round = append(round, p)
					}
				}
				if a.edit != nil {
					a.edit(round)
				}
				r.Round(t, round, time.Millisecond)
			}
		}
		if up.To < d.world.Duration {
			r.Down(up.To)
		}
	}
}

// part judges the nodes whose index leaves the remainder host, of the first
// watched ones (all, if zero).
func (d *ideal) part(host, hosts, watched int) *Part {
	j := New(d.world)
	for node := host; node < cmp.Or(watched, len(d.world.Nodes)); node += hosts {
		d.play(j, node)
	}
	return j.Part(0, d.world.Duration, HostInfo{Index: host, Count: hosts})
}

func summarize(t testing.TB, w *World, parts ...*Part) *Summary {
	t.Helper()
	s, err := Summarize(w, parts...)
	if err != nil {
		t.Fatal(err)
	}
	return s
}
