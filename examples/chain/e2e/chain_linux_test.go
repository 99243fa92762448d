package e2e

import (
	"flag"
	"os"
	"path/filepath"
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
	c.addLiar()
	c.start(c.all...)
	c.awaitProgress("a cold start beside a liar")
	if status, err := c.status(c.voters[0]); err != nil {
		t.Errorf("the status of an embedded node: %v: %s", err, status)
	}
	// The twins are faulty already, so old disks add no faulty signer.
	restore := c.backUp(c.voters[signers-twins : voters/2])
	if *full {
		c.measure(*quiet)
		c.splitEveryPrefix()
	}

	c.signal(syscall.SIGSTOP, c.voters[2:signers-twins]...)
	time.Sleep(5 * time.Second)
	c.signal(syscall.SIGCONT, c.voters[2:signers-twins]...)
	c.awaitProgress("a pause of three signers")

	killed := slices.Concat(c.voters[:2], c.voters[voters+2-voters/10:]) // a seed is among them
	c.kill(killed...)
	c.awaitProgress("a tenth killed, with two signers")
	must(t, os.RemoveAll(killed[0].state))
	c.record.forget(killed[0], 0)
	c.start(killed...)
	c.awaitProgress("their return, a signer with an empty disk")
	restore()
	c.awaitProgress("a return from old disks, with two signers")

	if *full {
		c.fallUnderTheFloor()
	}
	c.kill(c.all...)
	c.start(c.all...)
	c.awaitProgress("a restart of all")
	if *full {
		c.leave(killed...)
	}

	c.kill(c.all...)
	c.record.report(t)
	c.compareDisks()
}

// backUp copies the stores of some voters. It returns what kills them, and starts them from those copies.
func (c *cluster) backUp(voters []*node) (restore func()) {
	copies, heights := map[*node][]byte{}, map[*node]uint64{}
	c.kill(voters...)
	for _, n := range voters {
		var err error
		copies[n], err = os.ReadFile(filepath.Join(n.state, "chain.db"))
		must(c.t, err)
		heights[n] = c.record.highest(n)
	}
	c.start(voters...)
	c.awaitProgress("a stop for a backup")
	return func() {
		c.kill(voters...)
		for n, old := range copies {
			must(c.t, os.WriteFile(filepath.Join(n.state, "chain.db"), old, 0o600))
			c.record.forget(n, heights[n])
		}
		c.start(voters...)
	}
}

// splitEveryPrefix leaves each side all the prefixes, so no sampler notices. The twins vote on both
// sides, which gives the even one five signers, and the odd one four.
func (c *cluster) splitEveryPrefix() {
	heal := c.split()
	began := time.Now()
	time.Sleep(30 * time.Second)
	for i, n := range c.voters {
		for i%2 == 0 && !c.record.newestMade(n).After(began) && time.Since(began) < recovery {
			time.Sleep(time.Second)
		}
		if wentOn := c.record.newestMade(n).After(began); wentOn != (i%2 == 0) {
			c.t.Errorf("in the split, voter %d has finalised a new block: %t", i, wentOn)
		}
	}
	heal()
	c.awaitProgress("the heal of a split through every prefix")
}

// fallUnderTheFloor kills two fifths of the voters, with their prefixes. The signers are enough to go on.
func (c *cluster) fallUnderTheFloor() {
	c.kill(c.voters[3*len(c.voters)/5:]...)
	for began := time.Now(); ; time.Sleep(time.Second) {
		if !slices.ContainsFunc(c.voters[:signers], func(n *node) bool { _, err := c.status(n); return err == nil }) {
			break
		}
		if time.Since(began) > recovery {
			c.t.Fatal("a signer's node still serves")
		}
	}
	c.awaitProgress("a loss that cuts every node off")
}

// leave stops voters as an operator would. Nobody may ask them for a vote once they have gone.
func (c *cluster) leave(leavers ...*node) {
	c.signal(syscall.SIGTERM, leavers...)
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
