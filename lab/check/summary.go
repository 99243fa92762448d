package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/tessellate/peersample/lab/check/measure"
	"github.com/tessellate/peersample/lab/check/timing"
	"github.com/tessellate/peersample/lab/check/voting"
)

// Summary is the judgement of a whole run, and the content of summary.json.
// Shares run from 0 to 1. lab/docs/judging.md says how it is reached.
type Summary struct {
	Scenario string  `json:"scenario"`
	Replay   string  `json:"replay"`
	Real     bool    `json:"real_processes"`
	Seconds  float64 `json:"seconds"`
	// Nodes is the most honest nodes alive at once, and NodesJudged counts all
	// that ran on a host that reported, replacements included.
	Nodes          int     `json:"nodes"`
	NodesJudged    int     `json:"nodes_judged"`
	FakeIdentities int     `json:"fake_identities"`
	HostileShare   float64 `json:"hostile_prefix_share"`
	// Outside says that attackers began with more than the promises cover.
	Outside bool `json:"outside_the_promise"`
	// Floor is the nodes' first min-prefixes, and FloorMet when so many were first live.
	Floor    int      `json:"floor"`
	FloorMet *float64 `json:"floor_first_met_seconds"`

	// PromisesHeld is true only if the run is complete, and every promise was
	// judged and held.
	PromisesHeld bool      `json:"promises_held"`
	Verdicts     []Verdict `json:"verdicts"`
	// Complete is false if the run, or a host that was meant to last, ended early.
	Complete     bool     `json:"complete"`
	Hosts        int      `json:"hosts"`
	MissingHosts []int    `json:"missing_hosts"`
	PartialHosts []int    `json:"partial_hosts"`
	Notes        []string `json:"notes,omitempty"`

	Samples             uint64       `json:"samples"`
	ShareLimit          float64      `json:"share_limit"`
	MeanShare           float64      `json:"mean_share"`
	WorstWindowShare    float64      `json:"worst_window_share"`
	WorstWindow         *WorstWindow `json:"worst_window"`
	NodesWithFullWindow int          `json:"nodes_with_full_window"`

	MaxHandshakeAgeSeconds float64 `json:"max_handshake_age_seconds"`
	StaleSamples           uint64  `json:"stale_samples"`
	UnverifiedSamples      uint64  `json:"unverified_samples"`
	DeadSampleShare        float64 `json:"dead_sample_share"`

	MinSamplesPerSecond float64 `json:"min_samples_per_second"`
	UnexcusedRefusals   uint64  `json:"unexcused_refusals"`
	// Interruptions counts every change from serving to refusing, excused or not. Halts
	// are the seconds from and to which most requests were refused.
	Interruptions int            `json:"interruptions"`
	Halts         [][2]float64   `json:"halted_seconds,omitempty"`
	Reach         *measure.Reach `json:"reach"`
	Borne         *Borne         `json:"loss_borne,omitempty"`
	SentInLoss    *Sent          `json:"sent_a_second_in_a_loss,omitempty"`
	// FailedCalls ended with neither a round nor a refusal, and SlowRounds took
	// over a second. Both are counted outside faults.
	FailedCalls uint64 `json:"failed_calls"`
	SlowRounds  uint64 `json:"rounds_over_1_second"`

	MaxRecoverySeconds float64 `json:"max_recovery_seconds"`
	Relapses           int     `json:"relapses"`
	StarvedNodes       int     `json:"starved_nodes"`
	// StarvedThoughDue counts those of them that were due 20 samples in 2 minutes by /24,
	// and StarvedThoughOwed those that were due 40 by /24, or evenly, or both.
	StarvedThoughDue  int `json:"starved_nodes_due_20"`
	StarvedThoughOwed int `json:"starved_nodes_due_40_either_way"`
	// StarvedExact is false if missing sightings could change StarvedNodes. Unless AllSighted, waits are upper bounds.
	StarvedExact         bool    `json:"starved_nodes_exact"`
	AllSighted           bool    `json:"sightings_complete"`
	LongestUnseenSeconds float64 `json:"longest_unseen_seconds"`

	FloodRatio     float64        `json:"flood_ratio"`
	NodeFloodRatio measure.Spread `json:"flood_ratio_by_node"`
	CPUPerSample   *float64       `json:"cpu_us_per_sample,omitempty"`
	MaxRSSMiB      *float64       `json:"max_rss_mib,omitempty"`

	Time         timing.Table          `json:"where_the_time_goes"`
	Voting       []voting.Row          `json:"voting,omitempty"`
	Cost         measure.Cost          `json:"cost"`
	Recoveries   []Recovery            `json:"recovery"`
	Starts       []measure.StartCost   `json:"starts"`
	FirstSeconds []measure.FirstSecond `json:"first_seconds_of_later_starts,omitempty"`
	Steady       *measure.SteadyCost   `json:"steady_30_seconds"`
	BusiestSeed  *measure.SeedLoad     `json:"busiest_seed_per_second"`
	Independence *measure.Independence `json:"independence"`
	Splits       []SplitSide           `json:"splits,omitempty"`
	Evenness     *measure.Evenness     `json:"evenness"`
	Rounds       []RoundRow            `json:"hostile_per_round"`
	// Faults are the seconds from and to which some fault was in force.
	Faults   [][2]float64      `json:"fault_seconds,omitempty"`
	OverTime []Moment          `json:"over_time"`
	HostRows []measure.HostRow `json:"host_health,omitempty"`
}

// RoundRow describes the rounds of RoundSize that held Hostile hostile peers.
type RoundRow struct {
	Hostile int     `json:"hostile"`
	Rounds  uint64  `json:"rounds"`
	Share   float64 `json:"share"`
	// Binomial is the share that independent draws at the mean share would give.
	Binomial float64 `json:"binomial"`
	// Streak is the most successive rounds of one node with at least as many.
	Streak uint32 `json:"longest_streak_at_least"`
}

// Moment is a few seconds of the run. A figure that has no data then is nil.
type Moment struct {
	// Seconds is when it ends.
	Seconds float64 `json:"t"`
	// Mean is the hostile share of all its samples.
	Mean *float64 `json:"mean_share"`
	// Worst is the worst node's share over the last five minutes, and Young that
	// of the nodes whose window is not full.
	Worst *float64 `json:"worst_full_window"`
	Young *float64 `json:"worst_shorter_window"`
	// Served is the share of requests that were not refused.
	Served *float64 `json:"served"`
	// Margin is by how many standard deviations among the nodes 15% is over their mean full window.
	Margin *float64 `json:"margin"`
}

// Summarize merges the hosts' parts and judges the run.
func Summarize(w *World, parts ...*Part) (*Summary, error) {
	r, err := merge(w, parts)
	if err != nil {
		return nil, err
	}
	s := &Summary{
		Scenario: w.Name, Replay: w.Command, Real: r.parts[0].Host.Real, Seconds: r.end.Seconds(),
		Nodes: w.mostAlive(), FakeIdentities: len(w.Fakes), HostileShare: w.HostileShare, ShareLimit: w.limit(),
		FailedCalls: r.totals.FailedCalls, SlowRounds: r.totals.SlowRounds,
		DeadSampleShare: measure.Ratio(r.totals.Dead, r.totals.Samples),
		Splits:          r.splitSides(), Evenness: r.evenness(), Rounds: r.roundRows(), OverTime: r.overTime(),
		Outside: w.Outside, Floor: w.Floor, Reach: r.reach(),
	}
	if w.FloorMet < r.end {
		s.FloorMet = new(w.FloorMet.Seconds())
	}
	for i, row := range r.rows {
		if s.Samples += row.Samples; i == 0 || row.Node != r.rows[i-1].Node {
			s.NodesJudged++
		}
	}
	for _, f := range w.Faults {
		if f.From < r.end {
			s.Faults = append(s.Faults, [2]float64{f.From.Seconds(), min(f.To, r.end).Seconds()})
		}
	}
	s.Verdicts = []Verdict{s.judgeFair(r), s.judgeVerified(r), s.judgeSteady(r), s.judgeRecovers(r)}
	s.addIndependence(r)
	s.addVoting(r)
	s.withholdIfUnhealed(r)
	s.withholdIfOutside(w)
	s.callRoll(r)
	if w.Floor < w.RightFloor {
		s.note("the floor is stale: %d, where this network needs %d; that excuses nothing", w.Floor, w.RightFloor)
	}
	if s.FailedCalls+s.SlowRounds > 0 {
		s.note("outside faults, %d calls failed and %d rounds took over 1s", s.FailedCalls, s.SlowRounds)
	}
	s.addCost(r)
	s.addStarts(r)
	s.FirstSeconds = r.totals.FirstRounds.Seconds()
	s.HostRows = r.hostRows()
	s.addTime(r)
	s.PromisesHeld = s.Complete && !slices.ContainsFunc(s.Verdicts, func(v Verdict) bool { return v.Outcome != Held })
	return s, nil
}

// withholdIfUnhealed takes "held" from the promises whose breach a cut excuses
// until the end of the run, since the time before it says nothing of the rest.
func (s *Summary) withholdIfUnhealed(r *run) {
	// Attackers can take a few victims beyond what is borne. The others still show how the network bears its loss.
	spared := slices.ContainsFunc(r.world.Nodes, func(n Node) bool { return !n.Shunned })
	var lasting *Exposure
	for i := range r.world.Nodes {
		if spared && r.world.Nodes[i].Shunned {
			continue
		}
		for k := range r.world.Nodes[i].Exposures {
			e := &r.world.Nodes[i].Exposures[k]
			borne := s.Borne != nil && anyHolds(r.world.Nodes[i].Borne, r.end-1)
			if lasting == nil && e.Cut && e.From < r.end && e.To >= r.world.Duration && !borne {
				lasting = e
			}
		}
	}
	if lasting == nil {
		return
	}
	for i := range s.Verdicts {
		v := &s.Verdicts[i]
		if (v.Promise == "steady" || v.Promise == "recovery") && v.Outcome == Held {
			v.Outcome = NotJudged
			v.Detail += fmt.Sprintf("; but the %s never ends, and lets nodes refuse for the rest of the run", r.world.Splits[lasting.Split])
		}
	}
}

// withholdIfOutside takes "held" from the promises that assume a tenth of the prefixes.
func (s *Summary) withholdIfOutside(w *World) {
	if !s.Outside {
		return
	}
	s.Verdicts[0].Detail = fmt.Sprintf("attackers hold %.1f%% of the prefixes; %s", 100*w.StartShare, s.Verdicts[0].Detail)
	for i := range s.Verdicts {
		if v := &s.Verdicts[i]; v.Outcome == Held && v.Promise != "verified" {
			v.Outcome = Outside
		}
	}
}

func (w *World) mostAlive() int {
	changes := make([]int, w.seconds()+1)
	for i := range w.Nodes {
		for _, up := range w.Nodes[i].Up {
			changes[second(min(up.From, w.Duration))]++
			changes[second(min(up.To, w.Duration+time.Second))]--
		}
	}
	alive, most := 0, 0
	for _, change := range changes {
		alive += change
		most = max(most, alive)
	}
	return most
}

// maxNotes bounds the hosts' notes in a summary.
const maxNotes = 20

// callRoll finds the hosts that did not report on the whole run.
func (s *Summary) callRoll(r *run) {
	const slack = 2 * time.Second
	s.Hosts, s.MissingHosts, s.PartialHosts = r.parts[0].Host.Count, []int{}, []int{}
	s.Complete, s.AllSighted = r.end >= r.world.Duration-slack, true
	if !s.Complete {
		s.note("the run ended at %s of %s", stamp(r.end), stamp(r.world.Duration))
	}
	covered := map[int]time.Duration{}
	for _, p := range r.parts {
		covered[p.Host.Index] += p.To - p.From
	}
	for host := range s.Hosts {
		switch span, reported := covered[host]; {
		case !reported:
			s.MissingHosts = append(s.MissingHosts, host)
		case span < r.end-slack:
			s.PartialHosts = append(s.PartialHosts, host)
		default:
			continue
		}
		s.AllSighted = false
		s.Complete = s.Complete && slices.Contains(r.world.Doomed, host)
	}
	if n := len(s.MissingHosts); n > 0 {
		s.note("%d of %d hosts did not report, and their nodes are not judged: %v", n, s.Hosts, s.MissingHosts[:min(n, maxNotes)])
	}
	if n := len(s.PartialHosts); n > 0 {
		s.note("%d of %d hosts reported on only part of the run: %v", n, s.Hosts, s.PartialHosts[:min(n, maxNotes)])
	}
	if s.StarvedExact = s.AllSighted || s.StarvedNodes == 0; !s.StarvedExact {
		s.note("a node counts as starved even if a host saw it and did not report")
	}
	if s.ShareLimit > FairLimit {
		s.note("attackers hold %.0f%% of prefixes, more than the promise covers; a node fails at 1.5 times that", 100*r.world.StartShare)
	}
	notes := 0
	for _, p := range r.parts {
		for _, text := range p.Host.Notes {
			if s.Hosts > 1 {
				text = fmt.Sprintf("host %d: %s", p.Host.Index, text)
			}
			if notes++; notes <= maxNotes {
				s.note("%s", text)
			}
		}
	}
	if notes > maxNotes {
		s.note("and %d more notes from hosts", notes-maxNotes)
	}
}

func (s *Summary) note(format string, args ...any) {
	s.Notes = append(s.Notes, fmt.Sprintf(format, args...))
}
