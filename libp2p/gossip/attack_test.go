package gossip

import (
	"flag"
	"slices"
	"testing"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/libp2p/go-libp2p/core/host"

	"github.com/tessellate/peersample/internal/knownbug"
)

var (
	full   = flag.Bool("full", false, "use 45 honest hosts and 100 attackers")
	seed   = flag.Uint64("seed", 1, "draws the neighbours")
	size   = flag.Int("size", 2048, "bytes in a block")
	wide   = flag.Bool("wide", false, "see scene")
	greedy = flag.Bool("greedy", false, "see scene")
	room   = flag.Int("room", 0, "see scene")
)

// joinPlain is gossipsub as it comes, on a host that has dialled the same neighbours.
func joinPlain(t *testing.T, h host.Host, neighbours []host.Host, options ...pubsub.Option) *pubsub.PubSub {
	ps, err := pubsub.NewGossipSub(t.Context(), h, options...)
	must(t, err)
	for _, n := range neighbours {
		go func() { // a thin link loses some handshakes
			for h.Connect(t.Context(), *host.InfoFromHost(n)) != nil && pause(t.Context()) {
			}
		}()
	}
	return ps
}

func TestAttackersWhoDialInNeitherEclipseAHostNorSlowItsBlocks(t *testing.T) {
	alone := func(hosts int) []int { return slices.Repeat([]int{1}, hosts) }
	// Most hosts of a crowded prefix are the neighbours of few others, or of none.
	layouts := map[string][]int{"crowded": append(alone(7), 8, 3)}
	s := scene{attackers: 30, wide: *wide, greedy: *greedy, room: *room, slots: 5, blocks: 18, blockSize: *size, warmUp: 10 * time.Second, seed: *seed}
	if *full {
		layouts = map[string][]int{"even": alone(45), "crowded": append(alone(15), 20, 7, 3)}
		s.attackers, s.slots, s.blocks, s.warmUp = 100, DefaultCount, 45, 70*time.Second
	}
	for name, crowds := range layouts {
		s.crowds, s.join = crowds, joinOurs
		peace, control := s, s
		peace.attackers, control.join = 0, joinPlain
		calm, attacked, plain := peace.run(t), s.run(t), control.run(t)
		t.Logf("%s\nno attack: %v\nattacked: %v\nplain gossipsub, attacked: %v", name, calm, attacked, plain)
		if calm.lost+attacked.lost > 0 || attacked.eclipsed > 0 || attacked.hostile > 0.2 || attacked.slowest > 2*calm.slowest {
			t.Error("the attack has worked")
		}
		// The longest way is one trip to a neighbour, its heartbeat, and three trips to fetch the block.
		if limit := 4*longestTrip + 100*time.Millisecond; !*full && calm.slowest > limit {
			t.Errorf("blocks take over %v even without the attack", limit)
		}
		// Gossipsub's choices have no seed, and in a small network it is sometimes lucky with its blocks.
		if plain.hostile < 0.4 || *full && plain.slowest <= 2*calm.slowest {
			t.Error("the attack does not work on plain gossipsub either, so it shows nothing")
		}
	}
}

func TestCallersWhoAskForEveryBlockTakeLittleOfAHostsLink(t *testing.T) {
	s := scene{crowds: slices.Repeat([]int{1}, 9), attackers: 20, greedy: true, slots: 4, blocks: 3, blockSize: 2048, warmUp: 10 * time.Second, seed: 1, join: joinOurs}
	copies := s.run(t).copies
	if copies > float64(s.attackers+len(s.crowds)) {
		t.Errorf("a host sends each block %.0f times, which is more than it has peers", copies)
	}
	knownbug.Shows(t, "gossip-callers-fill-link", copies > 2*float64(s.slots), "a host sends each block %.0f times, and has %d neighbours", copies, s.slots)
}
