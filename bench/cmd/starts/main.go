//go:build linux

// Command starts measures what a join, a cut, a heal and a restart cost the shipped
// daemon, as one node of a full-size network that is played on loopback addresses.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessellate/peersample/bench/internal/world"
)

// stagger keeps the daemons' steps apart.
const stagger = 155 * time.Millisecond

func main() {
	var o world.Options
	o.AddFlags(flag.CommandLine)
	daemons := flag.Int("daemons", 5, "how many daemons run, each in a network of its own")
	flag.Parse()
	if *daemons < 1 {
		log.Fatal("-daemons must be at least 1")
	}
	lives, err := measure(&o, *daemons)
	if err == nil {
		err = report(lives)
	}
	if err != nil {
		log.Fatal(err)
	}
}

// measure takes each daemon through the same phases.
func measure(o *world.Options, daemons int) ([][]phase, error) {
	dir, err := os.MkdirTemp("", "starts")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	lives := make([][]phase, daemons)
	running, ctx := errgroup.WithContext(context.Background())
	for i := range lives {
		running.Go(func() (err error) {
			lives[i], err = live(ctx, o, i, filepath.Join(dir, strconv.Itoa(i)))
			return err
		})
		time.Sleep(stagger)
	}
	return lives, running.Wait()
}

// report prints the median daemon of each figure.
func report(lives [][]phase) error {
	median := func(row int, figure func(cost) float64) float64 {
		var all []float64
		for _, life := range lives {
			all = append(all, figure(life[row].cost))
		}
		slices.Sort(all)
		return all[len(all)/2]
	}
	load := func(c cost) float64 { return c[cpuMs] / c[seconds] }
	steady := median(slices.IndexFunc(lives[0], func(p phase) bool { return p.name == steadyPhase }), load)

	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\tseconds\tCPU ms\tfaults\tswitches\tpackets in\tout\tflood\tCPU over steady\t")
	for row, p := range lives[0] {
		fmt.Fprintf(table, "%s\t", p.name)
		for column := range p.cost {
			fmt.Fprintf(table, "%.1f\t", median(row, func(c cost) float64 { return c[column] }))
		}
		fmt.Fprintf(table, "%.2f\t\n", median(row, load)/steady)
	}
	return table.Flush()
}
