package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

func TestLoneAttackersBesideProvidersAtTheirCapHaveATenthOfTheNeighbours(t *testing.T) {
	t.Parallel()
	var got share
	for seed := range uint64(240) {
		s := newSiege(t, 1000, seed)
		s.join(Config{Rules: prefix.Rules{AS: byIndex(func(i int) int {
			if i < s.hostile {
				return 100 + i
			}
			return i / 20
		})}})
		s.passUntil(true, time.Minute)
		s.pass(30 * time.Second)
		s.victim.KeepNeighbours(MaxNeighbours)
		s.pass(30 * time.Second)
		peers, _ := s.victim.Neighbours(s.now, MaxNeighbours, nil)
		for _, p := range peers {
			got.add([]*Peer{&p}, s.isHostile)
		}
	}
	got.wantAtMost(t, 11.5)
}
