//go:build linux

package system

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/test/system/internal/rig"
)

// Only a node that is down may miss a vote. Its callers hold its seats from before, with cookies that it has forgotten.
func TestANetworkUpgradesNodeByNodeWithNoLostVote(t *testing.T) {
	slow(t)
	l := newLoopback(t, rig.Previous(t))
	for _, d := range l.nodes {
		setReply(t, d, d.Name)
	}
	for _, d := range l.nodes {
		d.Stop()
		d.Run(rig.Current(t)).AwaitServing(rig.Recovery)
		setReply(t, d, d.Name)
		l.wantAllVotes("the upgrade of " + d.Name)
	}
	// By then every seat has a kept key, and the restarted node is asked by tickets of its last run.
	for end := time.Now().Add(core.Validity); time.Now().Before(end); time.Sleep(time.Second) {
		l.wantAllVotes("the last upgrade")
	}
	d := l.nodes[1]
	d.Stop()
	d.Run(rig.Current(t)).AwaitServing(rig.Recovery)
	setReply(t, d, d.Name)
	l.wantAllVotes("a restart")
}

// wantAllVotes has each node make a poll, in which all must vote rightly.
func (l *loopback) wantAllVotes(after string) {
	l.t.Helper()
	const roundSize = 20
	for _, d := range l.nodes {
		replies, err := pollFrom(d)
		if len(replies) != roundSize || slices.ContainsFunc(replies, func(r reply) bool { return r.text != r.from }) {
			l.t.Fatalf("after %s, %s has %d votes: %v, error %v", after, d.Name, len(replies), replies, err)
		}
	}
}

func TestVotersOfBothReleasesGetEachOthersVotes(t *testing.T) {
	slow(t)
	l := newLoopback(t, rig.Previous(t))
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
