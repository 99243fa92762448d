package e2e

import (
	"flag"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"
)

var (
	full     = flag.Bool("full", false, "run 50 voters, with a split and a leave too; needs unshare, ip and nft")
	fullBare = flag.Int("bare", 9, "with -full, how many daemons have no application")
	quiet    = flag.Duration("quiet", 10*time.Second, "with -full, how long to measure before the first fault")
)

// No two voters finalise differently, and every voter decides every height, whatever happens.
func TestChain(t *testing.T) {
	voters, bare := 24, 3
	if *full {
		if !inOwnNetwork(t) {
			return
		}
		voters, bare = 50, *fullBare
	}
	c := newCluster(t, voters, bare)
	c.start(c.all...)
	c.awaitProgress("a cold start")
	if status, err := c.status(c.voters[0]); err != nil {
		t.Errorf("the status of an embedded node: %v: %s", err, status)
	}
	if *full {
		c.measure(*quiet)
	}

	// It stays to the end. Had it been there first, its blocks would simply have won.
	c.start(c.addLiar())
	c.awaitProgress("a liar")

	tenth := c.voters[:voters/10] // a seed is among them
	c.kill(tenth...)
	c.awaitProgress("a tenth killed")
	must(t, os.RemoveAll(tenth[0].state))
	c.record.forget(tenth[0])
	c.start(tenth...)
	c.awaitProgress("their return, one with an empty disk")

	c.kill(c.all...)
	c.start(c.all...)
	c.awaitProgress("a restart of all")

	if *full {
		heal := c.split()
		began := time.Now()
		time.Sleep(30 * time.Second)
		if slices.ContainsFunc(c.voters, func(n *node) bool { return c.record.newestMade(n).After(began) }) {
			t.Error("half of the network has finalised a block on its own")
		}
		heal()
		c.awaitProgress("the heal of an even split")
		c.leave(tenth...)
	}

	c.kill(c.all...)
	c.record.report(t)
	c.compareDisks()
}

// leave stops voters as an operator would. Nobody may ask them for a vote once they have gone.
func (c *cluster) leave(leavers ...*node) {
	for _, n := range leavers {
		must(c.t, n.cmd.Process.Signal(syscall.SIGTERM))
	}
	for _, n := range leavers {
		select {
		case <-n.ended:
		case <-time.After(recovery):
			c.t.Fatalf("%s has not left", n.addr)
		}
		if !n.cmd.ProcessState.Success() {
			c.t.Errorf("%s left with %v", n.addr, n.cmd.ProcessState)
		}
		n.stopped = true
	}
	c.awaitProgress("a tenth left")
	for _, n := range leavers {
		if missed := c.record.lastMissed(n); missed.After(n.endedAt) {
			c.t.Errorf("the vote of %s was missed %v after it left", n.addr, missed.Sub(n.endedAt))
		}
	}
}
