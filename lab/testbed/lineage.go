package testbed

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/tessellate/peersample/lab/check"
	"github.com/tessellate/peersample/lab/machine"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

const (
	// inspectEvery is how often a node's process is measured and checked for life.
	inspectEvery = 5 * time.Second
	// throttlePeriod is one cycle of stopping and continuing a process that is
	// short of CPU. It is the period of Linux's own CPU quotas.
	throttlePeriod = 100 * time.Millisecond
	// crashLimit is how many crashes show that no node can run on this host.
	crashLimit = 8
)

// lineage plays the timetable of one port: a node, and those that replace it.
// All its methods run on one goroutine.
type lineage struct {
	*host
	port  int
	tap   *tap
	steps []step
	epoch uint32

	// The rest describes the running process, if there is one.
	process     *machine.Process
	subject     *subject
	disk        disk
	stopClients func()
	stopProgram func()
	paused      bool
	cpu         float64
	// wantsOld is set until the first saved memory is kept for an OldDisk.
	wantsOld bool
}

// step is an event of one of the lineage's nodes.
type step struct {
	plan.Event
	node int
	// first is the node whose process this is, which differs from node after a move.
	first int
	// wallShift is the sum of that node's clock steps, up to and with this event.
	wallShift time.Duration
}

func (h *host) lineages() []*lineage {
	all := make([]*lineage, h.placement.ports[h.Index])
	for port := range all {
		all[port] = &lineage{host: h, port: port, tap: &h.taps[port]}
	}
	for i := range h.plan.Nodes { // a lineage's nodes are in the order of their lives
		n := &h.plan.Nodes[i]
		if n.Host != h.Index {
			continue
		}
		l, s := all[h.placement.places[i].port], step{first: i}
		for _, e := range n.Events {
			if e.Kind == plan.Arrive {
				s = l.steps[len(l.steps)-1]
			}
			s.Event, s.node, s.wallShift = e, i, s.wallShift+e.Step
			l.steps = append(l.steps, s)
		}
	}
	return all
}

func (l *lineage) run(ctx context.Context) error {
	defer l.stop(false)
	l.joinAt(l.observer.joined)
	for i := 0; i < len(l.steps); i++ {
		if !l.tend(ctx, l.steps[i].At) {
			return nil
		}
		if err := l.apply(ctx, i); err != nil {
			return err
		}
	}
	l.tend(ctx, l.plan.Duration)
	return nil
}

// joinAt replaces the steps before t by those that lead straight to where the
// plan then stands. A node keeps whatever disk it finds.
func (l *lineage) joinAt(t time.Duration) {
	var standing []step
	for ; len(l.steps) > 0 && l.steps[0].At < t; l.steps = l.steps[1:] {
		switch s := l.steps[0]; {
		case s.Kind == plan.Up || s.Kind == plan.Arrive:
			s.Kind, s.Disk, s.Outside = plan.Up, scenario.GoodDisk, false
			standing = []step{s}
		case s.Outside: // that this host is running says more than the plan does
		case s.Kind == plan.Down:
			standing = nil
		case standing != nil && s.Kind == plan.ClockStep:
			standing[0].wallShift = s.wallShift
		case standing != nil && s.Kind != plan.Move:
			standing = append(standing, s)
		}
	}
	l.steps = append(standing, l.steps...)
}

func (l *lineage) apply(ctx context.Context, i int) error {
	s := l.steps[i]
	switch {
	case s.Kind == plan.Up && l.process == nil:
		return l.start(ctx, l.steps[i:])
	case s.Outside || l.process == nil:
	case s.Kind == plan.Down:
		l.stop(true)
	case s.Kind == plan.Pause:
		l.paused = true
		l.process.Signal(syscall.SIGSTOP)
		l.observer.pause(l.subject)
	case s.Kind == plan.Resume:
		l.paused = false
		l.observer.resume(l.subject)
		l.process.Signal(syscall.SIGCONT)
	case s.Kind == plan.Throttle:
		l.cpu = s.CPU
	case s.Kind == plan.Arrive:
		l.observer.move(l.subject, s.node)
		l.lease(s.node)
	case s.Kind == plan.ClockStep:
		if s.Step > 8*time.Second { // to the node that is a pause, after which it needs a new proof
			l.observer.pause(l.subject)
			l.observer.resume(l.subject)
		}
		l.tap.wallShift.Store(int64(s.wallShift))
	}
	return nil
}

func (l *lineage) lease(node int) {
	l.epoch++
	l.tap.setTenant(tenant{uint32(node), l.epoch})
}

// start plays steps[0], an Up.
func (l *lineage) start(ctx context.Context, steps []step) (err error) {
	s := steps[0]
	l.disk = disk{l.workspace.Disk(s.first)}
	how := check.StartOf(&l.plan.Nodes[s.node], s.Event)
	if s.Disk == scenario.GoodDisk { // on a host that was restarted, the disk may be anything
		if how = check.GoodDisk; !l.disk.exists() {
			how = check.FirstStart
		}
	}
	if err := l.disk.prepare(s.Disk); err != nil {
		return err
	}
	l.wantsOld = slices.ContainsFunc(steps, func(later step) bool { return later.first == s.first && later.Disk == scenario.OldDisk })
	l.paused, l.cpu = false, 1
	l.tap.wallShift.Store(int64(s.wallShift))
	l.lease(s.node)
	l.subject = l.observer.up(s.node, l.tap, how)
	if l.process, err = machine.Start(cmp.Or(l.NodeProgram, machine.Self), ChildCommand, l.specFor(steps), l.disk.Log(), l.shared[:]); err != nil {
		return err
	}
	l.subject.queue = l.process.Queue()
	l.subject.meter.start(l.process.Queue())
	l.vitals.follow(l.port, l.subject.queue)
	if len(l.Program) > 0 && !l.plan.Nodes[s.node].NoClient {
		l.stopProgram = l.startProgram(ctx, s.first)
	}
	l.stopClients, err = l.startClients(ctx, l.subject, &l.plan.Nodes[s.node], l.port, socketIn(l.shared[stateDirFile].Fd(), l.disk.SocketName()), s.At)
	return err
}

func (l *lineage) specFor(steps []step) childSpec {
	s, spec := steps[0], l.childSpec
	n := &l.plan.Nodes[s.node]
	spec.Node = &nodeSpec{
		Daemon: machine.Daemon{
			Network: networkName, StateDir: l.disk.dir(), API: socketIn(firstSharedFD+stateDirFile, l.disk.SocketName()),
			MinPrefixes: l.plan.Floors.At(s.At), Settings: l.Scenario.Node, ASMap: l.Scenario.ASMap,
			Votes: l.Scenario.Clients.VoteEvery.Duration > 0,
		},
		Socket:    l.socket(l.port),
		Attackers: offset(l.local, l.placement.ports[l.Index]+l.port/nodesPerAttacker),
		Port:      l.port, Routes: l.routeSizes, Model: l.plan.Network.Emulated(),
		NAT: n.NAT, NATTimeout: l.Scenario.Population.NATTimeout.Duration,
		FullDisk: s.Disk == scenario.FullDisk, PlainFlood: l.PlainFlood, Gather: l.Gather > 0, Called: l.calls(n),
	}
	if l.files.Local != nil {
		spec.Node.NetworkFile, spec.Node.MinPrefixes = string(l.files.Local), 0
	}
	for _, seed := range n.Seeds {
		spec.Node.Seeds = append(spec.Node.Seeds, seed.String())
	}
	for i, later := range steps {
		if i == 0 || later.Kind == plan.Arrive && later.first == s.first {
			at := &l.plan.Nodes[later.node]
			spec.Node.Stations = append(spec.Node.Stations, station{uint32(later.node), at.Addr, at.Link, at.TakenPorts})
		}
	}
	return spec
}

// stop kills the process. Only a planned stop is an event of the run.
func (l *lineage) stop(planned bool) {
	if l.process == nil {
		return
	}
	l.subject.stopping.Store(true)
	l.vitals.follow(l.port, nil)
	if l.stopProgram != nil { // first, so that it does not fail for want of its daemon
		l.stopProgram()
	}
	l.subject.meter.stop()
	l.process.Kill()
	if l.stopClients != nil {
		l.stopClients()
	}
	l.observer.bill(l.subject, l.process.Bill())
	l.observer.leave(l.subject, planned)
	l.tap.setTenant(tenant{})
	l.process = nil
}

// tend looks after the process until t, and reports whether the run goes on.
func (l *lineage) tend(ctx context.Context, t time.Duration) bool {
	for now := l.clock(); now < t && ctx.Err() == nil; now = l.clock() {
		if l.process == nil {
			return l.sleepUntil(ctx, t)
		}
		// The ports take turns, or the clients would wait for thousands of readings.
		turn := inspectEvery * time.Duration(l.port) / time.Duration(len(l.taps))
		l.throttle(ctx, min(t, (now+turn).Truncate(inspectEvery)+inspectEvery-turn))
		l.inspect()
	}
	return ctx.Err() == nil
}

// throttle leaves the process its share of the time until t.
func (l *lineage) throttle(ctx context.Context, t time.Duration) {
	for now := l.clock(); l.cpu < 1 && !l.paused && now < t && ctx.Err() == nil; now = l.clock() {
		l.sleepUntil(ctx, min(t, now+time.Duration(l.cpu*float64(throttlePeriod))))
		l.process.Signal(syscall.SIGSTOP)
		l.sleepUntil(ctx, min(t, now+throttlePeriod))
		l.process.Signal(syscall.SIGCONT)
	}
	l.sleepUntil(ctx, t)
}

func (l *lineage) inspect() {
	if l.process.Alive() {
		l.observer.bill(l.subject, l.process.Bill())
		l.subject.meter.look()
		l.wantsOld = l.wantsOld && !l.disk.keepFirstMemory()
		return
	}
	// The judge is not told, so the node's silence breaks a promise.
	crash := fmt.Errorf("node %s crashed (%s): %q", l.subject.addr, l.process.Fate(), machine.LastLine(l.disk.Log()))
	l.observer.note(crash.Error())
	if l.stop(false); l.crashes.Add(1) >= crashLimit {
		l.abort(crash)
	}
}
