// Command versus runs go-ethereum's discv5 and peersample on the same loopback
// layout and compares their hostile share and cost. It needs Linux, which routes
// all of 127.0.0.0/8.
//
// Every identity, hostile or not, is an unmodified node. A system's cost is all
// that its process spends, divided by all the samples taken, so answering counts
// as much as asking. Each client takes 80 verified samples a second. A peersample
// node draws whether it is asked or not, so every one has a client. A discv5 node
// without a client only answers, so by default only the honest ones have one:
// that fits a network five times as large, in which discv5 is cheaper.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"time"
)

const ours = "peersample"

var systems = map[string]func(*layout, settings) system{
	"discv5": func(l *layout, s settings) system { return &discv5System{layout: l, everyone: s.everyone} },
	"discv5-cached": func(l *layout, s settings) system {
		return &discv5System{layout: l, everyone: s.everyone, cachePings: true}
	},
	ours: func(l *layout, _ settings) system { return &peersampleSystem{layout: l} },
}

type settings struct {
	nodes            int
	seed             uint64
	everyone         bool
	warmup, duration time.Duration
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "versus:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	var s settings
	flag.IntVar(&s.nodes, "nodes", 1000, "identities, four in five hostile; discv5 needs about one core for 100")
	flag.BoolVar(&s.everyone, "everyone", false, "give hostile discv5 nodes a client too, at five times the CPU")
	flag.Uint64Var(&s.seed, "seed", 1, "seed of the layout")
	flag.DurationVar(&s.warmup, "warmup", 20*time.Second, "unmeasured time at full load, once every node serves")
	flag.DurationVar(&s.duration, "duration", 30*time.Second, "measured time")
	list := flag.String("systems", "discv5,discv5-cached,"+ours, "`names` of the systems to run, in order")
	child := flag.String("child", "", "run this one `system` in this process and print JSON, as for profiling")
	profile := flag.String("cpuprofile", "", "with -child, write a profile of the measured time to `file`")
	flag.Parse()

	names := strings.Split(*list, ",")
	if *child != "" {
		names = []string{*child}
	}
	for _, name := range names {
		if systems[name] == nil {
			return fmt.Errorf("unknown system %q: choose from discv5, discv5-cached and %s", name, ours)
		}
	}
	if s.duration < time.Second || s.warmup < 0 {
		return errors.New("-duration must be at least 1s, and -warmup not negative")
	}
	l, err := newLayout(s.nodes, s.seed)
	if err != nil {
		return err
	}
	if *child != "" {
		r, err := measure(ctx, l, systems[*child](l, s), s, *profile)
		if err != nil {
			return fmt.Errorf("%s: %w", *child, err)
		}
		return json.NewEncoder(os.Stdout).Encode(r)
	}

	fmt.Printf("%d identities in %d prefixes; %d hostile in %d; seed %d; %s after %s of warm-up\n",
		len(l.addrs), l.prefixes, len(l.addrs)-l.honest, l.hostilePrefixes, s.seed, s.duration, s.warmup)
	fmt.Println("| System | Hostile share | Worst node | CPU us a sample | Packets | Bytes | Samples a second (slowest node) | Bad samples | Cores |")
	fmt.Println("|---|---|---|---|---|---|---|---|---|")
	results := make([]result, len(names))
	for i, name := range names {
		if results[i], err = inChild(ctx, name); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		r := results[i]
		fmt.Printf("| %s | %.1f%% | %.1f%% | %.1f | %.2f | %.0f | %.1f (%.1f) | %d | %.1f |\n", name,
			100*r.MeanShare, 100*r.WorstShare, r.Micros, r.Packets, r.Bytes, r.Rate, r.SlowestRate, r.Bad, r.Cores)
	}
	return report(os.Stdout, names, results)
}

// inChild gives a system a process of its own, so that it pays for no other's heap.
func inChild(ctx context.Context, name string) (r result, err error) {
	self, err := os.Executable()
	if err != nil {
		return r, err
	}
	cmd := exec.CommandContext(ctx, self, append([]string{"-child", name}, os.Args[1:]...)...)
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	if err != nil {
		return r, err
	}
	return r, json.Unmarshal(out, &r)
}

// report prints the ratios, but fails if a system did not do the work that its cost is divided by.
func report(out io.Writer, names []string, results []result) error {
	var faults []error
	var us *result
	for i, r := range results {
		if r.Bad > 0 {
			faults = append(faults, fmt.Errorf("%s gave %d bad samples, such as: %s", names[i], r.Bad, r.BadExample))
		}
		if r.Rate < 0.97*wantRate {
			faults = append(faults, fmt.Errorf("%s served %.1f samples a second, not %.0f: use fewer -nodes if the machine is full", names[i], r.Rate, wantRate))
		}
		if names[i] == ours {
			us = &results[i]
		}
	}
	if len(faults) > 0 || us == nil {
		return errors.Join(faults...)
	}
	for i, r := range results {
		if names[i] != ours {
			fmt.Fprintf(out, "%s takes %.1fx the CPU, %.1fx the packets and %.1fx the bytes\n",
				names[i], r.Micros/us.Micros, r.Packets/us.Packets, r.Bytes/us.Bytes)
		}
	}
	fmt.Fprintf(out, "%s: %.2f us a sample\n", ours, us.Micros)
	return nil
}
