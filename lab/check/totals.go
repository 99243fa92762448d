package check

import (
	"math"

	"github.com/tessellate/peersample/lab/check/measure"
)

// Totals are the figures that add up over nodes.
type Totals struct {
	// Samples, Hostile and Dead count what was served inside promise 1.
	Samples, Hostile, Dead uint64
	// Counted is the number of honest samples in the evenness figures, and
	// Squares the sum over handshakes of the square of how many each gave.
	Counted, Squares uint64
	// FailedCalls and SlowRounds are counted outside faults.
	FailedCalls, SlowRounds uint64
	// Rounds counts rounds of RoundSize by their hostile peers, and Streaks[k] is
	// the most successive rounds of one node with at least k.
	Rounds  [RoundSize + 1]uint64
	Streaks [RoundSize + 1]uint32
	// Latency is outside faults, and FaultLatency during them.
	Latency, FaultLatency measure.Latencies
	// Streamed has the part of each of those that came from streams.
	Streamed     [2]measure.Latencies
	Bins         []Bin
	Seconds      []Second
	Traffic      measure.Traffic
	Unowned      uint64
	Steady       measure.Steady
	Independence measure.RoundTotals
	FirstRounds  measure.FirstRounds
}

// Bin is a few seconds of the run, with every sample, in a split or not.
type Bin struct {
	Samples, Hostile uint64
	Served, Refused  uint64
	// Worst is the largest share of a full window that ends here, and Young that
	// of a shorter one, in units of shareUnit.
	Worst, Young uint16
	// Windows counts the nodes with a full window that ends here. Sum and Squares add up the worst share of each, in those units.
	Windows, Sum, Squares uint64
}

// fewestWindowsForMargin give a standard deviation to within a tenth.
const fewestWindowsForMargin = 50

// margin returns by how many standard deviations among the nodes FairLimit is over their mean window, or nil if they are too few.
func (b *Bin) margin() *float64 {
	mean := measure.Ratio(b.Sum, b.Windows)
	variance := measure.Ratio(b.Squares, b.Windows) - mean*mean
	if b.Windows < fewestWindowsForMargin || variance <= 0 {
		return nil
	}
	return new((FairLimit/shareUnit - mean) / math.Sqrt(variance))
}

// Second counts the rounds that were served in one, and the refusals of rounds that were owed in a loss.
type Second struct{ Served, Missed uint64 }

// shareUnit leaves zero to mean "no window".
const shareUnit = 1.0 / 50000

func packShare(share float64) uint16 { return 1 + uint16(math.Round(share/shareUnit)) }

func newTotals(w *World) Totals {
	return Totals{Bins: make([]Bin, w.bins()), Seconds: make([]Second, w.seconds())}
}

func (t *Totals) add(o *Totals) {
	t.Samples += o.Samples
	t.Hostile += o.Hostile
	t.Dead += o.Dead
	t.FailedCalls += o.FailedCalls
	t.SlowRounds += o.SlowRounds
	t.Counted += o.Counted
	t.Squares += o.Squares
	t.Unowned += o.Unowned
	t.Traffic.Add(o.Traffic)
	t.Steady.Add(o.Steady)
	t.FirstRounds.Add(&o.FirstRounds)
	t.Independence.Add(&o.Independence)
	for k := range t.Rounds {
		t.Rounds[k] += o.Rounds[k]
		t.Streaks[k] = max(t.Streaks[k], o.Streaks[k])
	}
	for i := range t.Latency {
		t.Latency[i] += o.Latency[i]
		t.FaultLatency[i] += o.FaultLatency[i]
		t.Streamed[0][i] += o.Streamed[0][i]
		t.Streamed[1][i] += o.Streamed[1][i]
	}
	for i, from := range o.Bins {
		b := &t.Bins[i]
		b.Samples += from.Samples
		b.Hostile += from.Hostile
		b.Served += from.Served
		b.Refused += from.Refused
		b.Worst, b.Young = max(b.Worst, from.Worst), max(b.Young, from.Young)
		b.Windows, b.Sum, b.Squares = b.Windows+from.Windows, b.Sum+from.Sum, b.Squares+from.Squares
	}
	for i, from := range o.Seconds {
		t.Seconds[i].Served += from.Served
		t.Seconds[i].Missed += from.Missed
	}
}
