package testbed

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/lab/check"
	"github.com/tessellate/peersample/lab/check/measure"
	"github.com/tessellate/peersample/lab/check/voting"
	"github.com/tessellate/peersample/lab/machine"
	"github.com/tessellate/peersample/lab/trace"
)

// observer passes what the host's clients and taps see to the judge and the trace.
// Each subject has its own lock, since thousands of clients would queue for one.
type observer struct {
	host  *host
	world *check.World
	// joined is when this process entered the run, and label names its files.
	joined time.Duration
	label  string
	trace  *trace.Writer // nil without a trace

	// judging is shared by all who use a recorder, and taken whole to sum them up.
	judging sync.RWMutex
	judge   *check.Judge

	counting sync.Mutex
	voting   *voting.Tally

	samples, hostile atomic.Uint64

	mu       sync.Mutex
	subjects map[*subject]struct{}
	notes    notes
	// awake is when the observer last ran, and freezes are the host's pauses so far.
	awake   time.Duration
	freezes []check.Span
}

// subject is one process of a node.
type subject struct {
	stopping atomic.Bool
	// holding says that its client has a reply that the judge has yet to see.
	holding atomic.Bool
	tap     *tap
	// queue is set before its clients start.
	queue *machine.Queue
	meter meter

	mu       sync.Mutex
	addr     prefix.Host
	recorder *check.Recorder
	// last is the time of its latest event, and thawed the end of the latest freeze that it knows of.
	last, thawed          time.Duration
	paused, serving, gone bool
	peers                 []core.Peer
	pointers              []*core.Peer
}

func newObserver(h *host) (*observer, error) {
	o := &observer{host: h, world: check.FromPlan(h.plan), subjects: map[*subject]struct{}{}}
	o.world.Command = h.Command
	o.judge, o.voting = check.New(o.world), voting.New(0)
	if h.votes() {
		o.voting.Every = h.Scenario.Clients.VoteEvery.Duration
	}
	o.awake, o.label = h.clock(), fmt.Sprintf("host%04d", h.Index)
	if o.joined = max(0, o.awake); o.joined > 0 {
		o.label += fmt.Sprintf("-from%dms", o.joined.Milliseconds())
		o.notes.add(fmt.Sprintf("joined the run at %.1fs", o.joined.Seconds()))
	} else if err := removeResults(h.OutDir, o.label); err != nil {
		return nil, err
	}
	if h.Index == 0 && !h.PlainFlood && h.Scenario.Attack.PrefixShare > 0 {
		o.notes.add(fmt.Sprintf("flood packets past %d a second at one node, and its packets to the attackers, passed through shared memory, which lowers its CPU figure; --plain-flood turns that off", plainPerSecond))
	}
	if h.Index == 0 && h.Gather > 0 && len(h.Hosts) > 1 {
		o.notes.add(fmt.Sprintf("packets between hosts waited up to %v to leave together, which lowers the CPU figures", h.Gather))
	}
	if h.Index == 0 && h.Relay {
		o.notes.add("packets between hosts were relayed by a third host, so links count most of them twice")
	}
	if !h.Trace {
		return o, nil
	}
	if h.Index == 0 && o.joined == 0 {
		if err := trace.WriteSplits(filepath.Join(h.OutDir, "trace-"+o.label+"-splits.jsonl"), &h.plan.Network, h.plan.Duration); err != nil {
			return nil, err
		}
	}
	var err error
	o.trace, err = trace.Create(filepath.Join(h.OutDir, "trace-"+o.label+".jsonl"))
	return o, err
}

// removeResults removes what this host wrote in an earlier run, which a merge
// would take for part of this one.
func removeResults(dir, label string) error {
	files, err := os.ReadDir(dir)
	for _, f := range files {
		part, _ := filepath.Match("part-"+label+"*.bin", f.Name())
		trace, _ := filepath.Match("trace-"+label+"*.jsonl", f.Name())
		if err == nil && (part || trace) {
			err = os.Remove(filepath.Join(dir, f.Name()))
		}
	}
	return err
}

// wake returns the time, and the host's pauses until then.
func (o *observer) wake() (now time.Duration, freezes []check.Span) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if now = o.host.clock(); now-o.awake > stallLimit && now > 0 {
		o.stalled(max(0, o.awake), now)
	}
	o.awake = now
	return now, o.freezes
}

// frozenSince reports whether a pause of the host has ended after t.
func (o *observer) frozenSince(t time.Duration) bool {
	_, freezes := o.wake()
	return len(freezes) > 0 && freezes[len(freezes)-1].To > t
}

// enter takes a subject's lock until exit, and returns the time.
func (o *observer) enter(s *subject) time.Duration {
	o.judging.RLock()
	s.mu.Lock()
	now, freezes := o.wake()
	for _, f := range freezes {
		if f.To > max(s.thawed, s.last) && !s.paused && !s.gone {
			s.recorder.Pause(f.From)
			o.life(s, f.From, "pause")
			s.recorder.Resume(f.To)
			o.life(s, f.To, "resume")
		}
		s.thawed = max(s.thawed, f.To)
	}
	return now
}

func (o *observer) exit(s *subject) {
	s.mu.Unlock()
	o.judging.RUnlock()
}

// life records that a process went up or down, or was paused or resumed.
func (o *observer) life(s *subject, t time.Duration, event string) {
	if s.last = max(s.last, t); o.trace != nil {
		o.trace.Life(s.last, event, s.addr)
	}
}

func (o *observer) up(node int, tap *tap, how check.Start) *subject {
	s := &subject{addr: o.host.plan.Nodes[node].Addr, tap: tap, gone: true, meter: meter{host: o.host}}
	now := o.enter(s)
	defer o.exit(s)
	s.recorder, s.gone = o.judge.Node(node), false
	o.mu.Lock()
	o.subjects[s] = struct{}{}
	o.mu.Unlock()
	s.recorder.Watch(s.meter.spent, !o.host.calls(&o.host.plan.Nodes[node]))
	s.recorder.Up(now, how)
	o.life(s, now, "up")
	return s
}

func (o *observer) leave(s *subject, planned bool) {
	now := o.enter(s)
	defer o.exit(s)
	o.drain(s, now)
	s.gone = true
	s.recorder.Lived(s.meter.stop())
	o.mu.Lock()
	delete(o.subjects, s)
	o.mu.Unlock()
	if planned {
		s.recorder.Down(now)
		o.life(s, now, "down")
	}
}

func (o *observer) pause(s *subject) {
	now := o.enter(s)
	defer o.exit(s)
	o.drain(s, now)
	s.paused, s.serving = true, false
	s.recorder.Pause(now)
	o.life(s, now, "pause")
}

func (o *observer) resume(s *subject) {
	now := o.enter(s)
	defer o.exit(s)
	s.paused = false
	s.recorder.Resume(now)
	o.life(s, now, "resume")
}

func (o *observer) move(s *subject, node int) {
	now := o.enter(s)
	defer o.exit(s)
	o.drain(s, now)
	next := o.judge.Node(node)
	s.recorder.MoveTo(now, next)
	o.life(s, now, "down")
	s.recorder, s.addr = next, o.host.plan.Nodes[node].Addr
	o.life(s, now, "up")
}

// date returns when a reply came, and must be its client's first step: on a full core any lock
// or system call can take seconds. Until the reply is handed in, tick records nothing later for that subject.
func (o *observer) date(s *subject) time.Duration {
	s.holding.Store(true)
	return o.host.clock()
}

// handIn is enter for a reply that has been dated.
func (o *observer) handIn(s *subject) {
	o.enter(s)
	s.holding.Store(false)
}

// receive is date and handIn at once.
func (o *observer) receive(s *subject) time.Duration {
	defer o.handIn(s)
	return o.date(s)
}

// round records a dated round that was asked for or due at a time. It counts as received no sooner.
func (o *observer) round(s *subject, asked, received time.Duration, round *peersample.Round) {
	o.handIn(s)
	defer o.exit(s)
	o.record(s, asked, max(asked, received), round)
}

func (o *observer) record(s *subject, asked, received time.Duration, round *peersample.Round) {
	peers := round.Peers
	if received < s.thawed-stallLimit/2 {
		return // the client itself was frozen with the round in its hands
	}
	o.drain(s, received)
	s.peers, s.pointers = s.peers[:0], s.pointers[:0]
	for i := range peers {
		s.peers = append(s.peers, core.Peer{Host: prefix.From(peers[i].Addr), Key: sign.Key(peers[i].ID)})
	}
	for i := range s.peers {
		s.pointers = append(s.pointers, &s.peers[i])
	}
	o.samples.Add(uint64(len(peers)))
	s.serving, s.last = true, max(s.last, received)
	s.recorder.TooSoon(round.TooSoon)
	o.hostile.Add(uint64(s.recorder.Round(s.last, s.pointers, received-asked)))
	s.recorder.Reach(round.Reach)
	if o.trace != nil {
		o.trace.Round(s.last, s.addr, s.pointers)
	}
}

func (o *observer) refusal(s *subject, reason string) {
	now := o.receive(s)
	defer o.exit(s)
	o.drain(s, now)
	s.serving, s.last = false, max(s.last, now)
	s.recorder.Refusal(s.last, reason)
	if o.trace != nil {
		o.trace.Refusal(s.last, s.addr, reason)
	}
}

// failure notes a request that got neither a round nor a refusal.
func (o *observer) failure(s *subject, err error) {
	now := o.receive(s)
	defer o.exit(s)
	s.last = max(s.last, now)
	s.recorder.Failure(s.last)
	o.note("a request failed: " + err.Error())
}

func (o *observer) note(text string) { o.noteTimes(text, 1) }

func (o *observer) noteTimes(text string, times uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.notes.addTimes(text, times)
}

func (o *observer) bill(s *subject, due machine.Usage) {
	now := o.enter(s)
	defer o.exit(s)
	s.recorder.Usage(due.CPU, due.MaxRSS)
	if !s.stopping.Load() { // the last bill includes what the kernel spends on ending the process
		s.recorder.Ran(now, due.CPU)
	}
}

// drain empties the subject's tap, but for handshakes after a time. Those would move
// the subject's clock past a reply of that time, and could vouch for a stale peer of it.
func (o *observer) drain(s *subject, until time.Duration) {
	s.tap.handshakes.drainWhile(func(h *handshake) bool {
		if h.at > until {
			return false
		}
		s.recorder.Handshake(h.at, h.Handshake)
		if s.last = max(s.last, h.at); o.trace != nil {
			o.trace.Handshake(s.last, s.addr, h.Peer, h.Sent)
		}
		return true
	})
	s.tap.traffic.drain(func(t *measure.Traffic) { s.recorder.AddTraffic(*t) })
	s.tap.strays.drain(func(p *stray) { s.recorder.Unowned(p.to, p.bytes) })
	if lost := s.tap.handshakes.lost.Swap(0); lost > 0 {
		o.noteTimes("an answer was dropped because the host process fell behind", lost)
	}
	if lost := s.tap.strays.lost.Swap(0); lost > 0 {
		o.noteTimes("a packet to an unowned address went uncounted", lost)
	}
}

// tick is called once a second.
func (o *observer) tick() Progress {
	p := Progress{Duration: o.world.Duration, Samples: o.samples.Load(), Hostile: o.hostile.Load()}
	p.Elapsed, _ = o.wake()
	o.mu.Lock()
	subjects := slices.Collect(maps.Keys(o.subjects))
	o.mu.Unlock()
	for _, s := range subjects {
		if now := o.enter(s); !s.gone {
			if !s.holding.Load() {
				o.drain(s, now) // its client may be waiting
			}
			if p.Up++; s.serving {
				p.Serving++
			}
		}
		o.exit(s)
	}
	return p
}

// part judges the run so far.
func (o *observer) part(info check.HostInfo) *check.Part {
	o.judging.Lock()
	defer o.judging.Unlock()
	now, _ := o.wake()
	o.mu.Lock()
	info.Notes = o.notes.list()
	o.mu.Unlock()
	part := o.judge.Part(o.joined, min(now, o.world.Duration), info)
	part.Voting = o.voting.Clone()
	return part
}

func (o *observer) closeTrace() error {
	if o.trace == nil {
		return nil
	}
	return o.trace.Close()
}
