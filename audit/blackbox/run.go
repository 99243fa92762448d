// Package blackbox runs unmodified daemons on loopback, kills, freezes and
// restarts them, and records every call to their APIs. It needs Linux.
package blackbox

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/tessellate/peersample/audit/record"
)

// network is some daemons, and what happens to them.
type network struct {
	duration int // seconds
	layout   string
	members  []member
	events   []record.Event // those that name no node
	link     *link
	probed   bool // its clients make a trial's further calls
}

type member struct {
	address     string
	seeds       []string
	minPrefixes int
	steps       []step // in time order

	// These are only for some trials.
	namespace string // its own network namespace, in place of the link
	also      string // its IPv6 address, if it has both families
	release   string // the earlier commit that it runs
	signed    []byte // its local file, if that is a signed one
	serial    int
	flags     []string
	apps      []app // they run for as long as each process
}

// Run plays the plan with the given peersample binary. It leaves in dir the
// traces, layout.txt, load.txt and each daemon's log and state.
func Run(ctx context.Context, binary, dir string) error {
	n := network{duration: duration, layout: layout()}
	n.events = []record.Event{{T: freezeFrom, Kind: record.Split}, {T: freezeTo, Kind: record.Heal}}
	var first []string
	for i := range seeds {
		first = append(first, address(i))
	}
	for i, steps := range plan() {
		n.members = append(n.members, member{address: address(i), seeds: first, minPrefixes: minPrefixes, steps: steps})
	}
	return n.run(ctx, binary, dir)
}

func (n *network) run(ctx context.Context, binary, dir string) error {
	if err := os.Mkdir(dir, 0o755); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(dir, "layout.txt"), []byte(n.layout), 0o644); err != nil {
		return err
	}
	began := time.Now()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	until := func(at float64) bool {
		return sleep(ctx, time.Until(began.Add(time.Duration(at*float64(time.Second)))))
	}
	var wg sync.WaitGroup
	var pids sync.Map
	traced := func(name string, work func(*record.Writer) error) {
		wg.Go(func() {
			trace, err := record.Create(filepath.Join(dir, "trace-"+name+".jsonl.gz"), began)
			if err == nil {
				err = errors.Join(work(trace), trace.Close())
			}
			if err != nil {
				cancel(fmt.Errorf("%s: %w", name, err))
			}
		})
	}
	for i, m := range n.members {
		traced(strconv.Itoa(i), func(trace *record.Writer) error {
			d := &daemon{
				member: m, index: i, binary: binary, dir: filepath.Join(dir, strconv.Itoa(i)), trace: trace,
				link: n.link, probed: n.probed, pids: &pids,
			}
			return d.play(ctx, m.steps, float64(n.duration), until)
		})
	}
	traced("network", func(trace *record.Writer) error {
		for _, e := range n.events {
			if until(e.T) {
				trace.Write(e)
			}
		}
		return nil
	})
	waited := map[string]time.Duration{}
	wait := func() time.Duration { return longestWait(&pids, waited) }
	err := watchLoad(ctx, filepath.Join(dir, "load.txt"), began, n.duration, wait)
	wg.Wait()
	return errors.Join(err, context.Cause(ctx))
}

func (d *daemon) play(ctx context.Context, steps []step, end float64, until func(at float64) bool) error {
	if err := os.Mkdir(d.dir, 0o755); err != nil {
		return err
	}
	defer func() {
		if d.process != nil {
			_ = d.cmd.Process.Signal(syscall.SIGCONT) // an interrupted run may leave it frozen
			d.stop(syscall.SIGTERM)
		}
	}()
	for _, s := range steps {
		if !until(s.at) {
			return nil
		}
		if err := s.do(ctx, d); err != nil {
			return err
		}
	}
	until(end)
	return nil
}
