package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// countedScheme counts the signatures that it verifies.
type countedScheme struct {
	hashScheme
	count *int
}

func (c countedScheme) Verify(claims []sign.Signed) {
	*c.count += len(claims)
	c.hashScheme.Verify(claims)
}

// waitsForLists boots a victim in a launch, of whose network half has yet to start.
func (s *siege) waitsForLists() {
	s.blocked = s.prefixes / 2
	s.hidden = s.hostile + s.blocked
	s.boot(Config{})
}

func TestDrawsThatWaitForListsCostFewSignatures(t *testing.T) {
	t.Parallel()
	for _, translated := range []bool{false, true} {
		s, verified := newSiege(t, 3000, 1), 0
		s.honest = func(_ int, _, reply *wire.Packet) time.Duration {
			reply.Host.Port += uint16(oneIf(translated))
			return 0
		}
		s.waitsForLists()
		s.victim.x.Scheme = countedScheme{count: &verified}
		s.passWhile(false, 25*time.Second)
		// A node behind a NAT needs every holder for the vote on its address.
		if translated && verified < 180 || !translated && (verified < 40 || verified > 90) {
			t.Errorf("behind a NAT %v: it has verified %d answers", translated, verified)
		}
		s.wantReach(0.5)
	}
}

// Attackers' signatures are all false, and the rest of the network comes at any moment of the wait.
func TestNoUnverifiedAnswerIsDealt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		s, client, dealt := newSiege(t, 3000, seed), new(Client), 0
		s.tactic = func(_ prefix.Host, request, reply *wire.Packet) time.Duration {
			reply.Key[31] ^= byte(oneIf(request.Kind == wire.Challenge))
			return Step * time.Duration(s.random.IntN(14))
		}
		s.waitsForLists()
		for began, whole := s.now, s.now+time.Duration(s.random.IntN(32_000))*time.Millisecond; s.now < began+80*time.Second; s.step() {
			if s.now >= whole {
				s.blocked, s.hidden = 0, 0
			}
			round, _ := s.victim.Sample(s.now, Request{Client: client, Count: 20, AllowPartial: seed%2 == 0}, nil)
			for _, peer := range round.Peers {
				if dealt++; s.isHostile(peer.Host) || peer.Key == (sign.Key{}) {
					t.Fatalf("siege %d: it deals %v with the key %x", seed, peer.Host, peer.Key)
				}
			}
		}
		if dealt == 0 || !s.serving() {
			t.Errorf("siege %d: %d samples: %s", seed, dealt, s.describe())
		}
	}
}
