//go:build linux

package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample/test/internal/rig"
)

func TestVotersOfBothReleasesGetEachOthersVotes(t *testing.T) {
	slow(t)
	// Earlier ones have no polls.
	for _, release := range []string{"b4fec10", "b3da1c1"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			voteAcrossReleases(t, release)
		})
	}
}

func voteAcrossReleases(t *testing.T, release string) {
	l := newLoopback(t, rig.Release(t, release))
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
