package view

import (
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// deckShare of the memory is tried before any prefix may come again. The rest would take too many hashes to find.
const deckShare = 0.9

// deck has the prefixes that were tried in the present pass. It goes by their keys, since an attacker could get a new cell by being forgotten.
type deck map[prefix.Key]bool

// nextPrefix is Ranking.Next for draws that repeat no prefix.
func (v *View) nextPrefix(r *Ranking, hosts []prefix.Host) (prefix.Key, []prefix.Host) {
	if v.deck == nil || float64(len(v.deck)) >= deckShare*min(v.memory.Population(), float64(v.memory.Len())) {
		v.deck = deck{}
	}
	for {
		if key, found := r.Next(v.memory, hosts); !v.deck[key] {
			v.deck[key] = true
			return key, found
		}
	}
}
