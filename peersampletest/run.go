package peersampletest

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/host/driver"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/testnet"
	"github.com/tessellate/peersample/lab/adversary"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
	"github.com/tessellate/peersample/lab/spoil"
)

const (
	networkName = "peersampletest"
	// grace is how long rules may take to return after the run.
	grace = time.Minute
)

// run plays a plan's timetable.
type run struct {
	Network
	conductor
	t         *testing.T
	plan      *plan.Plan
	army      *adversary.Army
	scheme    scheme
	net       *testnet.Network
	files     plan.Files
	timetable *lane
	// disks holds the state directories.
	disks string

	// machines has one for each lineage, and stations finds the running ones by their ports.
	machines []machine
	stations map[*testnet.Port]*station
	history  History
	// rules counts their goroutines.
	rules atomic.Int64
}

// machine is the place of a lineage: a node, and those that replace it.
type machine struct {
	// station is nil while the node is down.
	station *station
	// index is the node's, and key the seed of its lasting secrets.
	index int
	key   [32]byte
	// disk has a Dir only if a start will read it, and a First only if one will read an old memory.
	disk spoil.Disk
	// wallShift is the error of its date.
	wallShift atomic.Int64
}

func newRun(t *testing.T, n Network, p *plan.Plan) *run {
	r := &run{Network: n, t: t, plan: p, disks: t.TempDir(), stations: map[*testnet.Port]*station{}}
	r.scheme = scheme{signers: map[[32]byte]sign.Signer{}}
	r.army = adversary.New(p, networkName, r.scheme)
	r.army.KeepKeys()
	r.net = testnet.New(func(from *testnet.Port, packet peersample.Packet) {
		if s := r.stations[from]; s != nil {
			s.route(packet)
		}
	})
	r.machines = make([]machine, len(p.Nodes))
	for i := range p.Nodes {
		disk := &r.machines[p.Nodes[i].Lineage].disk
		for _, e := range p.Nodes[i].Events {
			if e.Kind == plan.Up && e.Disk != scenario.EmptyDisk {
				disk.Dir = r.newPath()
			}
			if e.Disk == scenario.OldDisk {
				disk.First = r.newPath()
			}
		}
	}
	return r
}

func (r *run) play() {
	time.Sleep(time.Until(plan.Epoch)) // by which the plan dates its files
	r.epoch, r.added = time.Now(), make(chan struct{}, 1)
	r.timetable = r.newLane()
	for node := range r.plan.Nodes {
		for i, e := range r.plan.Nodes[node].Events {
			r.timetable.schedule(e.At, func() {
				if err := r.apply(node, e, i == 0); err != nil {
					r.t.Errorf("peersampletest: node %d, %v at %v: %v", node, e.Kind, e.At, err)
				}
			})
		}
	}
	r.playUntil(r.plan.Duration)
	r.timetable.setPaused(true)
	for i := range r.machines {
		r.kill(&r.machines[i])
	}
	if r.playUntil(r.plan.Duration + grace); r.rules.Load() > 0 {
		r.t.Errorf("peersampletest: %d goroutines of the rule still run, %v after their context ended", r.rules.Load(), grace)
	}
}

// apply plays an event of one of the plan's nodes.
func (r *run) apply(node int, e plan.Event, first bool) error {
	m := &r.machines[r.plan.Nodes[node].Lineage]
	switch {
	case e.Kind == plan.Up:
		if first {
			m.index = node
		}
		return r.start(m, node, e.Disk)
	case e.Kind == plan.ClockStep:
		m.wallShift.Add(int64(e.Step))
	case m.station == nil: // it failed to start
	case e.Kind == plan.Down:
		// A node saves as it closes, and a killed one would not have. So the next start gets a copy.
		defer r.kill(m)
		if old := m.disk.Dir; old != "" {
			m.disk.Dir = r.newPath()
			return os.CopyFS(m.disk.Dir, os.DirFS(old))
		}
	case e.Kind == plan.Pause || e.Kind == plan.Resume:
		m.station.paused = e.Kind == plan.Pause
		m.station.node.lane.setPaused(m.station.paused)
	case e.Kind == plan.Throttle:
		r.throttle(m.station, e.CPU)
	case e.Kind == plan.Arrive:
		m.station.settle(node)
	}
	return nil
}

func (r *run) newPath() string { return filepath.Join(r.disks, strconv.Itoa(r.newLane().rank)) }

func (r *run) start(m *machine, node int, disk scenario.Disk) (err error) {
	planned, s := &r.plan.Nodes[node], r.plan.Scenario
	// Each use of chance has a source of its own, so that one more draw in a rule moves no other.
	secrets := testnet.Secrets(sha256.Sum256(fmt.Append(nil, s.Seed, node, r.now())))
	if disk == scenario.EmptyDisk {
		m.key = secrets()
	}
	if m.disk.Dir != "" {
		if err := m.disk.Prepare(disk); err != nil {
			return err
		}
	}
	n := &Node{Index: m.index, Wiped: disk == scenario.EmptyDisk, Rand: rand.New(rand.NewChaCha8(secrets())), run: r, machine: m, lane: r.newLane()}
	st := newStation(n, node, secrets())
	st.replay = driver.Replay{
		Entropy: testnet.Secrets(secrets()), Secrets: testnet.Secrets(m.key), Scheme: r.scheme,
		Sleeper: n.lane.newSleeper(), Turns: n.lane.take,
	}
	// Nodes' clocks differ, so that nothing periodic in them lines up by accident.
	boot := time.Duration(st.chance.Uint64() % uint64(24*time.Hour))
	config := peersample.Config{
		Network: networkName, StateDir: m.disk.Dir, Transport: st, WallClock: n.Now, Clock: func() time.Duration { return boot + r.now() },
		MinPrefixes: r.plan.Floors.At(r.now()), DrawsPerSecond: s.Node.DrawsPerSecond, ASMap: s.ASMap,
		Votes: s.Clients.VoteEvery.Duration > 0, Logger: slog.New(slog.DiscardHandler),
	}
	if r.files.Local != nil {
		config.NetworkFile, config.MinPrefixes = r.files.Local, 0
	}
	if s.ASMap == "" {
		config.ASMapSHA256 = "none"
	}
	if st.nat == nil {
		config.Advertise = planned.Addr.String()
	}
	for _, seed := range planned.Seeds {
		config.Seeds = append(config.Seeds, seed.String())
	}
	if n.Node, err = peersample.Start(context.Background(), config); err != nil {
		return err
	}
	m.station, r.stations[st.Port] = st, st
	if n.ctx, st.cancel = context.WithCancel(st.replay.Turns.In(context.Background())); !planned.NoClient {
		n.Go(func() { r.Rule(n.ctx, n) })
	}
	n.Go(func() { r.operate(n.ctx, n, node) })
	return r.watchDisk(m, st, disk)
}

// kill cuts a node off at once, and lets its goroutines end in their turns.
func (r *run) kill(m *machine) {
	st := m.station
	if st == nil {
		return
	}
	m.station = nil
	delete(r.stations, st.Port)
	st.cancel()
	synctest.Wait()
	st.node.lane.setPaused(false)
	awaitTurn := st.node.lane.take()
	go func() {
		awaitTurn()
		if err := st.node.Close(); err != nil {
			r.t.Errorf("peersampletest: closing node %d: %v", st.node.Index, err)
		}
	}()
}
