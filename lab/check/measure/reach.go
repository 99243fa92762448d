package measure

import "time"

// reachTolerance is how far a stated reach should be from the truth at most.
const reachTolerance = 0.1

// ReachGap is one node's record of stating its reach.
type ReachGap struct {
	// Stated and True are the pair that was furthest apart, at At.
	Stated, True float32
	At           time.Duration
	// Off counts those of the Rounds that were over reachTolerance out.
	Rounds, Off uint64
}

// Size is how far apart the pair was.
func (g *ReachGap) Size() float64 { return float64(max(g.Stated-g.True, g.True-g.Stated)) }

// Note compares the reach stated with a round at t with the truth, which lies from low to high.
func (g *ReachGap) Note(t time.Duration, stated float64, low, high float32) {
	now := ReachGap{Stated: float32(min(stated, 1))}
	now.True = min(max(now.Stated, low), high)
	if g.Rounds++; now.Size() > reachTolerance {
		g.Off++
	}
	if g.Rounds == 1 || now.Size() > g.Size() {
		g.Stated, g.True, g.At = now.Stated, now.True, t
	}
}

// Reach compares the reach that nodes stated with what the plan let them reach.
type Reach struct {
	WorstGap float64 `json:"worst_gap"`
	Node     string  `json:"node"`
	At       float64 `json:"at_seconds"`
	Stated   float32 `json:"stated"`
	True     float32 `json:"true"`
	// Off is the share of the rounds that were over 10 points out.
	Off float64 `json:"rounds_over_10_points"`
}
