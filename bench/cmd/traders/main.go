// Traders plays orders of drawing against attackers who trade prefixes, in a model of one node: see journal/laps.md.
//
// Each prefix has a secret next turn, at which it is asked and gives a sample if it is live. Attackers hold a tenth of
// the network at each moment, and trade a tenth of theirs in any minute. Each order meets every trader, and the worst is printed.
package main

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
)

const step, window, minute = 0.25, 1200, 240

var (
	size    = flag.Int("size", 12_000, "the network's prefixes")
	reach   = flag.Float64("reach", 0.712, "the share that answers")
	draws   = flag.Float64("draws", 80, "seats a second")
	churn   = flag.Float64("churn", 0.03, "the share of honest prefixes that is replaced each minute")
	gap     = flag.Float64("gap", 0, "if set, such a prefix is itself back after so many seconds, as one whose host is replaced")
	keep    = flag.Float64("keep", 0, "the seconds for which traders keep a prefix after its turn")
	only    = flag.String("only", "", "play the orders whose names have this")
	windows = flag.Int("windows", 100, "how many to measure against the worst trader")
	seed    = flag.Uint64("seed", 1, "of all choices")
)

// order is a design. Time is in laps: the mean wait between two turns of a prefix.
type order struct {
	name string
	// next returns a prefix's turn after one at a time. Its own laps begin at its phase.
	next   func(r *rand.Rand, at, phase float64) float64
	phased bool
	// A prefix that was silent when last asked loses its seat with the chance deposit. Audits a lap ask it besides, for no seat.
	deposit, audits float64
	// If fine is set, one that has answered its last turn and is then found silent loses so many seats instead.
	fine int
}

func independent(r *rand.Rand, at, _ float64) float64 { return at + r.ExpFloat64() }
func laps(r *rand.Rand, at, phase float64) float64 {
	return math.Floor(at-phase) + phase + 1 + r.Float64()
}
func cycle(_ *rand.Rand, at, _ float64) float64  { return at + 1 }
func spaced(r *rand.Rand, at, _ float64) float64 { return at + 0.5 + r.Float64() }

// gamma gives every kth of a prefix's independent draws a turn, which is the same as a part of the draws in laps.
func gamma(k int) func(*rand.Rand, float64, float64) float64 {
	return func(r *rand.Rand, at, _ float64) float64 {
		for range k {
			at += r.ExpFloat64() / float64(k)
		}
		return at
	}
}

var orders = []order{
	{name: "independent", next: independent},
	{name: "laps", next: laps},
	{name: "laps, tenure", next: laps, deposit: 1},
	{name: "laps, tenure, audits", next: laps, deposit: 1, audits: 0.5},
	{name: "laps, audits as a meter", next: laps, audits: 0.5},
	{name: "own phases", next: laps, phased: true},
	{name: "one cycle", next: cycle, phased: true},
	{name: "one cycle, tenure", next: cycle, phased: true, deposit: 0.5},
	{name: "spaced", next: spaced, phased: true},
	{name: "spaced, tenure", next: spaced, phased: true, deposit: 0.5},
	{name: "spaced, tenure, audits", next: spaced, phased: true, deposit: 1, audits: 0.5},
	{name: "spaced, audits as a meter", next: spaced, phased: true, audits: 0.5},
	{name: "spaced, audits, fines", next: spaced, phased: true, deposit: 0.4, audits: 0.5, fine: 2},
	{name: "every 2nd", next: gamma(2), phased: true},
	{name: "every 2nd, tenure", next: gamma(2), phased: true, deposit: 0.2, fine: 1},
	{name: "every 3rd", next: gamma(3), phased: true},
	{name: "every 4th, tenure", next: gamma(4), phased: true, deposit: 0.2, fine: 1},
	{name: "every 6th, audits, fines", next: gamma(6), phased: true, deposit: 0.3, audits: 0.5, fine: 1},
}

// trader gives a prefix up at its turn, if that is within early of the start of its own lap, and takes
// the one that it gave up longest ago. It has spares for so many laps of trading, so each stays away about that long.
// An even one spreads its trades over the minute.
type trader struct {
	early, away float64
	even        bool
}

type prefix struct {
	turn, phase             float64
	hostile, live, answered bool
	// vouched is set if it has answered its last turn and every audit since.
	vouched bool
	// It is to lose owes seats, and is about to be traded if leaving.
	owes    int
	leaving bool
}

// figures are in points. The meter is what audits make of the traders' gain.
type figures struct{ mean, deviation, worst, meter, meterDeviation float64 }

func play(o order, t trader, windows int, seed uint64) figures {
	r := rand.New(rand.NewPCG(seed, 0))
	live, own := int(*reach*float64(*size)), *size/10
	perStep := step * *draws / float64(live)
	budget := own / 10
	spares := int(math.Ceil(t.away / perStep / minute * float64(budget)))
	live += int(*gap / 60 * *churn * float64(live-own))
	all := make([]prefix, live+spares)
	due, back, leave := map[int][]int{}, map[int][]int{}, map[int][]int{}
	enter := func(i int) { at := int(all[i].turn / perStep); due[at] = append(due[at], i) }
	place := func(i int, now float64) {
		p := &all[i]
		if p.phase = 0; o.phased {
			p.phase = r.Float64()
		}
		for p.turn = math.Floor(now) - 5 + p.phase; p.turn < now; {
			p.turn = o.next(r, p.turn, p.phase)
		}
		enter(i)
	}
	var queue, honest, trades []int
	for i := range all {
		all[i] = prefix{hostile: i < own || i >= live, live: i < live, answered: i < live, vouched: i < live}
		if place(i, 0); i >= live {
			queue = append(queue, i)
		} else if i >= own {
			honest = append(honest, i)
		}
	}
	steps := (windows + 2) * window
	seats, hostile, meter := make([]float64, steps+1), make([]float64, steps+1), make([]float64, steps+1)
	// Rounding by lot keeps the means right.
	whole := func(x float64) int { return int(x + r.Float64()) }
	for s := range steps {
		seats[s+1], hostile[s+1], meter[s+1] = seats[s], hostile[s], meter[s]
		for range whole(*churn / minute * float64(len(honest))) {
			k := r.IntN(len(honest))
			if all[honest[k]].live = false; *gap > 0 {
				back[s+int(*gap/step)] = append(back[s+int(*gap/step)], honest[k])
				continue
			}
			honest[k] = len(all)
			all = append(all, prefix{live: true})
			place(len(all)-1, float64(s)*perStep)
		}
		for _, i := range back[s] {
			all[i].live = true
		}
		for range whole(o.audits * perStep * float64(len(all))) {
			if p := &all[r.IntN(len(all))]; p.answered && !p.live {
				p.vouched, p.owes = false, o.fine
				meter[s+1] += 1 / o.audits
			}
		}
		trades = slices.DeleteFunc(trades, func(at int) bool { return s-at >= minute })
		for k := 0; k < len(due[s]); k++ {
			i := due[s][k]
			p := &all[i]
			switch {
			case p.answered && !p.live:
				// Honest prefixes that leave are gone for a little over half a lap before they miss a turn.
				meter[s+1] -= 0.55
				p.owes = o.fine
			case !p.live:
				p.owes = 0
			case p.owes > 0:
				p.owes--
			case p.vouched || r.Float64() >= o.deposit:
				if seats[s+1]++; p.hostile {
					hostile[s+1]++
				}
			}
			p.answered, p.vouched = p.live, p.live
			_, place := math.Modf(p.turn - p.phase + 1)
			affords := len(trades) < budget && (!t.even || len(trades) == 0 || (s-trades[0]+1)*budget/minute >= len(trades))
			if p.hostile && p.live && !p.leaving && place < t.early && affords {
				p.leaving, trades, leave[s+int(*keep/step)] = true, append(trades, s), append(leave[s+int(*keep/step)], i)
			}
			if p.hostile || p.live || *gap > 0 {
				p.turn = o.next(r, p.turn, p.phase)
				enter(i)
			}
		}
		for _, i := range leave[s] {
			all[queue[0]].live, all[i].live, all[i].leaving, queue = true, false, false, append(queue[1:], i)
		}
		delete(due, s)
	}
	var shares, meters []float64
	for s := 2 * window; s+window <= steps; s += 40 {
		n := seats[s+window] - seats[s]
		shares, meters = append(shares, 100*(hostile[s+window]-hostile[s])/n), append(meters, 86*(meter[s+window]-meter[s])/n)
	}
	f := figures{worst: slices.Max(shares)}
	f.mean, f.deviation = moments(shares)
	f.meter, f.meterDeviation = moments(meters)
	return f
}

func moments(all []float64) (mean, deviation float64) {
	for _, x := range all {
		mean += x / float64(len(all))
	}
	for _, x := range all {
		deviation += (x - mean) * (x - mean) / float64(len(all))
	}
	return mean, math.Sqrt(deviation)
}

func main() {
	flag.Parse()
	rows := make([]string, len(orders))
	var group sync.WaitGroup
	for k, o := range orders {
		if !strings.Contains(o.name, *only) {
			continue
		}
		group.Go(func() {
			var sharpest trader
			var most float64
			for _, t := range []trader{{early: 0.03}, {early: 0.07}, {early: 0.12}, {early: 0.25}, {early: 0.7}, {early: 1}, {early: 1, even: true}} {
				for _, t.away = range []float64{0.15, 0.3, 0.5, 0.7, 0.95, 1.2, 20} {
					if f := play(o, t, 8, *seed); f.mean > most {
						sharpest, most = t, f.mean
					}
				}
			}
			calm, f := play(o, trader{}, *windows, *seed+1), play(o, sharpest, *windows, *seed+2)
			rows[k] = fmt.Sprintf("%-26s alone %.2f±%.3f, margin %4.1f; traders %v %.2f±%.3f, margin %4.1f, worst %.2f", o.name,
				calm.mean, calm.deviation, (15-calm.mean)/calm.deviation, sharpest, f.mean, f.deviation, (15-f.mean)/f.deviation, f.worst)
			if o.audits > 0 && o.deposit == 0 {
				rows[k] += fmt.Sprintf("; the meter reads %.2f±%.2f alone, and %.2f±%.2f", calm.meter, calm.meterDeviation, f.meter, f.meterDeviation)
			}
		})
	}
	group.Wait()
	for _, row := range rows {
		if row != "" {
			fmt.Println(row)
		}
	}
}
