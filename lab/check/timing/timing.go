// Package timing says where the time of a run went: how long nodes took to serve in each
// phase, what they did meanwhile, why the last were last, and how long requests took.
// No verdict rests on it.
package timing

import (
	"cmp"
	"math"
	"slices"

	"github.com/tessellate/peersample/lab/check/measure"
)

// Spent is a reading of a process's counters, or the difference of two. Times are
// in milliseconds. The simulator counts only packets.
type Spent struct {
	// Age is the time that has passed, and CPU how long the process ran in it.
	Age, CPU int64
	// User and Kernel are what the kernel's ticks found it running. They only divide CPU.
	User, Kernel int64
	// Queued is its wait for a core: between two readings, the most that one thread waited.
	Queued int64
	// Disk adds up the times between two looks, of which the second found a thread waiting for a device.
	Disk int64
	// Busy and Stolen are those of its host's mean core.
	Busy, Stolen int64
	Received     int64
}

// Plus returns s and so many times o.
func (s Spent) Plus(times float64, o Spent) Spent {
	sum := func(a, b int64) int64 { return a + int64(math.Round(times*float64(b))) }
	return Spent{
		sum(s.Age, o.Age), sum(s.CPU, o.CPU), sum(s.User, o.User), sum(s.Kernel, o.Kernel), sum(s.Queued, o.Queued),
		sum(s.Disk, o.Disk), sum(s.Busy, o.Busy), sum(s.Stolen, o.Stolen), sum(s.Received, o.Received),
	}
}

// Shares divide the time of some processes. The first five add up to 1.
type Shares struct {
	Computing float64 `json:"computing"`
	Kernel    float64 `json:"kernel"`
	Queued    float64 `json:"waiting_for_a_core"`
	Disk      float64 `json:"disk"`
	// Asleep is the rest: waiting for peers, or for a timer that paces the requests to them.
	Asleep float64 `json:"asleep"`
	// HostBusy and HostStolen say how their hosts' cores fared meanwhile. Stolen time counts as busy.
	HostBusy   float64 `json:"host_busy"`
	HostStolen float64 `json:"host_stolen"`
}

func (s Spent) shares() *Shares {
	if s.Age <= 0 {
		return nil
	}
	of := func(part int64) float64 { return measure.Ratio(part, s.Age) }
	kernel := of(s.CPU) * measure.Ratio(s.Kernel, s.User+s.Kernel)
	disk := min(of(s.Disk), max(0, 1-of(s.CPU)))
	queued := min(of(s.Queued), max(0, 1-of(s.CPU)-disk))
	return &Shares{of(s.CPU) - kernel, kernel, queued, disk, max(0, 1-of(s.CPU)-disk-queued), of(s.Busy), of(s.Stolen)}
}

// Start is one node's way from a start, a resume or a heal to serving. In a launch it begins when the floor can be met.
type Start struct {
	Node string `json:"node"`
	// Host counts from 1, and is zero unless the run had several real ones.
	Host    int     `json:"-"`
	At      float64 `json:"at_seconds"`
	Seconds float64 `json:"seconds"`
	Spent   Spent   `json:"-"`
	// Late says that it took longer than the promise allows.
	Late bool `json:"-"`
	// Handicaps are what the plan held against it.
	Handicaps []string `json:"handicaps,omitempty"`
}

// Group describes some of a phase's starts.
type Group struct {
	Count int `json:"count"`
	// Hosts is zero unless the run had several real ones.
	Hosts int `json:"hosts,omitzero"`
	// CPU and Received are those of the mean start.
	CPU      float64 `json:"cpu_ms"`
	Received float64 `json:"packets_received"`
	Shares   *Shares `json:"shares,omitempty"`
	// Handicaps has the share of them that had each.
	Handicaps map[string]float64 `json:"handicaps,omitempty"`
}

// groupOf counts each start's first seconds only, as that share of its whole.
func groupOf(starts []Start, seconds float64) Group {
	var sum Spent
	n, hosts := float64(len(starts)), map[int]bool{}
	g := Group{Count: len(starts), Handicaps: map[string]float64{}}
	for _, s := range starts {
		if hosts[s.Host] = true; s.Seconds <= seconds {
			sum = sum.Plus(1, s.Spent)
		} else {
			sum = sum.Plus(seconds/s.Seconds, s.Spent)
		}
		for _, handicap := range s.Handicaps {
			g.Handicaps[handicap] += 1 / n
		}
	}
	delete(hosts, 0)
	g.Hosts, g.CPU, g.Received, g.Shares = len(hosts), measure.Ratio(float64(sum.CPU), n), measure.Ratio(float64(sum.Received), n), sum.shares()
	return g
}

// Straggler is one of a phase's last starts.
type Straggler struct {
	Start
	Own Group `json:"own"`
}

// Phase describes the starts of one cause.
type Phase struct {
	Name    string         `json:"phase"`
	Seconds measure.Spread `json:"seconds_to_serve"`
	// Clock has the times of the run at which they served.
	Clock measure.Spread `json:"served_at_seconds"`
	// Body is all of them until 90% served, and Tail the whole of those that took longer.
	Body Group       `json:"up_to_90_percent"`
	Tail Group       `json:"slower"`
	Last []Straggler `json:"last"`
}

// stragglers is how many of a phase's last nodes are named.
const stragglers = 3

// PhaseOf describes starts, of which there must be some, and sorts them.
func PhaseOf(name string, starts []Start) Phase {
	slices.SortStableFunc(starts, func(a, b Start) int { return cmp.Compare(b.Seconds, a.Seconds) })
	seconds, clock := make([]float64, len(starts)), make([]float64, len(starts))
	for i, s := range starts {
		seconds[i], clock[i] = s.Seconds, s.At+s.Seconds
	}
	p := Phase{Name: name, Seconds: measure.SpreadOf(seconds), Clock: measure.SpreadOf(clock)}
	tail := slices.IndexFunc(starts, func(s Start) bool { return s.Seconds <= p.Seconds.P90 })
	p.Body, p.Tail = groupOf(starts, p.Seconds.P90), groupOf(starts[:tail], p.Seconds.Max)
	for i, s := range starts[:min(max(tail, 1), stragglers)] {
		p.Last = append(p.Last, Straggler{s, groupOf(starts[i:i+1], s.Seconds)})
	}
	return p
}

// Request has the times of one kind of request, in milliseconds, rounded up by at most an eighth.
type Request struct {
	Name  string  `json:"request"`
	Count uint64  `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p99_9_ms"`
}

// Cores divides the time of all hosts' cores.
type Cores struct {
	Count     int     `json:"count"`
	Daemons   float64 `json:"daemons"`
	Attackers float64 `json:"attackers"`
	// Command is the lab's own process: clients, judge and the carrying of gathered packets.
	Command float64 `json:"clients_and_judge"`
	Stolen  float64 `json:"stolen"`
	// Other is what else ran, such as the kernel's own threads or a tunnel.
	Other float64 `json:"other"`
	Idle  float64 `json:"idle"`
}

// Table is where the time went. The simulator's has no Daemons, Steady or Cores.
type Table struct {
	Phases []Phase `json:"phases"`
	// Late has the starts of all hosts, and then those of sound ones by each measure.
	Late   []Late  `json:"starts_over_60_seconds,omitempty"`
	Steady *Steady `json:"steady_second,omitempty"`
	// Daemons divides the whole lives of all.
	Daemons  *Shares   `json:"whole_run,omitempty"`
	Cores    *Cores    `json:"cores,omitempty"`
	Requests []Request `json:"requests,omitempty"`
}

// SetDaemons takes the sum of all processes.
func (t *Table) SetDaemons(all Spent) { t.Daemons = all.shares() }

// AddRequests adds a row, unless there were none.
func (t *Table) AddRequests(name string, times *measure.Latencies) {
	r := Request{Name: name}
	for _, n := range times {
		r.Count += n
	}
	if r.Count > 0 {
		r.P50, r.P99, r.P999 = *times.Quantile(0.5), *times.Quantile(0.99), *times.Quantile(0.999)
		t.Requests = append(t.Requests, r)
	}
}
