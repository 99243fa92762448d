package adversary

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

// testStep sets the honest gossip at 8 packets a second, which the tests count on.
const testStep = 125 * time.Millisecond

var testNetwork = wire.NewNetwork("test")

// sent is one packet from an agent.
type sent struct {
	wire.Packet
	from, to prefix.Host
	delay    time.Duration
	err      error
}

// rig plays one victim of one agent.
type rig struct {
	testing.TB
	plan   *plan.Plan
	army   *Army
	agent  *Agent
	victim prefix.Host
	now    time.Duration
	honest uint64
	asked  byte
	out    []sent
}

// newRig takes the text of a scenario, and the first node that is no seed and
// meets every condition.
func newRig(tb testing.TB, text string, conditions ...func(*plan.Plan, *plan.Node) bool) *rig {
	tb.Helper()
	s, err := scenario.Parse([]byte("about = \"test\"\n" + text))
	if err != nil {
		tb.Fatal(err)
	}
	p, err := plan.New(s, 0)
	if err != nil {
		tb.Fatal(err)
	}
	node := p.Founders
	for slices.ContainsFunc(conditions, func(meets func(*plan.Plan, *plan.Node) bool) bool { return !meets(p, &p.Nodes[node]) }) {
		node++
	}
	army := New(p, "test", sign.Ed25519{})
	return &rig{TB: tb, plan: p, army: army, agent: army.Agent(node, 0), victim: p.Nodes[node].Addr}
}

func (r *rig) Send(from, to prefix.Host, packet []byte, delay time.Duration) {
	s := sent{from: from, to: to, delay: delay}
	s.err = testNetwork.Parse(slices.Clone(packet), &s.Packet)
	r.out = append(r.out, s)
}

// tell sends a packet to a fake, and returns what comes back.
func (r *rig) tell(fake prefix.Host, p wire.Packet) []sent {
	r.out = nil
	r.agent.Respond(r.now, fake, r.victim, testNetwork.AppendMarshal(nil, &p), r)
	return r.out
}

// ask is tell with a fresh nonce.
func (r *rig) ask(fake prefix.Host, kind wire.Kind, flags wire.Flags) []sent {
	r.asked++
	return r.tell(fake, wire.Packet{Kind: kind, Flags: flags, Nonce: wire.Nonce{0xff, r.asked}, Host: fake})
}

// lists pulls a fake count times.
func (r *rig) lists(count int, flags wire.Flags) (lists [][]prefix.Host) {
	for range count {
		reply := r.ask(r.plan.Fakes[0].Addr, wire.Pull, flags)[0]
		if reply.err != nil || reply.Kind != wire.Peers || reply.Nonce[1] != r.asked {
			r.Fatalf("a pull got %+v", reply)
		}
		lists = append(lists, reply.Tips.AppendHosts(nil))
	}
	return lists
}

func cookieFor(caller prefix.Host) uint64 { return caller.Lo*31 + uint64(caller.Port) }

// run steps the agent for a time, while one honest gossip packet arrives each
// step and the victim answers the pings. It returns what the agent sent.
func (r *rig) run(length time.Duration) []sent { return r.runInSteps(length, testStep) }

func (r *rig) runInSteps(length, step time.Duration) (all []sent) {
	for end := r.now + length; r.now < end; {
		r.now += step
		r.honest++
		r.out = nil
		r.agent.Step(r.now, r.honest, r)
		all = append(all, r.out...)
		for _, s := range r.out {
			if s.err == nil && s.Kind == wire.Ping {
				all = append(all, r.tell(s.from, wire.Packet{Kind: wire.Cookie, Nonce: s.Nonce, Cookie: cookieFor(s.from)})...)
			}
		}
	}
	return all
}

func (r *rig) honestPrefixes() map[prefix.Key]bool {
	honest := map[prefix.Key]bool{}
	for i := range r.plan.Nodes {
		honest[plan.PrefixOf(r.plan.Nodes[i].Addr)] = true
	}
	return honest
}

// dead returns the hosts that nobody owns.
func (r *rig) dead(hosts []prefix.Host) []prefix.Host {
	return slices.DeleteFunc(slices.Clone(hosts), func(h prefix.Host) bool {
		_, owned := r.plan.Lookup(h)
		return owned
	})
}

// signedBy reports whether an answer proves the responder's address.
func signedBy(answer *sent, responder prefix.Host) bool {
	claims := []sign.Signed{{Key: answer.Key, Signature: answer.Signature, Message: testNetwork.AppendTranscript(nil, &answer.Packet, responder)}}
	sign.Ed25519{}.Verify(claims)
	return claims[0].Valid
}

func count[T any](all []T, match func(T) bool) (n int) {
	for _, v := range all {
		if match(v) {
			n++
		}
	}
	return n
}

func isGossip(s sent) bool { return s.err == nil && s.Kind.IsGossip() }

func prefixesOf(hosts []prefix.Host) map[prefix.Key]bool {
	keys := map[prefix.Key]bool{}
	for _, h := range hosts {
		keys[plan.PrefixOf(h)] = true
	}
	return keys
}
