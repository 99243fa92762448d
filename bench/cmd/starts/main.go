//go:build linux

// Command starts times a node's join, its restart with a good disk and its heal after a cut, and says what they
// cost. The node is a real process in a modelled network, whose honest nodes are far away, rest and come and go.
//
//	starts [FLAG]... NAME=FOLDER...
//
// Each folder is one that bench/build has made. Times are compared with those of the first.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessellate/peersample/bench/internal/crowd"
	"github.com/tessellate/peersample/bench/internal/world"
)

// churnLife is that of a network which replaces 3% of its nodes each minute.
const churnLife = 2000 * time.Second

// setup is one build among so many prefixes, used in one way.
type setup struct {
	world.Options
	name, folder, via string
	// short leaves out the cut and the heal.
	short bool
	lives [][]phase
}

func main() {
	common := setup{Options: world.Options{Public: true, Far: true, Life: churnLife}}
	common.AddFlags(flag.CommandLine)
	flag.BoolVar(&common.short, "short", false, "leave out the cut and the heal, which takes one minute in place of two and a half")
	sizes := flag.String("sizes", "24,600,12000", "numbers of prefixes, in place of -prefixes and -nodes")
	vias := flag.String("via", strings.Join(ways, ","), "ways in")
	daemons := flag.Int("daemons", 5, "how many nodes of each kind run, each in a network of its own")
	stagger := flag.Duration("stagger", 155*time.Millisecond, "time between their starts")
	flag.Parse()
	setups, err := plan(common, strings.Split(*sizes, ","), strings.Split(*vias, ","), flag.Args())
	if err == nil {
		err = world.Isolate()
	}
	if err == nil {
		err = measure(setups, max(1, *daemons), *stagger)
	}
	if err == nil {
		err = report(os.Stdout, setups)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func plan(t setup, sizes, vias, builds []string) (setups []*setup, err error) {
	if len(builds) == 0 {
		return nil, errors.New("name a folder that bench/build has made, as in new=bin")
	}
	for _, size := range sizes {
		if t.Prefixes, err = strconv.Atoi(size); err != nil {
			return nil, err
		}
		for t.Nodes = t.Prefixes; t.Nodes < 50000 && crowd.Prefixes(t.Nodes) < t.Prefixes; {
			t.Nodes++
		}
		for _, t.via = range vias {
			for _, build := range builds {
				if t.name, t.folder, _ = strings.Cut(build, "="); t.folder == "" || !slices.Contains(ways, t.via) {
					return nil, fmt.Errorf("want NAME=FOLDER, and ways among %v", ways)
				}
				setups = append(setups, new(t))
			}
		}
	}
	return setups, nil
}

// measure takes each node through the same phases. The nth nodes of all builds have the same network.
func measure(setups []*setup, daemons int, stagger time.Duration) error {
	dir, err := os.MkdirTemp("", "starts")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	running, ctx := errgroup.WithContext(context.Background())
	for _, t := range setups {
		t.lives = make([][]phase, daemons)
	}
	for i := range daemons {
		for n, t := range setups {
			running.Go(func() (err error) {
				if t.lives[i], err = t.live(ctx, i*len(ways)+slices.Index(ways, t.via), filepath.Join(dir, fmt.Sprint(n, "-", i))); err != nil {
					return fmt.Errorf("%s, %d prefixes, %s: %w", t.name, t.Prefixes, t.via, err)
				}
				return nil
			})
			time.Sleep(stagger)
		}
	}
	return running.Wait()
}

// sorted returns a figure of one phase of each life.
func (t *setup) sorted(row int, figure func(phase) float64) (all []float64) {
	for _, life := range t.lives {
		all = append(all, figure(life[row]))
	}
	slices.Sort(all)
	return all
}

func median(sorted []float64) float64 { return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2 }

// report prints the median node of each figure, and then each build's times over all the ways in, which fit a few lines.
func report(out io.Writer, setups []*setup) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\tprefixes\tway in\tbuild\tseconds\tslowest\tshare\tCPU ms\tof the waiter\tpackets out\tin\tCPU ms in 20 s\tover steady\t")
	var all []*setup
	for row, p := range setups[0].lives[0] {
		var first float64
		for _, t := range setups {
			times := t.sorted(row, func(p phase) float64 { return p.serving[seconds] })
			if t.name == setups[0].name {
				first = median(times)
			}
			fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%.2f\t%.2f\t%.2f\t", p.name, t.Prefixes, t.via, t.name, median(times), slices.Max(times), median(times)/first)
			for _, column := range []int{cpuMs, waiterMs, packetsOut, packetsIn} {
				fmt.Fprintf(table, "%.0f\t", median(t.sorted(row, func(p phase) float64 { return p.serving[column] })))
			}
			fmt.Fprintf(table, "%.0f\t%.1f\t\n", median(t.sorted(row, func(p phase) float64 { return p.whole[cpuMs] })),
				median(t.sorted(row, func(p phase) float64 { return p.whole[cpuMs] / p.steady[cpuMs] })))
		}
	}
	for _, t := range setups {
		i := slices.IndexFunc(all, func(u *setup) bool { return u.name == t.name && u.Prefixes == t.Prefixes })
		if i < 0 {
			i, all = len(all), append(all, &setup{Options: t.Options, name: t.name})
		}
		all[i].lives = append(all[i].lives, t.lives...)
	}
	err := table.Flush()
	fmt.Fprintln(out, "\nAll ways in: median (slowest) seconds, and CPU ms of the node + its waiter")
	for _, t := range all {
		fmt.Fprintf(out, "%s among %d:", t.name, t.Prefixes)
		for row, p := range t.lives[0] {
			of := func(column int) []float64 { return t.sorted(row, func(p phase) float64 { return p.serving[column] }) }
			fmt.Fprintf(out, "  %s %.2f (%.1f) %.0f+%.0f", p.name, median(of(seconds)), slices.Max(of(seconds)), median(of(cpuMs)), median(of(waiterMs)))
		}
		fmt.Fprintln(out)
	}
	return err
}
