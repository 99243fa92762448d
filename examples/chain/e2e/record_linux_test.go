package e2e

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// event is a line of a voter's log.
type event struct {
	Time   time.Time
	Msg    string
	Height uint64
	ID     string
	Bytes  int
	After  time.Duration
	Peer   netip.AddrPort
}

func (e event) made() time.Time { return e.Time.Add(-e.After) }

// record gathers what the voters log. It is safe for concurrent use.
type record struct {
	mu        sync.Mutex
	finals    []event
	decided   map[uint64]string
	firstMade map[uint64]string
	contested map[uint64]bool
	newest    map[*node]event
	lost      map[*node]uint64
	restarted map[*node]bool
	missed    map[netip.AddrPort]time.Time
	tails     map[*node][]string
	broken    error
}

func newRecord() *record {
	return &record{
		decided: map[uint64]string{}, firstMade: map[uint64]string{}, contested: map[uint64]bool{}, restarted: map[*node]bool{},
		newest: map[*node]event{}, lost: map[*node]uint64{}, missed: map[netip.AddrPort]time.Time{}, tails: map[*node][]string{},
	}
}

// read takes a process's log until it ends. Only honest voters log in JSON.
func (r *record) read(n *node, log io.Reader) {
	const tailLines = 30
	for lines := bufio.NewScanner(log); lines.Scan(); {
		r.mu.Lock()
		r.tails[n] = append(r.tails[n][max(0, len(r.tails[n])-tailLines):], lines.Text())
		if e := (event{}); json.Unmarshal(lines.Bytes(), &e) == nil {
			r.note(n, e)
		}
		r.mu.Unlock()
	}
}

func (r *record) note(n *node, e event) {
	switch e.Msg {
	case "made":
		r.firstMade[e.Height] = cmp.Or(r.firstMade[e.Height], e.ID)
		if r.firstMade[e.Height] != e.ID {
			r.contested[e.Height] = true
		}
	case "missing vote":
		if e.Time.After(r.missed[e.Peer]) {
			r.missed[e.Peer] = e.Time
		}
	case "validator":
		r.restarted[n] = true
	case "final":
		r.decided[e.Height] = cmp.Or(r.decided[e.Height], e.ID)
		if r.decided[e.Height] != e.ID {
			r.broken = fmt.Errorf("at height %d, %s has finalised %s and another voter %s", e.Height, n.addr, e.ID, r.decided[e.Height])
		}
		// A voter that is killed between executing a block and noting that repeats it, as it starts.
		last, restarted := r.newest[n].Height, r.restarted[n]
		if delete(r.restarted, n); restarted && e.Height == last {
			return
		}
		if e.Height != last+1 {
			r.broken = fmt.Errorf("%s has executed height %d after %d", n.addr, e.Height, last)
		}
		r.newest[n] = e
		if e.Height > r.lost[n] {
			r.finals = append(r.finals, e)
		}
	}
}

// locked reads something from the record.
func locked[T any](r *record, read func() T) T {
	r.mu.Lock()
	defer r.mu.Unlock()
	return read()
}

func (r *record) violation() error { return locked(r, func() error { return r.broken }) }

func (r *record) highest(n *node) uint64 {
	return locked(r, func() uint64 { return r.newest[n].Height })
}

func (r *record) newestMade(n *node) time.Time {
	return locked(r, func() time.Time { return r.newest[n].made() })
}

func (r *record) tail(n *node) string {
	return locked(r, func() string { return strings.Join(r.tails[n], "\n") })
}

func (r *record) lastMissed(n *node) time.Time {
	return locked(r, func() time.Time { return r.missed[n.addr] })
}

// forget is for a voter that has lost its disk, or gone back to one of an earlier height. Each height is timed only the first time.
func (r *record) forget(n *node, height uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lost[n] = r.newest[n].Height
	r.newest[n] = event{Height: height}
}

// finality sums up how long after their making the blocks of a period became final, at each voter.
func (r *record) finality(from, to time.Time) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	var seconds []float64
	sizes := map[uint64]int{}
	for _, e := range r.finals {
		if e.made().After(from) && e.made().Before(to) {
			seconds, sizes[e.Height] = append(seconds, e.After.Seconds()), e.Bytes
		}
	}
	if len(seconds) == 0 {
		return "no blocks"
	}
	total := 0
	for _, size := range sizes {
		total += size
	}
	slices.Sort(seconds)
	n := len(seconds)
	return fmt.Sprintf("%d blocks of %d KB on average; %d decisions, final after %.1f s (median), %.1f s (99%%), %.1f s (all)",
		len(sizes), total/len(sizes)/1000, n, seconds[n/2], seconds[n*99/100], seconds[n-1])
}

// report is called once all processes have ended.
func (r *record) report(t *testing.T) {
	must(t, r.violation())
	t.Logf("whole run, with rivals at %d heights: %s", len(r.contested), r.finality(time.Time{}, time.Now()))
	if len(r.contested) == 0 {
		t.Error("no height had rival blocks")
	}
}
