package snowman

import (
	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/backing"
)

// Await takes the roll of the node's last run. Those who were voting then may have gone on without it.
func (j *Joiner) Await(hosts []backing.Host) {
	j.awaited = map[peersample.Prefix]bool{}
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
