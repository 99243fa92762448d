// Package devnet runs a quiet network of unmodified daemons on one machine, to develop against.
package devnet

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/netip"
	"path/filepath"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/lab/machine"
)

const (
	// Name is the network name of a devnet.
	Name = "devnet"
	// MinNodes gives each node the fewest peers with which it serves.
	MinNodes = peersample.MinPeers + 1
	// MaxNodes is four to each prefix that a devnet uses.
	MaxNodes = 4 * prefixes

	// prefixes leaves 127.0/16 and those past 127.250/16 to the user's nodes.
	prefixes = 250
	port     = 7946
	seeds    = 3
	// watchEvery is how often a devnet looks at its processes: at once, to a person.
	watchEvery = 100 * time.Millisecond
)

// Devnet is a quiet network of daemons on real loopback sockets, which any node
// with the setting private can join.
type Devnet struct {
	// Seeds are the addresses to join through, and APIs the nodes' local APIs.
	Seeds, APIs []string
	// MinPrefixes is the network's floor, which is confirmed at the start.
	MinPrefixes int
	Confirmed   netfile.Date
	// Votes says that its voters answer polls.
	Votes bool

	workspace *machine.Workspace
	processes []*machine.Process
	voters    []voter
}

// Start starts a devnet. Its folder is made in stateDir, or is temporary if
// that is empty. Each node has a voter beside it, which is the built-in one unless a
// command is given. With polls, that command votes over the daemon's polls. The running
// executable must serve ChildCommand.
func Start(ctx context.Context, nodes int, stateDir string, command []string, polls bool) (*Devnet, error) {
	if nodes < MinNodes || nodes > MaxNodes {
		return nil, fmt.Errorf("a devnet has from %d to %d nodes, not %d: a node serves only with %d peers", MinNodes, MaxNodes, nodes, peersample.MinPeers)
	}
	w, err := machine.OpenWorkspace(stateDir, "peersample-devnet-"+rand.Text()[:6])
	if err != nil {
		return nil, err
	}
	d := &Devnet{workspace: w, MinPrefixes: core.RightFloor(min(nodes, prefixes)), Votes: polls || len(command) == 0}
	d.Confirmed = netfile.DateOf(time.Now())
	for i := range nodes {
		if err := d.addNode(ctx, i, command, polls); err != nil {
			d.Close()
			return nil, err
		}
	}
	return d, nil
}

func (d *Devnet) addNode(ctx context.Context, index int, command []string, polls bool) (err error) {
	disk, ip := d.workspace.Disk(index), machine.RandomLoopback(1+index%prefixes)
	spec := machine.Daemon{
		Listen:  netip.AddrPortFrom(ip, port).String(),
		Network: Name, StateDir: string(disk), API: "unix:" + filepath.Join(d.workspace.Dir, disk.SocketName()),
		Seeds: d.Seeds, MinPrefixes: d.MinPrefixes, Votes: d.Votes,
		NetworkFile: fmt.Sprintf("confirmed = %q\n", d.Confirmed),
	}
	var v voter
	start := func() (*programVoter, error) {
		return startProgramVoter(command, index, &spec, string(disk)+".voter.log")
	}
	switch {
	case len(command) == 0:
		v, err = startBuiltinVoter(ip)
	case polls:
		v = &pollVoter{start: start}
	default:
		v, err = start()
	}
	if err != nil {
		return err
	}
	d.voters = append(d.voters, v)
	if spec.Service, err = v.service(ctx); err != nil {
		return err
	}
	if program, ok := v.(*programVoter); ok && program.votes {
		d.Votes, spec.Votes = true, true
	}
	p, err := machine.Start(machine.Self, ChildCommand, &spec, disk.Log(), nil)
	if err != nil {
		return err
	}
	if d.processes, d.APIs = append(d.processes, p), append(d.APIs, spec.API); index < seeds {
		d.Seeds = append(d.Seeds, spec.Listen)
	}
	return nil
}

// WaitReady returns once every node serves and has its voter. Until then a node that stops is an error.
func (d *Devnet) WaitReady(ctx context.Context) error {
	daemons := make([]*client.Client, len(d.APIs))
	for i, api := range d.APIs {
		c, err := client.New(api)
		if err != nil {
			return err
		}
		defer c.Close()
		daemons[i] = c
		if err := d.await(ctx, func() error { return d.voters[i].greet(ctx, c) }); err != nil {
			return err
		}
	}
	for i, c := range daemons {
		if err := d.await(ctx, func() error { _, err := c.Sample(1); return err }); err != nil {
			return err
		}
		if err := d.voters[i].attach(); err != nil {
			return err
		}
	}
	return nil
}

// await repeats a call until it succeeds, or a node stops.
func (d *Devnet) await(ctx context.Context, call func() error) error {
	for ticks := time.Tick(watchEvery); ctx.Err() == nil; <-ticks {
		for i := range d.processes {
			if err := d.nodeFault(i); err != nil {
				return err
			}
		}
		if call() == nil {
			return nil
		}
	}
	return ctx.Err()
}

// Wait returns when ctx ends. It reports each node and voter that stops, and the rest go on.
func (d *Devnet) Wait(ctx context.Context, report func(node int, fault error)) {
	reported := make([][2]bool, len(d.processes))
	for ticks := time.Tick(watchEvery); ctx.Err() == nil; <-ticks {
		for i := range d.processes {
			for part, fault := range [2]error{d.nodeFault(i), d.voters[i].fault()} {
				if fault != nil && !reported[i][part] {
					reported[i][part] = true
					report(i, fault)
				}
			}
		}
	}
}

func (d *Devnet) nodeFault(i int) error {
	if d.processes[i].Alive() {
		return nil
	}
	return fmt.Errorf("node %d stopped (%s): %s", i, d.processes[i].Fate(), machine.LastLine(d.workspace.Disk(i).Log()))
}

// Close kills the nodes and their voters.
func (d *Devnet) Close() {
	for _, p := range d.processes {
		p.Kill()
	}
	for _, v := range d.voters {
		v.stop()
	}
	d.workspace.Close()
}

// ChildCommand is the hidden subcommand under which the running executable must call [Child].
const ChildCommand = "devnet-child"

// Child runs one of a devnet's daemons until it is killed. The argument is the one that follows ChildCommand.
func Child(argument string) error {
	var spec machine.Daemon
	if err := json.Unmarshal([]byte(argument), &spec); err != nil {
		return fmt.Errorf("%s is for the devnet's own use: %w", ChildCommand, err)
	}
	return spec.Run(peersample.Config{Private: true})
}
