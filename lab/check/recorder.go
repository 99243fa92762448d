package check

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/lab/check/measure"
	"github.com/tessellate/peersample/lab/check/timing"
)

// slowRound is the wait beyond which a round is counted as slow.
const slowRound = time.Second

// Recorder takes one node's events, in time order, from one goroutine at a
// time. Times count from the start of the run.
type Recorder struct {
	judge *Judge
	index int
	now   time.Duration

	life     life
	verified verified
	repeats  repeats
	// streaks[k] counts the latest successive rounds with at least k hostile peers.
	streaks [RoundSize + 1]uint32
	fair    fairness
	reach   measure.ReachGap
	starts  measure.Starts
	// rounds is nil unless the node is on the panel whose rounds are measured.
	rounds *measure.Rounds
	// shown is the attackers' share of about the last 20 of those.
	shown float64

	samples, unowned uint64
	traffic          measure.Traffic
	cpu              time.Duration
	maxRSS           int64
	// See Watch and Lived.
	counters func() timing.Spent
	streams  bool
	lived    timing.Spent
	// See Ran.
	steady  timing.Use
	lastRan time.Duration
}

func newRecorder(j *Judge, index int) *Recorder {
	r := &Recorder{
		judge: j, index: index, verified: verified{handshakes: table{uses: usesMask}},
		life: newLife(&j.world.Nodes[index]), fair: newFairness(j.world), rounds: newRounds(j.world, index),
	}
	r.life.spent = r.spent
	return r
}

// roundsPanel is about the most nodes whose rounds are measured.
const roundsPanel = 400

func newRounds(w *World, node int) *measure.Rounds {
	const leastStride = 4
	n := &w.Nodes[node]
	if node%max(leastStride, len(w.Nodes)/roundsPanel) != 0 || n.Greedy || n.Truth == nil {
		return nil
	}
	return measure.NewRounds(hashHost(n.Host), w.Launched+MaxAge)
}

// at moves the node's clock to t, but never backwards or beyond the run.
func (r *Recorder) at(t time.Duration) time.Duration {
	r.now = min(max(r.now, t), r.judge.world.Duration)
	r.life.advance(r.now)
	return r.now
}

// Up notes that the node's process started.
func (r *Recorder) Up(t time.Duration, how Start) {
	r.Down(t)
	if up := r.judge.world.Nodes[r.index].Up; how == FirstStart && len(up) > 0 && up[0].From > max(coldStart, r.judge.world.Launched) {
		how = joined
	}
	r.life.start(r.now, how)
	r.starts.Begin(r.now, r.life.cause.String())
}

// Down notes that the node's process ended. Its handshakes end with it.
func (r *Recorder) Down(t time.Duration) {
	r.Pause(t)
	r.starts.End()
	r.verified.handshakes, r.verified.waiting = table{uses: usesMask}, 0
}

// Pause notes that the node's process was frozen.
func (r *Recorder) Pause(t time.Duration) {
	r.life.stop(r.at(t))
	r.rounds.Interrupt()
}

// Resume notes that the node's process runs again.
func (r *Recorder) Resume(t time.Duration) { r.life.start(r.at(t), resumed) }

// MoveTo notes that the node's running process took the address of next, which
// inherits its handshakes and its window.
func (r *Recorder) MoveTo(t time.Duration, next *Recorder) {
	r.verified.file(t, nil)
	next.verified.handshakes = r.verified.handshakes
	r.Down(t)
	next.fair, r.fair = r.fair, next.fair
	next.life.remembers = r.life.remembers
	next.Watch(r.counters, r.streams)
	next.life.start(next.at(t), moved)
}

// Handshake notes that an answer reached the node at t. It must come before the
// rounds that rest on it, but need not be in time order with them.
func (r *Recorder) Handshake(t time.Duration, h Handshake) { r.verified.add(min(t, r.now), h) }

// Refusal notes that the node refused its client.
func (r *Recorder) Refusal(t time.Duration, reason string) {
	t = r.at(t)
	owed := r.life.bear(t, false)
	r.life.refused(t, reason)
	r.rounds.Interrupt()
	tally := r.judge.borrow()
	if owed {
		tally.Seconds[second(t)].Missed++
	}
	tally.Bins[second(t)/r.fair.binWidth].Refused++
	r.judge.giveBack(tally)
}

// Failure notes that a call ended with neither a round nor a refusal.
func (r *Recorder) Failure(t time.Duration) {
	if t = r.at(t); anyHolds(r.judge.world.Faults, t) {
		return
	}
	tally := r.judge.borrow()
	tally.FailedCalls++
	r.judge.giveBack(tally)
}

// Round notes the peers that the node's client received at t, of which it reads
// only Host and Key. A latency of zero means that none was measured. It returns
// how many of them are hostile.
func (r *Recorder) Round(t time.Duration, peers []*core.Peer, latency time.Duration) (hostile int) {
	now := r.at(t)
	tally := r.judge.borrow()
	defer r.judge.giveBack(tally)

	// Age is judged by the true time, even of a reply that comes after the end or is reported late.
	bad, dead, squares := r.inspect(tally, t-latency, t, second(now), peers)
	r.repeats.check(now, tally.prefixes)
	r.samples += uint64(len(peers))
	if age, first := r.starts.Served(now, len(peers), bad); first && r.life.since > r.judge.world.Launched && len(peers) == RoundSize {
		tally.FirstRounds.Note(age, bad)
	}
	if r.rounds != nil {
		r.rounds.Add(now, tally.prefixes, r.drawable(second(now), measure.Ratio(bad, len(peers))), &tally.Independence)
	}

	bin := &tally.Bins[second(now)/r.fair.binWidth]
	bin.Served++
	bin.Samples += uint64(len(peers))
	bin.Hostile += uint64(bad)
	switch {
	case latency <= 0:
	case anyHolds(r.judge.world.Faults, now):
		if tally.FaultLatency.Add(latency); r.streams {
			tally.Streamed[1].Add(latency)
		}
	default:
		if tally.Latency.Add(latency); r.streams {
			tally.Streamed[0].Add(latency)
		}
		if latency > slowRound && !anyHolds(r.judge.world.Faults, now-latency) {
			tally.SlowRounds++
		}
	}

	tally.Seconds[second(now)].Served++
	r.life.bear(now, true)
	r.life.served(now, len(peers), bad)
	r.fair.add(second(now), len(peers), bad, squares)
	tally.Samples += uint64(len(peers))
	tally.Hostile += uint64(bad)
	tally.Dead += uint64(dead)
	if len(peers) == RoundSize {
		tally.Rounds[bad]++
		for k := 1; k <= bad; k++ {
			r.streaks[k]++
			tally.Streaks[k] = max(tally.Streaks[k], r.streaks[k])
		}
		clear(r.streaks[bad+1:])
	}
	return bad
}

// inspect does the work that each sample needs, and counts the hostile, the departed, and what
// the round adds to a window's squares. It leaves the round's prefixes in the tally.
func (r *Recorder) inspect(tally *tally, asked, t time.Duration, sec int, peers []*core.Peer) (bad, dead, squares int) {
	j, d := r.judge, r.judge.directory
	seen := &tally.seen[sec%len(tally.seen)]
	if sec != seen.second {
		j.flush(seen)
		seen.second = sec
	}
	tags, prefixes := tally.tags[:0], tally.prefixes[:0]
	for _, p := range peers {
		tags = append(tags, tagOf(p.Host, hashKey(&p.Key)))
		prefixes = append(prefixes, uint64(j.world.Rules.Of(p.Host)))
	}
	tally.tags, tally.prefixes = tags, prefixes
	r.verified.file(asked, tags) // however late the round is, what it was dealt from is not forgotten

	for i, p := range peers {
		e := r.verified.check(t, tags[i], p.Host)
		if e.value == 0 {
			e.value = d.lookUp(p.Host)
		}
		if squares += e.use(allUses); e.value == hostile {
			bad++
			continue
		}
		index := e.value - 1
		h := &d.nodes[index]
		if int(index) == r.index {
			r.repeats.Self.note(t)
			continue
		}
		left := sec >= int(h.safe) && !anyHolds(j.world.Nodes[index].Up, min(t, j.world.Duration-1))
		if left {
			// It still counts for its prefix. A steady prefix of one node has no
			// leavers, so the others would otherwise seem to be drawn less.
			dead++
		} else {
			seen.nodes[index/64] |= 1 << (index % 64)
		}
		if !j.counted[sec] {
			continue
		}
		tally.Counted++
		tally.Squares += uint64(e.use(countedUses))
		tally.byPrefix[h.prefix]++
		if sec >= int(h.mature) && !left {
			tally.byNode[index]++
		}
	}
	return bad, dead, squares
}

// Reach notes the reach that came with the node's latest round.
func (r *Recorder) Reach(stated float64) {
	r.fair.state(stated)
	if truth := r.judge.world.Nodes[r.index].Truth; truth != nil {
		t := truth[second(r.now)]
		r.reach.Note(r.now, stated, t.Low, t.High)
	}
}

// TooSoon precedes a round, with how many of its peers the node has said come too soon.
func (r *Recorder) TooSoon(peers int) {
	if peers > 0 {
		r.rounds.Mark()
	}
}

// AddTraffic adds what has crossed the node's edge since about its last event.
func (r *Recorder) AddTraffic(t measure.Traffic) {
	w := r.judge.world
	r.traffic.Add(t)
	r.life.strain(r.now, t)
	r.starts.Carry(r.now, t, r.life.serving && !anyHolds(w.Faults, r.now))
	if r.now < w.Launched+Grace && w.Nodes[r.index].Seed {
		r.starts.CarryAsSeed(r.now, t)
	}
}

// Unowned notes bytes that the node sent to an address that nobody in the run has.
func (r *Recorder) Unowned(to prefix.Host, bytes int) {
	r.unowned += uint64(bytes)
	r.judge.target(to).Add(uint64(bytes))
}

// WarmUnowned fetches the counter that Unowned will add to. Atomic additions wait
// for memory one at a time, and these reads do not.
func (r *Recorder) WarmUnowned(to prefix.Host) { r.judge.target(to).Load() }

// Usage adds CPU time that the node's process used, and notes its largest size.
func (r *Recorder) Usage(cpu time.Duration, maxRSSBytes int64) {
	r.cpu += cpu
	r.maxRSS = max(r.maxRSS, maxRSSBytes)
}

// Row is the judgement of one node, apart from whether others sampled it.
type Row struct {
	Node     int
	Fair     Fairness
	Verified Verification
	Repeats  Repeats
	Life     Life
	Reach    measure.ReachGap
	Starts   []measure.StartRecord
	// Peak is a seed's busiest time in the cold start.
	Peak measure.Peak

	Samples, HonestGossip, HostileGossip, Bytes uint64
	CPU                                         time.Duration
	MaxRSS                                      int64
	// Lived adds up its processes that have ended.
	Lived timing.Spent
	// Steady is what they used in steady seconds.
	Steady timing.Use
}

// finish judges the node as if the run ended at end, and leaves r as it was.
func (r *Recorder) finish(end time.Duration, totals *Totals) Row {
	totals.Traffic.Add(r.traffic)
	totals.Unowned += r.unowned
	totals.Steady.Add(r.starts.Steady)
	return Row{
		Node:     r.index,
		Fair:     r.fair.finish(second(end), totals.Bins, !r.judge.world.Nodes[r.index].Shunned),
		Verified: r.verified.Verification,
		Repeats:  r.repeats.Repeats,
		Life:     r.life.finish(max(end, r.now)),
		Reach:    r.reach,
		Starts:   slices.Clone(r.starts.Records),
		Peak:     r.starts.Peak,

		Samples:       r.samples,
		HonestGossip:  r.traffic.HonestGossip,
		HostileGossip: r.traffic.HostileGossip,
		Bytes:         r.traffic.BytesIn + r.traffic.BytesOut,
		CPU:           r.cpu,
		MaxRSS:        r.maxRSS,
		Lived:         r.lived,
		Steady:        r.steady,
	}
}

// Breach counts the times that a node broke a rule.
type Breach struct {
	Count uint64
	First time.Duration
}

// note counts one, and reports whether it is the first.
func (b *Breach) note(t time.Duration) bool {
	if b.Count++; b.Count == 1 {
		b.First = t
	}
	return b.Count == 1
}
