package testbed

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/internal/core"
)

const (
	// DevnetName is the network name of a devnet.
	DevnetName = "devnet"
	// MinDevnetNodes gives each node the fewest peers with which it serves.
	MinDevnetNodes = peersample.MinPeers + 1
	// MaxDevnetNodes is four to each prefix that a devnet uses.
	MaxDevnetNodes = 4 * devnetPrefixes

	// devnetPrefixes leaves 127.0/16 and those past 127.250/16 to the user's nodes.
	devnetPrefixes = 250
	devnetPort     = 7946
	devnetSeeds    = 3
)

// Devnet is a quiet network of daemons on real loopback sockets, which any node
// with the setting private can join.
type Devnet struct {
	// Seeds are the addresses to join through, and APIs the nodes' local APIs.
	Seeds, APIs []string
	// MinPrefixes is the network's floor.
	MinPrefixes int

	workspace *workspace
	processes []*process
	voters    []voter
}

// StartDevnet starts a devnet. Its folder is made in stateDir, or is temporary if
// that is empty. Each node has a voter beside it, which is the built-in one unless a
// command is given. The running executable must serve ChildCommand.
func StartDevnet(ctx context.Context, nodes int, stateDir string, command []string) (*Devnet, error) {
	if nodes < MinDevnetNodes || nodes > MaxDevnetNodes {
		return nil, fmt.Errorf("a devnet has from %d to %d nodes, not %d: a node serves only with %d peers", MinDevnetNodes, MaxDevnetNodes, nodes, peersample.MinPeers)
	}
	w, err := openWorkspace(stateDir, "peersample-devnet-"+rand.Text()[:6])
	if err != nil {
		return nil, err
	}
	d := &Devnet{workspace: w, MinPrefixes: core.RightFloor(min(nodes, devnetPrefixes))}
	for i := range nodes {
		if err := d.addNode(ctx, i, command); err != nil {
			d.Close()
			return nil, err
		}
	}
	return d, nil
}

func (d *Devnet) addNode(ctx context.Context, index int, command []string) (err error) {
	disk, ip := d.workspace.disk(index), randomLoopback(1+index%devnetPrefixes)
	spec := daemonSpec{
		Listen:  netip.AddrPortFrom(ip, devnetPort).String(),
		Network: DevnetName, StateDir: string(disk), API: "unix:" + filepath.Join(d.workspace.dir, disk.socketName()),
		Seeds: d.Seeds, MinPrefixes: d.MinPrefixes,
	}
	var v voter
	if len(command) == 0 {
		v, err = startBuiltinVoter(ip)
	} else {
		v, err = startProgramVoter(command, &spec, string(disk)+".voter.log")
	}
	if err != nil {
		return err
	}
	d.voters = append(d.voters, v)
	if spec.Service, err = v.service(ctx); err != nil {
		return err
	}
	p, err := startChild(childSpec{Daemon: &spec}, disk.log(), nil)
	if err != nil {
		return err
	}
	if d.processes, d.APIs = append(d.processes, p), append(d.APIs, spec.API); index < devnetSeeds {
		d.Seeds = append(d.Seeds, spec.Listen)
	}
	return nil
}

// WaitReady returns once every node serves.
func (d *Devnet) WaitReady(ctx context.Context) error {
	for _, api := range d.APIs {
		c, err := client.New(api)
		if err != nil {
			return err
		}
		err = d.watch(ctx, 100*time.Millisecond, func() bool {
			_, err := c.Sample(1)
			return err == nil
		})
		if err := errors.Join(err, c.Close()); err != nil {
			return err
		}
	}
	return nil
}

// Wait returns when ctx ends, or with the reason when a node or a voter stops.
func (d *Devnet) Wait(ctx context.Context) error {
	return d.watch(ctx, time.Second, func() bool { return false })
}

func (d *Devnet) watch(ctx context.Context, every time.Duration, done func() bool) error {
	for !done() {
		for i, p := range d.processes {
			if !p.alive() {
				return fmt.Errorf("node %d stopped (%s): %s", i, p.fate(), lastLine(d.workspace.disk(i).log()))
			}
			if err := d.voters[i].fault(); err != nil {
				return err
			}
		}
		select {
		case <-time.After(every):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Close kills the nodes and their voters.
func (d *Devnet) Close() {
	for _, p := range d.processes {
		p.kill()
	}
	for _, v := range d.voters {
		v.stop()
	}
	d.workspace.close()
}
