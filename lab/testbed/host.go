// Package testbed runs a scenario with real processes, on one Linux machine or many.
//
//	host process  starts and kills the others by the plan, is every node's
//	              client, and judges what it receives
//	node          the daemon, with its own socket, state directory and API, and
//	              a packet connection that emulates the network (conn.go)
//	attackers     answer for every fake identity and flood this host's nodes
//
// An emulated packet travels in an envelope to the real socket that owns its
// destination, so no emulated address is ever handed to the kernel. No host
// leads: each derives the same plan and judges its own nodes.
package testbed

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample/internal/node/host/clock"
	"github.com/tessellate/peersample/lab/check"
	"github.com/tessellate/peersample/lab/check/sighting"
	"github.com/tessellate/peersample/lab/machine"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

// Config describes one host's share of a run. Every host must be given the same
// Scenario, Hosts and StartAt.
type Config struct {
	Scenario *scenario.Scenario
	// Command replays the run.
	Command string
	// Hosts are the hosts' addresses and base ports, and Index is this one.
	Hosts []netip.AddrPort
	Index int
	// Bind is the address to listen on, if not the host's own in Hosts.
	Bind netip.Addr
	// StartAt is the run's time zero. A host that starts later joins the plan
	// where it stands. The zero value means as soon as this host is ready.
	StartAt time.Time
	// OutDir gets the host's part of the results, and the trace if asked for.
	OutDir string
	Trace  bool
	// StateDir gets a folder of this run's state directories, sockets and logs.
	// If it is empty, that folder is temporary.
	StateDir string
	// NodeProgram, if set, is another build of this executable, which plays the nodes.
	NodeProgram string
	// Program, if set, is the command of a user's application, which runs beside each daemon. In its arguments {api}, {index}
	// and {state} are replaced. Attackers answer its queries with Lie, or with the query itself if that is empty.
	Program []string
	Lie     []byte
	// PlainFlood gives every packet of the flood a datagram of its own. Otherwise
	// those past 256 a second at one node pass through shared memory, and so do its replies.
	PlainFlood bool
	// Gather is how long a packet for another host may wait to leave in a burst,
	// in steps of 50 ms. At zero each leaves at once, from its node's socket.
	Gather time.Duration
	// Relay lets gathered packets pass through a third host, within the same wait.
	Relay bool
	// Progress, if set, is called about once a second.
	Progress func(Progress)
}

// Progress is how a host's share of a run stands.
type Progress struct {
	// Elapsed is negative before the start.
	Elapsed, Duration time.Duration
	Up, Serving       int
	Samples, Hostile  uint64
	// Heard is how many of the Others have greeted this host before the start.
	Heard, Others int
}

// Result is a host's judgement of its own nodes.
type Result struct {
	World *check.World
	Part  *check.Part
	// Crashes counts the node processes that ended when the plan did not say so.
	Crashes int
	// Failures counts the times that Config.Program ended by itself, and without success.
	Failures int
}

const (
	// nodesPerThread is how many nodes' clients one thread serves with ease.
	nodesPerThread = 125
	// leadTime lets the attackers start first when no start time is given.
	leadTime = 500 * time.Millisecond
	// checkpointEvery bounds what is lost when a host is killed from outside. A
	// checkpoint holds up the clients, so only a host that expects that makes any.
	checkpointEvery = 10 * time.Second
)

type host struct {
	Config
	childSpec
	plan      *plan.Plan
	files     plan.Files
	placement *placement
	// local is the real socket at this host's port 0, as its own processes reach it.
	local netip.AddrPort

	workspace  *machine.Workspace
	shared     [sharedFiles]*os.File
	taps       []tap
	routeSizes routeSizes
	routes     *routes
	attackers  []*machine.Process

	uplink   *uplink
	handover *sighting.Handover // nil on a lone host
	vitals   vitals
	observer *observer
	crashes  atomic.Int32
	failures atomic.Int32
	abort    context.CancelCauseFunc
}

// Run plays one host's share of a run to its end. Whatever happens, it leaves no
// process behind. The running executable must serve ChildCommand.
func Run(ctx context.Context, config Config) (*Result, error) {
	h := &host{Config: config}
	defer h.close()
	calmTimers()
	if err := h.prepare(); err != nil {
		return nil, err
	}
	ctx, h.abort = context.WithCancelCause(ctx)
	defer h.abort(nil)
	if err := h.startAttackers(); err != nil {
		return nil, err
	}

	// Spare threads would only wake each other. But a lone one reads no reply until it has nothing else to do.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(min(max(2, runtime.GOMAXPROCS(0)), 2+len(h.taps)/nodesPerThread)))

	h.vitals.beat(newLoad())
	watching, stopWatching := context.WithCancel(ctx)
	var watchers, lineages sync.WaitGroup
	watchers.Go(func() {
		if err := h.runUplink(watching); err != nil {
			h.abort(err)
		}
	})
	watchers.Go(func() { h.watch(watching) })
	for _, l := range h.lineages() {
		lineages.Go(func() {
			if err := l.run(ctx); err != nil {
				h.abort(err)
			}
		})
	}
	if err := h.supervise(ctx); err != nil {
		h.abort(err)
	}
	lineages.Wait()
	stopWatching()
	watchers.Wait()
	if err := errors.Join(context.Cause(ctx), h.observer.closeTrace()); err != nil {
		return nil, err
	}
	if lost := h.attackersLost(); lost > 0 {
		h.observer.note(fmt.Sprintf("the attackers were short of CPU and lost %d packets, which may have lowered their share", lost))
	}
	// Saved before the handover, the part would pass for whole while it lacks what the others gave up.
	part := h.part()
	if h.handover != nil {
		part.Sightings = h.handover.Swap(ctx, part.Sightings)
	}
	return &Result{h.observer.world, part, int(h.crashes.Load()), int(h.failures.Load())}, h.save(part)
}

func (h *host) prepare() (err error) {
	if h.Index < 0 || h.Index >= len(h.Hosts) {
		return fmt.Errorf("there is no host %d: the %d hosts are numbered from 0", h.Index, len(h.Hosts))
	}
	if h.Gather < 0 || h.Gather > maxGather || h.Gather%gatherUnit != 0 {
		return fmt.Errorf("cannot gather packets for %v: give a multiple of %v, up to %v", h.Gather, gatherUnit, maxGather)
	}
	if h.Relay && h.Gather < 2*gatherUnit {
		return fmt.Errorf("cannot relay packets unless they gather for %v or more", 2*gatherUnit)
	}
	if h.plan, err = plan.New(h.Scenario, len(h.Hosts)); err != nil {
		return err
	}
	h.files, err = h.plan.Files(networkName)
	if err != nil {
		return err
	}
	if h.placement, err = placeNodes(h.plan, h.Hosts); err != nil {
		return err
	}
	if h.StartAt.IsZero() {
		h.StartAt = time.Now().Add(leadTime)
	}
	if h.Zero = clock.Now() + time.Until(h.StartAt); h.clock() >= h.plan.Duration {
		return fmt.Errorf("a run that started at %s is over", h.StartAt.Format(time.RFC3339))
	}
	source, err := json.Marshal(h.Scenario)
	if err != nil {
		return err
	}
	// Names may resolve differently on each host, so only their number counts.
	id := sha256.Sum256(fmt.Appendf(nil, "%s %d %d", source, len(h.Hosts), h.StartAt.UnixNano()))
	h.Mark, h.Host, h.Nodes = le.Uint32(id[:]), h.Index, h.placement.ports[h.Index]
	if h.workspace, err = machine.OpenWorkspace(h.StateDir, fmt.Sprintf("peersample-lab-%x-host%d", id[:6], h.Index)); err != nil {
		return err
	}
	if err := h.reservePorts(); err != nil {
		return err
	}
	if err := h.share(source); err != nil {
		return err
	}
	if h.uplink, err = h.openUplink(); err != nil {
		return err
	}
	if err := os.MkdirAll(h.OutDir, 0o755); err != nil {
		return err
	}
	if err := h.clearProgramLogs(); err != nil {
		return err
	}
	if err := h.openHandover(fmt.Sprintf("%x", id)); err != nil {
		return err
	}
	h.observer, err = newObserver(h)
	return err
}

// openHandover listens by TCP at the uplink's port.
func (h *host) openHandover(run string) error {
	if len(h.Hosts) == 1 {
		return nil
	}
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(h.socket(h.placement.uplink(h.Index))))
	if err != nil {
		return err
	}
	layout := sighting.Layout{Run: run, Self: h.Index, Width: newGrid(len(h.Hosts), true).width, Seconds: int(h.plan.Duration/time.Second) + 1}
	for i, base := range h.Hosts {
		layout.Hosts = append(layout.Hosts, offset(base, h.placement.uplink(i)))
	}
	for i := range h.plan.Nodes {
		layout.HostOf = append(layout.HostOf, h.plan.Nodes[i].Host)
	}
	h.handover = sighting.Receive(listener, layout)
	return nil
}

// reservePorts fails now, and with the cause, rather than in some child later.
func (h *host) reservePorts() error {
	own := h.Hosts[h.Index]
	h.Bind = cmp.Or(h.Bind, own.Addr())
	if h.local = netip.AddrPortFrom(h.Bind, own.Port()); h.Bind.IsUnspecified() {
		h.local = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), own.Port())
	}
	ports := h.placement.uplink(h.Index) + 1
	for port := range ports {
		probe, err := listen(h.socket(port), header{}, 0)
		if err != nil {
			return fmt.Errorf("host %d needs %d UDP ports from %s on: %w", h.Index, ports, h.socket(0), err)
		}
		_ = probe.socket.Close()
	}
	return nil
}

// socket returns what the process at one of this host's ports binds.
func (h *host) socket(port int) netip.AddrPort {
	return offset(netip.AddrPortFrom(h.Bind, h.local.Port()), port)
}

// share makes the files that children inherit.
func (h *host) share(source []byte) (err error) {
	if h.shared[stateDirFile], err = os.Open(h.workspace.Dir); err != nil {
		return err
	}
	ports := max(1, h.placement.ports[h.Index])
	if h.shared[tapsFile], err = newMemory("taps", ports*sizeOf[tap]()); err != nil {
		return err
	}
	if h.taps, err = mapMemory[tap](h.shared[tapsFile], 0, ports); err != nil {
		return err
	}
	if h.shared[routesFile], h.routeSizes, err = writeRoutes(h.plan, h.Hosts, h.placement.places); err != nil {
		return err
	}
	if h.routes, err = openRoutes(h.shared[routesFile], h.routeSizes); err != nil {
		return err
	}
	if h.shared[scenarioFile], err = newMemory("scenario", 0); err != nil {
		return err
	}
	_, err = h.shared[scenarioFile].Write(source)
	return err
}

func (h *host) startAttackers() error {
	ports := h.placement.ports[h.Index]
	for i := range h.placement.attackers(h.Index) {
		spec, first := h.childSpec, i*nodesPerAttacker
		spec.Attacker = &attackerSpec{
			Listen: h.socket(ports + i), Base: h.local,
			First: first, Count: min(nodesPerAttacker, ports-first), Hosts: len(h.Hosts), PlainFlood: h.PlainFlood,
			Program: len(h.Program) > 0, Lie: h.Lie,
		}
		p, err := machine.Start(machine.Self, ChildCommand, spec, h.attackerLog(i), h.shared[:])
		if err != nil {
			return err
		}
		h.attackers = append(h.attackers, p)
	}
	return nil
}

// attackersLost returns how many packets found the attackers' sockets and mailboxes full.
func (h *host) attackersLost() (lost uint64) {
	for i := range h.attackers {
		lost += socketDrops(h.socket(h.placement.ports[h.Index] + i))
	}
	for i := range h.taps {
		lost += h.taps[i].toAttackers.lost.Load()
	}
	return lost
}

func (h *host) attackerLog(i int) string {
	return filepath.Join(h.workspace.Dir, fmt.Sprintf("attackers%d.log", i))
}

// supervise returns when the run is over.
func (h *host) supervise(ctx context.Context) error {
	saveAt := max(0, h.clock()) + checkpointEvery
	for h.sleepUntil(ctx, min(h.plan.Duration, h.clock().Truncate(time.Second)+time.Second)) && h.clock() < h.plan.Duration {
		for i, p := range h.attackers {
			if !p.Alive() {
				return fmt.Errorf("the attackers stopped (%s): %s", p.Fate(), machine.LastLine(h.attackerLog(i)))
			}
		}
		progress := h.observer.tick()
		progress.Heard, progress.Others = int(h.uplink.heard.Load()), len(h.uplink.neighbours)
		if h.Progress != nil {
			h.Progress(progress)
		}
		if progress.Elapsed >= saveAt && h.expects(scenario.Kill, progress.Elapsed, progress.Elapsed) {
			if err := h.save(h.part()); err != nil {
				return err
			}
			saveAt = progress.Elapsed + checkpointEvery
		}
	}
	return nil
}

// part returns what this host has seen so far.
func (h *host) part() *check.Part {
	var attackers time.Duration
	for _, p := range h.attackers {
		attackers += p.CPU()
	}
	return h.observer.part(h.describe(attackers))
}

func (h *host) save(part *check.Part) error {
	return part.WriteFile(filepath.Join(h.OutDir, "part-"+h.observer.label+".bin"))
}

// sleepUntil reports whether a time on the run's clock came before ctx ended.
func (h *host) sleepUntil(ctx context.Context, t time.Duration) bool {
	if wait := t - h.clock(); wait > 0 {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

func (h *host) close() {
	for _, p := range h.attackers {
		p.Kill()
	}
	if h.uplink != nil {
		_ = h.uplink.carrier.socket.Close()
	}
	if h.handover != nil {
		h.handover.Close()
	}
	unmapMemory(h.taps)
	for _, f := range h.shared {
		_ = f.Close() // also for a nil file; none holds anything to keep
	}
	if h.workspace != nil {
		h.workspace.Close()
	}
}
