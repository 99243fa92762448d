package learn

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/presence"
	"github.com/tessellate/peersample/internal/node/protocol/view"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	step = 250 * time.Millisecond
	// The prefixes from firstGhost on are empty. In the others, every host in subnet 0 answers.
	firstGhost = 15_000
)

var testWire = wire.NewNetwork("test")

// rig is one learner among modelled peers, who reply in the next step. Its view
// makes no draws, so all that it sends is the learner's.
type rig struct {
	*Learner
	t   testing.TB
	now time.Duration
	// needs is what the learner is told.
	needs Need
	// answers says who replies, list what they then name, and flags what they say of themselves.
	answers func(prefix.Host) bool
	list    func(prefix.Host) []prefix.Host
	flags   wire.Flags
	// says, if set, gives the flags of their replies to pings.
	says func(prefix.Host) wire.Flags

	flying []request
	// pinged and pulled log where those were sent.
	pinged, pulled []prefix.Host
}

type request struct {
	to     prefix.Host
	packet []byte
}

func newRig(t testing.TB, saved ...prefix.Host) *rig { return newRigAt(t, prefix.Host{}, saved...) }

// newRigAt returns the rig of a node that knows its address, and so keeps a sector.
func newRigAt(t testing.TB, address prefix.Host, saved ...prefix.Host) *rig {
	r := &rig{t: t, now: time.Hour, answers: isLive, list: func(prefix.Host) []prefix.Host { return nil }}
	random := rand.New(rand.NewPCG(1, 2))
	x := exchange.New(exchange.Config{Network: "test", Routed: prefix.IPv4 | prefix.IPv6, Called: func(prefix.Host) {}}, random, r.now)
	x.Begin(r.now, r)
	memory := memory.New(memory.Capacity, random)
	v := view.New(x, memory, nil, 20, view.Hooks{})
	self := presence.New(x, v, presence.Config{Advertise: address, Knock: func(prefix.Host) {}})
	r.Learner = New(x, memory, v, self, Config{Saved: saved, Appeared: func(prefix.Host) {}, Listed: func(prefix.Family) {}})
	r.needs = Need{Prefixes: 1000, Answering: 1}
	return r
}

// host returns an address in a numbered prefix and subnet.
func host(group, subnet int) prefix.Host {
	return prefix.V4(uint32(20<<8+group)<<16|uint32(subnet)<<8|1, 7946)
}

// hosts returns one in each of count prefixes.
func hosts(first, count, subnet int) (all []prefix.Host) {
	for i := range count {
		all = append(all, host(first+i, subnet))
	}
	return all
}

func isLive(h prefix.Host) bool {
	return h.Is4() && h.Lo>>8&0xff == 0 && uint32(h.Lo) < uint32(host(firstGhost, 0).Lo)
}

// Send implements exchange.Outbox.
func (r *rig) Send(_, to prefix.Host, packet []byte) {
	r.flying = append(r.flying, request{to, bytes.Clone(packet)})
	switch wire.KindOf(packet) {
	case wire.Ping:
		r.pinged = append(r.pinged, to)
	case wire.Pull:
		r.pulled = append(r.pulled, to)
	default:
	}
}

func (r *rig) pass(duration time.Duration) {
	for end := r.now + duration; r.now < end; {
		r.now += step
		r.x.Begin(r.now, r)
		arriving := r.flying
		r.flying = nil
		for _, q := range arriving {
			r.reply(q)
		}
		r.x.Advance(false)
		r.Advance(r.needs)
	}
}

func (r *rig) reply(q request) {
	var p wire.Packet
	if err := testWire.Parse(q.packet, &p); err != nil {
		r.t.Fatal(err)
	}
	if p.Kind == wire.Push || !r.answers(q.to) {
		return
	}
	reply := wire.Packet{Kind: wire.Cookie, Nonce: p.Nonce, Cookie: 1}
	if r.says != nil {
		reply.Flags = r.says(q.to)
	}
	if p.Kind == wire.Pull {
		reply.Kind, reply.Flags = wire.Peers, r.flags
		reply.Tips, _ = wire.AppendList(nil, r.list(q.to), wire.TipRoom, true)
	}
	r.x.OnReply(q.to, prefix.Host{}, &reply)
}

// settle makes the learner that of a node that has served for a long time.
func (r *rig) settle() {
	r.needs.Met, r.needs.Serving = true, true
	r.pass(settleTime + time.Second)
}

// readNoSector keeps the learner from asking keepers, so that its other pings can be counted.
func (r *rig) readNoSector() { r.crawl.credit = math.Inf(-1) }

// tell has the learner pull one list, and waits until its audits are over.
func (r *rig) tell(list []prefix.Host) (last SeedState) {
	r.pass(step)
	teller := host(firstGhost-1, 0)
	r.list = func(from prefix.Host) []prefix.Host {
		if from != teller {
			return nil
		}
		return list
	}
	r.pull(exchange.Contact{Host: teller}, exchange.Twice, func(state SeedState) { last = state })
	r.pass(8 * time.Second)
	return last
}

// takeList hands the learner a list that it has not asked for.
func (r *rig) takeList(hosts []prefix.Host) {
	r.take(list{}, r.sift(hosts), func(SeedState) {})
}

// amid gives the learner a seed in a network whose lists are uniform.
func (r *rig) amid(prefixes, subnet int) {
	random := rand.New(rand.NewPCG(3, 4))
	r.list = func(prefix.Host) (list []prefix.Host) {
		for range wire.MaxPacked {
			list = append(list, host(random.IntN(prefixes), subnet))
		}
		return list
	}
	r.SetSeeds([]prefix.Host{host(0, 0)})
}

func (r *rig) prove(list []prefix.Host) {
	for _, h := range list {
		r.memory.Prove(r.x.Rules.Of(h), h)
	}
}

// known counts those of the hosts that the memory holds.
func (r *rig) known(list []prefix.Host) (count int) {
	for _, h := range list {
		if r.novelty(h) == memory.Known {
			count++
		}
	}
	return count
}

// names returns the list that a caller gets.
func (r *rig) names(caller prefix.Host, flags wire.Flags) []prefix.Host {
	return r.List(caller, flags|wire.Long).AppendHosts(nil)
}

// hearAReply shows the learner that IPv4 works.
func (r *rig) hearAReply() {
	r.x.Ask(exchange.Request{Kind: wire.Ping, To: host(0, 0), Done: func(*exchange.Reply) {}})
	r.pass(step)
}
