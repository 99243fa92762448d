package core

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// challengeVictim has a modelled host draw the victim, and repeat that with a cookie if it is asked to.
func (s *siege) challengeVictim(from prefix.Host) {
	challenge := wire.Packet{Kind: wire.Challenge, Flags: wire.Seat, Host: s.victim.host}
	sent := len(s.flying)
	s.victim.receive(datagram{from, s.victim.host, testWire.AppendMarshal(nil, &challenge)})
	for _, d := range s.flying[sent:] {
		if reply := d.parse(); d.to == from && reply.Kind == wire.Cookie {
			challenge.Cookie = reply.Cookie
			s.held[s.now+Step] = append(s.held[s.now+Step], datagram{from, s.victim.host, testWire.AppendMarshal(nil, &challenge)})
		}
	}
}

// The node has lost its disk, and its honest seed is gone for good. Those who knew it
// still draw it, once a second, while attackers call from all the prefixes that they hide.
func TestNodeThatLostItsDiskIsLedOutByThoseWhoDrawIt(t *testing.T) {
	inEachRelease(t, func(t *testing.T, packers float64) {
		for seed := range uint64(5) {
			s := newSiege(t, 5000, seed, packers)
			s.thaw = never
			s.answerPulls(func(prefix.Host) (hosts []prefix.Host) {
				for i := range 20 {
					hosts = append(hosts, public(i))
				}
				return hosts
			})
			s.join(Config{Advertise: public(s.prefixes)})
			s.each = func() {
				for range 25 {
					s.challengeVictim(public(s.random.IntN(s.hostile)))
				}
				if s.now%time.Second == 0 {
					s.challengeVictim(public(s.hostile + s.random.IntN(s.prefixes-s.hostile-1)))
				}
			}
			s.wantFairStart()
		}
	})
}

func TestWithNoSeedLeftOnlyAVastNetworkIsBelieved(t *testing.T) {
	t.Parallel()
	for prefixes, serves := range map[int]bool{12_000: true, 5000: false} {
		s := newSiege(t, prefixes, 1, 1)
		s.answerPulls(func(prefix.Host) []prefix.Host { return nil })
		s.victim = s.start(public(prefixes), Config{Advertise: public(prefixes), Seeds: []prefix.Host{public(prefixes + 1)}})
		s.each = func() { s.challengeVictim(public(s.random.IntN(prefixes))) }
		if serves {
			s.wantFairStart()
			continue
		}
		s.pass(3 * time.Minute)
		if _, err := s.victim.Sample(s.now, Request{Count: 20}, nil); !errors.Is(err, ErrCatchingUp) {
			t.Errorf("among callers that attackers alone could make up, it says: %v", err)
		}
	}
}

func TestForgedCallerIsNotPulled(t *testing.T) {
	t.Parallel()
	w, bystander := newWorld(t), public(2000)
	n := w.start(public(0), Config{Advertise: public(0), Seeds: []prefix.Host{public(999)}})
	var got []wire.Kind
	w.at[bystander] = func(d datagram) { got = append(got, d.parse().Kind) }
	w.run(time.Minute, func() {
		for _, kind := range []wire.Kind{wire.Challenge, wire.Pull} {
			w.inject(bystander, n.host, &wire.Packet{Kind: kind, Host: n.host, Cookie: w.random.Uint64()})
		}
	})
	if slices.Sort(got); !slices.Contains(got, wire.Cookie) || slices.Contains(got, wire.Pull) {
		t.Errorf("it was sent %v", slices.Compact(got))
	}
}

func TestOnlyAYoungNodeWithASeedInDoubtFollowsCallers(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		secondSeed int
		age        time.Duration
		follows    bool
	}{{6000, time.Minute, true}, {6000, 11 * time.Minute, false}, {1998, time.Minute, false}} {
		s, caller := newSiege(t, 2000, 1, 1), public(3000)
		s.answerPulls(func(prefix.Host) []prefix.Host { return nil })
		s.victim = s.start(public(2000), Config{Advertise: public(2000), Seeds: []prefix.Host{public(1999), public(c.secondSeed)}})
		s.pass(c.age)
		s.challengeVictim(caller)
		s.step()
		if pulled := slices.ContainsFunc(s.flying, func(d datagram) bool { return d.to == caller && d.parse().Kind == wire.Pull }); pulled != c.follows {
			t.Errorf("%+v: it does otherwise", c)
		}
	}
}

// One mistake would have a node behind a NAT advertised for good.
func TestCallBackIsNeverTakenForAStranger(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n := w.start(public(0), Config{Seeds: []prefix.Host{public(1)}})
	for range 5000 {
		n.now += time.Duration(w.random.Int64N(int64(3 * contactPeriod)))
		peer := public(w.random.IntN(5000))
		n.noteContact(peer)
		n.now += 4 * time.Minute
		if n.noteCaller(peer); n.strangerCalled {
			t.Fatalf("at %v it believes that it is reachable", n.now)
		}
	}
}
