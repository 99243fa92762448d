package snowman

import (
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/backing"
)

// RollLasts is the absence that outdates a roll. A quick restart must make no stranger, or a rolling one could leave only strangers.
const RollLasts = 2 * time.Minute

// comeBack takes a poll with votes. A node that has been paused or cut off has missed as much as one that has been stopped.
func (j *Joiner) comeBack(s *State, required int, now time.Time) {
	away := now.Sub(j.last)
	if j.last.IsZero() || away < absence {
		return
	}
	j.Outdated = j.Outdated || away > RollLasts
	// What the sampler requires drifts a little. A fall by a quarter is the operator's word that the silent are gone.
	if 4*required > 3*j.required {
		j.Await(s.roll.Hosts())
	}
}

// Await takes the roll from before a start or an absence. Those who were voting then may have gone on without the node.
func (j *Joiner) Await(hosts []backing.Host) {
	if j.awaited == nil {
		j.awaited = map[peersample.Prefix]bool{}
	}
	for _, h := range hosts {
		if h.Calls <= 1 {
			j.awaited[h.Holder()] = true
		}
	}
}

// Awaits says whether those of them who have not voted since are enough to finalise blocks by themselves.
// The node then only follows. Under a right floor they never are, since its sampler would refuse.
func (j *Joiner) Awaits() bool { return len(j.awaited) > 0 }

// strikeAwaited takes a poll, and ends the wait if too few are left.
func (j *Joiner) strikeAwaited(votes []Vote, required int) {
	for _, vote := range votes {
		delete(j.awaited, backing.Holder(vote.Peer.Prefix))
	}
	if left := len(j.awaited); left < Quorum || float64(left) < backing.Share*float64(required) || j.Launch || j.Trust.given() {
		j.awaited = nil
	}
}
