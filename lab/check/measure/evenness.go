package measure

import (
	"math"
	"math/bits"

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

// Account is one node's samples, against its due, over its counted seconds.
type Account struct {
	Got, Due, Seconds, Crowd float64
}

// Prefix is the samples of a prefix that was live throughout.
type Prefix struct {
	Samples uint64
	Nodes   int
	// Slow says that all its nodes have poor links, and Fast that none has.
	Slow, Fast bool
}

// CompareNodes fills in the figures of mature nodes, and of those among them that share a prefix with attackers.
func (e *Evenness) CompareNodes(inside, neighbours []Account) {
	e.Inside, e.Neighbours, e.Crowds = e.dues(inside), e.dues(neighbours), byCrowd(inside)
}

// ComparePrefixes fills in the figures of prefixes.
func (e *Evenness) ComparePrefixes(prefixes []Prefix) {
	mean := func(include func(Prefix) bool) (float64, int) {
		var sum, n uint64
		for _, p := range prefixes {
			if include(p) {
				sum, n = sum+p.Samples, n+1
			}
		}
		return Ratio(sum, n), int(n)
	}
	all, n := mean(func(Prefix) bool { return true })
	if e.Prefixes = n; n < 2 || all == 0 {
		return
	}
	for _, p := range prefixes {
		off := float64(p.Samples) - all
		e.ChiSquare += off * off / (all * e.SamplesPerDraw)
	}
	freedom := float64(n - 1)
	e.PValue = distuv.ChiSquared{K: freedom}.Survival(e.ChiSquare)
	e.Spread = math.Sqrt(max(0, e.ChiSquare/freedom-1) * e.SamplesPerDraw / all)

	slow, slowCount := mean(func(p Prefix) bool { return p.Slow })
	fast, _ := mean(func(p Prefix) bool { return p.Fast })
	if e.SlowPrefixes = slowCount; slowCount > 0 {
		e.SlowToFast = Optional(slow, fast)
	}
	lone, loneCount := mean(func(p Prefix) bool { return p.Nodes == 1 })
	if crowded, _ := mean(func(p Prefix) bool { return p.Nodes >= 4 }); loneCount > 0 {
		e.LoneToCrowded = Optional(lone, crowded)
	}
}

func (e *Evenness) dues(accounts []Account) *Dues {
	if len(accounts) == 0 {
		return nil
	}
	var parts []float64
	var half, allowed int
	var sum float64
	for _, a := range accounts {
		parts, sum = append(parts, a.Got/a.Due), sum+a.Got/a.Due
		if a.Got >= a.Due/2 {
			half++
		}
		if a.Got >= a.Due/2-noiseSigmas*math.Sqrt(e.SamplesPerDraw*a.Due/2) {
			allowed++
		}
	}
	n := len(accounts)
	return &Dues{n, Ratio(half, n), Ratio(allowed, n), sum / float64(n), quantile(parts, 0.01), quantile(parts, 0.1)}
}

func byCrowd(accounts []Account) (crowds []Crowd) {
	var classes [64][]Account
	for _, a := range accounts {
		class := bits.Len(uint(math.Round(a.Crowd))) - 1
		classes[class] = append(classes[class], a)
	}
	for class, members := range classes {
		if len(members) == 0 {
			continue
		}
		c, n := Crowd{From: 1 << class, To: 2<<class - 1, Nodes: len(members)}, float64(len(members))
		var rates []float64
		for _, a := range members {
			rates = append(rates, 60*a.Got/a.Seconds)
			c.Mean += 60 * a.Got / a.Seconds / n
			c.Due += 60 * a.Due / a.Seconds / n
			c.Size += math.Log(a.Crowd) / n
		}
		c.Size, c.Lowest = math.Exp(c.Size), quantile(rates, 0.1)
		crowds = append(crowds, c)
	}
	return crowds
}
