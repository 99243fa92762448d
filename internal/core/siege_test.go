package core

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// siege is one real node in a modelled network, which can so be of any size. The
// first tenth of the prefixes is hostile, and answers a step sooner than the rest.
type siege struct {
	*world
	victim            *node
	prefixes, hostile int
	// Honest lists name none of the first hidden prefixes.
	hidden int
	// tactic completes a hostile reply. It returns how long to hold it back, or never.
	tactic func(fake prefix.Host, request, reply *wire.Packet) time.Duration
	held   map[Instant][]datagram
	salt   uint64
	// slots is how many each honest host has.
	slots int
	// The honest seed is unreachable until thaw.
	thaw Instant
	// packers is the share of hosts, honest or not, that answer a Long pull with a packed list.
	packers float64
	// The victim alone can't reach the first blocked of the honest prefixes.
	blocked int
	// honestFlags are those of every honest answer.
	honestFlags wire.Flags
	// lag is added to the round trip to every honest host.
	lag time.Duration
	// each, if set, is called at every step.
	each func()
}

// inEachRelease runs a test among hosts that send only plain lists, among ones that pack them, and among both.
func inEachRelease(t *testing.T, test func(t *testing.T, packers float64)) {
	t.Parallel()
	for name, packers := range map[string]float64{"plain": 0, "mixed": 0.5, "packed": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, packers)
		})
	}
}

func newSiege(t testing.TB, prefixes int, seed uint64, packers float64) *siege {
	s := &siege{
		world: newWorld(t), prefixes: prefixes, hostile: prefixes / 10, held: map[Instant][]datagram{},
		salt: seed, slots: usualSlots, packers: packers,
	}
	s.random = rand.New(rand.NewPCG(seed, 2))
	return s
}

// indexOf undoes public.
func indexOf(h prefix.Host) int { return int(uint32(h.Lo)>>16) - 20<<8 }

// join starts the victim with seven hostile seeds, each on a port of its own, and an honest one.
func (s *siege) join(cfg Config) {
	for i := range 7 {
		seed := public(s.hostile - 1 - i%s.hostile)
		seed.Port += uint16(1 + i)
		cfg.Seeds = append(cfg.Seeds, seed)
	}
	cfg.Seeds = append(cfg.Seeds, public(s.prefixes-1))
	s.victim = s.start(public(s.prefixes), cfg)
}

// seedRank returns which hostile seed a fake is, counted from 1, or 0.
func seedRank(fake prefix.Host) int { return int(fake.Port - public(0).Port) }

// holders returns the slots of an honest node, each reseeded once in a tenure.
func (s *siege) holders(of int) []prefix.Host { return s.holdersAt(of, s.now) }

func (s *siege) holdersAt(of int, now Instant) (hosts []prefix.Host) {
	now = now.Truncate(time.Second)
	for slot := range s.slots {
		term := (now + usualTenure*time.Duration(slot)/time.Duration(s.slots)) / usualTenure
		draw := rand.New(rand.NewPCG(s.salt<<32|uint64(of), uint64(term)<<16|uint64(slot)))
		hosts = append(hosts, public(s.hidden+draw.IntN(s.prefixes-s.hidden)))
	}
	return hosts
}

func (s *siege) packs(host prefix.Host, pull *wire.Packet) bool {
	return listKindOf(pull.Flags) == longList && float64(indexOf(host)%10) < 10*s.packers
}

// encode returns as many of the hosts as this sender can tell in reply to this pull.
func (s *siege) encode(sender prefix.Host, pull *wire.Packet, hosts []prefix.Host) wire.Tips {
	if s.packs(sender, pull) {
		return wire.AppendPacked(nil, hosts)
	}
	return wire.AppendTips(nil, hosts)
}

// honestList names a host's holders, and in a long list those of the last formerTime too.
func (s *siege) honestList(host prefix.Host, pull *wire.Packet) wire.Tips {
	i := indexOf(host)
	hosts := s.holders(i)
	if s.packs(host, pull) {
		hosts = append(hosts, s.holdersAt(i, s.now-usualTenure)...)
		hosts = append(hosts, s.holdersAt(i, s.now-2*usualTenure)[:s.slots*int(formerTime-usualTenure)/int(usualTenure)]...)
	}
	return s.encode(host, pull, hosts)
}

// carry answers for the modelled hosts. Attackers own every address of their prefixes.
func (s *siege) carry(d datagram) {
	i := indexOf(d.to)
	if i >= s.prefixes || i >= s.hostile && d.to != public(i) {
		return
	}
	if i == s.prefixes-1 && s.now < s.thaw || i >= s.hostile && i < s.hostile+s.blocked {
		return
	}
	request, delay := d.parse(), Step+s.lag
	reply := wire.Packet{Nonce: request.Nonce, Host: d.from, Cookie: 1}
	signer := hashSigner{byte(i), byte(i >> 8), byte(d.to.Lo), 1}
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
	if i < s.hostile {
		delay = s.tactic(d.to, request, &reply)
	} else if reply.Kind == wire.Peers {
		reply.Tips = s.honestList(d.to, request)
	} else {
		reply.Flags = s.honestFlags
	}
	if reply.Kind == wire.Answer {
		reply.Signature = signer.Sign(testWire.AppendTranscript(nil, &reply, d.to))
	}
	if delay != never {
		s.held[s.now+delay] = append(s.held[s.now+delay], datagram{d.to, d.from, testWire.AppendMarshal(nil, &reply)})
	}
}

func (s *siege) step() {
	arriving := s.flying
	s.now, s.flying = s.now+Step, nil
	for _, d := range arriving {
		s.carry(d)
	}
	for _, d := range s.held[s.now] {
		s.victim.receive(d)
	}
	delete(s.held, s.now)
	if s.each != nil {
		s.each()
	}
	s.victim.Advance(s.now, s.victim)
}

// lose drops a share of the honest replies that are due next.
func (s *siege) lose(share float64) {
	s.held[s.now+Step] = slices.DeleteFunc(s.held[s.now+Step], func(d datagram) bool { return indexOf(d.from) >= s.hostile && s.random.Float64() < share })
}

func (s *siege) pass(duration time.Duration) {
	for end := s.now + duration; s.now < end; {
		s.step()
	}
}

// passUntil fails the test unless the victim serves, or refuses, within the limit.
func (s *siege) passUntil(serving bool, limit time.Duration) {
	s.t.Helper()
	for start := s.now; s.victim.Serving(s.now) != serving; s.step() {
		if s.now-start >= limit {
			s.t.Fatalf("siege %d: serving is not %v within %v", s.salt, serving, limit)
		}
	}
}

// passWhile fails the test unless the victim serves, or refuses, throughout.
func (s *siege) passWhile(serving bool, duration time.Duration) {
	s.t.Helper()
	for start := s.now; s.now-start < duration; s.step() {
		if s.victim.Serving(s.now) != serving {
			s.t.Fatalf("siege %d: after %v serving is %v", s.salt, s.now-start, !serving)
		}
	}
}

// wantFairStart runs until the victim serves, as it must within a minute, and
// judges the rounds that go once through its first view.
func (s *siege) wantFairStart() {
	s.t.Helper()
	s.passUntil(true, time.Minute)
	s.wantFairView(s.victim, func(h prefix.Host) bool { return indexOf(h) < s.hostile })
}
