package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// Half of the prefixes are one cloud's, and the new floor is right for the map. Nobody confirms it.
func TestAFirstMapHaltsNobodyAndCapsTheCloudFromTheFirstRound(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 300, 1)
	s.settle(Config{Rules: prefix.Rules{Unit: 1}})
	s.pass(3 * time.Minute)
	inCloud := func(h prefix.Host) bool { return indexOf(h) >= 150 }
	s.victim.SetRules(s.now, prefix.Rules{AS: oneCloud(inCloud), Cap: 3, Unit: 2})
	s.victim.SetFloors(s.now, Floors{All: RightFloor(153)})
	if s.victim.Serving(s.now) {
		t.Fatal("it serves what it drew without the map")
	}
	s.passUntil(true, 15*time.Second)
	s.take(20, 10*time.Second, inCloud).wantAtMost(t, 6)
	s.passWhile(true, 3*time.Minute)
}

func TestANodeWithoutAFloorRefusesAndSaysWhatToInstall(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 100, 1)
	s.settle(Config{})
	s.victim.SetBarred(true)
	s.passWhile(false, time.Minute)
	if refusal := s.victim.Status(s.now).Refusal; !refusal.HasNoFloor() {
		t.Errorf("it says %v", refusal)
	}
	s.victim.SetBarred(false)
	s.passUntil(true, time.Second)
}

// The nodes' clocks differ by up to ten seconds.
func TestAllNodesServeSoonAfterTheyChangeTheirFamilyTogether(t *testing.T) {
	t.Parallel()
	const hosts = 100
	floors := map[prefix.Family]int{0: RightFloor(2*hosts - 2), prefix.IPv4: RightFloor(hosts - 1), prefix.IPv6: RightFloor(hosts - 1)}
	for _, c := range []struct{ from, to prefix.Family }{{0, prefix.IPv4}, {prefix.IPv4, 0}, {prefix.IPv4, prefix.IPv6}} {
		t.Run(fmt.Sprint(c.from, " to ", c.to), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			nodes := w.foundDual(hosts, hosts, func(int) Config {
				return Config{MinPrefixes: floors[c.from], Rules: prefix.Rules{Family: c.from, Unit: 1}}
			})
			w.run(time.Minute, nil)
			date := w.now
			for i := range nodes {
				n := nodes[(i+hosts/2)%hosts]
				n.SetRules(w.now, prefix.Rules{Family: c.to, Unit: 2})
				n.SetFloors(w.now, Floors{All: floors[c.to]})
				if i%10 == 9 {
					w.run(time.Second, nil)
				}
			}
			counted := prefix.Rules{Family: c.to}
			w.await("all serve", date+time.Minute-w.now, func() bool { return allServe(nodes) })
			t.Log("all serve after", w.now-date)
			for host := range w.tally(20*time.Second, nodes) {
				if !counted.Counts(host) {
					t.Fatalf("%v is sampled", host)
				}
			}
			if !allServe(nodes) {
				t.Error("a node has stopped again")
			}
		})
	}
}
