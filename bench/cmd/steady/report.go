//go:build linux

package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tessellate/peersample/bench/internal/world"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// build is one program's daemons.
type build struct {
	options
	nodes []*node
	holds holdPool
	// before is the reading at the start of the measured time, and rates are of one daemon in one second of that time.
	before, rates reading
	from          time.Time
	errs          []error
}

// reading has counters, by the constants below.
type reading [sentOfKind + wire.Push + 1]float64

const (
	daemonCPU = iota
	applicationCPU
	switches
	packetsIn
	packetsOut
	bytesIn
	bytesOut
	sentOfKind
)

const month = 30 * 24 * time.Hour

var kindNames = [...]string{"pings", "cookies", "challenges", "answers", "pulls", "lists", "pushes"}

// read adds up the daemons, and starts or stops their counting.
func (b *build) read(counting bool) (r reading) {
	for _, n := range b.nodes {
		n.Counting.Store(counting)
		n.voters.count(counting)
		n.mu.Lock()
		application, errApplication := n.applicationID.Usage()
		n.mu.Unlock()
		daemon, err := n.Usage()
		b.errs = append(b.errs, err, errApplication)
		n.cpu = daemon.CPU + application.CPU - n.cpu
		n.voters.mu.Lock()
		t, polls := n.Traffic(), n.voters.traffic
		n.voters.mu.Unlock()
		for i, count := range []int64{
			int64(daemon.CPU), int64(application.CPU), daemon.Switches,
			t.PacketsIn + polls.PacketsIn, t.PacketsOut + polls.PacketsOut, t.BytesIn + polls.BytesIn, t.BytesOut + polls.BytesOut,
		} {
			r[i] += float64(count)
		}
		for kind := range n.Sent {
			r[sentOfKind+kind] += float64(n.Sent[kind].Load())
		}
	}
	return r
}

func (b *build) beginMeasuring() { b.before, b.from = b.read(true), time.Now() }

func (b *build) endMeasuring() {
	for i, after := range b.read(false) {
		b.rates[i] = (after - b.before[i]) / time.Since(b.from).Seconds() / float64(len(b.nodes))
	}
}

// traffic counts both ways, with the headers of IPv4 and UDP.
func (b *build) traffic() float64 {
	return b.rates[bytesIn] + b.rates[bytesOut] + 28*(b.rates[packetsIn]+b.rates[packetsOut])
}

func (b *build) cpu() float64 { return b.rates[daemonCPU] + b.rates[applicationCPU] }

// report prints the cost of each build, and then what each did for it.
func report(builds []*build, out io.Writer) error {
	var errs []error
	for _, b := range builds {
		fmt.Fprintf(out, "%-10s x%.3f %6.1f us a sample, %.3f%% of a core (application %.3f%%); %.1f switches, %.0f packets in, %.0f out, %.1f KB in, %.1f KB out; %.0f GB a month (x%.3f)\n",
			b.name, b.cpu()/builds[0].cpu(), b.cpu()/1e3/(float64(b.count)*b.rounds), b.cpu()/1e7, b.rates[applicationCPU]/1e7,
			b.rates[switches], b.rates[packetsIn], b.rates[packetsOut], b.rates[bytesIn]/1e3, b.rates[bytesOut]/1e3, b.traffic()*month.Seconds()/1e9, b.traffic()/builds[0].traffic())
	}
	for _, b := range builds {
		fmt.Fprintf(out, "%s:", b.name)
		for i, name := range kindNames {
			fmt.Fprintf(out, " %.1f %s", b.rates[sentOfKind+int(wire.Ping)+i], name)
		}
		b.reportSampling(out)
		b.reportHits(out)
		if b.polls() {
			b.reportVoting(out)
		}
		if b.mix {
			b.reportMix(out)
		}
		errs = append(errs, b.errs...)
	}
	return errors.Join(errs...)
}

func (b *build) reportSampling(out io.Writer) {
	var asked, answered int64
	var waits []time.Duration
	var joined time.Duration
	var peakKiB, ownKiB int
	for _, n := range b.nodes {
		kib, err := n.PeakKiB()
		own, errOwn := n.OwnKiB()
		b.errs, ownKiB = append(b.errs, err, errOwn), ownKiB+own
		n.mu.Lock()
		waits, joined, peakKiB = append(waits, n.waits...), max(joined, n.joined), max(peakKiB, kib)
		n.mu.Unlock()
		asked, answered = asked+n.Asked.Load(), answered+n.Answered.Load()
	}
	fmt.Fprintf(out, "\n  answered %d of %d; %d rounds took %s; slowest start %.1f s; peak %.1f MiB, and %.1f of its own at the end\n",
		answered, asked, len(waits), spread(waits), joined.Seconds(), float64(peakKiB)/1024, float64(ownKiB)/1024/float64(len(b.nodes)))
	if answered != asked {
		b.errs = append(b.errs, fmt.Errorf("%s: some honest requests got no answer", b.name))
	}
}

func (b *build) reportHits(out io.Writer) {
	var counted, lifelong world.Hits
	for _, n := range b.nodes {
		now, ever := n.Hits()
		counted.Add(now)
		lifelong.Add(ever)
	}
	fmt.Fprintf(out, "  its peers proved their keys: %v", counted)
	if b.ages != nil {
		fmt.Fprintf(out, "; over its life: %v", lifelong)
	}
	fmt.Fprintln(out)
}

func (b *build) reportVoting(out io.Writer) {
	var votes, peers, queries, shares, unanswered int
	var holds []time.Duration
	for _, n := range b.nodes {
		n.mu.Lock()
		votes, peers = votes+n.votes, peers+n.peers
		n.mu.Unlock()
		n.voters.mu.Lock()
		queries, unanswered, holds = queries+n.voters.queries, unanswered+n.voters.unanswered, append(holds, n.voters.holds...)
		shares += n.voters.shares
		n.voters.mu.Unlock()
	}
	fmt.Fprintf(out, "  got %d of %d votes (%.2f%%) for %d queries, %d with a share; gave %d of %d, which took %s\n",
		votes, peers, 100*float64(votes)/float64(max(1, peers)), queries, shares, len(holds), len(holds)+unanswered, spread(holds))
}

func (b *build) reportMix(out io.Writer) {
	fmt.Fprint(out, "  by how often a daemon is asked:")
	for _, n := range b.nodes {
		fmt.Fprintf(out, " x%.2f %.0f us;", n.demand, n.cpu.Seconds()*1e6/b.duration.Seconds()/(float64(b.count)*b.rounds))
	}
	fmt.Fprintln(out)
}

func spread(waits []time.Duration) string {
	if len(waits) == 0 {
		return "no time"
	}
	slices.Sort(waits)
	ms := func(percent int) float64 { return waits[(len(waits)-1)*percent/100].Seconds() * 1e3 }
	var sum time.Duration
	for _, wait := range waits {
		sum += wait
	}
	return fmt.Sprintf("%.1f ms (mean %.1f, p99 %.1f, worst %.1f)", ms(50), sum.Seconds()*1e3/float64(len(waits)), ms(99), ms(100))
}
