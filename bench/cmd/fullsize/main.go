//go:build linux

// Command fullsize measures the shipped daemon as one node of a full-size network:
// its CPU, memory and traffic, how long a round takes, and whether it answers
// everyone. The other nodes and the flood are played on loopback addresses.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tessellate/peersample/bench/internal/world"
)

type options struct {
	world.Options
	daemons          int
	stream           bool
	warmUp, duration time.Duration
}

func main() {
	var o options
	o.AddFlags(flag.CommandLine)
	flag.IntVar(&o.daemons, "daemons", 1, "how many daemons run, each in a network of its own")
	flag.BoolVar(&o.stream, "stream", true, "read a stream a second ahead; with false, call for each round")
	flag.DurationVar(&o.warmUp, "warmup", 20*time.Second, "how long a daemon serves before it is measured")
	flag.DurationVar(&o.duration, "duration", 30*time.Second, "how long it is measured")
	flag.Parse()
	// The clients share this process with the flood, whose garbage would often pause them.
	debug.SetGCPercent(4000)
	if err := run(&o, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "fullsize:", err)
		os.Exit(1)
	}
}

func run(o *options, out io.Writer) error {
	if o.daemons < 1 || o.duration < time.Second {
		return errors.New("want a daemon, and a second to measure")
	}
	dir, err := os.MkdirTemp("", "fullsize")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	ctx, stop := context.WithCancel(context.Background())
	defer stop()

	results, errs := make([]result, o.daemons), make([]error, o.daemons)
	var joining, measuring, running sync.WaitGroup
	joining.Add(o.daemons)
	measuring.Add(o.daemons)
	for i := range results {
		running.Go(func() {
			// The odd gap spreads the daemons' rounds evenly.
			time.Sleep(time.Duration(i) * 155 * time.Millisecond)
			errs[i] = results[i].measure(ctx, o, i, filepath.Join(dir, strconv.Itoa(i)), &joining, &measuring)
		})
	}
	running.Wait()
	if err := errors.Join(errs...); err != nil {
		return err
	}
	return report(o, results, out)
}

type result struct {
	joined     time.Duration
	remembered int
	peakKiB    int
	waits      []time.Duration
	// The counts are of the measured time, and early is the CPU used before it.
	counts
	early           time.Duration
	asked, answered int64
}

type counts [8]int64

const (
	cpu = iota
	switches
	honest
	hostile
	packetsIn
	packetsOut
	bytesIn
	bytesOut
)

func count(d *world.Daemon) (counts, error) {
	u, err := d.Usage()
	t := d.Traffic()
	return counts{int64(u.CPU), u.Switches, t.Honest, t.Hostile, t.PacketsIn, t.PacketsOut, t.BytesIn, t.BytesOut}, err
}

// measure runs one daemon. All daemons have joined before any is measured, and
// none stops while another is measured.
func (r *result) measure(ctx context.Context, o *options, index int, dir string, joining, measuring *sync.WaitGroup) error {
	joined, measured := sync.OnceFunc(joining.Done), sync.OnceFunc(measuring.Done)
	defer joined()
	defer measured()
	began := time.Now()
	d, err := world.Start(ctx, &o.Options, index, dir)
	if err != nil {
		return err
	}
	defer d.Stop()

	// Rounds, unlike WaitReady, cost the daemon only what they will later.
	for _, err := call(ctx, d, 1); err != nil; _, err = call(ctx, d, 1) {
		if time.Sleep(roundEvery); time.Since(began) > 2*time.Minute {
			return err
		}
	}
	r.joined = time.Since(began)
	joined()
	joining.Wait()
	time.Sleep(roundEvery * time.Duration(index) / time.Duration(o.daemons))
	rounds := call
	if o.stream {
		rounds = stream
	}
	if _, err := rounds(ctx, d, int(o.warmUp/roundEvery)); err != nil {
		return err
	}

	before, err := count(d)
	if err != nil {
		return err
	}
	d.Counting.Store(true)
	if r.waits, err = rounds(ctx, d, int(o.duration/roundEvery)); err != nil {
		return err
	}
	d.Counting.Store(false)
	if r.counts, err = count(d); err != nil {
		return err
	}
	for i := range before {
		r.counts[i] -= before[i]
	}
	measured()
	measuring.Wait()
	time.Sleep(time.Second) // for the last answers
	r.early, r.asked, r.answered = time.Duration(before[cpu]), d.Asked.Load(), d.Answered.Load()

	if r.peakKiB, err = d.PeakKiB(); err != nil {
		return err
	}
	status, err := d.Status(ctx)
	r.remembered = int(status.GetRememberedPrefixes())
	return err
}

func report(o *options, results []result, out io.Writer) error {
	all := result{remembered: results[0].remembered}
	for _, r := range results {
		for i, n := range r.counts {
			all.counts[i] += n
		}
		all.joined, all.peakKiB, all.remembered = max(all.joined, r.joined), max(all.peakKiB, r.peakKiB), min(all.remembered, r.remembered)
		all.early, all.asked, all.answered = all.early+r.early, all.asked+r.asked, all.answered+r.answered
		all.waits = append(all.waits, r.waits...)
	}
	slices.Sort(all.waits)
	wait := func(percent int) int64 { return all.waits[(len(all.waits)-1)*percent/100].Microseconds() }
	rate := func(i int) float64 { return float64(all.counts[i]) / o.duration.Seconds() / float64(o.daemons) }
	fmt.Fprintf(out, "slowest start %.1f s; at least %d prefixes; peak %.1f MiB; %d ms of CPU to start and warm up\n",
		all.joined.Seconds(), all.remembered, float64(all.peakKiB)/1024, all.early.Milliseconds()/int64(o.daemons))
	fmt.Fprintf(out, "a second: in %.0f packets, %.0f KB; out %.0f packets, %.0f KB; %.1f switches; flood %.0f packets, %.0fx\n",
		rate(packetsIn), rate(bytesIn)/1e3, rate(packetsOut), rate(bytesOut)/1e3, rate(switches), rate(hostile), rate(hostile)/rate(honest))
	fmt.Fprintf(out, "answered %d of %d; %d rounds: p50 %d us, p99 %d us, worst %d us\n",
		all.answered, all.asked, len(all.waits), wait(50), wait(99), wait(100))
	fmt.Fprintf(out, "%.2f%% of a core; %.1f us of CPU a sample\n",
		rate(cpu)/1e7, float64(all.counts[cpu])/1e3/float64(roundSize*len(all.waits)))
	if all.answered != all.asked {
		return errors.New("some honest requests got no answer")
	}
	return nil
}
