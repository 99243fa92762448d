package measure

import (
	"fmt"
	"math"
	"time"
)

const (
	// firstServing is how much of a start's serving is its first.
	firstServing = 10 * time.Second
	// fewestSamples is half of what that time should give. The share of fewer says little.
	fewestSamples = 400
	// SteadyAge is the age from which a process that serves runs steadily.
	SteadyAge = 90 * time.Second
	// peakWindow is the time over which a seed's load is taken.
	peakWindow = 5 * time.Second
)

// Packets counts what crossed a node's edge, the flood included.
type Packets struct{ Out, In, BytesOut, BytesIn uint64 }

func packetsOf(t Traffic) Packets { return Packets{t.PacketsOut, t.PacketsIn, t.BytesOut, t.BytesIn} }

func (p *Packets) add(o Packets) {
	*p = Packets{p.Out + o.Out, p.In + o.In, p.BytesOut + o.BytesOut, p.BytesIn + o.BytesIn}
}

// StartRecord is what one start of a process cost, and what it first served.
type StartRecord struct {
	Cause string
	// ToServe is the traffic until its first round. Early is that of its first FlowWindow,
	// if it Lasted so long, and Flows the addresses that it then wrote to, if they were counted.
	ToServe, Early Packets
	Lasted         bool
	Flows          uint64
	// Samples and Hostile are those of its firstServing.
	Samples, Hostile uint64
}

// Steady is the traffic of processes that ran steadily, outside faults.
type Steady struct {
	Packets
	Milliseconds                  uint64
	FlowSum, FlowWindows, FlowMax uint64
}

// Add adds o to s.
func (s *Steady) Add(o Steady) {
	s.add(o.Packets)
	s.Milliseconds += o.Milliseconds
	s.FlowSum, s.FlowWindows, s.FlowMax = s.FlowSum+o.FlowSum, s.FlowWindows+o.FlowWindows, max(s.FlowMax, o.FlowMax)
}

// Peak is the peakWindow that begins at From.
type Peak struct {
	From time.Duration
	Packets
}

// Starts sorts a node's traffic and samples by the age of its process.
type Starts struct {
	Records []StartRecord
	Steady  Steady
	// Peak is a seed's busiest time in the cold start.
	Peak Peak

	// running says that the last record is that of the present process.
	running                     bool
	began, firstRound, lastLoad time.Duration
	window                      Peak
}

// End notes that the process is gone.
func (s *Starts) End() { s.running = false }

// Begin notes a new process.
func (s *Starts) Begin(t time.Duration, cause string) {
	s.Records, s.running, s.began = append(s.Records, StartRecord{Cause: cause}), true, t
}

// Served notes a round. It returns how long the process had served by then, and whether that is within firstServing.
func (s *Starts) Served(t time.Duration, samples, hostile int) (time.Duration, bool) {
	if !s.running {
		return 0, false
	}
	r := &s.Records[len(s.Records)-1]
	if r.Samples == 0 {
		s.firstRound = t
	}
	if t-s.firstRound >= firstServing {
		return 0, false
	}
	r.Samples, r.Hostile = r.Samples+uint64(samples), r.Hostile+uint64(hostile)
	return t - s.firstRound, true
}

// Carry notes traffic. Calm says that the node serves, and that there is no fault.
func (s *Starts) Carry(now time.Duration, t Traffic, calm bool) {
	elapsed := uint64(now.Milliseconds() - s.lastLoad.Milliseconds())
	if s.lastLoad = now; !s.running {
		return
	}
	r, age := &s.Records[len(s.Records)-1], now-s.began
	if r.Samples == 0 {
		r.ToServe.add(packetsOf(t))
	}
	if r.Lasted = age >= FlowWindow; !r.Lasted {
		r.Early.add(packetsOf(t))
	}
	if r.Flows == 0 {
		r.Flows = t.FlowMax
	}
	if calm && age >= SteadyAge {
		s.Steady.Add(Steady{packetsOf(t), elapsed, t.FlowSum, t.FlowWindows, t.FlowMax})
	}
}

// CarryAsSeed notes traffic that counts towards Peak.
func (s *Starts) CarryAsSeed(now time.Duration, t Traffic) {
	if from := now.Truncate(peakWindow); from != s.window.From {
		s.window = Peak{From: from}
	}
	if s.window.add(packetsOf(t)); s.window.BytesOut > s.Peak.BytesOut {
		s.Peak = s.window
	}
}

// Load is a mean of packets and their bytes, the flood included.
type Load struct {
	Sent          float64 `json:"packets_sent"`
	Received      float64 `json:"packets_received"`
	BytesSent     float64 `json:"bytes_sent"`
	BytesReceived float64 `json:"bytes_received"`
}

func (p Packets) per(n float64) Load {
	return Load{Ratio(float64(p.Out), n), Ratio(float64(p.In), n), Ratio(float64(p.BytesOut), n), Ratio(float64(p.BytesIn), n)}
}

// StartCost describes the starts of one kind that came to serve.
type StartCost struct {
	Cause  string `json:"cause"`
	Starts int    `json:"starts"`
	// Share is the hostile share of their first 10 s of serving, ShareError its standard error, and WorstShare that of the worst.
	Share      float64 `json:"hostile_share_first_10_seconds"`
	ShareError float64 `json:"hostile_share_first_10_seconds_error"`
	WorstShare float64 `json:"worst_hostile_share_first_10_seconds"`
	ToServe    Load    `json:"until_serving"`
	Early      Load    `json:"first_30_seconds"`
	Flows      Spread  `json:"flows_first_30_seconds"`
}

// SteadyCost is what 30 s of steady running cost a node.
type SteadyCost struct {
	Load
	MeanFlows float64 `json:"mean_flows"`
	MaxFlows  uint64  `json:"max_flows"`
}

// SeedLoad is what the busiest seed carried each second, in the 5 s of the cold
// start in which it sent most.
type SeedLoad struct {
	Node string  `json:"node"`
	At   float64 `json:"at_seconds"`
	Load
}

// PerSecond returns the peak's load.
func (p Peak) PerSecond() Load { return p.per(peakWindow.Seconds()) }

// Cost returns the mean, or nil if no process ran steadily.
func (s *Steady) Cost() *SteadyCost {
	if s.Milliseconds == 0 {
		return nil
	}
	return &SteadyCost{s.per(Ratio(s.Milliseconds, uint64(FlowWindow.Milliseconds()))), Ratio(s.FlowSum, s.FlowWindows), s.FlowMax}
}

// CostOf describes starts of one cause, of which there must be some.
func CostOf(records []StartRecord) StartCost {
	c := StartCost{Cause: records[0].Cause, Starts: len(records)}
	var sum StartRecord
	var flows []float64
	var lasted float64
	for _, r := range records {
		sum.ToServe.add(r.ToServe)
		sum.Samples, sum.Hostile = sum.Samples+r.Samples, sum.Hostile+r.Hostile
		if r.Samples >= fewestSamples {
			c.WorstShare = max(c.WorstShare, Ratio(r.Hostile, r.Samples))
		}
		if r.Lasted {
			sum.Early.add(r.Early)
			lasted++
		}
		if r.Flows > 0 {
			flows = append(flows, float64(r.Flows))
		}
	}
	c.Share, c.Flows = Ratio(sum.Hostile, sum.Samples), SpreadOf(flows)
	for _, r := range records {
		c.ShareError = math.Hypot(c.ShareError, Ratio(float64(r.Hostile)-c.Share*float64(r.Samples), float64(sum.Samples)))
	}
	c.ToServe, c.Early = sum.ToServe.per(float64(len(records))), sum.Early.per(lasted)
	return c
}

func (l Load) String() string {
	return fmt.Sprintf("%.0f packets out (%.0f KB), %.0f in (%.0f KB)", l.Sent, l.BytesSent/1000, l.Received, l.BytesReceived/1000)
}
