package core

import (
	"cmp"
	"flag"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// A run of a few nodes can't show what the unluckiest of 50,000 draws. But the model knows each seat's chance of being hostile, and so
// each window's mean. And the node can't tell attackers from honest prefixes that are as steady. So the counts of a window's
// samples by prefix give the standard error of any such set's share, with no formula for the draws.

var (
	sweepNodes    = flag.Int("sweep", 0, "sweep the depths of a loss with so many nodes for each")
	sweepPrefixes = flag.Int("sweep.prefixes", 12_000, "the size of the network in that sweep")
	sweepSeed     = flag.Uint64("sweep.seed", 1, "its first seed")
)

// A node aims at a margin of 6.7 standard errors. Just under the least that it can bear, one that is lucky with its
// answers serves a whole window, and has leastMargin. In a slow eclipse one in 40 has a little less, and none under rareMargin.
const leastMargin, rareMargin = 6.3, 6.0

// odds sums samples: all, the hostile ones, and how many were due to be. Asked counts refused ones too. A window has the variance of the hostile ones.
type odds struct{ asked, all, hostile, due, variance float64 }

func (o odds) plus(p odds, times float64) odds {
	return odds{o.asked + times*p.asked, o.all + times*p.all, o.hostile + times*p.hostile, o.due + times*p.due, 0}
}

func (o odds) margin() float64 { return (0.15*o.all - o.due) / math.Sqrt(o.variance) }

// chance is that one of 50,000 nodes with windows like this passes 15% in 5 minutes: see reach/line.go.
func (o odds) chance() float64 {
	z, p := o.margin(), o.due/o.all
	skew := (1 - 2*p) * math.Sqrt(o.variance) / (o.due * (1 - p))
	return 50_000 * z * math.Exp(skew*z*z*z/6-z*z/2) / math.Sqrt(2*math.Pi)
}

// outage is a siege in which the odds of every sample are kept.
type outage struct {
	*siege
	// silent attackers answer nothing, and ask is what the clients do at each step.
	silent bool
	ask    func()
	// pace is what its rounds state.
	pace int
	// chances has that of a hostile winner at each step, and steps what was served in it.
	chances map[Instant]float64
	steps   []odds
	// taken has the prefixes of each step's samples, but for those drawn while attackers were silent.
	taken [][]int32
	// unsteady prefixes have been out of reach, or out of the memory. The first cloudy ones are in capped ASes.
	unsteady map[int32]bool
	cloudy   int
	// mostBlocked is the most that blocked has been.
	mostBlocked int
	// holding, if set, is how many of the hostile prefixes traders hold at a time.
	holding int
	// packets and challenges are the victim's, and flows has when it last sent to each host.
	packets, challenges float64
	flows               map[prefix.Host]Instant
}

type seatID struct {
	host       prefix.Host
	challenged Instant
}

// newOutage has attackers tell every lie, and a client ask for four rounds a second. The victim has yet to start.
func newOutage(t testing.TB, prefixes int, seed uint64) *outage {
	o := &outage{siege: newSiege(t, prefixes, seed), chances: map[Instant]float64{}, unsteady: map[int32]bool{}, flows: map[prefix.Host]Instant{}}
	o.tellEveryLie()
	lie := o.tactic
	o.tactic = func(fake prefix.Host, request, reply *wire.Packet) time.Duration {
		if o.silent {
			return never
		}
		return lie(fake, request, reply)
	}
	o.ask = func() { o.round(&o.victim.client) }
	o.sent = func(d datagram) {
		o.flows[d.to] = o.now
		if o.packets++; d.parse().Kind == wire.Challenge {
			o.challenges++
		}
	}
	o.each = func() {
		if !o.silent {
			o.chances[o.now-Step] = float64(o.hostile) / float64(o.live())
		}
		o.steps, o.taken = append(o.steps, odds{}), append(o.taken[len(o.taken)-len(o.steps):], nil)
		o.ask()
		o.mostBlocked = max(o.mostBlocked, o.blocked)
		if o.now%(10*time.Second) == 0 && o.serving() && o.now-o.victim.changed > 20*time.Second {
			o.noteUnsteady()
		}
	}
	return o
}

func (o *outage) noteUnsteady() {
	var hosts []prefix.Host
	for i := o.hostile; i < o.prefixes; i++ {
		hosts = o.victim.memory.AppendHosts(hosts[:0], o.victim.x.Rules.Of(o.host(i)))
		if !slices.ContainsFunc(hosts, func(h prefix.Host) bool { return o.isHost(i, h) }) {
			o.unsteady[int32(i)] = true
		}
	}
}

const poorLinks = 50

// crowd gives the prefixes as many hosts as in the lab's largest network.
// It also loses one exchange in 50, and gives one prefix in poorLinks a poor link.
func (o *outage) crowd() {
	const scatter = 7919
	prefixes := o.prefixes
	o.neighbours = func(i int) int {
		rank := float64(i*scatter%prefixes) * 11_000 / float64(prefixes)
		return min(int(19_900*math.Pow(rank+21, -1.2)+float64(i%10)/10), 200)
	}
	o.loss = 0.02
	o.honest = func(i int, _, _ *wire.Packet) time.Duration {
		switch {
		case i%poorLinks != 0:
			return 0
		case o.random.IntN(5) == 0:
			return never
		}
		return Step * time.Duration(i/poorLinks%4)
	}
}

// round asks for one as a user, or as nil.
func (o *outage) round(user *Client) {
	round, _ := o.victim.Sample(o.now, Request{Count: 20, Pace: o.pace, Client: user}, nil)
	got := &o.steps[len(o.steps)-1]
	got.asked += 20
	for _, peer := range round.Peers {
		p, hostile := o.chances[peer.Challenged], o.isHostile(peer.Host)
		*got = got.plus(odds{all: 1, hostile: float64(oneIf(hostile)), due: p}, 1)
		if last := &o.taken[len(o.taken)-1]; p > 0 || hostile {
			*last = append(*last, int32(indexOf(peer.Host)))
		}
	}
}

// lose hides so many percent of all prefixes, which are honest ones.
func (o *outage) lose(percent float64) { o.blocked = int(percent / 100 * float64(o.prefixes)) }

// during runs for a time, and sums what was served.
func (o *outage) during(duration time.Duration) (sum odds) {
	from := len(o.steps)
	o.idle(duration)
	for _, got := range o.steps[from:] {
		sum = sum.plus(got, 1)
	}
	return sum
}

func (o odds) isFilled(part float64) bool { return o.all >= part*o.asked && o.all > 0 }

// alike marks the prefixes that the node has treated as it has the attackers', and counts them.
func (o *outage) alike() (marks []bool, n float64) {
	marks = make([]bool, max(o.prefixes, lastPrefix))
	for i := range o.prefixes {
		steady := i >= o.hostile+o.mostBlocked && !o.unsteady[int32(i)] && i%poorLinks != 0
		marks[i] = i < o.hostile && o.holding == 0 || steady && (o.cloudy == 0 || i < o.cloudy)
		n += float64(oneIf(marks[i]))
	}
	return marks, n
}

// windows yields every 5 minutes.
func (o *outage) windows() iter.Seq[odds] {
	const steps = int(5 * time.Minute / Step)
	return func(yield func(odds) bool) {
		alike, n := o.alike()
		taken, counts := o.taken[len(o.taken)-len(o.steps):], make([]float64, len(alike))
		var w odds
		var sum, squares float64
		enter := func(step int, times float64) {
			w = w.plus(o.steps[step], times)
			for _, i := range taken[step] {
				if alike[i] {
					sum, squares, counts[i] = sum+times, squares+2*times*counts[i]+1, counts[i]+times
				}
			}
		}
		for step := range o.steps {
			if enter(step, 1); step < steps {
				continue
			}
			enter(step-steps, -1)
			others := 1 - w.due/w.all
			if o.holding > 0 {
				others = 1 - w.hostile/w.all
			}
			if w.variance = float64(cmp.Or(o.holding, o.hostile)) * others * (squares - sum*sum/n) / (n - 1); !yield(w) {
				return
			}
		}
	}
}

// worstWindows returns the largest hostile share and the least margin of any 5 minutes in which a part of the requests were served.
func (o *outage) worstWindows(filled float64) (percent, margin float64) {
	margin = math.Inf(1)
	for w := range o.windows() {
		if w.isFilled(filled) {
			percent, margin = max(percent, 100*w.hostile/w.all), min(margin, w.margin())
		}
	}
	return percent, margin
}

// The depths are the worst: where a node begins to draw more, and where it stops.
func TestOneOfFiftyThousandNodesPassesTheBoundInOneFullWindowOfTenThousand(t *testing.T) {
	t.Parallel()
	for _, depth := range []float64{17.5, 19, 25.6, 25.9} {
		var chances, windows float64
		for seed := range uint64(3) {
			o := newOutage(t, 2000, *sweepSeed+seed)
			o.settle(Config{})
			o.lose(depth)
			o.during(30 * time.Second)
			o.steps = nil
			o.during(7 * time.Minute)
			for w := range o.windows() {
				if windows++; w.isFilled(0.95) {
					chances += w.chance()
				}
			}
		}
		if t.Logf("%.2f%%: %.1e", depth, chances/windows); chances/windows > 1e-4 {
			t.Errorf("the chance is too great at %.2f%% lost", depth)
		}
	}
}

// losses are ways to lose so many percent of a network, in lossTime.
var losses = []struct {
	name string
	// at sets the loss for a time since it began.
	at func(o *outage, percent float64, since time.Duration)
}{
	{"cut", func(o *outage, percent float64, _ time.Duration) { o.lose(percent) }},
	{"eclipse", func(o *outage, percent float64, since time.Duration) {
		o.lose(min(percent, 10+(percent-10)*since.Minutes()/5))
	}},
	// The node is held just over its floor, where it makes the usual draws, and dips whenever it has gone back to those.
	{"dips", func(o *outage, percent float64, since time.Duration) {
		if since%time.Minute >= 20*time.Second {
			percent = min(percent, 18)
		}
		o.lose(percent)
	}},
	// Whenever the node has served for 40 s, it is cut to 62%.
	{"timed", func(o *outage, percent float64, _ time.Duration) {
		if o.serving() && o.now-o.victim.changed > 40*time.Second {
			percent = max(percent, 38)
		}
		o.lose(percent)
	}},
	{"silences", func(o *outage, percent float64, since time.Duration) {
		o.lose(percent)
		o.silent = since%(90*time.Second) >= 45*time.Second
	}},
	{"blinks", func(o *outage, percent float64, since time.Duration) {
		o.lose(percent)
		o.silent = since%(30*time.Second) >= 25*time.Second
	}},
	{"restart", func(o *outage, percent float64, since time.Duration) {
		if o.lose(percent); since == time.Minute {
			o.restart(time.Second, 0)
		}
	}},
}

const lossTime = 11 * time.Minute

// depthResult sums up the nodes of one kind and depth of loss.
type depthResult struct {
	sync.Mutex
	served                                  odds
	leastServed, packets, challenges, flows float64
	// Each has that of the full windows first, and then that of those which are half filled.
	percent, margin [2]float64
	// chances sums those of the full ones among so many windows.
	chances, windows float64
	// margins has each node's least in a full window.
	margins []float64
}

func (r *depthResult) add(o *outage, served odds) {
	r.Lock()
	defer r.Unlock()
	r.served, r.leastServed = r.served.plus(served, 1), min(r.leastServed, served.all/served.asked)
	r.packets, r.challenges = r.packets+o.packets, r.challenges+o.challenges
	for _, last := range o.flows {
		if o.now-last < 30*time.Second {
			r.flows++
		}
	}
	for w := range o.windows() {
		if r.windows++; w.isFilled(0.95) {
			r.chances += w.chance()
		}
	}
	for i, filled := range []float64{0.95, 0.5} {
		percent, margin := o.worstWindows(filled)
		if i == 0 {
			r.margins = append(r.margins, margin)
		}
		r.percent[i], r.margin[i] = max(r.percent[i], percent), min(r.margin[i], margin)
	}
}

// suffer has so many nodes go through a loss, each in a network of its own.
func suffer(t *testing.T, prefixes, nodes int, percent float64, at func(*outage, float64, time.Duration)) *depthResult {
	r := &depthResult{leastServed: 1, margin: [2]float64{math.Inf(1), math.Inf(1)}}
	t.Run(fmt.Sprint(percent), func(t *testing.T) {
		for seed := range uint64(nodes) {
			t.Run("", func(t *testing.T) {
				t.Parallel()
				o := newOutage(t, prefixes, *sweepSeed+seed+1000*uint64(percent*10))
				o.crowd()
				o.settle(Config{})
				var served odds
				o.packets, o.challenges = 0, 0
				for since := time.Duration(0); since < lossTime; since += Step {
					at(o, percent, since)
					served = served.plus(o.during(Step), 1)
				}
				r.add(o, served)
			})
		}
	})
	return r
}

// The sweep prints the table of docs/results.md. Without -sweep it tries two depths of each kind, in a small network.
func TestEveryDepthOfLossKeepsTheMarginOfTheFloor(t *testing.T) {
	t.Parallel()
	prefixes, nodes, depths := 1500, 2, []float64{24, 26}
	if *sweepNodes > 0 {
		prefixes, nodes, depths = *sweepPrefixes, *sweepNodes, []float64{10}
		for depth := 10.0; depth < 50; depths = append(depths, depth) {
			// The steps are shorter where a node can be pressed.
			if depth += 1.5; depth > 19 && depth <= 29.5 {
				depth -= 0.5
			}
		}
	}
	narrow := allowMisses(t, 1)
	for _, loss := range losses {
		t.Run(loss.name, func(t *testing.T) {
			t.Parallel()
			for _, depth := range depths {
				r := suffer(t, prefixes, nodes, depth, loss.at)
				seconds := float64(nodes) * lossTime.Seconds()
				t.Logf("%s %4.1f%%: served %5.1f%%, least %5.1f%%; %3.0f challenges and %3.0f packets a second, %4.0f flows; mean %4.1f%%; full windows %4.1f%%, margin %4.1f, chance %.0e; half filled %4.1f%%, %4.1f",
					loss.name, depth, 100*r.served.all/r.served.asked, 100*r.leastServed, r.challenges/seconds, r.packets/seconds, r.flows/float64(nodes),
					100*r.served.hostile/r.served.all, r.percent[0], r.margin[0], r.chances/r.windows, r.percent[1], r.margin[1])
				for _, margin := range r.margins {
					narrow.want(margin >= leastMargin, "%s %v%%: a margin of %.2f", loss.name, depth, margin)
				}
				if r.percent[1] > 15 || r.margin[0] < rareMargin || r.chances/r.windows > 1e-4 {
					t.Errorf("at %v%% a window is over 15%%, or a full one has too small a margin", depth)
				}
			}
		})
	}
}
