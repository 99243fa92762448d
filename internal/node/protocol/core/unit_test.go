package core

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/spread"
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

// A third of the volunteers have not installed the file, so policy has them take part in both families.
func TestLateVolunteersCountInTheFamilyThatTheNetworkChangesTo(t *testing.T) {
	t.Parallel()
	const hosts, prompt = 60, 40
	for to, floor := range map[prefix.Family]int{prefix.IPv6: RightFloor(hosts - 1), 0: RightFloor(2*hosts - 2)} {
		w := newWorld(t)
		nodes := w.foundDual(hosts, hosts, func(int) Config {
			return Config{MinPrefixes: RightFloor(hosts - 1), Rules: prefix.Rules{Family: prefix.IPv4, Unit: 1}}
		})
		w.run(time.Minute, nil)
		for _, n := range nodes[:prompt] {
			n.SetRules(w.now, prefix.Rules{Family: to, Unit: 2})
			n.SetFloors(w.now, Floors{All: floor})
		}
		for _, n := range nodes[prompt:] {
			n.SetRules(w.now, prefix.Rules{Unit: 1})
			n.SetBarred(true)
		}
		w.await("the others serve", time.Minute, func() bool { return allServe(nodes[:prompt]) })
		w.run(2*time.Minute, nil)
		if late := nodes[prompt].status(); !allServe(nodes[:prompt]) || late.Usual >= hosts {
			t.Errorf("a node has stopped again, or a late one keeps the size %d", late.Usual)
		}
	}
}

// No seed has an address in the new family. The publisher's node is none that others know, unless it is the only one with a seed.
func TestACureReachesNodesThatAChangeOfFamilyHasLeftWithoutPeers(t *testing.T) {
	t.Parallel()
	secret, publicKey, _ := netfile.NewKey(rand.NewChaCha8([32]byte{}))
	text := func(serial int) []byte {
		return fmt.Appendf(nil, "network = %q\nserial = %d\npublishers = [%q]\nmin-prefixes = 8\n", testNetwork, serial, publicKey)
	}
	local, localErr := netfile.Parse(text(1))
	cure, cureErr := netfile.Sign(text(2), secret)
	if err := errors.Join(localErr, cureErr); err != nil {
		t.Fatal(err)
	}
	for _, hasSeed := range []bool{true, false} {
		w, chains := newWorld(t), []*netfile.Chain{}
		config := func(int) Config {
			chains = append(chains, netfile.NewChain(local, false, nil))
			return Config{MinPrefixes: 8, Rules: prefix.Rules{Family: prefix.IPv4, Unit: 1}, Files: spread.Config{Chain: chains[len(chains)-1]}}
		}
		nodes := w.foundDual(30, 30, config)
		w.run(10*time.Second, nil)
		for _, n := range nodes {
			n.SetSeeds(w.now, nil)
			if hasSeed {
				n.SetSeeds(w.now, []prefix.Host{public(0)})
			}
			n.SetRules(w.now, prefix.Rules{Family: prefix.IPv6, Unit: 2})
		}
		if hasSeed {
			cfg := config(0)
			cfg.Rules, cfg.Seeds = prefix.Rules{Family: prefix.IPv6, Unit: 2}, []prefix.Host{public(0)}
			nodes = append(nodes, w.start(public(99), cfg))
		}
		w.run(time.Minute, nil)
		last := len(nodes) - 1
		if err := chains[last].Take(cure); err != nil || nodes[1].status().Live > 0 {
			t.Fatalf("a node still has peers, or the cure is refused: %v", err)
		}
		nodes[last].SetChain(w.now, chains[last])
		w.await("all have the cure", time.Minute, func() bool {
			return !slices.ContainsFunc(chains, func(c *netfile.Chain) bool { return c.Newest().Serial != 2 })
		})
	}
}
