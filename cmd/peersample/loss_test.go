//go:build linux

package main

import (
	"syscall"
	"testing"
	"time"

	pb "github.com/tessellate/peersample/api/peersample/v1"
)

// Of 30 prefixes, 12 leave for good. The floor follows from 20 to 12: by SIGHUP at
// a third of the nodes, by the API at a third, and by a restart at the rest.
func TestLowerFloorEndsALastingLoss(t *testing.T) {
	if testing.Short() {
		t.Skip("waits 90 s for 30 daemons to learn the usual size")
	}
	t.Parallel()
	c := newCluster(t)
	file := tempFile(t, "min-prefixes = 20\n")
	c.grow(30, "--network-file", file)
	c.awaitServing()
	// Four fifths of this usual size would go on refusing, whatever the floor.
	time.Sleep(90 * time.Second)
	for _, p := range c.nodes {
		c.await(p, "it knows the usual size", func(s *pb.StatusResponse) bool { return s.GetUsualPrefixes() >= 27 })
	}

	for _, p := range c.nodes[:12] { // the seed among them
		check(t, p.cmd.Process.Kill())
	}
	c.nodes = c.nodes[12:]
	for _, p := range c.nodes {
		c.await(p, "it is cut off", func(s *pb.StatusResponse) bool {
			return s.GetRefusal().GetReason() == pb.RefusalReason_REFUSAL_REASON_CUT_OFF
		})
	}

	writeFile(t, file, "serial = 1\nshrunk-at = 1\nmin-prefixes = 12\n")
	lowered := time.Now()
	for i, p := range c.nodes {
		switch i % 3 {
		case 0:
			c.hangUp(p, "msg=reloaded")
		case 1:
			c.command(p, "set-min-prefixes", "12").expect(t, 0)
			c.command(p, "reset-reach").expect(t, 0)
		case 2:
			check(t, p.cmd.Process.Signal(syscall.SIGTERM))
			check(t, p.cmd.Wait())
			c.start(p, append(p.cmd.Args[1:], "--listen", p.address))
		}
	}
	c.awaitServing()
	took := time.Since(lowered)
	if t.Logf("all serve after %v", took); took > patience {
		t.Errorf("the promise is %v", patience)
	}
	for _, p := range c.nodes {
		c.command(p, "sample").expect(t, 0)
		c.command(p, "status").expect(t, 0, "12 required")
	}
}
