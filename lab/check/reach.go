package check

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

func (g *ReachGap) size() float64 { return float64(max(g.Stated-g.True, g.True-g.Stated)) }

// Reach notes the reach that came with the node's latest round.
func (r *Recorder) Reach(stated float64) {
	truth := r.judge.world.Nodes[r.index].Truth
	if truth == nil {
		return
	}
	now, t := ReachGap{Stated: float32(min(stated, 1))}, truth[second(r.now)]
	now.True = min(max(now.Stated, t.Low), t.High)
	if r.reach.Rounds++; now.size() > reachTolerance {
		r.reach.Off++
	}
	if r.reach.Rounds == 1 || now.size() > r.reach.size() {
		r.reach.Stated, r.reach.True, r.reach.At = now.Stated, now.True, r.now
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

func (r *run) reach() *Reach {
	var worst *Row
	var rounds, off uint64
	for _, row := range r.rows {
		rounds, off = rounds+row.Reach.Rounds, off+row.Reach.Off
		if row.Reach.Rounds > 0 && (worst == nil || row.Reach.size() > worst.Reach.size()) {
			worst = row
		}
	}
	if worst == nil {
		return nil
	}
	g := &worst.Reach
	return &Reach{g.size(), r.name(worst.Node), g.At.Seconds(), g.Stated, g.True, ratio(off, rounds)}
}
