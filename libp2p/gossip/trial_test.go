package gossip

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

// TestTrial prints what each load delivers, for the rules that GOSSIP_VARIANT names.
func TestTrial(t *testing.T) {
	if variants == "" {
		t.Skip("set GOSSIP_VARIANT")
	}
	join := joinOurs
	if variant("plain") {
		join = joinPlain
	}
	stalled := func(stall time.Duration) load {
		return load{withHome(mixed(9), 500e3), nil, func(w *world) {
			w.stallLast(stall)
			w.send(0, time.Second/10, 200, 3000)
		}}
	}
	type trial struct {
		name string
		load
		at int
	}
	for _, c := range []trial{
		{"slow-author", slowSenders()["from a slow author"].load, -1},
		{"unnamed", slowSenders()["that name no author"].load, -1},
		{"slow-host", slowReceivers()["of this release"].load, 0},
		{"burst-all", load{mixed(9), nil, func(w *world) {
			for from := range w.topics {
				w.send(from, 0, 100, []int{200, 2048}[from%2])
			}
		}}, -1},
		{"burst-home", load{withHome(mixed(9), sound), nil, sends(9, 0, burst, 2048)}, -1},
		{"burst-to-home", load{[]place{{rate: sound}, {rate: sound, neighbours: []int{0}}}, nil, sends(0, 0, burst, 200)}, -1},
		{"large-2M", load{withHome(mixed(9), 2e6), nil, sends(0, 1500*time.Millisecond, 10, 100e3)}, 9},
		{"steady-1M", load{withHome(mixed(9), 1e6), nil, sends(0, time.Second/5, 50, 16e3)}, 9},
		{"stall-2", stalled(2 * time.Second), 9},
		{"stall-12", stalled(12 * time.Second), 9},
	} {
		if !strings.Contains(os.Getenv("GOSSIP_LOADS")+c.name, c.name+",") && os.Getenv("GOSSIP_LOADS") != "" {
			continue
		}
		got := c.run(t, join)
		delays := got.all()
		if c.at >= 0 {
			delays = got.delays[c.at]
		}
		early, _ := slices.BinarySearch(delays, 20*time.Second)
		delays = append(delays, 0)[:max(1, len(delays))]
		fmt.Fprintf(os.Stdout, "ROW %s %s %d %d %d %.2f %.2f %d\n", variants, c.name, *seed, early, len(delays), delays[len(delays)/2].Seconds(), slices.Max(delays).Seconds(), got.repeats)
	}
}
