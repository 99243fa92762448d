//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/bench/internal/world"
)

const (
	// span is the length of a phase, and holds the whole burst of a start.
	span        = 20 * time.Second
	steadyPhase = "steady"
	// The client takes a round of roundSize in each roundTime, and is refused while the node does not serve.
	roundSize = 20
	roundTime = 250 * time.Millisecond
)

// The figures of a cost.
const (
	seconds = iota
	cpuMs
	faults
	switches
	packetsIn
	packetsOut
	flood
	figures
)

type cost [figures]float64

type phase struct {
	name string
	cost cost
}

// life is one daemon's. After an error its methods do nothing.
type life struct {
	*world.Daemon
	began  time.Time
	phases []phase
	err    error
}

func live(ctx context.Context, o *world.Options, index int, dir string) ([]phase, error) {
	l := life{began: time.Now()}
	if l.Daemon, l.err = world.Start(ctx, o, index, dir); l.err != nil {
		return nil, l.err
	}
	defer l.Stop()
	l.arrive(ctx, "join", cost{})
	l.pass(ctx, "settling")
	l.pass(ctx, steadyPhase)
	l.Cut.Store(true)
	l.pass(ctx, "cut")
	l.pass(ctx, "cut off")
	if l.err == nil && l.serves(ctx) {
		return nil, errors.New("a daemon serves with half of the network cut off")
	}
	l.Cut.Store(false)
	l.arrive(ctx, "heal", l.read())

	from := l.read()
	from[cpuMs], from[faults], from[switches] = 0, 0, 0
	if l.err == nil {
		l.err = l.Restart(ctx)
	}
	l.arrive(ctx, "restart", from)
	return l.phases, l.err
}

// arrive books the time until the node serves, and the whole span that began with it.
func (l *life) arrive(ctx context.Context, name string, from cost) {
	for l.err == nil && !l.serves(ctx) {
		if l.since(from) > time.Minute {
			l.err = fmt.Errorf("%s: a daemon does not serve within a minute", name)
		}
	}
	l.book(name+", until it serves", from)
	l.finish(ctx, name, from)
}

func (l *life) pass(ctx context.Context, name string) { l.finish(ctx, name, l.read()) }

func (l *life) finish(ctx context.Context, name string, from cost) {
	for l.err == nil && l.since(from) < span {
		l.serves(ctx)
	}
	l.book(name, from)
}

// serves waits for the next round, and asks for it.
func (l *life) serves(ctx context.Context) bool {
	time.Sleep(roundTime - time.Since(l.began)%roundTime)
	_, err := l.SampleContext(ctx, peersample.Request{Count: roundSize})
	l.err = ctx.Err()
	return err == nil
}

func (l *life) since(from cost) time.Duration {
	return time.Since(l.began) - time.Duration(from[seconds]*float64(time.Second))
}

func (l *life) book(name string, from cost) {
	spent := l.read()
	for i := range spent {
		spent[i] -= from[i]
	}
	l.phases = append(l.phases, phase{name, spent})
}

// read returns the totals so far.
func (l *life) read() cost {
	usage, usageErr := l.Usage()
	faulted, faultsErr := l.Faults()
	l.err = errors.Join(l.err, usageErr, faultsErr)
	traffic := l.Traffic()
	return cost{
		seconds: time.Since(l.began).Seconds(), cpuMs: usage.CPU.Seconds() * 1e3, faults: float64(faulted), switches: float64(usage.Switches),
		packetsIn: float64(traffic.PacketsIn), packetsOut: float64(traffic.PacketsOut), flood: float64(traffic.Hostile),
	}
}
