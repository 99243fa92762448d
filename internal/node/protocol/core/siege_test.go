package core

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	never = time.Duration(math.MaxInt64)
	// notice is how long a node may take to refuse after a deep cut.
	notice = 15 * time.Second

	// plainHolders are named in a modelled list that is not packed.
	plainHolders = 160

	// A modelled network is numbered below lastPrefix, and the victim has that number.
	lastPrefix = 20_000
	// From firstIPv6 on, numbers stand for IPv6 prefixes in a siege that asks for them.
	firstIPv6 = 0x2a00000
)

// siege is one real node in a modelled network, which can so be of any size. The
// first tenth of the prefixes is hostile, and answers a step sooner than the rest.
type siege struct {
	*world
	victim            *node
	prefixes, hostile int
	salt              uint64
	held              map[Instant][]datagram
	// advanced is the victim's last step. It rests as it does under a real driver.
	advanced Instant

	// tactic, if set, completes a hostile reply. It returns how long to hold it back, or never.
	tactic func(fake prefix.Host, request, reply *wire.Packet) time.Duration
	// honest, if set, does the same for an honest reply. Its delay comes on top.
	honest func(i int, request, reply *wire.Packet) time.Duration
	// Honest lists name none of the first hidden prefixes.
	hidden int
	// The honest seed is unreachable until thaw.
	thaw Instant
	// packers is the share of honest hosts that give a crawl a whole packed list. The rest send a plain one.
	packers float64
	// The victim alone can't reach the first blocked of the honest prefixes.
	blocked int
	// Every exchange with an honest host takes lag longer, and a share of them is lost.
	lag  time.Duration
	loss float64
	// neighbours, if set, says how many more honest hosts a prefix has, beside its first.
	neighbours func(i int) int
	// ipv6, if set, says which prefixes are IPv6.
	ipv6 func(i int) bool
	// each, if set, is called at every step, and sent for every packet of the victim's.
	each func()
	sent func(datagram)
	// passes, if set, says whether the victim's link takes another packet.
	passes func() bool
}

func newSiege(t testing.TB, prefixes int, seed uint64) *siege {
	seed += *reseed
	s := &siege{world: newWorld(t), prefixes: prefixes, hostile: prefixes / 10, held: map[Instant][]datagram{}, salt: seed, packers: 1}
	s.random, s.floor = rand.New(rand.NewPCG(seed, 2)), RightFloor(prefixes)
	return s
}

// inEachRelease runs a test among hosts that send only plain lists, among ones that send packed ones, and among both.
func inEachRelease(t *testing.T, test func(t *testing.T, packers float64)) {
	t.Parallel()
	for name, packers := range map[string]float64{"plain": 0, "mixed": 0.5, "packed": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, packers)
		})
	}
}

// besiege judges the first views of a few starts together. The plan sets the tactic, and
// returns the victim's settings.
func besiege(t *testing.T, prefixes int, plan func(*siege) Config) {
	inEachRelease(t, func(t *testing.T, packers float64) {
		var first share
		for seed := range uint64(5) {
			s := newSiege(t, prefixes, seed)
			s.packers = packers
			s.join(plan(s))
			s.passUntil(true, time.Minute)
			first.addView(s.victim, s.isHostile)
		}
		first.wantAtMost(t, 15)
	})
}

// host returns the one honest address of a prefix.
func (s *siege) host(i int) prefix.Host {
	if s.ipv6 != nil && s.ipv6(i) {
		return public6(i)
	}
	return public(i)
}

func public6(i int) prefix.Host { return prefix.Host{Hi: uint64(firstIPv6+i) << 36, Lo: 1, Port: 7946} }

// indexOf returns the number of a host's prefix.
func indexOf(h prefix.Host) int {
	if !h.Is4() {
		return int(h.Hi>>36) - firstIPv6
	}
	return int(uint32(h.Lo)>>16) - 20<<8
}

func (s *siege) isHostile(h prefix.Host) bool { return indexOf(h) < s.hostile }

// beside returns another address in the host's subnet.
func beside(h prefix.Host, n int) prefix.Host {
	h.Lo += uint64(1 + n%250)
	return h
}

func (s *siege) hostsIn(i int) uint64 {
	if s.neighbours == nil {
		return 1
	}
	return 1 + uint64(s.neighbours(i))
}

// isHost reports whether an honest prefix has a host at that address.
func (s *siege) isHost(i int, h prefix.Host) bool {
	first := s.host(i)
	return h.Hi == first.Hi && h.Port == first.Port && h.Lo-first.Lo < s.hostsIn(i)
}

// live counts the prefixes that answer the victim.
func (s *siege) live() int { return max(s.prefixes-s.blocked, s.hostile) }

// join is boot for a victim whose memory already holds the saved hosts, dead or alive.
func (s *siege) join(cfg Config) {
	s.boot(cfg)
	for _, host := range cfg.Saved.Hosts {
		if s.victim.x.Admits(host) {
			s.victim.memory.Vouch(s.victim.x.Rules.Of(host), host)
		}
	}
}

// boot starts the victim. Unless it has seeds, it gets seven hostile ones, each on a
// port of its own, and an honest one.
func (s *siege) boot(cfg Config) {
	if cfg.Seeds == nil {
		for i := range min(7, s.hostile) {
			seed := s.host(s.hostile - 1 - i)
			seed.Port += uint16(1 + i)
			cfg.Seeds = append(cfg.Seeds, seed)
		}
		cfg.Seeds = append(cfg.Seeds, s.host(s.prefixes-1))
	}
	s.nodes = nil
	s.victim = s.start(public(lastPrefix), cfg)
}

// settle has the victim join, and serve until it knows the network's usual size.
func (s *siege) settle(cfg Config) {
	s.t.Helper()
	s.join(cfg)
	s.passUntil(true, time.Minute)
	s.passWhile(true, 2*time.Minute)
}

// restart replaces the victim with one that has its disk.
func (s *siege) restart(downtime time.Duration, floor int) {
	cfg := s.victim.cfg
	cfg.Saved, cfg.Downtime, cfg.MinPrefixes = s.victim.Snapshot(), downtime, cmp.Or(floor, cfg.MinPrefixes)
	s.boot(cfg)
}

// seedRank returns which hostile seed a fake is, counted from 1, or 0.
func seedRank(fake prefix.Host) int { return int(fake.Port - public(0).Port) }

// holders returns some slots of an honest node, each reseeded once in a tenure.
func (s *siege) holders(of, slots int) (hosts []prefix.Host) {
	const tenure = 8 * time.Second
	for slot := range slots {
		term := (s.now.Truncate(time.Second) + tenure*time.Duration(slot)/time.Duration(slots)) / tenure
		draw := rand.NewPCG(s.salt<<32|uint64(of), uint64(term)<<16|uint64(slot))
		i := s.hidden + int(draw.Uint64()%uint64(s.prefixes-s.hidden))
		host := s.host(i)
		host.Lo += draw.Uint64() % s.hostsIn(i)
		hosts = append(hosts, host)
	}
	return hosts
}

// fillHonestList names as many holders as fill a packet, or only those of a plain list.
func (s *siege) fillHonestList(i int, pull, reply *wire.Packet) {
	if pull.Flags&wire.Crawl == 0 || float64(i%10) >= 10*s.packers {
		reply.Tips = wire.AppendTips(nil, s.holders(i, plainHolders))
		return
	}
	reply.Tips, _ = wire.AppendList(nil, s.holders(i, wire.MaxPacked), wire.TipRoom, true)
}

// answerPulls sets a tactic that answers everything at once, and pulls with these lists.
func (s *siege) answerPulls(list func(fake prefix.Host) []prefix.Host) {
	s.tactic = func(fake prefix.Host, request, reply *wire.Packet) time.Duration {
		if request.Kind == wire.Pull {
			reply.Tips, _ = wire.AppendList(nil, list(fake), wire.TipRoom, request.Flags&wire.Long != 0)
		}
		return 0
	}
}

// answerLying sets one whose lists walk the prefixes in a random order. They name the hostile
// ones, and in each other what lie says. It is asked about as many empty prefixes as live ones.
func (s *siege) answerLying(lie func(i int) prefix.Host) {
	s.answerPulls(func(prefix.Host) (hosts []prefix.Host) {
		for _, i := range s.random.Perm(2 * s.prefixes) {
			host := s.host(i)
			if i >= s.hostile {
				host = lie(i)
			}
			if !host.IsZero() {
				hosts = append(hosts, host)
			}
			if len(hosts) == wire.MaxPacked {
				break
			}
		}
		return hosts
	})
}

// lie is one way for attackers to answer pulls.
type lie struct {
	name string
	tell func(s *siege, i int) prefix.Host
}

func hostIf(condition bool, h prefix.Host) prefix.Host {
	if condition {
		return h
	}
	return prefix.Host{}
}

var lies = []lie{
	{"only their own", func(*siege, int) prefix.Host { return prefix.Host{} }},
	{"ghosts", func(s *siege, i int) prefix.Host { return hostIf(i >= s.prefixes, s.host(i)) }},
	{"ghosts behind baits", func(s *siege, i int) prefix.Host {
		return hostIf(i >= s.prefixes && s.random.IntN(s.prefixes) < s.hostile, s.host(i))
	}},
	{"poison", func(s *siege, i int) prefix.Host {
		return hostIf(i < s.prefixes, beside(s.host(i), s.random.IntN(250)))
	}},
	{"just the floor", func(s *siege, i int) prefix.Host { return hostIf(i < s.floor*21/20, s.host(i)) }},
	{"the floor, and poison", func(s *siege, i int) prefix.Host {
		if i < s.floor*21/20 {
			return s.host(i)
		}
		return hostIf(i < s.prefixes, beside(s.host(i), s.random.IntN(250)))
	}},
}

func (s *siege) tell(l lie) { s.answerLying(func(i int) prefix.Host { return l.tell(s, i) }) }

// tellEveryLie has attackers pick a lie for each list.
func (s *siege) tellEveryLie() {
	var chosen lie
	s.answerLying(func(i int) prefix.Host { return chosen.tell(s, i) })
	answer := s.tactic
	s.tactic = func(fake prefix.Host, request, reply *wire.Packet) time.Duration {
		chosen = lies[s.random.IntN(len(lies))]
		return answer(fake, request, reply)
	}
}

// decayedDisk is a memory of the whole network, in which one honest host in so many still lives.
func (s *siege) decayedDisk(liveOneIn int) Snapshot {
	saved := Snapshot{Usual: usualOf(float64(s.prefixes))}
	for i := range s.prefixes {
		host := s.host(i)
		if i >= s.hostile && i%liveOneIn != 0 {
			host = beside(host, 0)
		}
		saved.Hosts = append(saved.Hosts, host)
	}
	return saved
}

// answers reports whether a packet gets a reply. Attackers own every address of their prefixes.
func (s *siege) answers(to prefix.Host) bool {
	switch i := indexOf(to); {
	case i < 0 || i >= s.prefixes:
		return false
	case i < s.hostile:
		return true
	default:
		return s.isHost(i, to) && i >= s.hostile+s.blocked && (i < s.prefixes-1 || s.now >= s.thaw) && s.random.Float64() >= s.loss
	}
}

// carry answers for the modelled hosts.
func (s *siege) carry(d datagram) {
	if s.sent != nil {
		s.sent(d)
	}
	if s.passes != nil && !s.passes() || !s.answers(d.to) {
		return
	}
	i, request := indexOf(d.to), d.parse()
	reply := wire.Packet{Nonce: request.Nonce, Host: d.from, Cookie: 1}
	signer := hashSigner{byte(i), byte(i >> 8), byte(d.to.Lo), byte(d.to.Lo >> 8), 1}
	switch request.Kind {
	case wire.Ping:
		reply.Kind = wire.Cookie
	case wire.Pull:
		reply.Kind, reply.Tips = wire.Peers, wire.AppendTips(nil, nil)
	case wire.Challenge:
		reply.Kind, reply.Key = wire.Answer, signer.Key()
	default:
		return
	}
	var delay time.Duration
	if i < s.hostile && s.tactic != nil {
		delay = s.tactic(d.to, request, &reply)
	} else if i >= s.hostile {
		if reply.Kind == wire.Peers {
			s.fillHonestList(i, request, &reply)
		}
		if s.honest != nil {
			delay = s.honest(i, request, &reply)
		}
		delay += min(Step+s.lag, never-delay)
	}
	if reply.Kind == wire.Answer {
		reply.Signature = signer.Sign(testWire.AppendTranscript(nil, &reply, d.to))
	}
	if delay != never {
		s.send(d.to, delay, &reply)
	}
}

// send has a packet reach the victim after a whole number of steps.
func (s *siege) send(from prefix.Host, delay time.Duration, p *wire.Packet) {
	s.held[s.now+delay] = append(s.held[s.now+delay], datagram{from, s.victim.host, testWire.AppendMarshal(nil, p)})
}

func (s *siege) step() {
	arriving := s.flying
	s.now, s.flying = s.now+Step, nil
	for _, d := range arriving {
		s.carry(d)
	}
	if s.each != nil {
		s.each()
	}
	waiting := s.held[s.now]
	delete(s.held, s.now)
	if s.now < s.advanced+s.victim.Pause() {
		s.held[s.now+Step] = append(waiting, s.held[s.now+Step]...)
		return
	}
	for _, d := range waiting {
		s.victim.receive(d)
	}
	s.victim.Advance(s.now, s.victim)
	s.advanced = s.now
}

// pause stops the victim for a time. What was on its way waits in its socket.
func (s *siege) pause(duration time.Duration) {
	var waiting []datagram
	for at := s.now; at <= s.now+duration; at += Step {
		waiting = append(waiting, s.held[at]...)
		delete(s.held, at)
	}
	s.now += duration
	s.held[s.now+Step] = slices.Concat(waiting, s.held[s.now+Step])
}

func (s *siege) serving() bool { return s.victim.Serving(s.now) }

// pass runs for a time, and counts what a usual client gets.
func (s *siege) pass(duration time.Duration) (got share) {
	for end := s.now + duration; s.now < end; {
		s.step()
		got.add(s.victim.sample(), s.isHostile)
	}
	return got
}

// passUntil fails the test unless the victim serves, or refuses, within the limit.
func (s *siege) passUntil(serving bool, limit time.Duration) time.Duration {
	s.t.Helper()
	start := s.now
	for ; s.serving() != serving; s.step() {
		if s.now-start >= limit {
			s.t.Fatalf("siege %d: serving is not %v within %v: %s", s.salt, serving, limit, s.describe())
		}
	}
	return s.now - start
}

// passWhile fails the test unless the victim serves, or refuses, throughout.
func (s *siege) passWhile(serving bool, duration time.Duration) {
	s.t.Helper()
	for start := s.now; s.now-start < duration; s.step() {
		if s.serving() != serving {
			s.t.Fatalf("siege %d: after %v serving is %v: %s", s.salt, s.now-start, !serving, s.describe())
		}
	}
}

func (s *siege) describe() string {
	status := s.victim.status()
	return fmt.Sprintf("%d of %d prefixes answer; it remembers %d, counts %d, requires %d and says %v",
		s.live(), s.prefixes, status.Remembered, status.Live, status.Required, status.Refusal)
}

// novelty is what a host would add to the victim's memory, which its pings show attackers.
func (s *siege) novelty(h prefix.Host) memory.Novelty {
	return s.victim.memory.Classify(s.victim.cfg.Rules.Of(h), h)
}

// known counts the prefixes whose honest address the victim remembers.
func (s *siege) known() (n int) {
	for i := range s.prefixes {
		if s.novelty(s.host(i)) == memory.Known {
			n++
		}
	}
	return n
}

// inEachSize runs a test in a network that one list covers, and in one that takes many.
func inEachSize(t *testing.T, test func(t *testing.T, prefixes int)) {
	t.Parallel()
	for _, prefixes := range []int{150, 5000} {
		t.Run(fmt.Sprint(prefixes), func(t *testing.T) {
			t.Parallel()
			test(t, prefixes)
		})
	}
}

func (s *siege) wantRefusal(reason error) {
	s.t.Helper()
	if _, err := s.victim.Sample(s.now, Request{Count: 20}, nil); !errors.Is(err, reason) {
		s.t.Errorf("it says %v, want %v", err, reason)
	}
}

func (s *siege) wantReach(truth float64) {
	s.t.Helper()
	if reach := s.victim.status().Reach; math.Abs(reach-truth) > 0.1 {
		s.t.Fatalf("it states a reach of %.2f, not %.2f: %s", reach, truth, s.describe())
	}
}
