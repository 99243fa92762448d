package gossip

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestExp(t *testing.T) {
	join := joinOurs
	if os.Getenv("PLAIN") != "" {
		join = joinPlain
	}
	loads := slowSenders()
	delete(loads, "along ever slower hosts")
	loads["to slow"] = slowReceivers()["of this release"]
	first := *seed
	for _, name := range []string{"from a slow author", "that name no author", "to slow"} {
		if !strings.Contains(name, os.Getenv("ONLY")) {
			continue
		}
		var all []time.Duration
		var meds []int
		for i := range *runs {
			*seed = first + uint64(i)
			d := loads[name].run(t, join)
			a := d.all()
			if name == "to slow" {
				a = d.delays[0]
			}
			all = append(all, a...)
			meds = append(meds, int(a[len(a)/2].Seconds()))
		}
		c := meanCounts(all)
		slices.Sort(meds)
		fmt.Printf("%-28s %-20s %.0f median %.0f %v\n", os.Getenv("L"), name, c, all[len(all)/2].Seconds(), meds)
	}
}
