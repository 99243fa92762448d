package check

import (
	"flag"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample/lab/check/sighting"
	"github.com/tessellate/peersample/lab/scenario"
)

var thinHosts = flag.Int("thin-hosts", 0, "measure what thinning costs on this many hosts of 50 nodes (slow)")

// TestThinningRaisesNoFalseAlarm judges one ideal run twice: from the hosts'
// thinned parts, and with every sighting.
func TestThinningRaisesNoFalseAlarm(t *testing.T) {
	hosts := *thinHosts
	if hosts == 0 {
		t.Skip("needs -thin-hosts")
	}
	w, p := plannedWorld(t, "flood", scenario.Overrides{Nodes: 50 * hosts, Duration: 10 * time.Minute}, hosts)
	d, parts, all := newIdeal(w), make([]*Part, hosts), make(sighting.Set, w.seconds())
	d.tamper = func(_ int, t time.Duration, a *act) { a.refuse = a.refuse || t < w.FloorMet }
	var workers sync.WaitGroup
	var lock sync.Mutex
	turns, largest := make(chan struct{}, runtime.GOMAXPROCS(0)), 0
	for host := range hosts {
		workers.Go(func() {
			turns <- struct{}{}
			defer func() { <-turns }()
			j := New(w)
			for node := range p.Nodes {
				if p.Nodes[node].Host == host {
					d.play(j, node)
				}
			}
			file := j.Part(0, w.Duration, HostInfo{Index: host, Count: hosts}).File()
			parts[host], _ = decodePart(file)
			lock.Lock()
			defer lock.Unlock()
			largest = max(largest, len(file))
			for sec, seen := range j.seen {
				if seen != nil {
					all.Union(sec, seen)
				}
			}
		})
	}
	workers.Wait()
	began := time.Now()
	thinned := summarize(t, w, parts...)
	t.Logf("largest part %d bytes; merged in %v", largest, time.Since(began))
	parts[0].Sightings = all.Encode(len(w.Nodes))
	for i, s := range []*Summary{thinned, summarize(t, w, parts...)} {
		t.Logf("%s: longest wait %.0fs, first sampled %+v", [...]string{"thinned", "exact"}[i], s.LongestUnseenSeconds, s.Recoveries[0].FirstSampled)
	}
	e := thinned.Evenness
	t.Logf("worst window %.4f; chi-square %.0f over %d prefixes, p %.2g", thinned.WorstWindowShare, e.ChiSquare, e.Prefixes, e.PValue)
	if !thinned.PromisesHeld {
		t.Error(printed(thinned))
	}
}
