package sim

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/reach"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

// probe is a Node that writes down what the simulator does to it. At each step it
// sends its seeds a packet that says how long it has run.
type probe struct {
	config  core.Config
	started core.Instant
	pause   time.Duration
	// steps and requests are times since it started.
	steps, requests []time.Duration
	heard           []heard
	// floors holds when it was given each new floor.
	floors map[int]time.Duration
}

type heard struct {
	from     prefix.Host
	at, sent time.Duration
}

func (p *probe) Receive(now core.Instant, from, _ prefix.Host, packet []byte, _ core.Outbox) {
	p.heard = append(p.heard, heard{from, now - p.started, time.Duration(le.Uint64(packet))})
}

func (p *probe) Advance(now core.Instant, out core.Outbox) {
	p.steps = append(p.steps, now-p.started)
	for _, seed := range p.config.Seeds {
		out.Send(prefix.Host{}, seed, le.AppendUint64(nil, uint64(now-p.started)))
	}
}

func (p *probe) Sample(now core.Instant, _ core.Request, buf []*core.Peer) (core.Round, error) {
	p.requests = append(p.requests, now-p.started)
	return core.Round{Peers: buf}, nil
}

func (p *probe) SetFloors(now core.Instant, f core.Floors) { p.floors[f.All] = now - p.started }

func (p *probe) Pause() time.Duration { return p.pause }

func (p *probe) Warm() {}

func (p *probe) Serving(core.Instant) bool { return true }

var savedHosts = []prefix.Host{prefix.V4(0x01020304, 5), {Hi: 0x2a00 << 48, Lo: 6, Port: 7}, prefix.V4(0xc8090a0b, 0xffff)}

// Snapshot records as a size the time for which the probe has run.
func (p *probe) Snapshot() core.Snapshot {
	return core.Snapshot{Hosts: savedHosts, Usual: reach.Usual{Sizes: []reach.Seen{{Prefixes: p.steps[len(p.steps)-1].Seconds()}}}, Met: 7}
}

// runProbes runs a quiet network with the given faults. It returns the probes in
// order of starting, by address; those behind a router have the zero address.
func runProbes(t *testing.T, faults string) (*plan.Plan, map[prefix.Host][]*probe) {
	t.Helper()
	return runPausingProbes(t, core.Step, faults)
}

// runPausingProbes is runProbes with a given time between a node's steps.
func runPausingProbes(t *testing.T, pause time.Duration, faults string) (*plan.Plan, map[prefix.Host][]*probe) {
	t.Helper()
	s, err := scenario.Parse([]byte(`nodes = 20
duration = "200s"
start_within = "1s"
churn = 0.0
attack.prefix_share = 0.0
links = {loss = 0.0, poor = 0.2, poor_loss = 0.0}
` + faults))
	if err != nil {
		t.Fatal(err)
	}
	p := planOf(t, s)
	var mu sync.Mutex
	probes := map[prefix.Host][]*probe{}
	simulate(t, p, Options{Sampler: func(config core.Config, now core.Instant) Node {
		mu.Lock()
		defer mu.Unlock()
		node := &probe{config: config, started: now, pause: pause, floors: map[int]time.Duration{}}
		probes[config.Advertise] = append(probes[config.Advertise], node)
		return node
	}})
	return p, probes
}

func TestEveryPacketComesInOrderAtTheFirstStepAfterItsDelay(t *testing.T) {
	for pause := core.Step; pause <= core.Rest; pause += core.Step {
		t.Run(pause.String(), func(t *testing.T) { checkDelivery(t, pause) })
	}
}

func checkDelivery(t *testing.T, pause time.Duration) {
	t.Helper()
	p, probes := runPausingProbes(t, pause, "")
	to := &p.Nodes[0]
	last, counts := time.Duration(0), map[int]int{}
	for _, h := range probes[to.Addr][0].heard {
		owner, _ := p.Lookup(h.from)
		from := &p.Nodes[owner.Index]
		arrival := from.Start + h.sent + from.Link.Delay() + to.Link.Delay()
		if wait := to.Start + h.at - arrival; wait < 0 || wait >= pause || arrival < last {
			t.Fatalf("a packet that arrived at %v was read %v later, after one of %v", arrival, wait, last)
		}
		last = arrival
		counts[owner.Index]++
	}
	for i, from := range p.Nodes[1:] {
		// Those of the first and last second may find the receiver not running.
		sent, slack := len(probes[from.Addr][0].steps), int(2*time.Second/core.Step)
		if got := counts[i+1]; slices.Contains(from.Seeds, to.Addr) && (got < sent-slack || got > sent) {
			t.Errorf("%d of the %d packets from node %d came", got, sent, i+1)
		}
	}
	if len(counts) == 0 {
		t.Error("the first seed heard nothing")
	}
}

func TestClientsAskAtTheirRate(t *testing.T) {
	for _, pause := range []time.Duration{core.Step, core.Rest} {
		p, probes := runPausingProbes(t, pause, "clients.greedy = 0.5")
		for _, n := range p.Nodes {
			got, want := len(probes[n.Addr][0].requests), n.RoundsPerSecond*200
			if got > want || got < want-2*n.RoundsPerSecond {
				t.Errorf("%d requests at %d a second", got, n.RoundsPerSecond)
			}
		}
	}
}

func TestRestartFindsTheDiskOfThePlan(t *testing.T) {
	// Saves come on first serving, and 30 and 90 seconds later.
	for disk, savedAt := range map[scenario.Disk]float64{
		scenario.GoodDisk: 90, scenario.FullDisk: 90, scenario.OldDisk: 0, scenario.DamagedDisk: -1, scenario.EmptyDisk: -1,
	} {
		t.Run(string(disk), func(t *testing.T) {
			p, probes := runProbes(t, fmt.Sprintf(`fault = [{kind = "kill", at = "120s", for = "10s", disk = %q}]`, disk))
			runs := probes[p.Nodes[0].Addr]
			before, after := runs[0].config, runs[1].config
			if kept := before.Signer.Key() == after.Signer.Key(); kept != (disk != scenario.EmptyDisk) {
				t.Errorf("kept its key: %v", kept)
			}
			if before.Entropy == after.Entropy {
				t.Error("the entropy was used twice")
			}
			if savedAt < 0 {
				if len(after.Saved.Hosts) > 0 {
					t.Errorf("found %v", after.Saved)
				}
				return
			}
			age := 130 - p.Nodes[0].Start.Seconds() - after.Saved.Usual.Largest()
			if !slices.Equal(after.Saved.Hosts, savedHosts) || after.Saved.Met != 7 ||
				after.Saved.Usual.Largest() < savedAt || after.Saved.Usual.Largest() > savedAt+1 ||
				(after.Downtime-time.Duration(age*float64(time.Second))).Abs() > time.Millisecond {
				t.Errorf("found %v, %v old; want the save at %v s", after.Saved, after.Downtime, savedAt)
			}
		})
	}
}

func TestFullDiskKeepsTheEarlierSaveAndClockStepAgesIt(t *testing.T) {
	p, probes := runProbes(t, `fault = [
	{kind = "kill", at = "40s", for = "5s", disk = "full"},
	{kind = "clock-step", at = "50s", step = "1h"},
	{kind = "kill", at = "150s", for = "5s"}]`)
	runs := probes[p.Nodes[0].Addr]
	second, third := runs[1].config, runs[2].config
	if third.Saved.Usual.Largest() != second.Saved.Usual.Largest() || third.Downtime != second.Downtime+110*time.Second+time.Hour {
		t.Errorf("found the save of %v s, %v old, and then that of %v s, %v old",
			second.Saved.Usual.Largest(), second.Downtime, third.Saved.Usual.Largest(), third.Downtime)
	}
}

func TestPausedNodeWakesToAFullSocketAndAWaitingRequest(t *testing.T) {
	p, probes := runProbes(t, `fault = [{kind = "pause", pick = "seeds", count = 1, at = "20s", for = "100s"}]`)
	n := &p.Nodes[slices.IndexFunc(p.Nodes, func(n plan.Node) bool { return !n.Running(time.Minute) })]
	node, paused, resumed := probes[n.Addr][0], 20*time.Second-n.Start, 120*time.Second-n.Start
	firstAfterPause := func(times []time.Duration) time.Duration {
		return times[slices.IndexFunc(times, func(at time.Duration) bool { return at > paused })]
	}
	woke := firstAfterPause(node.steps)
	if asked := firstAfterPause(node.requests); woke < resumed || asked != resumed {
		t.Errorf("stepped at %v and asked at %v; it resumed at %v", woke, asked, resumed)
	}
	queued := slices.DeleteFunc(node.heard, func(h heard) bool { return h.at != woke })
	if len(queued) != socketPackets || queued[0].sent > 21*time.Second {
		t.Errorf("woke to %d packets, want the oldest %d", len(queued), socketPackets)
	}
}

func TestStarvedNodeStepsLateAndReadsLittle(t *testing.T) {
	p, probes := runProbes(t, `fault = [{kind = "cpu", cpu = 0.0002, pick = "seeds", count = 1, at = "20s", for = "100s"}]`)
	n := &p.Nodes[slices.IndexFunc(p.Nodes, func(n plan.Node) bool { return len(n.Events) > 1 })]
	node := probes[n.Addr][0]
	during := func(at time.Duration) bool { return at >= 50*time.Second && at < 100*time.Second }
	steps := len(slices.DeleteFunc(slices.Clone(node.steps), func(at time.Duration) bool { return !during(at) }))
	packets := len(slices.DeleteFunc(node.heard, func(h heard) bool { return !during(h.at) }))
	if steps != 50 || packets != 500 {
		t.Errorf("%d steps and %d packets in 50 s, want 50 and 500", steps, packets)
	}
	if last := node.steps[len(node.steps)-2:]; last[1]-last[0] != core.Step {
		t.Errorf("still late after the fault: %v", last)
	}
}

func TestStarvedNodeAnswersEveryRequestInItsNextSlice(t *testing.T) {
	p, probes := runProbes(t, `fault = [{kind = "cpu", cpu = 0.01, pick = "seeds", count = 1, at = "20s", for = "100s"}]`)
	n := &p.Nodes[slices.IndexFunc(p.Nodes, func(n plan.Node) bool { return len(n.Events) > 1 })]
	requests := probes[n.Addr][0].requests
	for i, at := range requests {
		waited := at - requests[0] - time.Duration(i)*time.Second/time.Duration(n.RoundsPerSecond)
		at += n.Start
		starved := at >= 20*time.Second && at <= 120*time.Second
		if waited < 0 || waited >= slice || starved && at%slice > slice/100 || !starved && waited > 0 {
			t.Fatalf("request %d was answered at %v, after %v", i, at, waited)
		}
	}
}

func TestMovedNodeCarriesOnFromItsNewAddress(t *testing.T) {
	p, probes := runProbes(t, `fault = [{kind = "move", count = 1, spare_seeds = true, at = "20s"}]`)
	moved := &p.Nodes[len(p.Nodes)-1]
	if processes := len(probes[prefix.Host{}]); processes != 1 {
		t.Fatalf("%d processes ran behind the router", processes)
	}
	heardBySeed := probes[moved.Seeds[0]][0].heard
	if i := slices.IndexFunc(heardBySeed, func(h heard) bool { return h.from == moved.Addr }); i < 0 || heardBySeed[i].sent < 19*time.Second {
		t.Errorf("the seed did not hear the running process at its new address (index %d)", i)
	}
}

func TestNewFloorReachesRunningAndRestartedNodes(t *testing.T) {
	p, probes := runProbes(t, `fault = [{kind = "floor", floor = 0.5, at = "50s"}, {kind = "kill", at = "100s", for = "1s"}]`)
	runs := probes[p.Nodes[0].Addr]
	if at := runs[0].floors[6]; runs[0].config.MinPrefixes != 13 || at.Truncate(core.Step) != 50*time.Second || runs[1].config.MinPrefixes != 6 {
		t.Errorf("started with %d, was given %v, and restarted with %d", runs[0].config.MinPrefixes, runs[0].floors, runs[1].config.MinPrefixes)
	}
}
