package quota

import "math"

// Portion is what one AS has of a set that holds each prefix once, such as a round.
//
// A lone prefix that is drawn again adds nothing to such a set, while a cloud's next draw is of another
// prefix. So an AS's draws must be dropped as often as those of as many lone prefixes as it counts for.
// Then it weighs the same in a set of any size as it does in the count.
type Portion struct {
	peers int
	// weight adds up those of the peers' prefixes.
	weight float64
}

// Add enters a peer whose prefix has a weight.
func (p *Portion) Add(weight float64) { p.peers, p.weight = p.peers+1, p.weight+weight }

// Chance returns that of a draw of one more prefix to enter the set. A cap of 1.3 is room for two peers in three
// sets of ten, and else for one. The lot decides that: it is from 0 to under 1, and the same for all of the AS's draws.
func (p Portion) Chance(limit, lot float64) float64 {
	held := float64(p.peers)
	switch free := math.Floor(limit+lot) - held; {
	case free < 1:
		return 0
	case p.weight == held: // its prefixes repeat as often as lone ones do
		return 1
	default:
		return free / (limit - p.weight)
	}
}

// Lot turns a random number into one from 0 to under 1.
func Lot(random uint64) float64 { return float64(random>>11) / (1 << 53) }
