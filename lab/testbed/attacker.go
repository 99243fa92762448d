package testbed

import (
	"cmp"
	"encoding/json"
	"io"
	"net/netip"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/tessellate/peersample/internal/node/host/clock"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/adversary"
	"github.com/tessellate/peersample/lab/network"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

// floodStep is the time between two volleys at one node. The load is the lab's, and does not follow the product's step.
const floodStep = 250 * time.Millisecond

// pollsPerStep makes sure that an attacker's answer is waiting at its victim's
// next step, whenever that falls.
const pollsPerStep = 3

// votingPollsPerStep is one every 10 ms, half of the shortest round trip, so that attackers vote first.
const votingPollsPerStep = 25

// plainPerStep is how many packets of a step's flood get a datagram each. It is
// about the 100-fold flood on a node that has caught up. A joining node
// gossips far more, and carrying a hundred times that in single datagrams would
// cost a host more than all else that it does.
const (
	plainPerStep   = 64
	plainPerSecond = plainPerStep * int(time.Second/floodStep)
)

// maxMatchedPerStep is how much honest gossip one step's flood answers for: 80
// packets a second, or 8,000 of flood at a ratio of 100. A seed gets far more
// than that while a network starts, and is sent the rest of its flood later.
const maxMatchedPerStep = 20

// attackerSpec describes an attacker process. It plays every identity, but only
// towards the nodes at some ports of its own host, so the flood stays on the host.
type attackerSpec struct {
	Listen netip.AddrPort
	// Base is the real socket at the host's port 0.
	Base         netip.AddrPort
	First, Count int
	Hosts        int
	PlainFlood   bool
	// Program says that a user's program votes, and Lie is Config.Lie.
	Program bool
	Lie     []byte
}

type attacker struct {
	spec    *attackerSpec
	now     func() time.Duration
	plan    *plan.Plan
	notary  *notary
	army    *adversary.Army
	carrier *carrier
	hose    *hose
	victims []victim
	byNode  map[int]*victim
	ledger  ledger
	packer  packer
	room    [maxPacket]byte
}

// victim is the attackers' side of one port. It is its agent's outbox.
type victim struct {
	attacker *attacker
	via      netip.AddrPort
	tap      *tap
	tenant   tenant
	agent    *adversary.Agent
	// gossipBefore is the honest gossip that earlier tenants got, and matched how
	// much of this one's the agent has been told of.
	gossipBefore, matched uint64
	// leaves is when the packets being sent leave the attackers.
	leaves time.Duration
	// plain is how many more of them get a datagram each.
	plain int
}

func runAttacker(spec *childSpec) error {
	runtime.GOMAXPROCS(1)
	if err := spec.standBack(attackerNice); err != nil {
		return err
	}
	a := &attacker{spec: spec.Attacker, now: spec.clock, notary: newNotary(), byNode: map[int]*victim{}}
	var err error
	if a.plan, err = readPlan(inherited(scenarioFile), a.spec.Hosts); err != nil {
		return err
	}
	a.army = adversary.New(a.plan, networkName, a.notary)
	votes := a.plan.Scenario.Clients.VoteEvery.Duration > 0 || a.spec.Program
	if votes {
		a.army.KeepKeys()
	}
	debug.FreeOSMemory() // making the plan took far more than keeping it does
	taps, err := mapMemory[tap](inherited(tapsFile), a.spec.First, a.spec.Count)
	if err != nil {
		return err
	}
	for i := range taps {
		a.victims = append(a.victims, victim{attacker: a, via: offset(a.spec.Base, a.spec.First+i), tap: &taps[i]})
	}
	if a.carrier, err = listen(a.spec.Listen, spec.header(), maxDatagram); err != nil {
		return err
	}
	if a.hose, err = newHose(a.spec.Base.Addr(), spec.Mark); err != nil {
		return err
	}
	defer a.hose.close()
	sleeper, err := clock.NewSleeper()
	if err != nil {
		return err
	}
	turns := pollsPerStep
	if votes {
		turns = votingPollsPerStep
	}
	period := floodStep / time.Duration(turns)
	for stepped := time.Duration(-1); ; {
		step := a.now().Truncate(floodStep)
		if err := a.poll(step != stepped); err != nil {
			return err
		}
		stepped = step
		sleeper.Sleep(period - a.now()%period)
	}
}

func readPlan(file *os.File, hosts int) (*plan.Plan, error) {
	var s scenario.Scenario
	// The file's own offset is shared with the other attackers.
	if err := json.NewDecoder(io.NewSectionReader(file, 0, 1<<40)).Decode(&s); err != nil {
		return nil, err
	}
	return plan.New(&s, hosts)
}

// poll answers before it floods each victim, so that attackers who are short of
// time deliver a smaller flood, which is reported, before they lose any sample.
func (a *attacker) poll(step bool) error {
	now := a.now()
	for i := range a.victims {
		a.victims[i].follow(now)
	}
	err := a.answerAll()
	for i := 0; step && err == nil && i < len(a.victims); i++ {
		if v := &a.victims[i]; v.agent != nil {
			v.leaves, v.plain = a.now(), plainPerStep
			v.matched = min(v.tap.honestGossip.Load()-v.gossipBefore, v.matched+maxMatchedPerStep)
			v.agent.Step(v.leaves, v.matched, v)
			v.agent.FloodPolls(v.leaves, floodStep, v)
			err = a.answerAll()
		}
	}
	return cmp.Or(err, a.hose.err)
}

func (a *attacker) answerAll() (err error) {
	now := a.now()
	answer := func(l letter) { a.answer(now, l) }
	for i := range a.victims {
		a.victims[i].tap.toAttackers.drain(answer)
	}
	for more := a.spec.PlainFlood; more; {
		more, err = a.carrier.receive(answer)
	}
	a.hose.flush()
	return err
}

// answer replies at once, and dates the reply from when the request is due.
func (a *attacker) answer(now time.Duration, l letter) {
	e, packet := l.open(&a.room)
	sender, ok := a.plan.Lookup(e.from)
	v := a.byNode[sender.Index]
	switch {
	case !ok || v == nil:
	case a.plan.IsFake(e.to) && wire.KindOf(packet).IsQuery():
		v.leaves, v.plain = e.due, plainPerStep
		v.agent.Vote(now, e.to, e.from, packet, a.vote(now, packet), v)
	case a.plan.IsFake(e.to):
		v.leaves, v.plain = e.due, plainPerStep
		v.agent.Respond(now, e.to, e.from, packet, v)
	default:
		v.tap.strays.put(stray{e.to, len(packet)})
	}
}

// follow gives each new tenant of the port a new agent.
func (v *victim) follow(now time.Duration) {
	who := v.tap.getTenant()
	if who == v.tenant {
		return
	}
	if v.agent != nil {
		delete(v.attacker.byNode, int(v.tenant.node))
	}
	if v.tenant, v.agent, v.matched = who, nil, 0; who != (tenant{}) {
		v.agent, v.gossipBefore = v.attacker.army.Agent(int(who.node), now), v.tap.honestGossip.Load()
		v.attacker.byNode[int(who.node)] = v
	}
}

// Send implements adversary.Outbox.
func (v *victim) Send(from, to prefix.Host, packet []byte, extra time.Duration) {
	p := v.attacker.plan
	delay, _ := p.Network.Fate(v.leaves, network.Link{}, p.Nodes[v.tenant.node].Link, 0) // attackers lose nothing
	e := envelope{due: v.leaves + delay + extra, from: from, to: to}
	packet = v.attacker.notary.stamp(&e, packet)
	if v.plain--; v.plain >= 0 || v.attacker.spec.PlainFlood {
		v.attacker.hose.aim(v.via)
		v.attacker.hose.send(&e, packet)
	} else {
		v.tap.fromAttackers.put(v.attacker.packer.pack(&e, packet))
	}
}

// offset returns the socket some ports after base.
func offset(base netip.AddrPort, ports int) netip.AddrPort {
	return netip.AddrPortFrom(base.Addr(), base.Port()+uint16(ports))
}
