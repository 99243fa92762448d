//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample/bench/internal/user"
	"github.com/tessellate/peersample/bench/internal/world"
)

const (
	// span holds the whole burst of a start.
	span = 20 * time.Second
	// A node has served for over half a minute before it is stopped, and a cut lasts for cutTime.
	cutTime = 40 * time.Second
	// A start that takes patience has broken the promise.
	patience = time.Minute
)

// ways are how an application waits for its first round: by the library's WaitReady, by the Go client's, or by "status --wait".
var ways = []string{"library", "client", "command"}

// job takes four rounds of 20 a second while the node serves.
var job = user.Job{Use: "start", Count: 20, Every: 250 * time.Millisecond}

// The figures of a cost.
const (
	seconds = iota
	cpuMs
	// waiterMs is the CPU of the client's process or of the commands.
	waiterMs
	packetsIn
	packetsOut
	figures
)

type cost [figures]float64

// phase has the cost until the first round is in hand, that of the whole span, and that of a later, steady span.
type phase struct {
	name                   string
	serving, whole, steady cost
}

// life is one node's. After an error its methods do nothing.
type life struct {
	*setup
	node  *world.Daemon
	dir   string
	began time.Time
	// reports come from the present user. waiter is the process of its client or command, and ended the CPU of earlier commands.
	reports       chan user.Report
	waiter, ended atomic.Int64
	stopUser      context.CancelFunc
	fail          context.CancelCauseFunc
	phases        []phase
}

func (t *setup) live(ctx context.Context, index int, dir string) ([]phase, error) {
	l := &life{setup: t, dir: dir}
	ctx, l.fail = context.WithCancelCause(ctx)
	defer l.fail(nil)
	o := t.Options
	if o.Program = filepath.Join(t.folder, "peersample"); t.via == "library" {
		o.Program = filepath.Join(t.folder, "user")
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		return nil, err
	}
	link, err := net.Listen("unix", filepath.Join(dir, user.LinkName))
	if err != nil {
		return nil, err
	}
	defer link.Close()
	if l.node, err = world.Start(ctx, &o, index, dir); err != nil {
		return nil, err
	}
	defer l.node.Stop()
	l.began = l.node.Launched
	l.startUser(ctx, link)
	l.arrive(ctx, "join", cost{})
	from := l.read()
	l.idle(ctx, span)
	steady := l.since(from)

	// The random waits keep the faults out of step with the node's timers.
	l.idle(ctx, 5*time.Second+rand.N(time.Second))
	l.stopUser()
	if from = l.read(); ctx.Err() == nil {
		l.check(l.node.Restart(ctx))
	}
	from[seconds], from[cpuMs], from[waiterMs] = l.node.Launched.Sub(l.began).Seconds(), 0, float64(l.ended.Load())/1e6
	l.startUser(ctx, link)
	if l.arrive(ctx, "restart", from); !t.short {
		l.idle(ctx, span)
		l.node.Cut.Store(true)
		if refused := l.idle(ctx, cutTime+rand.N(time.Second)); !refused {
			l.fail(errors.New("a node serves with half of the network cut off"))
		}
		l.node.Cut.Store(false)
		l.arrive(ctx, "heal", l.read())
	}
	for i := range l.phases {
		l.phases[i].steady = steady
	}
	return l.phases, context.Cause(ctx)
}

func (l *life) check(err error) {
	if err != nil {
		l.fail(err)
	}
}

// startUser starts the application. Where the command waits, that takes its rounds in this process.
func (l *life) startUser(ctx context.Context, link net.Listener) {
	reports := make(chan user.Report, 64)
	ctx, l.stopUser = context.WithCancel(ctx)
	l.reports = reports
	l.waiter.Store(0)
	if l.via == "client" {
		cmd := l.node.Application(ctx, filepath.Join(l.folder, "user"))
		if l.check(cmd.Start()); cmd.Process != nil {
			l.waiter.Store(int64(cmd.Process.Pid))
			go func() { _ = cmd.Wait() }() // Command fails if it ends
		}
	}
	go func() {
		var err error
		if report := func(r user.Report) { reports <- r }; l.via == "command" {
			err = user.Uses[job.Use](&job, ctx, byCommand{l.node.Client, l}, report)
		} else {
			err = user.Command(ctx, link, &job, report)
		}
		if ctx.Err() == nil {
			l.fail(err)
		}
	}()
}

// arrive books the time until the first round, and the whole span that began with it.
func (l *life) arrive(ctx context.Context, name string, from cost) {
	for refused, late := true, time.After(patience); refused && ctx.Err() == nil; {
		select {
		case r := <-l.reports:
			refused = r.Refused
		case <-late:
			l.fail(fmt.Errorf("%s: a node does not serve within %v", name, patience))
		case <-ctx.Done():
		}
	}
	serving := l.since(from)
	l.idle(ctx, span-time.Duration(serving[seconds]*float64(time.Second)))
	l.phases = append(l.phases, phase{name: name, serving: serving, whole: l.since(from)})
}

// idle reports whether the node has stopped meanwhile, and still refuses.
func (l *life) idle(ctx context.Context, while time.Duration) (refused bool) {
	for end := time.After(while); ; {
		select {
		case r := <-l.reports:
			refused = r.Refused
		case <-end:
			return refused
		case <-ctx.Done():
			return refused
		}
	}
}

func (l *life) since(from cost) cost {
	spent := l.read()
	for i := range spent {
		spent[i] -= from[i]
	}
	return spent
}

// read returns the totals so far.
func (l *life) read() cost {
	now := time.Since(l.began)
	node, err := l.node.Usage()
	waiter, _ := world.Process(l.waiter.Load()).Usage() // it may just have ended
	l.check(err)
	traffic := l.node.Traffic()
	return cost{
		seconds: now.Seconds(), cpuMs: node.CPU.Seconds() * 1e3, waiterMs: float64(int64(waiter.CPU)+l.ended.Load()) / 1e6,
		packetsIn: float64(traffic.PacketsIn), packetsOut: float64(traffic.PacketsOut),
	}
}

// byCommand is a client that waits as a script does.
type byCommand struct {
	user.Node
	*life
}

func (b byCommand) WaitReady(ctx context.Context) error {
	cmd := b.node.Beside(ctx, filepath.Join(b.folder, "peersample"), "status", "--wait", "--api", b.node.API)
	if err := cmd.Start(); err != nil {
		return err
	}
	b.waiter.Store(int64(cmd.Process.Pid))
	err := cmd.Wait()
	b.ended.Add(int64(cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()))
	// A node that has stopped again is waited for again.
	if cmd.ProcessState.ExitCode() == 1 {
		return nil
	}
	return err
}
