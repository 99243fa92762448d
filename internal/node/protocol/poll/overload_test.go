package poll

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

const (
	roundSize, goodVotes = 20, 15
	usualTimeout         = 700 * time.Millisecond
	// A slow host takes slowCost to send a packet, and a twentieth of that to read one.
	slowCost = 500 * time.Microsecond
)

// host runs a node in steps, as the driver does, on a processor of its own.
type host struct {
	*node
	// It waits for its core before each step.
	cost, waits time.Duration
	// socket has the packets for it by when they arrive, in units of a millisecond.
	socket map[time.Duration][]datagram
	read   time.Duration
	peers  map[prefix.Host]*host
	// clock runs ahead of the world's during a step.
	clock time.Duration
	// cries has it say in every vote that it is overloaded, and near makes its packets the quickest.
	cries, near bool
	// asking are the polls that its clients have asked for since the last step.
	asking []func()
}

func (h *host) Send(_, to prefix.Host, packet []byte) {
	h.clock += h.cost
	oneWay := time.Duration(10+(h.host.Lo>>16+to.Lo>>16)*37%141) * time.Millisecond
	if peer := h.peers[to]; peer != nil {
		if h.near || peer.near {
			oneWay = 2 * time.Millisecond
		}
		peer.post(h.clock+oneWay, datagram{h.host, to, bytes.Clone(packet)})
	}
}

func (h *host) post(at time.Duration, d datagram) {
	h.socket[at/time.Millisecond] = append(h.socket[at/time.Millisecond], d)
}

func (h *host) step(due, until time.Duration) {
	began := h.world.now
	h.clock = began
	for _, ask := range h.asking {
		ask()
	}
	h.BeginStep(h.clock, due)
	h.steps.overloaded = h.steps.overloaded || h.cries
	for ; h.read < began/time.Millisecond; h.read++ {
		for _, d := range h.socket[h.read] {
			h.clock += h.cost / 20
			h.Receive(h.clock, d.from, h.host, d.data)
		}
		delete(h.socket, h.read)
	}
	h.asking = nil
	h.Advance(h.clock)
	for end := h.clock + WorkTime; h.Work(h.clock) && h.clock < end; {
		continue
	}
	h.EndStep(h.clock)
	if next := max(began+GatherTime, h.clock); next < until {
		h.world.after(next-began+h.waits, func() { h.step(next, until) })
	}
}

// farm is 30 hosts. The first three are attackers, who are never short of CPU and don't poll.
type farm struct {
	*world
	hosts []*host
	began time.Duration
	// quorum is that of all polls.
	quorum int
}

const farmAttackers = 3

// newFarm has so many slow hosts. It runs for a time.
func newFarm(t *testing.T, slow int, span time.Duration) *farm {
	f, byHost := &farm{world: newWorld(t)}, map[prefix.Host]*host{}
	f.began = f.now
	for i := range 30 {
		h := &host{node: f.start(public(i)), socket: map[time.Duration][]datagram{}, read: f.now / time.Millisecond, peers: byHost}
		if i >= 30-slow {
			h.cost = slowCost
		}
		h.config.Outbox, byHost[h.host] = h, h
		h.config.Witnesses = func(count int) (drawn []prefix.Host) {
			for range count {
				drawn = append(drawn, public(f.random.IntN(30)))
			}
			return drawn
		}
		h.config.Ping = func(_ time.Duration, _ prefix.Host, _ time.Duration, answered func(time.Duration)) {
			answered(GatherTime)
		}
		f.hosts = append(f.hosts, h)
		f.after(time.Duration(i)*time.Millisecond, func() { h.step(f.now, f.began+span) })
	}
	return f
}

// outcomes count polls, and their votes.
type outcomes struct {
	asked, good, refused, votes, hostileVotes float64
	longest                                   time.Duration
}

// ask has a client of each host poll at a rate for a part of the run.
func (f *farm) ask(hosts []*host, client any, rate float64, from, until time.Duration) *outcomes {
	o := new(outcomes)
	for _, h := range hosts {
		var again func()
		again = func() {
			if f.now < f.began+until {
				h.asking = append(h.asking, func() { f.pollFrom(h, client, o) })
				f.after(time.Duration(float64(time.Second)/rate), again)
			}
		}
		f.after(from+time.Duration(f.random.Float64()*float64(time.Second)/rate), again)
	}
	return o
}

func (f *farm) pollFrom(h *host, client any, o *outcomes) {
	request, began := Request{Places: roundSize, Timeout: usualTimeout, Quorum: f.quorum, Owner: Owner{Client: client}}, h.clock
	for _, i := range f.random.Perm(len(f.hosts)) {
		if peer := f.hosts[i]; peer != h && len(request.Peers) < roundSize {
			request.Peers = append(request.Peers, h.sampled(peer.node)...)
		}
	}
	var p *Poll
	request.Changed = func() {
		votes := 0.0
		for _, b := range p.Ballots {
			if b.isTrueVote() {
				votes++
			}
			if b.isTrueVote() && b.peer.Host.Lo < public(farmAttackers).Lo {
				o.hostileVotes++
			}
		}
		if o.votes, o.longest = o.votes+votes, max(o.longest, h.clock-began); votes >= goodVotes {
			o.good++
		}
	}
	var err error
	o.asked++
	if p, err = h.Start(began, request); errors.Is(err, ErrOverloaded) {
		o.refused++
	} else if err != nil {
		f.t.Fatal(err)
	}
}

func TestOverloadCostsOnlyTheExcessPolls(t *testing.T) {
	if testing.Short() {
		t.Skip("millions of packets are slow under the race detector")
	}
	const load, end = 15 * time.Second, 27 * time.Second
	// With 12 slow hosts most callers have CPU to spare, and only their peers' votes can tell them to slow down.
	for slow, limit := range map[int]float64{27: 47, 12: 60} {
		t.Run(fmt.Sprint(slow, " slow hosts"), func(t *testing.T) {
			t.Parallel()
			best := 0.0
			for _, times := range []float64{0.75, 1, 2, 4} {
				f := newFarm(t, slow, end+time.Second)
				voters := f.hosts[farmAttackers:]
				during := f.ask(voters, nil, times*limit, 0, load)
				f.ask(voters, nil, 4, load, load+10*time.Second)
				after := f.ask(voters, nil, 20, load+10*time.Second, end)
				f.finish()
				rate, share := during.good/load.Seconds()/float64(len(voters)), during.hostileVotes/during.votes
				t.Logf("at %v times the limit, each has %.1f good polls a second, and attackers %.1f%% of the votes", times, rate, 100*share)
				if best = max(best, rate); rate < 0.8*best || rate < 0.6*limit || times <= 2 && share > farmAttackers/29.0+0.02 {
					t.Errorf("%+v", *during)
				}
				if after.good < after.asked {
					t.Errorf("10 s after the load: %+v", *after)
				}
				if quick := voters[0]; times >= 2 && quick.cost == 0 && (quick.strain.peers <= f.began || quick.strain.cpu > f.began) {
					t.Error("a quick host does not blame its peers")
				}
			}
		})
	}
}

// Their polls are not what keeps the core from them.
func TestNodesThatWaitForTheirCoreKeepTheUsualPace(t *testing.T) {
	const span = 20 * time.Second
	for waits, least := range map[time.Duration]float64{60 * time.Millisecond: 1, 200 * time.Millisecond: 1, 300 * time.Millisecond: 0.5} {
		f := newFarm(t, 0, span+2*time.Second)
		for _, h := range f.hosts[farmAttackers:] {
			h.waits = waits
		}
		o := f.ask(f.hosts[farmAttackers:], nil, 4, 0, span)
		if f.finish(); o.asked-o.refused < least*o.asked || (o.refused == 0) != (least == 1) || least == 1 && o.good < 0.95*o.asked {
			t.Errorf("with waits of %v: %+v", waits, *o)
		}
	}
}

// Four hosts have 14% of the samples.
func TestPeersWhoCryOverloadSlowNobody(t *testing.T) {
	const span = time.Minute
	for name, c := range map[string]struct {
		criers, dead, quorum int
		decline              bool
		// The first hushed criers fall silent once they have been heard, so that each of their ballots counts in full.
		hushed int
		slowed bool
	}{
		"attackers":                             {criers: 4},
		"attackers who decline":                 {criers: 4, decline: true},
		"attackers, while a quarter are dead":   {criers: 4, dead: 7},
		"attackers, in polls that end early":    {criers: 4, quorum: goodVotes},
		"attackers, and a quarter who are late": {criers: 11},
		"attackers who then fall silent":        {criers: 4, hushed: 4, dead: 7},
		"the control, in which most cry":        {criers: 20, slowed: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFarm(t, 0, span+time.Second)
			f.quorum = c.quorum
			for _, h := range f.hosts[:c.criers] {
				if h.cries, h.near = true, true; c.decline {
					h.SetReply(nil, 0)
				}
			}
			for _, h := range f.hosts[:c.hushed] {
				f.after(2*time.Second, func() { h.peers = nil })
			}
			for _, h := range f.hosts[12 : 12+c.dead] {
				h.peers = nil
			}
			fast, usual := f.ask(f.hosts[20:22], nil, 20, 0, span), f.ask(f.hosts[22:], nil, 4, 0, span)
			f.finish()
			allVote := c.dead == 0 && c.quorum == 0 && !c.decline
			if (fast.refused > 0) != c.slowed || usual.refused > 0 || allVote && (fast.good+fast.refused < fast.asked || usual.good < usual.asked) {
				t.Errorf("%+v and %+v", *fast, *usual)
			}
		})
	}
}

func TestAGreedyClientOfAnOverloadedNodeCostsAModestOneNothing(t *testing.T) {
	const span = 30 * time.Second
	f := newFarm(t, 1, span+time.Second)
	greedy, modest := f.ask(f.hosts[29:], "greedy", 100, 0, span), f.ask(f.hosts[29:], "modest", 2, 0, span)
	if f.finish(); modest.good < modest.asked || greedy.good < 10*span.Seconds() || greedy.refused == 0 || f.hosts[29].Bottleneck(f.now) != CPU {
		t.Errorf("greedy %+v, modest %+v", *greedy, *modest)
	}
}

func TestAFloodGoesBeforeAnyHonestPoll(t *testing.T) {
	const span, floodRate = 15 * time.Second, 8000
	// The last flood is within the quotas, and takes most of the victim's votes. It can't take its polls.
	for name, votes := range map[string]float64{"one address": 0.99, "all of a few prefixes": 0.99, "five addresses each": 0} {
		t.Run(name, func(t *testing.T) {
			f := newFarm(t, 1, span+time.Second)
			victim := f.hosts[29]
			for at := time.Duration(0); at < span; at += time.Second / floodRate {
				from := floods[name](f.random)
				from.Lo += 1000 << 16 // beyond the farm's prefixes
				victim.post(f.now+at, victim.queryFrom(from))
			}
			own, others := f.ask(f.hosts[29:], nil, 4, 0, span), f.ask(f.hosts[farmAttackers:29], nil, 4, 0, span)
			f.finish()
			given := 1 - (roundSize*others.asked-others.votes)/(others.asked*roundSize/29)
			if t.Logf("it gives %.1f%% of its votes; its own polls: %+v", 100*given, *own); own.good < 4*span.Seconds() || given < votes || others.good < others.asked {
				t.Errorf("others' polls: %+v", *others)
			}
		})
	}
}

// Each honest caller has seated the node, and asks once a second.
func TestAFloodWithinTheQuotasLeavesASlowApplicationMostOfItsVotes(t *testing.T) {
	const span, honestRate, floodRate, capacity = 12 * time.Second, 1700, 20_000, 2700
	o := newOffice(t, time.Second/capacity, usualTimeout, span)
	callers := make([]prefix.Host, honestRate)
	for i := range callers {
		// Half are alone in their prefixes, and the others in ever larger crowds.
		callers[i] = inPrefix(o.random, hostilePrefixes+o.random.IntN(1+o.random.IntN(1+o.random.IntN(livePrefixes))), 65_000)
	}
	next := 0
	o.every(10*time.Millisecond, span, func() {
		for range floodRate / 100 {
			d := o.node.queryFrom(floods["five addresses each"](o.random))
			o.node.Receive(o.now, d.from, d.to, d.data)
		}
		for range honestRate / 100 {
			o.ask(callers[next%len(callers)])
			next++
		}
	})
	o.wantShare(0.5)
}
