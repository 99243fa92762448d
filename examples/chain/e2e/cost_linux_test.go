package e2e

import (
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

// usage is what the kernel has counted for the voters.
type usage struct {
	at time.Time
	// cpu is in seconds, and memory is the peak resident size. Both are by voter.
	cpu    []float64
	memory []uint64
	// sent is all that the loopback has carried, so the voters are billed for the bare daemons too.
	sent uint64
}

func (c *cluster) usage() usage {
	u := usage{at: time.Now()}
	for _, n := range c.voters {
		process, err := procfs.NewProc(n.cmd.Process.Pid)
		must(c.t, err)
		stat, err := process.Stat()
		must(c.t, err)
		status, err := process.NewStatus()
		must(c.t, err)
		u.cpu, u.memory = append(u.cpu, stat.CPUTime()), append(u.memory, status.VmHWM)
	}
	self, err := procfs.Self()
	must(c.t, err)
	devices, err := self.NetDev()
	must(c.t, err)
	u.sent = devices["lo"].TxBytes
	return u
}

// measure reports the time to finality and a voter's cost, while nothing goes wrong.
func (c *cluster) measure(period time.Duration) {
	before := c.usage()
	time.Sleep(period)
	after := c.usage()
	c.awaitProgress("a quiet time") // so that the period's slowest blocks count too
	c.t.Logf("quiet time: %s", c.record.finality(before.at, after.at))

	seconds, voters := after.at.Sub(before.at).Seconds(), float64(len(c.voters))
	var mean, most float64
	for i := range c.voters {
		percent := 100 * (after.cpu[i] - before.cpu[i]) / seconds
		mean, most = mean+percent/voters, max(most, percent)
	}
	c.t.Logf("a voter: %.1f%% of a core (at most %.1f%%), at most %d MiB, and %.0f KB a second each way",
		mean, most, slices.Max(after.memory)>>20, float64(after.sent-before.sent)/voters/seconds/1000)
}
