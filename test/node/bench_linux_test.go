//go:build !portableudp

package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/host/clock"
)

// BenchmarkNetwork reports the CPU, kernel included, of 300 nodes that each
// serve four rounds of 20 a second, and how long those rounds take. One
// iteration is a round at every node, so use -benchtime 80x for 20 s.
func BenchmarkNetwork(b *testing.B) {
	nodes := startLoopback(b, 300)
	time.Sleep(20 * time.Second) // for the crawls to end
	var took []time.Duration
	tick := time.NewTicker(250 * time.Millisecond)
	defer tick.Stop()
	cpu, before := readUsage().CPU, totals(nodes)
	for b.Loop() {
		<-tick.C
		for _, n := range nodes {
			began := time.Now()
			_, err := n.Sample(20)
			if took = append(took, time.Since(began)); err != nil {
				b.Fatal(err)
			}
		}
	}
	cpu, after, samples := readUsage().CPU-cpu, totals(nodes), float64(20*len(took))
	b.ReportMetric(float64(cpu.Microseconds())/samples, "cpu-us/sample")
	for i, unit := range []string{"packets/sample", "signatures/sample", "wakeups/sample"} {
		b.ReportMetric(float64(after[i]-before[i])/samples, unit)
	}
	slices.Sort(took)
	b.ReportMetric(float64(took[len(took)/2]), "p50-ns/round")
	b.ReportMetric(float64(took[len(took)*99/100]), "p99-ns/round")
	b.ReportMetric(float64(took[len(took)*999/1000]), "p99.9-ns/round")
}

func totals(nodes []*peersample.Node) (sum [3]uint64) {
	for _, n := range nodes {
		c := n.Status().Counters
		sum = [3]uint64{sum[0] + c.Sent, sum[1] + c.Signatures, sum[2] + c.Wakeups}
	}
	return sum
}

type usage struct {
	CPU                        time.Duration
	Switches, Samples, Wakeups int64
}

func readUsage() usage {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)                                              // fails only on a bad argument
	return usage{CPU: time.Duration(u.Utime.Nano() + u.Stime.Nano()), Switches: int64(u.Nvcsw)} //nolint:unconvert // 32 bits on some systems
}

const (
	childVariable = "PEERSAMPLE_BENCH_CHILD"
	childWarmUp   = 25 * time.Second
	childWindow   = 20 * time.Second
)

// BenchmarkProcesses is BenchmarkNetwork with a process for each of 150 nodes,
// as on a real host, where no node's wake-up is shared with another's. Each
// process takes its number of threads from the GOMAXPROCS variable.
func BenchmarkProcesses(b *testing.B) {
	var sum usage
	const count = 150
	for b.Loop() {
		seed := startReal(b, loopbackConfig("127.251.0.1:0"))
		var reports []*json.Decoder
		ctx, cancel := context.WithCancel(b.Context())
		var children []*exec.Cmd
		for i := range count {
			child := exec.CommandContext(ctx, os.Args[0])
			child.Env = append(os.Environ(), fmt.Sprintf("%s=127.%d.0.1:0 %v", childVariable, i+1, seed.Status().Listen))
			child.Stderr = os.Stderr
			out, err := child.StdoutPipe()
			if err = errors.Join(err, child.Start()); err != nil {
				b.Fatal(err)
			}
			children, reports = append(children, child), append(reports, json.NewDecoder(out))
		}
		for _, report := range reports {
			var u usage
			if err := report.Decode(&u); err != nil {
				b.Fatal(err)
			}
			sum = usage{sum.CPU + u.CPU, sum.Switches + u.Switches, sum.Samples + u.Samples, sum.Wakeups + u.Wakeups}
		}
		cancel()
		for _, child := range children {
			_ = child.Wait() // it was killed
		}
	}
	seconds := float64(b.N) * count * childWindow.Seconds()
	b.ReportMetric(float64(sum.CPU.Microseconds())/float64(sum.Samples), "cpu-us/sample")
	b.ReportMetric(float64(sum.Switches)/seconds, "thread-sleeps/node/s")
	b.ReportMetric(float64(sum.Wakeups)/seconds, "steps/node/s")
}

func TestMain(m *testing.M) {
	if listen, seed, ok := strings.Cut(os.Getenv(childVariable), " "); ok {
		runChild(listen, seed)
		return
	}
	os.Exit(m.Run())
}

func runChild(listen, seed string) {
	n, err := peersample.Start(context.Background(), loopbackConfig(listen, seed))
	if err != nil {
		log.Fatal(err)
	}
	time.Sleep(childWarmUp)
	before, wakeups := readUsage(), n.Status().Counters.Wakeups
	var u usage
	// The client sleeps as cheaply as it can, so as to add little to the figures.
	sleeper, err := clock.NewSleeper()
	if err != nil {
		log.Fatal(err)
	}
	for range 4 * childWindow / time.Second {
		sleeper.Sleep(time.Second / 4)
		peers, err := n.Sample(20)
		if u.Samples += int64(len(peers)); err != nil {
			log.Fatal(err)
		}
	}
	after := readUsage()
	u.CPU, u.Switches, u.Wakeups = after.CPU-before.CPU, after.Switches-before.Switches, int64(n.Status().Counters.Wakeups-wakeups)
	if err := json.NewEncoder(os.Stdout).Encode(u); err != nil {
		log.Fatal(err)
	}
	time.Sleep(childWindow) // the others still need this node
}
