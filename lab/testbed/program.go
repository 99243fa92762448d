package testbed

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/machine"
)

// awaitEvery is how often a daemon that has just started is tried.
const awaitEvery = 50 * time.Millisecond

// votes reports whether the lab's own clients vote. They leave that to a user's program, since a daemon has one reply.
func (h *host) votes() bool { return h.Scenario.Clients.VoteEvery.Duration > 0 && len(h.Program) == 0 }

func (h *host) programLog(node int) string {
	return filepath.Join(h.OutDir, fmt.Sprintf("program%d.log", node))
}

// clearProgramLogs removes those of an earlier run. A host that joins this one late may have written its own.
func (h *host) clearProgramLogs() error {
	for node := 0; h.clock() < 0 && node < len(h.plan.Nodes); node++ {
		if h.plan.Nodes[node].Host != h.Index {
			continue
		}
		if err := os.RemoveAll(h.programLog(node)); err != nil {
			return err
		}
	}
	return nil
}

// startProgram runs the user's program beside the lineage's daemon, from when that answers until stop is called.
func (l *lineage) startProgram(ctx context.Context, node int) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	disk, done := l.disk, make(chan struct{})
	go func() {
		defer close(done)
		if err := l.runProgram(ctx, node, disk); err != nil {
			l.abort(err)
		}
	}()
	return func() { cancel(); <-done }
}

func (h *host) runProgram(ctx context.Context, node int, d disk) error {
	// This name is short, and also serves a program that closes the files which it inherits.
	api := fmt.Sprintf("unix:/proc/%d/fd/%d/%s", os.Getpid(), h.shared[stateDirFile].Fd(), d.SocketName())
	c, err := client.New(api)
	if err != nil {
		return err
	}
	for _, err := c.Status(ctx); err != nil && h.sleepUntil(ctx, h.clock()+awaitEvery); {
		_, err = c.Status(ctx)
	}
	if _ = c.Close(); ctx.Err() != nil {
		return nil //nolint:nilerr // the node was killed first
	}
	if err := os.MkdirAll(d.programDir(), 0o700); err != nil {
		return err
	}
	fill := strings.NewReplacer("{index}", strconv.Itoa(node), "{api}", api, "{state}", d.programDir())
	p, err := machine.StartProgram(h.Program, fill, h.programLog(node))
	if err != nil {
		return err
	}
	defer p.Stop()
	select {
	case <-ctx.Done():
	case <-p.Ended:
	}
	if outcome := p.Outcome(); outcome != nil && !outcome.Success() {
		h.failures.Add(1)
		h.observer.note(fmt.Sprintf("a program failed (%s): %q", outcome, machine.LastLine(p.Log)))
	}
	return nil
}

// lie returns the attackers' reply to a query of a user's program.
func (a *attacker) lie(packet []byte) []byte {
	if len(a.spec.Lie) > 0 {
		return a.spec.Lie
	}
	var query wire.PollPacket
	_ = protocol.ParsePoll(packet, &query) // the agent ignores a bad one
	return query.Data
}

var protocol = wire.NewNetwork(networkName)
