//go:build linux

package main

import (
	"syscall"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
)

// Of 30 prefixes, 12 leave for good. The floor follows from 20 to 12.
func TestLowerFloorEndsALastingLoss(t *testing.T) {
	if testing.Short() {
		t.Skip("runs 90 daemons")
	}
	t.Parallel()
	for name, lower := range map[string]func(c *cluster, p *process){
		"SIGHUP": func(c *cluster, p *process) { check(c.t, p.cmd.Process.Signal(syscall.SIGHUP)) },
		"API":    func(c *cluster, p *process) { c.command(p, "set-min-prefixes", "12").expect(c.t, 0) },
		"restart": func(c *cluster, p *process) {
			check(c.t, p.cmd.Process.Signal(syscall.SIGTERM))
			check(c.t, p.cmd.Wait())
			c.start(p, append(p.cmd.Args[1:], "--listen", p.address))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			file := tempFile(t, "min-prefixes = 20")
			c.grow(30, "--network-file", file)
			c.awaitServing()
			// Two thirds of this usual size would go on refusing, whatever the floor.
			for _, p := range c.nodes {
				c.await(p, "it knows the usual size", func(s *pb.StatusResponse) bool { return s.GetUsualPrefixes() >= 28 })
			}

			for _, p := range c.nodes[:12] { // the seed among them
				check(t, p.cmd.Process.Kill())
			}
			c.nodes = c.nodes[12:]
			for _, p := range c.nodes {
				c.await(p, "it is cut off", func(s *pb.StatusResponse) bool {
					return s.GetRefusal().GetReason() == pb.RefusalReason_REFUSAL_REASON_CUT_OFF && s.GetLivePrefixes() < 20
				})
			}

			writeFile(t, file, "min-prefixes = 12")
			lowered := time.Now()
			for _, p := range c.nodes {
				lower(c, p)
			}
			c.awaitServing()
			took := time.Since(lowered)
			if t.Logf("all serve after %v", took); took > patience {
				t.Errorf("the promise is %v", patience)
			}
			for _, p := range c.nodes {
				_, err := p.SampleContext(t.Context(), peersample.Request{Count: 20})
				check(t, err)
			}
		})
	}
}
