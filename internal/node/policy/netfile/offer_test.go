package netfile

import (
	"strings"
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

func TestAProofHoldsOnlyForItsRankNetworkAndKeys(t *testing.T) {
	local := trio.text(1, 100)
	behind, other, strangers := chainOf(t, local), chainOf(t, strings.Replace(local, "test", "other", 1)), chainOf(t, plain(1, 100, 1, mallory))
	for _, text := range []string{trio.file(t, 2, 100), signedBy(t, trio.text(2, 100), trio.timer), trio.change(t, boardOf(2, dave), 2)} {
		ahead := restarted(t, local, chainOf(t, local, text))
		rank, proof := ahead.Rank(), ahead.Proof()
		if !behind.Proves(rank, proof) || other.Proves(rank, proof) || strangers.Proves(rank, proof) {
			t.Errorf("the wrong nodes believe in:\n%s", text)
		}
		claims := []wire.Rank{rank, rank, rank}
		claims[0].Rotation++
		claims[1].Serial++
		claims[2].Digest[0]++
		for _, claim := range claims {
			if behind.Proves(claim, proof) {
				t.Errorf("the proof of %v holds for %v", rank, claim)
			}
		}
	}
}

func FuzzProves(f *testing.F) {
	chain := chainOf(f, trio.file(f, 2, 100))
	f.Add(chain.Proof())
	f.Fuzz(func(t *testing.T, proof []byte) {
		if chain.Proves(wire.Rank{Rotation: 2}, proof) {
			t.Fatal("it proves a file that nobody has signed")
		}
	})
}
