package main

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample"
)

func peerOf(t *testing.T, v *voter) peersample.Peer {
	t.Helper()
	key, err := peersample.NewServiceKey(v.serviceKey())
	if err != nil {
		t.Fatal(err)
	}
	return peersample.Peer{Addr: v.addr(), ServicePort: v.addr().Port(), ServiceKey: key}
}

func TestOnlyVotesSignedByTheServiceKeyCount(t *testing.T) {
	var voters []*voter
	var peers []peersample.Peer
	for _, c := range []colour{red, red, blue, blue, blue, blue} {
		v, err := listen(netip.MustParseAddrPort("127.0.0.1:0"), c)
		if err != nil {
			t.Fatal(err)
		}
		defer v.conn.Close()
		voters, peers = append(voters, v), append(peers, peerOf(t, v))
	}
	voters[3].key = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)) // an impostor
	peers[4].ServiceKey = peersample.ServiceKey{}
	for _, v := range voters[:5] { // the last stays silent
		go v.serve()
	}

	votes, err := voters[0].poll(append(peers, peers[0]), 2*time.Second)
	if want := [colours]int{red: 2, blue: 1}; err != nil || votes != want {
		t.Errorf("got %v, %v; want %v", votes, err, want)
	}
}

func TestMissingVotesEndAStreak(t *testing.T) {
	var s snowball
	for range 2 {
		if s.record([colours]int{blue: quorum - 1}) {
			t.Fatal("decided without a quorum")
		}
		for range streakToDecide - 1 {
			if s.record([colours]int{blue: quorum}) {
				t.Fatal("decided too soon")
			}
		}
	}
	if !s.record([colours]int{blue: quorum}) || s.preferred != blue {
		t.Errorf("blue is not decided: %+v", s)
	}
}

// uniformSampler draws evenly among identities, as a sampler that ignores addresses would at best.
type uniformSampler struct {
	peersample.Sampler
	everyone []peersample.Peer
	rng      *rand.Rand
}

func (u uniformSampler) SampleRound(r peersample.Request) (peersample.Round, error) {
	round := peersample.Round{Distinct: r.Count}
	for _, i := range u.rng.Perm(len(u.everyone))[:r.Count] {
		round.Peers = append(round.Peers, u.everyone[i])
	}
	return round, nil
}

// Honest nodes all start red, and attackers always vote blue. Only the sampler differs between the two runs.
func TestAttackersSteerOnlyAUniformSampler(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs all of 127.0.0.0/8")
	}
	if testing.Short() {
		t.Skip("180 nodes are too many for the race detector")
	}
	const honest, hostilePrefixes, hostile = 36, 4, 144 // 10% of 40 prefixes, 80% of 180 identities
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()

	config := peersample.Config{Network: "snowball", Private: true, MinPrefixes: 27, Logger: slog.New(slog.DiscardHandler)}
	var voters []*voter
	var nodes []*peersample.Node
	var everyone []peersample.Peer
	for i := range honest + hostile {
		ip, initial := [4]byte{127, byte(1 + i), 0, 1}, red
		if i >= honest {
			ip, initial = [4]byte{127, byte(1 + honest + i%hostilePrefixes), byte(i), 1}, blue
		}
		v, node, err := join(ctx, netip.AddrPortFrom(netip.AddrFrom4(ip), 0), initial, config)
		if err != nil {
			t.Fatal(err)
		}
		defer v.conn.Close()
		defer node.Close()
		if i == 0 {
			config.Seeds = []string{node.Status().Listen.String()}
		}
		voters, nodes, everyone = append(voters, v), append(nodes, node), append(everyone, peerOf(t, v))
	}
	for _, node := range nodes {
		if err := node.WaitReady(ctx); err != nil {
			t.Fatal(err)
		}
	}

	expect := func(want colour, sampler func(i int) peersample.Sampler) {
		var all sync.WaitGroup
		for i, v := range voters[:honest] {
			all.Go(func() {
				if got, err := v.decide(ctx, sampler(i)); err != nil || got != want {
					t.Errorf("node %d decided %v (error %v), want %v", i, got, err, want)
				}
			})
		}
		all.Wait()
	}
	expect(red, func(i int) peersample.Sampler { return nodes[i] })
	expect(blue, func(i int) peersample.Sampler {
		return uniformSampler{everyone: everyone, rng: rand.New(rand.NewPCG(1, uint64(i)))}
	})
}
