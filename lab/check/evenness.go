package check

import (
	"math"
	"math/bits"
	"time"

	"gonum.org/v1/gonum/stat/distuv"
)

// Evenness says how evenly honest prefixes, and the nodes inside them, were
// sampled once the network had settled. It is published, not judged.
type Evenness struct {
	Seconds int `json:"counted_seconds"`
	// SamplesPerDraw is measured: the factor by which returning one seating
	// several times widens the noise of every count.
	SamplesPerDraw float64 `json:"samples_per_draw"`

	// The chi-square test over the prefixes that were live throughout. Spread is
	// the relative standard deviation of their rates that noise does not explain.
	Prefixes  int     `json:"prefixes"`
	ChiSquare float64 `json:"chi_square"`
	PValue    float64 `json:"p_value"`
	Spread    float64 `json:"spread_beyond_noise"`
	// SlowToFast is the mean rate of prefixes with only poor links over that of
	// prefixes with none, and LoneToCrowded that of prefixes with one node over
	// that of prefixes with four or more.
	SlowPrefixes  int      `json:"slow_prefixes"`
	SlowToFast    *float64 `json:"slow_to_fast"`
	LoneToCrowded *float64 `json:"lone_to_crowded"`

	// Inside covers nodes older than Age, and Neighbours those of them that share
	// a prefix with attackers.
	Age        float64 `json:"age_seconds"`
	Inside     *Dues   `json:"inside_prefix"`
	Neighbours *Dues   `json:"neighbours"`
	Crowds     []Crowd `json:"by_crowd"`
}

// Dues compares the samples of some nodes with what they were due.
type Dues struct {
	Nodes int `json:"nodes"`
	// Half is the share that got at least half their due, and HalfAllowed the
	// share that were not under half by more than noiseSigmas.
	Half        float64 `json:"at_least_half_raw"`
	HalfAllowed float64 `json:"at_least_half"`
	// Mean, P1 and P10 are of samples over due, noise included.
	Mean float64 `json:"mean_of_due"`
	P1   float64 `json:"p1_of_due"`
	P10  float64 `json:"p10_of_due"`
}

// Crowd describes the nodes that are each due one part in From to To of a prefix.
type Crowd struct {
	From  int `json:"from"`
	To    int `json:"to"`
	Nodes int `json:"nodes"`
	// Size is their geometric mean crowd. The rest are samples a minute.
	Size   float64 `json:"size"`
	Due    float64 `json:"due_per_minute"`
	Mean   float64 `json:"mean_per_minute"`
	Lowest float64 `json:"p10_per_minute"`
}

// noiseSigmas excuses 99% of the nodes whose true rate is exactly half.
const noiseSigmas = 2.33

// account is one node's samples, against its due, over its counted seconds.
type account struct {
	got, due, seconds, crowd float64
}

func (r *run) evenness() *Evenness {
	if r.totals.Counted == 0 {
		return nil
	}
	e := &Evenness{SamplesPerDraw: ratio(r.totals.Squares, r.totals.Counted), Age: r.world.maturity().Seconds()}
	e.testPrefixes(r)
	var inside, neighbours []account
	accounts := r.accounts(e)
	for k, node := range r.panel {
		a := accounts[node]
		if a.got = float64(r.byNode[k]); a.seconds < r.world.maturity().Seconds()/2 || a.due == 0 {
			continue
		}
		a.crowd /= a.seconds
		inside = append(inside, a)
		if r.census.beside[r.census.members[node].prefix] {
			neighbours = append(neighbours, a)
		}
	}
	e.Inside, e.Neighbours, e.Crowds = e.dues(inside), e.dues(neighbours), byCrowd(inside)
	return e
}

func (e *Evenness) testPrefixes(r *run) {
	mean := func(include func(steadyPrefix) bool) (float64, int) {
		var sum, n uint64
		for i, p := range r.census.steady {
			if include(p) {
				sum, n = sum+r.byPrefix[i], n+1
			}
		}
		return ratio(sum, n), int(n)
	}
	all, n := mean(func(steadyPrefix) bool { return true })
	if e.Prefixes = n; n < 2 || all == 0 {
		return
	}
	for _, count := range r.byPrefix {
		off := float64(count) - all
		e.ChiSquare += off * off / (all * e.SamplesPerDraw)
	}
	freedom := float64(n - 1)
	e.PValue = distuv.ChiSquared{K: freedom}.Survival(e.ChiSquare)
	e.Spread = math.Sqrt(max(0, e.ChiSquare/freedom-1) * e.SamplesPerDraw / all)

	slow, slowCount := mean(func(p steadyPrefix) bool { return p.slow })
	fast, _ := mean(func(p steadyPrefix) bool { return p.fast })
	if e.SlowPrefixes = slowCount; slowCount > 0 {
		e.SlowToFast = optional(slow, fast)
	}
	lone, loneCount := mean(func(p steadyPrefix) bool { return p.nodes == 1 })
	if crowded, _ := mean(func(p steadyPrefix) bool { return p.nodes >= 4 }); loneCount > 0 {
		e.LoneToCrowded = optional(lone, crowded)
	}
}

// accounts shares out each counted bin's samples: equally to the live prefixes,
// and inside a prefix by census.shares.
func (r *run) accounts(e *Evenness) []account {
	w := r.world
	accounts, counted, width := make([]account, len(w.Nodes)), countedSeconds(w), w.binWidth()
	for i, bin := range r.totals.Bins {
		seconds := min(width, second(r.end)-i*width)
		if seconds <= 0 || !counted[i*width] {
			continue
		}
		e.Seconds += seconds
		shares, live := r.census.shares(time.Duration(2*i*width+seconds)*time.Second/2, bothWays)
		for node, share := range shares {
			if a := &accounts[node]; share > 0 && i*width >= int(r.census.directory.nodes[node].mature) {
				a.due += share * float64(bin.Samples) / float64(live)
				a.seconds += float64(seconds)
				a.crowd += float64(seconds) / share
			}
		}
	}
	return accounts
}

func (e *Evenness) dues(accounts []account) *Dues {
	if len(accounts) == 0 {
		return nil
	}
	var parts []float64
	var half, allowed int
	var sum float64
	for _, a := range accounts {
		parts, sum = append(parts, a.got/a.due), sum+a.got/a.due
		if a.got >= a.due/2 {
			half++
		}
		if a.got >= a.due/2-noiseSigmas*math.Sqrt(e.SamplesPerDraw*a.due/2) {
			allowed++
		}
	}
	n := len(accounts)
	return &Dues{n, ratio(half, n), ratio(allowed, n), sum / float64(n), quantile(parts, 0.01), quantile(parts, 0.1)}
}

func byCrowd(accounts []account) (crowds []Crowd) {
	var classes [64][]account
	for _, a := range accounts {
		class := bits.Len(uint(math.Round(a.crowd))) - 1
		classes[class] = append(classes[class], a)
	}
	for class, members := range classes {
		if len(members) == 0 {
			continue
		}
		c, n := Crowd{From: 1 << class, To: 2<<class - 1, Nodes: len(members)}, float64(len(members))
		var rates []float64
		for _, a := range members {
			rates = append(rates, 60*a.got/a.seconds)
			c.Mean += 60 * a.got / a.seconds / n
			c.Due += 60 * a.due / a.seconds / n
			c.Size += math.Log(a.crowd) / n
		}
		c.Size, c.Lowest = math.Exp(c.Size), quantile(rates, 0.1)
		crowds = append(crowds, c)
	}
	return crowds
}
