package core

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/presence"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// router puts one node behind a NAT.
type router struct {
	inside, outside prefix.Host
	// forwarded lets strangers in, and rewriting gives each peer a port of its own.
	forwarded, rewriting bool
	ports                map[prefix.Host]uint16
}

// behind starts a node behind the router, which sees all the world's packets.
func (w *world) behind(r *router, cfg Config) *node {
	r.inside, r.ports = mustParse("192.168.1.2:7946"), map[prefix.Host]uint16{}
	// The reply to a request that came in by the forwarded port leaves by it.
	came := map[wire.Nonce]bool{}
	w.filter = func(d *datagram) bool {
		switch {
		case d.from == r.inside && r.rewriting && came[d.parse().Nonce]:
			d.from = r.outside
		case d.from == r.inside:
			if _, known := r.ports[d.to]; !known {
				r.ports[d.to] = r.outside.Port
				if r.rewriting {
					r.ports[d.to] = uint16(20_000 + len(r.ports))
				}
			}
			d.from, d.from.Port = r.outside, r.ports[d.to]
		case d.to.Lo == r.outside.Lo:
			if r.ports[d.from] != d.to.Port && (!r.forwarded || d.to != r.outside) {
				return false
			}
			if p := d.parse(); r.rewriting && d.to == r.outside && p.Kind != wire.Push {
				came[p.Nonce] = true
			}
			d.to = r.inside
		}
		return true
	}
	cfg.Seeds = append(cfg.Seeds, public(0))
	return w.start(r.inside, cfg)
}

func (w *world) awaitSampled(host prefix.Host, by []*node) {
	w.t.Helper()
	w.await(host.String()+" is sampled", 2*time.Minute, func() bool { return w.tally(time.Second, by)[host] > 0 })
}

func TestNodeBehindNATSamplesButIsNotAdvertised(t *testing.T) {
	t.Parallel()
	for _, rewriting := range []bool{false, true} {
		w, r := newWorld(t), &router{outside: public(500), rewriting: rewriting}
		w.found(12)
		n := w.behind(r, Config{})
		nat := w.filter
		w.filter = func(d *datagram) bool {
			if p := d.parse(); p.Kind == wire.Peers {
				for _, tip := range p.Tips.AppendHosts(nil) {
					if tip.Lo == r.outside.Lo {
						t.Fatalf("rewriting %v: %v advertises it at %v", rewriting, d.from, w.now)
					}
				}
			} else if d.from == r.inside && p.Kind == wire.Push && p.Flags&wire.Announce != 0 {
				t.Fatalf("rewriting %v: it announces itself", rewriting)
			}
			return nat(d)
		}
		w.run(15*time.Minute, func() {
			if n.Serving(w.now) && n.memory.Len() > 12 {
				t.Fatalf("rewriting %v: it holds %d prefixes", rewriting, n.memory.Len())
			}
		})
		if s := n.status(); s.Refusal != nil || s.Probation != presence.Unconfirmed || s.PortRewritten != rewriting {
			t.Errorf("rewriting %v: %+v", rewriting, s)
		}
	}
}

func TestForwardedNodeLearnsItsAddressDespiteLiars(t *testing.T) {
	t.Parallel()
	w, r := newWorld(t), &router{outside: public(500), forwarded: true}
	w.knocking = true
	nodes := w.found(45)
	for i := range 5 {
		w.puppet(public(100+i), nil, func(_ *prefix.Host, p *wire.Packet) { p.Host = public(100) })
		w.announce(public(100+i), wire.Announce)
	}
	n := w.behind(r, Config{})
	w.awaitSampled(r.outside, nodes)
	w.run(2*time.Minute, func() {
		if s := n.status(); s.Address != r.outside || s.Probation != presence.Confirmed {
			t.Fatalf("it believes itself %v at %v", s.Probation, s.Address)
		}
	})
}

func TestNewAddressReplacesTheOldAfterAModemReconnects(t *testing.T) {
	t.Parallel()
	w, r := newWorld(t), &router{outside: public(500), forwarded: true}
	nodes := w.found(45)
	w.behind(r, Config{})
	old := r.outside
	w.awaitSampled(old, nodes)
	w.run(2*time.Minute, nil)
	r.outside = public(501)
	clear(r.ports)
	w.run(30*time.Second, nil)
	if n := w.tally(10*time.Second, nodes)[old]; n > 0 {
		t.Errorf("the old address was returned %d times after 30 s", n)
	}
	w.await("the new address is sampled", 80*time.Second, func() bool { return w.tally(time.Second, nodes)[r.outside] > 0 })
}

func TestSingleFamilyNodeServesFromItsOwnFamily(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.found(20)
	for i := range uint64(20) {
		other := prefix.Host{Hi: (0x2a00001 + i) << 36, Lo: 1, Port: 1}
		w.puppet(other, nil, nil)
		w.announce(other, wire.Announce)
	}
	w.run(15*time.Second, nil)
	n := w.start(public(20), Config{Seeds: []prefix.Host{nodes[0].host}, Families: prefix.IPv4})
	w.filter = func(d *datagram) bool {
		if d.from == n.host && !d.to.Is4() {
			t.Fatalf("it sent to %v", d.to)
		}
		return true
	}
	w.await("it serves", 15*time.Second, func() bool { return n.Serving(w.now) })
	if seen := len(w.tally(20*time.Second, []*node{n})); seen != len(nodes) {
		t.Errorf("it sampled %d hosts, want the %d with IPv4", seen, len(nodes))
	}
}

func TestForwardedNodeIsCheckedThoughItsSeedHasNoIntroductionsLeft(t *testing.T) {
	t.Parallel()
	// Peers of an earlier release do not say that they can't knock.
	for _, onePort := range []bool{false, true} {
		w, r := newWorld(t), &router{outside: public(500), forwarded: true}
		w.onePort = onePort
		nodes := w.found(45)
		for i := range 20 {
			w.inject(public(100+i), public(0), &wire.Packet{Kind: wire.Push, Flags: wire.Check, Cookie: nodes[0].cookie(public(100 + i))})
		}
		w.behind(r, Config{})
		w.awaitSampled(r.outside, nodes)
	}
}

// When the honest network comes into reach, the slots are still full of liars.
func TestLiarsMetFirstCannotGiveANewcomerTheirAddress(t *testing.T) {
	t.Parallel()
	w, hostile := newWorld(t), strangers(6)
	seed := w.found(54)[0]
	for _, fake := range hostile {
		w.puppet(fake, hostile, func(_ *prefix.Host, p *wire.Packet) { p.Host = hostile[0] })
	}
	seed.down = true
	r := &router{outside: public(500), forwarded: true}
	n := w.behind(r, Config{Seeds: hostile[:4:4]})
	w.run(30*time.Second, nil)
	seed.down = false
	w.await("it learns an address", 30*time.Second, func() bool { return !n.status().Address.IsZero() })
	if got := n.status().Address; got != r.outside {
		t.Errorf("it takes %v for its own", got)
	}
}

func TestAdvertisedAddressIsSampledHoweverPacketsLeave(t *testing.T) {
	t.Parallel()
	for _, forwarded := range []bool{true, false} {
		w, r := newWorld(t), &router{outside: public(500), forwarded: forwarded, rewriting: true}
		nodes := w.found(20)
		n := w.behind(r, Config{Advertise: r.outside})
		want := presence.Unconfirmed
		if forwarded {
			w.awaitSampled(r.outside, nodes)
			want = presence.Confirmed
		}
		w.run(2*time.Minute, nil)
		if s := n.status(); s.Probation != want || !s.PortRewritten || s.Observed.Lo != r.outside.Lo {
			t.Errorf("forwarded %v: %+v", forwarded, s)
		}
	}
}

func TestNobodyCanHaveAnothersAddressAnnounced(t *testing.T) {
	t.Parallel()
	w, subject := newWorld(t), public(500)
	n := w.found(12)[0]
	pinged := false
	w.at[subject] = func(d datagram) {
		pinged = true
		w.inject(subject, d.from, &wire.Packet{Kind: wire.Cookie, Nonce: d.parse().Nonce, Cookie: 1})
	}
	w.inject(public(100), n.host, &wire.Packet{Kind: wire.Push, Flags: wire.Introduce, Cookie: n.cookie(public(100)), Host: subject})
	w.run(2*time.Second, nil)
	if !pinged || n.status().Remembered != 11 {
		t.Errorf("it pinged the subject: %v; it remembers %d prefixes", pinged, n.status().Remembered)
	}
}

// One mistake would have a node behind a NAT advertised for good.
func TestCallBackIsNeverTakenForAStranger(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n := w.start(public(0), Config{})
	ping := &wire.Packet{Kind: wire.Ping, Host: n.host}
	for range 5000 {
		w.now += time.Duration(w.random.Int64N(int64(30 * time.Minute)))
		peer := public(1 + w.random.IntN(5000))
		n.x.Begin(w.now, discard{})
		n.x.Call(peer, &wire.Packet{Kind: wire.Ping})
		w.now += 4 * time.Minute
		n.tell(peer, ping)
		if n.status().Probation == presence.Confirmed {
			t.Fatalf("at %v its address is confirmed", w.now)
		}
	}
	n.tell(public(6000), ping)
	if n.status().Probation != presence.Confirmed {
		t.Error("a stranger's call shows it nothing")
	}
}

func TestNewcomerPushesOnlyWhereItIsNews(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.found(80)
	w.run(30*time.Second, nil)
	pushes := map[prefix.Host]int{}
	w.filter = func(d *datagram) bool {
		if p := d.parse(); p.Kind == wire.Push && p.Flags&wire.Announce != 0 {
			pushes[d.from]++
		}
		return true
	}
	fresh, known := w.start(public(80), Config{Seeds: []prefix.Host{public(0)}}), nodes[7]
	known.self.Renew()
	w.await("nine in ten know the newcomer", 30*time.Second, func() bool {
		unaware := slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.memory.Len() == len(nodes) })
		return len(unaware) < len(nodes)/10
	})
	w.run(30*time.Second, nil)
	if pushes[fresh.host] == 0 || pushes[known.host] > 0 {
		t.Errorf("the newcomer pushed %d times, and a node that all know %d", pushes[fresh.host], pushes[known.host])
	}
}

// An application renews its lease, and then dies.
func TestNodeLeavesTheSamplesWhenItsLeaseEnds(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.found(20)
	n := nodes[4]
	for range 6 {
		n.SetServing(true, w.now+15*time.Second)
		if w.tally(10*time.Second, nodes)[n.host] == 0 || !n.status().Offered {
			t.Fatal("it is not returned while its lease is renewed")
		}
	}
	w.run(5*time.Second, nil)
	if n.status().Offered {
		t.Error("it is offered after its lease")
	}
	w.run(MaxAge, nil)
	if count := w.tally(time.Minute, nodes)[n.host]; count > 0 || n.sample() == nil {
		t.Errorf("it was returned %d times; it serves: %v", count, n.Serving(w.now))
	}
	n.SetServing(true, 0)
	w.awaitSampled(n.host, nodes)
}

// seenAt has every modelled host see the victim at an address, as if it were behind a NAT.
func (s *siege) seenAt(outside prefix.Host) {
	s.honest = func(_ int, _, reply *wire.Packet) time.Duration {
		reply.Host = outside
		return 0
	}
}

func TestNodeSaysThatItIsNewWhenPeersMayHaveForgottenIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		event func(*siege)
		isNew bool
	}{
		"nothing":               {func(*siege) {}, false},
		"a heal":                {func(s *siege) { s.blocked = s.prefixes; s.pass(time.Minute); s.blocked = 0 }, true},
		"a lease":               {func(s *siege) { s.victim.SetServing(false, s.now+time.Second) }, true},
		"a new outside address": {func(s *siege) { s.seenAt(public(900)) }, true},
		"a new advertised one":  {func(s *siege) { s.victim.SetAdvertise(s.now, public(900)) }, true},
	} {
		s, said := newSiege(t, 200, 1), false
		s.settle(Config{})
		c.event(s)
		s.sent = func(d datagram) {
			p := d.parse()
			said = said || p.Kind == wire.Challenge && p.Flags&wire.Announce != 0
		}
		s.pass(30 * time.Second)
		if said != c.isNew {
			t.Errorf("after %s it says so: %v", name, said)
		}
	}
}

// A network of nodes behind forwarded ports could otherwise never meet its floor.
func TestAddressIsLearntAtHalfTheFloor(t *testing.T) {
	t.Parallel()
	s, outside := newSiege(t, 600, 1), public(900)
	s.prefixes = 300
	s.seenAt(outside)
	s.join(Config{})
	s.passWhile(false, 30*time.Second)
	if s.victim.status().Address != outside {
		t.Errorf("its address is %v", s.victim.status().Address)
	}
}

// misplace has attackers see the victim at an address of theirs, which it must never take for its own.
func (s *siege) misplace(outside prefix.Host) {
	s.seenAt(outside)
	s.tactic = func(_ prefix.Host, _, reply *wire.Packet) time.Duration {
		reply.Host = public(0)
		return 0
	}
	s.each = func() {
		if s.victim.status().Address == public(0) {
			s.t.Fatalf("siege %d: it takes the liars' address", s.salt)
		}
	}
}

// When the honest network comes into reach, all the slots are liars', and the next answers too.
// If a part of it stays away, the node keeps that view while it waits for more.
func TestVotesFromAnEclipseAreNotCounted(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ prefixes, away int }{{300, 0}, {3000, 500}} {
		for seed := range uint64(6) {
			s, outside := newSiege(t, c.prefixes, seed), public(5000)
			s.misplace(outside)
			s.blocked = s.prefixes
			s.join(Config{Saved: Snapshot{Hosts: s.decayedDisk(1).Hosts[:s.hostile]}})
			s.pass(time.Minute)
			s.blocked = c.away
			s.pass(30 * time.Second)
			if s.victim.status().Address != outside {
				t.Errorf("its address is %v", s.victim.status().Address)
			}
		}
	}
}

// For a moment a new view holds only attackers, and a fifth of its slots is enough for a vote.
func TestVoteWaitsForTheSlowerAnswers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		s, outside := newSiege(t, 1000, seed), public(5000)
		s.hostile, s.lag = 200, 750*time.Millisecond
		s.misplace(outside)
		s.join(Config{Saved: s.decayedDisk(1), Seeds: []prefix.Host{}})
		s.pass(15 * time.Second)
		if s.victim.status().Address != outside {
			t.Errorf("its address is %v", s.victim.status().Address)
		}
	}
}

// When a whole large network starts, everyone is new to everyone.
func TestOnlyANodeThatHasSettledAsksNewcomersToAnnounceThemselves(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 5000, 1)
	s.join(Config{})
	for _, c := range []struct {
		after  time.Duration
		wanted bool
	}{{2 * time.Second, false}, {2 * time.Minute, true}} {
		s.pass(c.after)
		caller, wanted := public(6000), false
		s.sent = func(d datagram) { wanted = wanted || d.to == caller && d.parse().Flags&wire.Wanted != 0 }
		s.send(caller, Step, &wire.Packet{Kind: wire.Challenge, Flags: wire.Announce, Host: s.victim.host})
		s.pass(Rest + Step)
		if wanted != c.wanted {
			t.Errorf("after %v it asks: %v", c.after, wanted)
		}
	}
}

func TestThePingsOfBusyVotersDoNotMoveAHomeToAClosedPort(t *testing.T) {
	t.Parallel()
	for _, size := range []int{9, 20} {
		w, r := newWorld(t), &router{outside: public(500), forwarded: true}
		r.outside.Port = 41_000
		voters := w.found(size)
		home := w.behind(r, Config{Port: 7946})
		w.awaitSampled(r.outside, voters)
		w.run(3*time.Minute, func() {
			for _, voter := range voters {
				voter.x.Begin(w.now, voter)
				voter.pingWinner(r.outside, 0, func(time.Duration) {})
			}
			if at := home.self.Address(); at != r.outside {
				t.Fatalf("among %d it has moved to %v", size, at)
			}
		})
	}
}

func TestPeersThatCannotKnockLeaveTheirHelpToANewcomer(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w, r := newWorld(t), &router{outside: public(500), forwarded: true}
		w.random, w.onePort = rand.New(rand.NewPCG(seed, 0)), true
		nodes := w.found(9)
		w.run(15*time.Second, nil)
		w.filter = func(d *datagram) bool {
			if p := d.parse(); p.Kind == wire.Push && p.Flags&wire.Check != 0 {
				t.Fatalf("%v asks for a stranger, and has called everybody", d.from)
			}
			return true
		}
		w.run(3*time.Minute, nil)
		n := w.behind(r, Config{})
		if w.awaitSampled(r.outside, nodes); w.tally(15*time.Second, nodes)[r.outside] == 0 || n.status().Probation != presence.Confirmed {
			t.Errorf("seed %d: it is %v", seed, n.status().Probation)
		}
	}
}
