package gossip

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

var runs = flag.Int("runs", 0, "compare the overloaded links over so many seeds")

// overload has a link that is overloaded for minutes. QUIC then starves and resets its streams at random, so what
// crosses it differs by a minute between two runs of plain gossipsub, and one run can compare only the count.
type overload struct {
	load
	// percent is how much of plain gossipsub's count one run must reach. It allows for the spread of both.
	percent int
}

// slowReceivers have the first host behind the link.
func slowReceivers() map[string]overload {
	old := withFirstOn(100e3, withHome(mixed(9), sound))
	old[0].join = joinAsOf081
	blocks := sends(1, time.Second, 90, 8000)
	return map[string]overload{
		"of this release": {load{withFirstOn(100e3, withHome(mixed(9), sound)), nil, blocks}, 70},
		"of 0.8.1":        {load{old, nil, blocks}, 65},
	}
}

func slowSenders() map[string]overload {
	shortcut := inRow(sound, 640e3, 320e3, 160e3, 80e3, 40e3, sound)
	shortcut[0].neighbours = []int{1, 6}
	return map[string]overload{
		"from a slow author":      {load{withFirstOn(100e3, mixed(9)), nil, sends(0, 6*time.Second, 30, 25e3)}, 85},
		"that name no author":     {load{withFirstOn(100e3, mixed(9)), nameless, sends(0, 2*time.Second, 25, 25e3)}, 50},
		"along ever slower hosts": {load{shortcut, nameless, sends(0, 300*time.Millisecond, 150, 50e3)}, 90},
	}
}

func wantPercent(t *testing.T, percent int, ours, plain []time.Duration) {
	t.Helper()
	if 100*len(ours) < percent*len(plain) {
		t.Errorf("%d came, and with plain gossipsub %d", len(ours), len(plain))
	}
}

func TestAnOverloadedHostCostsOthersNothingAndBringsNoBlockBack(t *testing.T) {
	for name, o := range slowReceivers() {
		t.Run(name, func(t *testing.T) {
			ours, plain := o.beside(t)
			for i := 1; i < len(o.places); i++ {
				wantAsGood(t, ours.delays[i], plain.delays[i])
			}
			wantPercent(t, o.percent, ours.delays[0], plain.delays[0])
		})
	}
}

// With its default settings, gossipsub forgets a message after two minutes, and takes a later copy for a new one.
func TestBlocksThatAreMinutesLateComeOnlyOnce(t *testing.T) {
	for name, o := range slowSenders() {
		t.Run(name, func(t *testing.T) {
			ours, plain := o.beside(t)
			wantPercent(t, o.percent, ours.all(), plain.all())
		})
	}
}

func TestOverManySeedsAboutAsMuchCrossesAnOverloadedLink(t *testing.T) {
	if *runs == 0 {
		t.Skip("pass -runs 24, which takes some minutes")
	}
	defer func(first uint64) { *seed = first }(*seed)
	ours, plain := map[string][]time.Duration{}, map[string][]time.Duration{}
	for range *runs {
		for name, o := range slowReceivers() {
			a, b := o.beside(t)
			ours[name], plain[name] = append(ours[name], a.delays[0]...), append(plain[name], b.delays[0]...)
		}
		for name, o := range slowSenders() {
			a, b := o.beside(t)
			ours[name], plain[name] = append(ours[name], a.all()...), append(plain[name], b.all()...)
		}
		*seed++
	}
	for name := range ours {
		t.Logf("%s, in the mean, within 20 s, 60 s and at all: ours %.0f, plain %.0f", name, meanCounts(ours[name]), meanCounts(plain[name]))
		wantPercent(t, 90, ours[name], plain[name])
	}
	early, plainEarly := meanCounts(ours["from a slow author"])[0], meanCounts(plain["from a slow author"])[0]
	knownbug.Shows(t, "gossip-overloaded-link-later", early < plainEarly, "within 20 s %.0f came from a slow author, and with plain gossipsub %.0f", early, plainEarly)
}

func meanCounts(delays []time.Duration) (counts []float64) {
	slices.Sort(delays)
	for _, within := range []time.Duration{20 * time.Second, time.Minute, never} {
		count, _ := slices.BinarySearch(delays, within)
		counts = append(counts, float64(count)/float64(*runs))
	}
	return counts
}
