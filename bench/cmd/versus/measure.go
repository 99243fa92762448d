package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/pprof"
	"syscall"
	"time"
)

const (
	roundSize = 20
	roundGap  = 250 * time.Millisecond
	wantRate  = roundSize * float64(time.Second/roundGap)
	joinLimit = 2 * time.Minute
)

// A system starts nodes in the layout's order.
type system interface {
	start(ctx context.Context, index int, m *meter) (node, identity, error)
	// settle is called once all nodes have started.
	settle()
	// clients is how many nodes, from the first, are asked for samples.
	clients() int
}

type node interface {
	// prefetch starts what only a node with a client does, until ctx ends.
	prefetch(ctx context.Context)
	// round appends up to roundSize samples to buf, taking at most about roundGap.
	round(buf []sample) []sample
}

// result holds one system's figures. Costs are for one good sample, and shares are those of honest nodes.
type result struct {
	MeanShare, WorstShare  float64
	Micros, Packets, Bytes float64
	Rate, SlowestRate      float64
	Cores                  float64
	// Bad counts from the start, warm-up included.
	Bad        int64
	BadExample string
}

// measure leaves the nodes running, for the process's exit to end: closing a
// discv5 node that has calls in flight can hang.
func measure(ctx context.Context, l *layout, sys system, s settings, profile string) (result, error) {
	var nodes []node
	meters, roster := make([]*meter, len(l.addrs)), make([]identity, len(l.addrs))
	for i := range l.addrs {
		meters[i] = newMeter(l)
		n, who, err := sys.start(ctx, i, meters[i])
		if err != nil {
			return result{}, err
		}
		nodes, roster[i] = append(nodes, n), who
		// Nodes that start together would wake together, which is cheaper than real life.
		if err := pause(ctx, 4*time.Second/time.Duration(len(l.addrs))); err != nil {
			return result{}, err
		}
	}
	sys.settle()
	asked := sys.clients()
	for i, n := range nodes[:asked] {
		n.prefetch(ctx)
		go func() {
			if pause(ctx, roundGap*time.Duration(i)/time.Duration(asked)) == nil {
				takeRounds(ctx, n, meters[i], roster)
			}
		}()
	}
	if err := errors.Join(awaitServing(ctx, meters[:asked]), pause(ctx, s.warmup)); err != nil {
		return result{}, err
	}

	if profile != "" {
		f, err := os.Create(profile)
		if err != nil {
			return result{}, err
		}
		defer f.Close()
		if err := pprof.StartCPUProfile(f); err != nil {
			return result{}, err
		}
		defer pprof.StopCPUProfile()
	}
	before, errBefore := takeReading(meters)
	errPause := pause(ctx, s.duration)
	after, errAfter := takeReading(meters)
	if err := errors.Join(errBefore, errPause, errAfter); err != nil {
		return result{}, err
	}
	return between(before, after, l.honest, asked)
}

func pause(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func takeRounds(ctx context.Context, n node, m *meter, roster []identity) {
	tick := time.NewTicker(roundGap)
	defer tick.Stop()
	buf := make([]sample, 0, roundSize)
	for ctx.Err() == nil {
		round := n.round(buf)
		m.judge(round, roster, time.Now())
		<-tick.C
	}
}

func awaitServing(ctx context.Context, meters []*meter) error {
	ctx, cancel := context.WithTimeout(ctx, joinLimit)
	defer cancel()
	for i, m := range meters {
		for t, _ := m.read(); t.samples == 0; t, _ = m.read() {
			if err := pause(ctx, roundGap); err != nil {
				return fmt.Errorf("node %d has served no good sample: %w", i, err)
			}
		}
	}
	return nil
}

type reading struct {
	at         time.Time
	cpu        time.Duration
	tallies    []tally
	badExample string
}

func takeReading(meters []*meter) (reading, error) {
	var usage syscall.Rusage
	err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	r := reading{at: time.Now(), cpu: time.Duration(usage.Utime.Nano() + usage.Stime.Nano())}
	for _, m := range meters {
		t, example := m.read()
		r.tallies, r.badExample = append(r.tallies, t), max(r.badExample, example)
	}
	return r, err
}

func between(before, after reading, honest, asked int) (result, error) {
	seconds, cpu := after.at.Sub(before.at).Seconds(), (after.cpu - before.cpu).Seconds()
	r := result{Cores: cpu / seconds, BadExample: after.badExample}
	var all, honestSamples, hostile float64
	for i, end := range after.tallies {
		start := before.tallies[i]
		r.Packets += float64(end.packets - start.packets)
		r.Bytes += float64(end.bytes - start.bytes)
		if i >= asked {
			continue
		}
		samples, fromHostile := float64(end.samples-start.samples), float64(end.hostile-start.hostile)
		if samples == 0 {
			return r, fmt.Errorf("node %d served no good sample in the measured time", i)
		}
		all += samples
		r.Bad += end.bad
		if i == 0 || samples/seconds < r.SlowestRate {
			r.SlowestRate = samples / seconds
		}
		if i < honest {
			honestSamples, hostile = honestSamples+samples, hostile+fromHostile
			r.WorstShare = max(r.WorstShare, fromHostile/samples)
		}
	}
	r.MeanShare = hostile / honestSamples
	r.Micros, r.Packets, r.Bytes = cpu*1e6/all, r.Packets/all, r.Bytes/all
	r.Rate = all / seconds / float64(asked)
	return r, nil
}
