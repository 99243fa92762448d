//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	rcmgr "github.com/libp2p/go-libp2p/p2p/host/resource-manager"

	"github.com/tessellate/peersample/bench/internal/world"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/libp2p/poller"
)

// applicationMark is set in the environment of the application's process. Having its
// own, it pays for nothing of the harness.
const applicationMark = "POLLING_APPLICATION"

// job is the application's input, and outcome its output.
type job struct {
	Client, API string
	Listen      netip.AddrPort
	// MemoryGiB scales libp2p's default limits. With zero the host has poller.Limits.
	MemoryGiB   int
	Ahead, Wait time.Duration
	Rounds      int
	Replay      [][]ballot
	// From and Until bound the time whose cost is measured.
	From, Until time.Time
	// listening, if set, is closed by the application once its host takes calls.
	listening *os.File
}

type outcome struct {
	Rounds      [][]ballot
	Cost        cost
	Connections connections
}

type cost struct {
	CPU     time.Duration
	PeakKiB int
}

// connections are counted by network.Direction.
type connections struct {
	Dials    [3]int64
	MostOpen [3]int
}

func inApplication(ctx context.Context, j *job) (o outcome, err error) {
	cmd := exec.CommandContext(ctx, "/proc/self/exe")
	cmd.Env, cmd.Stderr, cmd.SysProcAttr = append(os.Environ(), applicationMark+"=1"), os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	input, err := json.Marshal(j)
	if err != nil {
		return o, err
	}
	cmd.Stdin = bytes.NewReader(input)
	var output bytes.Buffer
	cmd.Stdout, cmd.ExtraFiles = &output, []*os.File{j.listening}
	err = cmd.Start()
	if _ = j.listening.Close(); err == nil { // it may be nil
		err = cmd.Wait()
	}
	if err != nil {
		return o, errors.Join(err, context.Cause(ctx))
	}
	return o, json.Unmarshal(output.Bytes(), &o)
}

func runApplication(ctx context.Context, in io.Reader, out io.Writer) error {
	var j job
	if err := json.NewDecoder(in).Decode(&j); err != nil {
		return err
	}
	c, err := client.New(j.API)
	if err != nil {
		return err
	}
	defer c.Close()

	var o outcome
	var costErr error
	var metering sync.WaitGroup
	metering.Go(func() { o.Cost, costErr = meter(ctx, j.From, j.Until) })
	if j.Client == polls {
		o.Rounds, err = pollThroughDaemon(ctx, c, &j)
	} else {
		o.Rounds, o.Connections, err = pollOverLibp2p(ctx, c, &j)
	}
	if err != nil {
		return err
	}
	metering.Wait()
	return errors.Join(costErr, json.NewEncoder(out).Encode(o))
}

func pollOverLibp2p(ctx context.Context, c *client.Client, j *job) (rounds [][]ballot, counted connections, err error) {
	limits, err := limitsOf(j.MemoryGiB)
	if err != nil {
		return nil, counted, err
	}
	key, _ := identity(j.Listen.Addr())
	h, err := libp2p.New(libp2p.Identity(key), libp2p.ListenAddrs(quicAddr(j.Listen)), limits)
	if err != nil {
		return nil, counted, err
	}
	defer h.Close()
	if j.Client == adapter {
		_ = os.NewFile(3, "listening").Close() // its exit would close it too
	}
	counting := make(chan connections, 1)
	go func() { counting <- countConnections(ctx, h, j.From, j.Until) }()
	if rounds, err = clients[j.Client](ctx, h, c, j); err != nil {
		return nil, counted, err
	}
	return rounds, <-counting, nil
}

// limitsOf returns what libp2p.New would choose on a machine with so much memory.
func limitsOf(memoryGiB int) (libp2p.Option, error) {
	if memoryGiB == 0 {
		return poller.Limits(), nil
	}
	limits := rcmgr.DefaultLimits
	libp2p.SetDefaultServiceLimits(&limits)
	manager, err := rcmgr.NewResourceManager(rcmgr.NewFixedLimiter(limits.Scale(int64(memoryGiB)<<30/8, 512)))
	return libp2p.ResourceManager(manager), err
}

func meter(ctx context.Context, from, until time.Time) (c cost, err error) {
	self := world.Process(os.Getpid())
	sleepUntil(ctx, from)
	before, errBefore := self.Usage()
	sleepUntil(ctx, until)
	after, errAfter := self.Usage()
	c.CPU = after.CPU - before.CPU
	c.PeakKiB, err = self.PeakKiB()
	return c, errors.Join(errBefore, errAfter, err)
}

func countConnections(ctx context.Context, h host.Host, from, until time.Time) (c connections) {
	sleepUntil(ctx, from)
	var dials [3]atomic.Int64
	h.Network().Notify(&network.NotifyBundle{ConnectedF: func(_ network.Network, conn network.Conn) { dials[conn.Stat().Direction].Add(1) }})
	for time.Now().Before(until) && sleepUntil(ctx, earlier(until, time.Now().Add(time.Second))) {
		var open [3]int
		for _, conn := range h.Network().Conns() {
			open[conn.Stat().Direction]++
		}
		for direction := range open {
			c.MostOpen[direction], c.Dials[direction] = max(c.MostOpen[direction], open[direction]), dials[direction].Load()
		}
	}
	return c
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}
