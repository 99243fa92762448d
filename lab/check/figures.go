package check

import (
	"time"

	"gonum.org/v1/gonum/stat/distuv"

	"github.com/tessellate/peersample/lab/check/measure"
)

// This file feeds package measure from a merged run. No verdict rests on it.

func (s *Summary) addCost(r *run) {
	var targets []measure.Targets
	for _, p := range r.parts {
		targets = append(targets, p.Targets)
	}
	t, traffic := &r.totals, r.totals.Traffic
	s.Cost = measure.Cost{
		PacketsPerSample: measure.Ratio(traffic.PacketsOut, s.Samples), BytesPerSample: measure.Ratio(traffic.BytesOut, s.Samples),
		PacketsInPerSample: measure.Ratio(traffic.PacketsIn, s.Samples), BytesInPerSample: measure.Ratio(traffic.BytesIn, s.Samples),
		UnownedBytes: t.Unowned, WorstThirdParty: measure.Ratio(float64(measure.WorstTarget(targets)), r.end.Seconds()),
		MeanFlows: measure.Ratio(traffic.FlowSum, traffic.FlowWindows), MaxFlows: traffic.FlowMax,
		LatencyP50: t.Latency.Quantile(0.5), LatencyP99: t.Latency.Quantile(0.99), LatencyP999: t.Latency.Quantile(0.999),
		FaultLatencyP50: t.FaultLatency.Quantile(0.5), FaultLatencyP99: t.FaultLatency.Quantile(0.99), FaultLatencyP999: t.FaultLatency.Quantile(0.999),
	}
	s.FloodRatio = measure.Ratio(traffic.HostileGossip, traffic.HonestGossip)

	var cpu, uptime time.Duration
	var rss int64
	var busiest float64
	var floods []float64
	for _, row := range r.rows {
		var ran time.Duration
		for _, up := range r.world.Nodes[row.Node].Up {
			ran += max(0, min(up.To, r.end)-up.From)
		}
		cpu, uptime, rss = cpu+row.CPU, uptime+ran, max(rss, row.MaxRSS)
		if ran < min(time.Minute, r.end/2) {
			continue
		}
		busiest = max(busiest, measure.Ratio(row.CPU, ran))
		s.Cost.BusiestBytes = max(s.Cost.BusiestBytes, measure.Ratio(float64(row.Bytes), ran.Seconds()))
		if row.HonestGossip > 0 {
			floods = append(floods, measure.Ratio(row.HostileGossip, row.HonestGossip))
		}
	}
	s.NodeFloodRatio = measure.SpreadOf(floods)
	s.Cost.Challenges = measure.Ratio(float64(traffic.Challenges), uptime.Seconds())
	if !s.Real {
		return
	}
	var harness time.Duration
	var busy []float64
	for _, p := range r.parts {
		harness, busy = harness+p.Host.HarnessCPU, append(busy, p.Host.CPUShare)
	}
	s.CPUPerSample = measure.Optional(uint64(cpu.Microseconds()), s.Samples)
	s.MaxRSSMiB = new(float64(rss) / (1 << 20))
	s.Cost.BusiestCPU, s.Cost.HostCPU = &busiest, new(measure.SpreadOf(busy))
	s.Cost.HarnessCPU = measure.Optional(uint64(harness.Microseconds()), s.Samples)
}

func (s *Summary) addStarts(r *run) {
	byCause := map[string][]measure.StartRecord{}
	var busiest uint64
	for _, row := range r.rows {
		for _, start := range row.Starts {
			if start.Samples > 0 {
				byCause[start.Cause] = append(byCause[start.Cause], start)
			}
		}
		if p := row.Peak; p.BytesOut > busiest {
			busiest, s.BusiestSeed = p.BytesOut, &measure.SeedLoad{Node: r.name(row.Node), At: p.From.Seconds(), Load: p.PerSecond()}
		}
	}
	for cause := range startKinds {
		if records := byCause[cause.String()]; len(records) > 0 {
			s.Starts = append(s.Starts, measure.CostOf(records))
		}
	}
	s.Steady = r.totals.Steady.Cost()
}

func (r *run) reach() *measure.Reach {
	var worst *Row
	var rounds, off uint64
	for _, row := range r.rows {
		rounds, off = rounds+row.Reach.Rounds, off+row.Reach.Off
		if row.Reach.Rounds > 0 && (worst == nil || row.Reach.Size() > worst.Reach.Size()) {
			worst = row
		}
	}
	if worst == nil {
		return nil
	}
	g := &worst.Reach
	return &measure.Reach{WorstGap: g.Size(), Node: r.name(worst.Node), At: g.At.Seconds(), Stated: g.Stated, True: g.True, Off: measure.Ratio(off, rounds)}
}

func (r *run) roundRows() (rows []RoundRow) {
	var rounds, hostile uint64
	last := 0
	for k, n := range r.totals.Rounds {
		if rounds, hostile = rounds+n, hostile+uint64(k)*n; n > 0 {
			last = k
		}
	}
	if rounds == 0 {
		return nil
	}
	binomial := distuv.Binomial{N: RoundSize, P: min(max(measure.Ratio(hostile, rounds*RoundSize), 1e-12), 1-1e-12)}
	for k, n := range r.totals.Rounds[:min(last+1, RoundSize)+1] {
		rows = append(rows, RoundRow{k, n, measure.Ratio(n, rounds), binomial.Prob(float64(k)), r.totals.Streaks[k]})
	}
	return rows
}

func (r *run) overTime() (moments []Moment) {
	unpack := func(packed uint16) *float64 {
		if packed == 0 {
			return nil
		}
		return new(float64(packed-1) / (1 / shareUnit))
	}
	width := r.world.binWidth()
	for i, b := range r.totals.Bins {
		if float64(i*width) < r.end.Seconds() {
			moments = append(moments, Moment{
				min(float64((i+1)*width), r.end.Seconds()),
				measure.Optional(b.Hostile, b.Samples), unpack(b.Worst), unpack(b.Young), measure.Optional(b.Served, b.Served+b.Refused), b.margin(),
			})
		}
	}
	return moments
}

func (r *run) evenness() *measure.Evenness {
	if r.totals.Counted == 0 {
		return nil
	}
	e := &measure.Evenness{SamplesPerDraw: measure.Ratio(r.totals.Squares, r.totals.Counted), Age: r.world.maturity().Seconds()}
	var prefixes []measure.Prefix
	for i, p := range r.census.steady {
		prefixes = append(prefixes, measure.Prefix{Samples: r.byPrefix[i], Nodes: p.nodes, Slow: p.slow, Fast: p.fast})
	}
	e.ComparePrefixes(prefixes)
	var inside, neighbours []measure.Account
	accounts := r.accounts(e)
	for k, node := range r.panel {
		a := accounts[node]
		if a.Got = float64(r.byNode[k]); a.Seconds < r.world.maturity().Seconds()/2 || a.Due == 0 {
			continue
		}
		a.Crowd /= a.Seconds
		inside = append(inside, a)
		if r.census.beside[r.census.members[node].prefix] {
			neighbours = append(neighbours, a)
		}
	}
	e.CompareNodes(inside, neighbours)
	return e
}

// accounts shares out each counted bin's samples: equally to the live prefixes,
// and inside a prefix by census.shares.
func (r *run) accounts(e *measure.Evenness) []measure.Account {
	w := r.world
	accounts, counted, width := make([]measure.Account, len(w.Nodes)), countedSeconds(w), w.binWidth()
	for i, bin := range r.totals.Bins {
		seconds := min(width, second(r.end)-i*width)
		if seconds <= 0 || !counted[i*width] {
			continue
		}
		e.Seconds += seconds
		shares, live := r.census.shares(time.Duration(2*i*width+seconds)*time.Second/2, bothWays)
		for node, share := range shares {
			if a := &accounts[node]; share > 0 && i*width >= int(r.census.directory.nodes[node].mature) {
				a.Due += share * float64(bin.Samples) / float64(live)
				a.Seconds += float64(seconds)
				a.Crowd += float64(seconds) / share
			}
		}
	}
	return accounts
}

func (r *run) hostRows() []measure.HostRow {
	var lives []measure.HostLife
	for _, p := range r.parts {
		lives = append(lives, measure.HostLife{Host: p.Host.Index, CPU: p.Host.CPUShare, Health: p.Host.Health})
	}
	return measure.HostRows(lives, r.parts[0].Host.Count, r.end)
}
