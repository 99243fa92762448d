package main

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/tessellate/peersample/lab/check"
)

// Attackers hold most prefixes, so that nodes decide even if a busy machine makes honest votes late.
func TestRealDaemonsVoteAndCountTheAttackers(t *testing.T) {
	t.Parallel()
	dir := dirWith(t, "s.toml", `nodes = 10
duration = "30s"
start_within = "1s"
clients = {vote_every = "1s"}
attack = {prefix_share = 0.8, identities_per_node = 10, flood = 1, victims = 0.2, poll_flood = 2}`)
	_, output := labCommand(t, dir, "run", "s.toml").start().wait()
	s := summaryIn(t, filepath.Join(dir, defaultOut))
	wantVerifiedSamples(t, s, output)
	agreement := s.Verdicts[len(s.Verdicts)-1]
	if agreement.Promise != "agreement" || agreement.Outcome != check.Outside {
		t.Fatalf("the nodes did not all follow the attackers:\n%s", output)
	}
	if share := s.Voting[0].HostileCounted; share < 0.5 || share == 1 {
		t.Errorf("the votes of one side are missing:\n%s", output)
	}
}

func TestTheSimulatorSaysThatItDoesNotVote(t *testing.T) {
	t.Parallel()
	_, output := labCommand(t, t.TempDir(), "sim", "voting", "--nodes", "30", "--duration", "10s").start().wait()
	if !strings.Contains(output, noPolls) || strings.Contains(output, "  agreement") {
		t.Error(output)
	}
}
