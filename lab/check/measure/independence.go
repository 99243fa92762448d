package measure

import (
	"fmt"
	"maps"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tessellate/peersample/lab/check/internal/mix"
	"github.com/tessellate/peersample/lab/scenario"
)

const (
	roundSize = scenario.RoundSize
	// streakRounds is how many rounds in a row consensus takes to be independent.
	// A round is lucky if at most mostNoes of its peers vote no.
	streakRounds = 20
	mostNoes     = 5
	// pastRounds is how far back a round is compared with others: a handshake's life.
	pastRounds = 128
	// ballotWords is how many times 64 votes are held at once. In each, every
	// prefix votes yes with a chance of 75%.
	ballotWords = 8
	// fewestMeasured is the live prefixes under which even independent rounds are much alike.
	fewestMeasured = 5 * roundSize
	// breadthUnit is the unit of a window's prefixes over those expected.
	breadthUnit = 1e-5
)

// RoundCounts adds up the rounds of a panel of clients.
type RoundCounts struct {
	// Echoes counts those of the Rounds that share over half with an earlier one.
	Rounds, Echoes uint64
	// A window is streakRounds in a row. Breadth sums their prefixes over what
	// independent draws give on average, and Narrowest is the least of them.
	Windows, Breadth, Narrowest uint64
	// Marked counts the rounds that said TooSoon. Unmarked is the most that a window without one falls short of the average.
	Marked, Unmarked uint64
	// Streaks counts, over all windows, the votes in which every round was lucky.
	// They come in clumps, so their variance is Squares: the sum over the votes of each one's count, squared.
	Streaks, Squares uint64
}

func (c *RoundCounts) add(o RoundCounts) {
	if c.Windows == 0 || o.Windows > 0 && o.Narrowest < c.Narrowest {
		c.Narrowest = o.Narrowest
	}
	c.Marked, c.Unmarked = c.Marked+o.Marked, max(c.Unmarked, o.Unmarked)
	c.Rounds, c.Echoes, c.Streaks = c.Rounds+o.Rounds, c.Echoes+o.Echoes, c.Streaks+o.Streaks
	c.Windows, c.Breadth, c.Squares = c.Windows+o.Windows, c.Breadth+o.Breadth, c.Squares+o.Squares
}

// RoundPair holds the counts of real rounds, and of independent draws in their place.
type RoundPair struct{ Real, Ideal RoundCounts }

func (p *RoundPair) add(o RoundPair) {
	p.Real.add(o.Real)
	p.Ideal.add(o.Ideal)
}

// RoundTotals holds all rounds, and those of the first minute and the first 10 s of a stretch of serving.
type RoundTotals struct{ All, Early, First RoundPair }

// Add adds o to t.
func (t *RoundTotals) Add(o *RoundTotals) {
	t.All.add(o.All)
	t.Early.add(o.Early)
	t.First.add(o.First)
}

// Rounds measures one client's rounds, and beside them those of an ideal sampler
// that has the same prefixes to draw from.
type Rounds struct {
	random      *rand.Rand
	real, ideal history
	// The first rounds are told apart only after the launch, in which the live prefixes keep changing.
	since, launched time.Duration
	// markedUntil is the last of the real rounds whose window has one that said TooSoon.
	markedUntil int
}

// NewRounds returns a record whose ideal sampler has that seed.
func NewRounds(seed uint64, launched time.Duration) *Rounds {
	r := &Rounds{random: rand.New(rand.NewPCG(seed, 0)), launched: launched}
	r.real = history{salt: r.random.Uint64(), past: map[uint64]appearances{}}
	r.ideal = history{salt: r.random.Uint64(), past: map[uint64]appearances{}}
	return r
}

// Interrupt ends a run of rounds. It does nothing to a nil record.
func (r *Rounds) Interrupt() {
	if r != nil && r.real.dealt > 0 {
		r.real.forget()
		r.ideal.forget()
		r.markedUntil = 0
	}
}

// Mark says that the next round has TooSoon set. It does nothing to a nil record.
func (r *Rounds) Mark() {
	if r != nil {
		r.markedUntil = r.real.dealt + streakRounds
	}
}

// Add notes the prefixes of a round that was drawn among so many live ones.
func (r *Rounds) Add(t time.Duration, prefixes []uint64, live int, totals *RoundTotals) {
	if len(prefixes) != roundSize || live < fewestMeasured {
		r.Interrupt()
		return
	}
	if r.real.dealt == 0 {
		r.since = t
	}
	drawn := make([]uint64, 0, roundSize)
	for len(drawn) < roundSize {
		if p := uint64(r.random.IntN(live)); !slices.Contains(drawn, p) {
			drawn = append(drawn, p)
		}
	}
	expected := float64(live) * (1 - math.Pow(1-roundSize/float64(live), streakRounds))
	pair := RoundPair{r.real.add(prefixes, expected), r.ideal.add(drawn, expected)}
	if r.markedUntil == r.real.dealt+streakRounds-1 {
		pair.Real.Marked = 1
	}
	if r.real.dealt <= r.markedUntil {
		pair.Real.Unmarked = 0
	}
	if totals.All.add(pair); t-r.since < time.Minute {
		totals.Early.add(pair)
	}
	if t-r.since < firstServing && r.since > r.launched {
		totals.First.add(pair)
	}
}

// history is a client's latest rounds.
type history struct {
	// salt decides how each prefix votes.
	salt  uint64
	dealt int
	past  map[uint64]appearances
	// gaps has, for each sample of the latest rounds, how many rounds ago its prefix
	// came before, up to streakRounds. lucky has a bit for each vote.
	gaps  [streakRounds][roundSize]uint8
	lucky [streakRounds][ballotWords]uint64
	// streaks counts those of each vote.
	streaks [ballotWords][64]uint32
}

// appearances has bit k set if a prefix came k rounds before its last.
type appearances struct {
	last int
	bits [pastRounds / 64]uint64
}

func (h *history) forget() {
	h.dealt = 0
	clear(h.past)
}

func (h *history) add(round []uint64, expected float64) RoundCounts {
	c := RoundCounts{Rounds: 1}
	h.dealt++
	h.lucky[h.dealt%streakRounds] = h.vote(round)
	if h.record(round) {
		c.Echoes = 1
	}
	if h.dealt < streakRounds {
		return c
	}
	prefixes := 0
	for place := range streakRounds {
		for _, gap := range &h.gaps[(h.dealt+1+place)%streakRounds] {
			if int(gap) > place {
				prefixes++
			}
		}
	}
	c.Windows, c.Breadth = 1, uint64(float64(prefixes)/expected/breadthUnit)
	c.Narrowest, c.Unmarked = c.Breadth, 1/breadthUnit-min(c.Breadth, 1/breadthUnit)
	for word := range ballotWords {
		all := ^uint64(0)
		for i := range h.lucky {
			all &= h.lucky[i][word]
		}
		for ; all != 0; all &= all - 1 {
			count := &h.streaks[word][bits.TrailingZeros64(all)]
			c.Streaks, c.Squares = c.Streaks+1, c.Squares+2*uint64(*count)+1
			*count++
		}
	}
	return c
}

// record adds a round, and reports whether it shares over half with an earlier one.
func (h *history) record(round []uint64) bool {
	if h.dealt%pastRounds == 0 {
		maps.DeleteFunc(h.past, func(_ uint64, a appearances) bool { return h.dealt-a.last >= pastRounds })
	}
	var shared [2][roundSize/2 + 1]uint64
	for i, prefix := range round {
		a, known := h.past[prefix]
		gap := uint(h.dealt - a.last)
		if !known {
			gap = pastRounds
		}
		// A shift by 64 or more gives zero, so at most one of the terms from low counts.
		low, high := a.bits[0]<<gap, a.bits[1]<<gap|a.bits[0]>>(64-gap)|a.bits[0]<<(gap-64)
		tallyBits(shared[0][:], low&^1)
		tallyBits(shared[1][:], high)
		h.past[prefix], h.gaps[h.dealt%streakRounds][i] = appearances{h.dealt, [...]uint64{low | 1, high}}, uint8(min(gap, streakRounds))
	}
	return shared[0][roundSize/2]|shared[1][roundSize/2] != 0
}

// tallyBits adds one to 64 counts at once. over[k] marks those that are over k.
func tallyBits(over []uint64, ones uint64) {
	for k := len(over) - 1; k > 0; k-- {
		over[k] |= over[k-1] & ones
	}
	over[0] |= ones
}

// vote returns the votes in which a round is lucky.
func (h *history) vote(round []uint64) (lucky [ballotWords]uint64) {
	var over [ballotWords][mostNoes + 1]uint64
	for _, prefix := range round {
		var coins rand.PCG
		coins.Seed(h.salt, mix.Fold(prefix, h.salt))
		for word := range over {
			heads := coins.Uint64()
			tallyBits(over[word][:], heads&coins.Uint64())
		}
	}
	for word := range lucky {
		lucky[word] = ^over[word][mostNoes]
	}
	return lucky
}

// Independence compares ordinary clients' rounds with independent draws.
type Independence struct {
	All Comparison `json:"all"`
	// Early is the first minute of each stretch of serving, from its first round on, and First its first 10 s, after the launch.
	Early Comparison `json:"first_minute"`
	First Comparison `json:"first_10_seconds"`
}

// Comparison puts the same figures of real and of independent rounds side by side.
type Comparison struct {
	Rounds uint64       `json:"rounds"`
	Real   RoundFigures `json:"measured"`
	Ideal  RoundFigures `json:"independent"`
	// StreakRatio is the one chance of a lucky streak over the other.
	StreakRatio *float64 `json:"lucky_streak_ratio"`
}

// RoundFigures describe a client's rounds.
type RoundFigures struct {
	// The prefixes in 20 rounds in a row, over what independent draws give on average.
	MeanBreadth  float64 `json:"mean_prefixes_in_20_rounds"`
	WorstBreadth float64 `json:"worst_prefixes_in_20_rounds"`
	// WorstUnmarked is the worst of those in which no round said TooSoon, and Marked the share of rounds that did.
	WorstUnmarked float64 `json:"worst_prefixes_in_20_unmarked_rounds"`
	Marked        float64 `json:"rounds_marked_too_soon"`
	// Echoes is the share of rounds that share over half with one of the 127 before.
	Echoes float64 `json:"rounds_sharing_over_half"`
	// Streak is the chance that 20 rounds in a row each get 15 of 20 when 75% vote yes.
	// Streaks is the number that were seen, and StreaksError its standard error.
	Streak       float64 `json:"lucky_streak_chance"`
	Streaks      uint64  `json:"lucky_streaks_seen"`
	StreaksError float64 `json:"lucky_streaks_error"`
}

// Independence returns the figures, or nil if no client had enough rounds in a row.
func (t *RoundTotals) Independence() *Independence {
	if t.All.Real.Windows == 0 {
		return nil
	}
	figures := func(c RoundCounts) RoundFigures {
		return RoundFigures{
			Ratio(c.Breadth, c.Windows) * breadthUnit, float64(c.Narrowest) * breadthUnit,
			1 - float64(c.Unmarked)*breadthUnit, Ratio(c.Marked, c.Rounds),
			Ratio(c.Echoes, c.Rounds), Ratio(c.Streaks, c.Windows*ballotWords*64), c.Streaks, math.Sqrt(float64(c.Squares)),
		}
	}
	compare := func(p RoundPair) Comparison {
		return Comparison{p.Real.Rounds, figures(p.Real), figures(p.Ideal), Optional(p.Real.Streaks, p.Ideal.Streaks)}
	}
	return &Independence{compare(t.All), compare(t.Early), compare(t.First)}
}

func (c Comparison) String() string {
	r, i := c.Real, c.Ideal
	return fmt.Sprintf("prefixes in 20: mean %.3f (%.3f), worst %.3f (%.3f), and %.3f without the %.2f%% that said tooSoon; over half shared %.1e (%.1e); lucky streak %.2e (%.2e, %d±%.0f seen)",
		r.MeanBreadth, i.MeanBreadth, r.WorstBreadth, i.WorstBreadth, r.WorstUnmarked, 100*r.Marked, r.Echoes, i.Echoes, r.Streak, i.Streak, i.Streaks, i.StreaksError)
}
