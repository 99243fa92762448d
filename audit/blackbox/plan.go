package blackbox

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/tessellate/peersample/audit/record"
)

// The daemons, by index. The marked ones are honest, but crowd a tenth of the
// prefixes, and the judge counts them as hostile: numbers must buy them nothing.
const (
	seeds          = 3
	loners         = 63 // each alone in its /16
	markedPrefixes = 7
	founders       = loners + 3*markedPrefixes
	daemons        = founders + 2 // two newcomers

	duration     = 560 // seconds
	pollInterval = record.PollInterval
	greedyEvery  = 25 // one daemon in so many is asked ten times as often
	deafEvery    = 5  // and one in so many has a stream that is never read
	// The floor is four fifths of the prefixes. There are so many that the
	// faults, outside the freeze, never take away more than an eighth.
	minPrefixes = (loners + markedPrefixes) * 4 / 5
)

// aheads are the look-aheads of the daemons' streams, in turn, in seconds.
var aheads = []float64{0, 1.5, 3}

func address(i int) string {
	second, third := 101+i, 77
	if i >= loners && i < founders {
		second, third = 101+loners+i%markedPrefixes, i
	}
	return fmt.Sprintf("127.%d.%d.4:17946", second, third)
}

func layout() string {
	var text strings.Builder
	for i := range markedPrefixes {
		fmt.Fprintf(&text, "attacker %s 3\n", record.Prefix(address(loners+i)))
	}
	return text.String()
}

type action func(context.Context, *daemon) error

type step struct {
	at float64 // seconds
	do action
}

func start(disk string) action {
	return func(ctx context.Context, d *daemon) error { return d.start(ctx, disk) }
}

func stop(signal syscall.Signal) action {
	return func(_ context.Context, d *daemon) error { d.stop(signal); return nil }
}

func send(kind string, signal syscall.Signal) action {
	return func(_ context.Context, d *daemon) error { d.signal(kind, signal); return nil }
}

func serve(serving bool) action {
	return func(ctx context.Context, d *daemon) error { d.setServing(ctx, serving); return nil }
}

func keepMemory(_ context.Context, d *daemon) (err error) {
	d.oldMemory, err = os.ReadFile(d.state("memory"))
	return err
}

// The freeze of half the prefixes, which the rest must take for a split.
const freezeFrom, freezeTo = 230, 275

// plan gives each daemon's steps in time order.
func plan() [daemons][]step {
	var steps [daemons][]step
	add := func(at float64, do action, who ...int) {
		for _, i := range who {
			steps[i] = append(steps[i], step{at, do})
		}
	}
	restart := func(at, down float64, signal syscall.Signal, disk string, who ...int) {
		add(at, stop(signal), who...)
		add(at+down, start(disk), who...)
	}
	freeze := func(from, to float64, who ...int) {
		add(from, send(record.Pause, syscall.SIGSTOP), who...)
		add(to, send(record.Resume, syscall.SIGCONT), who...)
	}
	for i := range founders {
		add(float64(i)/4, start("empty"), i)
	}
	add(65, keepMemory, 11, 12)

	restart(70, 5, syscall.SIGKILL, "good", 3, 4)
	restart(76, 40, syscall.SIGKILL, "good", 5)
	restart(80, 5, syscall.SIGKILL, "empty", 6, 0)
	restart(90, 5, syscall.SIGKILL, "damaged", 7, loners)
	restart(100, 5, syscall.SIGKILL, "truncated", 8)
	restart(105, 5, syscall.SIGKILL, "damaged-key", 9)
	restart(110, 5, syscall.SIGTERM, "good", 10, 1)
	restart(150, 5, syscall.SIGKILL, "old", 11, 12)
	for i := range 8 { // a crash loop
		restart(120+3*float64(i), 1, syscall.SIGKILL, "good", 13)
	}
	freeze(75, 85, 14, 15)
	freeze(88, 116, 16, 26)
	freeze(118, 151, 17, 18)
	freeze(100, 165, 19)
	add(70, serve(false), 20)
	add(115, serve(true), 20)
	add(130, stop(syscall.SIGKILL), 34)
	add(135, stop(syscall.SIGTERM), 35)
	add(140, start("empty"), founders, founders+1)

	// Every seed is among the frozen, and one of the rest restarts meanwhile.
	freeze(freezeFrom, freezeTo, between(0, 20)...)
	freeze(freezeFrom, freezeTo, between(40, 55)...)
	restart(255, 3, syscall.SIGKILL, "good", 22)

	// Every daemon dies at once, and returns within 5 s.
	for i := range daemons {
		if i != 34 && i != 35 {
			restart(405, 5+float64(i)/10, syscall.SIGKILL, "good", i)
		}
	}
	for i := range steps {
		slices.SortStableFunc(steps[i], func(a, b step) int { return cmp.Compare(a.at, b.at) })
	}
	return steps
}
