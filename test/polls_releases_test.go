//go:build linux

package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample/test/internal/rig"
)

// firstWithPolls is the earliest release whose voters this one must vote with.
const firstWithPolls = "b3da1c1"

func TestVotersOfBothReleasesGetEachOthersVotes(t *testing.T) {
	slow(t)
	l := newLoopback(t, rig.Release(t, firstWithPolls))
	for _, d := range l.nodes[loopbackNodes/2:] {
		d.Stop()
		d.Run(rig.Current(t)).AwaitServing(rig.Recovery)
	}
	for _, d := range l.nodes {
		setReply(t, d, d.Name)
	}
	for _, d := range l.nodes {
		voted := map[string]bool{}
		rig.Await(t, time.Now().Add(rig.Exposure), func() error {
			replies, err := pollFrom(d)
			for _, r := range replies {
				if voted[r.from] = true; r.text != r.from {
					t.Fatalf("%s has %q from %s", d.Name, r.text, r.from)
				}
			}
			if len(voted) < loopbackNodes-1 {
				return fmt.Errorf("%s has the votes of only %v, error %w", d.Name, voted, err)
			}
			return nil
		})
	}
}
