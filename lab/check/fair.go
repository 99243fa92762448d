package check

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tessellate/peersample/lab/check/measure"
)

const (
	windowSeconds = int(FairWindow / time.Second)
	// fullSeconds is how many of a window's seconds must hold samples for it to
	// get no allowance. It leaves room for a quick restart.
	fullSeconds = 285

	// samplesPerDraw is how many samples are worth one independent draw. A slot
	// gives four on average, and unevenly, which costs about one more.
	samplesPerDraw = 5
	// surprise is ln(10⁹): how unlikely a short window must be to break the promise.
	surprise = 20.7
	// fairRatio places the share that a short window is tested against: 12%
	// under a limit of 15%. With it the allowance runs out as the window fills.
	fairRatio = 0.8
)

// Window is a stretch of one node's samples, in whole seconds.
type Window struct {
	From, To int
	// Seconds is how many of them hold samples; zero means no window.
	Seconds int
	Share   float64
	// Its samples vary like so many independent Draws, and Reach is the mean that the node stated. They tell luck from a fault.
	// A host that two draws find counts as one, so Draws is too low, and far too low in a small network.
	Draws, Reach float32
	// A broken window has its Limit, and the largest share that so many samples are Allowed.
	Limit, Allowed float64
}

// Fairness is one node's record on promise 1.
type Fairness struct {
	// Full is its worst full window, Longest the worst of those with the most
	// seconds, and Broken the one furthest over what it was allowed.
	Full, Longest, Broken Window
}

// sums counts samples, the hostile ones, the samples up to MinRate a second
// (asking for more buys no independence), and the seconds with any.
type sums struct{ all, hostile, capped, active int }

// add adds samples to a second that held before.
func (s *sums) add(before, samples, hostile int) {
	if before == 0 {
		s.active++
	}
	s.capped += min(before+samples, MinRate) - min(before, MinRate)
	s.all, s.hostile = s.all+samples, s.hostile+hostile
}

// fairness slides a window over a node's samples, a second at a time.
type fairness struct {
	world    *World
	binWidth int
	// young is the fewest seconds of a window in the plot over time.
	young int
	// open is the second being filled; first and last are the node's first and
	// last with samples.
	open, first, last int
	// sums covers the ring. fresh covers the time since the second back, when the
	// node last began to serve, so that a fair past cannot hide an unfair return.
	sums
	fresh sums
	back  int
	// squares sums the square of each handshake's samples over the ring, and reach what was stated in each second.
	squares int
	reach   float64
	Fairness
	plot []struct{ worst, young uint16 }
	ring [windowSeconds]oneSecond
}

type oneSecond struct {
	all, hostile, squares uint32
	reach                 float32
}

func newFairness(w *World) fairness {
	return fairness{
		world: w, binWidth: w.binWidth(), young: second(min(time.Minute, w.Duration/4)),
		first: -1, plot: make([]struct{ worst, young uint16 }, w.bins()),
	}
}

func (f *fairness) add(sec, samples, hostile, squares int) {
	if samples == 0 {
		return
	}
	f.slideTo(sec, true)
	if f.first < 0 {
		f.first = sec
	}
	if sec > f.last+1 {
		f.fresh, f.back = sums{}, sec
	}
	f.last = sec
	b := &f.ring[sec%windowSeconds]
	f.sums.add(int(b.all), samples, hostile)
	f.fresh.add(int(b.all), samples, hostile)
	b.all, b.hostile = b.all+uint32(samples), b.hostile+uint32(hostile)
	b.squares, f.squares = b.squares+uint32(squares), f.squares+squares
}

// state notes the reach that came with the latest samples. A second goes by its last.
func (f *fairness) state(reach float64) {
	if b := &f.ring[f.open%windowSeconds]; b.all > 0 {
		f.reach += float64(float32(reach)) - float64(b.reach)
		b.reach = float32(reach)
	}
}

func (f *fairness) slideTo(sec int, plot bool) {
	for f.open < sec && f.all > 0 {
		f.judge(plot && f.open == f.last)
		f.open++
		if b := &f.ring[f.open%windowSeconds]; b.all > 0 {
			f.all, f.hostile = f.all-int(b.all), f.hostile-int(b.hostile)
			f.capped -= min(int(b.all), MinRate)
			f.active--
			f.squares, f.reach = f.squares-int(b.squares), f.reach-float64(b.reach)
			*b = oneSecond{}
		}
	}
	f.open = max(f.open, sec)
}

// judge looks at the window that ends with the open second.
func (f *fairness) judge(plot bool) {
	w := Window{
		From: max(f.first, f.open+1-windowSeconds), To: f.last + 1,
		Seconds: f.active, Share: float64(f.hostile) / float64(f.all),
		Draws: float32(f.all) * float32(f.all) / float32(f.squares), Reach: float32(f.reach) / float32(f.active),
	}
	full := f.active >= fullSeconds && f.last+1-f.first >= windowSeconds
	if full && (f.Full.Seconds == 0 || w.Share > f.Full.Share) {
		f.Full = w
	}
	if w.Seconds > f.Longest.Seconds || w.Seconds == f.Longest.Seconds && w.Share > f.Longest.Share {
		f.Longest = w
	}
	if plot {
		if p := &f.plot[f.open/f.binWidth]; full {
			p.worst = max(p.worst, packShare(w.Share))
		} else if f.active >= f.young {
			p.young = max(p.young, packShare(w.Share))
		}
	}
	f.test(w, f.capped, full)
	if f.open == f.last && f.back > w.From {
		f.test(Window{From: f.back, To: w.To, Seconds: f.fresh.active, Share: measure.Ratio(f.fresh.hostile, f.fresh.all)}, f.fresh.capped, false)
	}
}

// test keeps w if it is the furthest yet over what it is allowed.
func (f *fairness) test(w Window, capped int, full bool) {
	if w.Limit = f.world.limit(); w.Share <= w.Limit {
		return
	}
	w.Allowed = w.Limit
	if draws := float64(capped) / samplesPerDraw; !full {
		if draws*divergence(w.Share, fairRatio*w.Limit) <= surprise {
			return
		}
		w.Allowed = Allowance(w.Limit, draws)
	}
	if w.Share-w.Allowed > f.Broken.Share-f.Broken.Allowed {
		f.Broken = w
	}
}

// finish slides a copy of the window past the last sample, since the node's
// last seconds are a window too. Typical says that its windows count toward the margin.
func (f *fairness) finish(end int, bins []Bin, typical bool) Fairness {
	rest := *f
	rest.plot = slices.Clone(f.plot)
	rest.slideTo(end, true)
	rest.slideTo(rest.last+windowSeconds, false)
	for i, p := range rest.plot {
		bins[i].Worst, bins[i].Young = max(bins[i].Worst, p.worst), max(bins[i].Young, p.young)
		if typical && p.worst > 0 {
			share := uint64(p.worst - 1)
			bins[i].Windows, bins[i].Sum, bins[i].Squares = bins[i].Windows+1, bins[i].Sum+share, bins[i].Squares+share*share
		}
	}
	return rest.Fairness
}

// divergence is the exponent, for each draw, of Chernoff's bound on drawing the
// share q when the chance is p < q.
func divergence(q, p float64) float64 {
	if q >= 1 {
		return -math.Log(p)
	}
	return q*math.Log(q/p) + (1-q)*math.Log((1-q)/(1-p))
}

// Allowance returns the largest hostile share that keeps the promise in a window
// that is not full and holds that many independent draws.
func Allowance(limit, draws float64) float64 {
	low, high := limit, 1.0
	for range 24 {
		if mid := (low + high) / 2; draws*divergence(mid, fairRatio*limit) > surprise {
			high = mid
		} else {
			low = mid
		}
	}
	return low
}

func (s *Summary) judgeFair(r *run) Verdict {
	v := verdict{run: r, promise: "fairness"}
	// spanned says that some window, if not full, is five minutes wide and at
	// least half filled, as when a split takes the middle of a run.
	longest, spanned := 0, false
	for _, row := range r.rows {
		longest = max(longest, row.Fair.Longest.Seconds)
		if w := row.Fair.Longest; w.To-w.From >= windowSeconds && 2*w.Seconds >= windowSeconds {
			spanned = true
		}
		if row.Fair.Full.Seconds > 0 {
			s.NodesWithFullWindow++
		}
		if w := row.Fair.Broken; w.Seconds > 0 {
			limit := fmt.Sprintf("limit %.3g%%", 100*w.Limit)
			if w.Allowed > w.Limit {
				limit += fmt.Sprintf(", %.1f%% for so few samples", 100*w.Allowed)
			}
			v.fail("biased", row.Node, wholeSeconds(w.From, w.To), w.Share-w.Allowed, "drew %.1f%% hostile in %ds..%ds (%s)", 100*w.Share, w.From, w.To, limit)
		}
	}
	for _, row := range r.rows {
		w := row.Fair.Full
		if s.NodesWithFullWindow == 0 && 4*row.Fair.Longest.Seconds >= 3*longest {
			w = row.Fair.Longest
		}
		if w.Seconds > 0 && (s.WorstWindow == nil || w.Share > s.WorstWindowShare) {
			s.WorstWindowShare = w.Share
			s.WorstWindow = &WorstWindow{r.name(row.Node), w.From, w.To, s.NodesWithFullWindow > 0, int(w.Draws), w.Reach}
		}
	}
	s.MeanShare = measure.Ratio(r.totals.Hostile, r.totals.Samples)
	switch {
	case s.WorstWindow == nil:
		return v.close(false, "no sample was served")
	case s.NodesWithFullWindow == 0 && spanned:
		return v.close(true, fmt.Sprintf("mean %.1f%% hostile; worst node %.1f%% over 5 minutes, with a gap for a fault (limit %.3g%%)",
			100*s.MeanShare, 100*s.WorstWindowShare, 100*s.ShareLimit))
	case s.NodesWithFullWindow == 0:
		return v.close(false, fmt.Sprintf("mean %.1f%% hostile; worst node %.1f%% over %ds; the limit is for 5 minutes",
			100*s.MeanShare, 100*s.WorstWindowShare, s.WorstWindow.To-s.WorstWindow.From))
	}
	return v.close(true, fmt.Sprintf("mean %.1f%% hostile; worst node %.1f%% over 5 minutes (limit %.3g%%)",
		100*s.MeanShare, 100*s.WorstWindowShare, 100*s.ShareLimit))
}

// WorstWindow says where Summary.WorstWindowShare was drawn.
type WorstWindow struct {
	Node string `json:"node"`
	From int    `json:"from_seconds"`
	To   int    `json:"to_seconds"`
	Full bool   `json:"full"`
	// Draws and Reach are those of Window.
	Draws int     `json:"independent_draws"`
	Reach float32 `json:"stated_reach"`
}
