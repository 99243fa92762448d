package node

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/learn"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/report/census"
)

// Status is the core's, with what only the host knows.
type Status struct {
	core.Status
	// Now is the time of the report, on the clock of the core's times.
	Now, Started, LastStep core.Instant
	Closed                 bool
	Network                string
	Listen                 netip.AddrPort
	File                   FileStatus
	SeedResults            []SeedResult
	Warnings               Warnings
	Signals                census.Signals
	// DiskError is why the memory was last not saved, or empty.
	DiskError                              string
	Wakeups, TransportErrors, SaveFailures uint64

	// The rest is for the advice.
	rules   *prefix.Rules
	floors  core.Floors
	address address
	recent  recent
}

// SeedResult is the result of one address of a seed, or of a name without one.
type SeedResult struct {
	Text  string
	Host  prefix.Host
	State learn.SeedState
	// Err is why the name's last look-up failed.
	Err error
}

// Warnings are documented in the root package.
type Warnings struct {
	FloorTooLow, FloorTooHigh, Flood, SuddenGrowth, LargeHolder bool
}

// Status reports on the node.
func (n *Node) Status() *Status {
	now := n.enter()
	defer n.mu.Unlock()
	s := &Status{
		Status: n.core.Status(now),
		Now:    now, Started: n.started, LastStep: n.lastStep,
		Closed:  n.closed,
		Network: n.config.Network,
		Listen:  n.config.Listen,
		File:    n.file.FileStatus,

		Wakeups:         n.wakeups.Load(),
		TransportErrors: n.transportErrors.Load(),
		SaveFailures:    n.disk.failures.Load(),

		rules: &n.config.Rules, floors: n.floors, address: n.address,
	}
	s.SeedResults, s.recent = n.seeds.results(s.Seeds), n.history.since(&s.Counters)
	s.Signals = n.census.Signals(now)
	s.Warnings = Warnings{Flood: s.Signals.Flood, SuddenGrowth: s.Signals.SuddenGrowth, LargeHolder: s.Signals.LargeHolder}
	s.Warnings.FloorTooLow, s.Warnings.FloorTooHigh = judgeFloor(&s.Status)
	if text := n.disk.lastError.Load(); text != nil {
		s.DiskError = *text
	}
	return s
}

func (l seedList) results(tried []core.SeedStatus) (all []SeedResult) {
	for _, s := range l {
		if len(s.hosts) == 0 {
			all = append(all, SeedResult{Text: s.Text, Err: s.err})
		}
		for _, result := range tried {
			if slices.Contains(s.hosts, result.Host) {
				all = append(all, SeedResult{s.Text, result.Host, result.State, s.err})
			}
		}
	}
	return all
}

// recent counts the events of the last one or two times historySpan, so that
// advice ends once its cause has.
type recent struct {
	privateCallers, duplicateKey, pingsAnswered, pullsAnswered, pullsLost uint64
}

const historySpan = 90 * time.Second

// history holds the counters as they were at two earlier times.
type history struct {
	older, newer core.Counters
	next         core.Instant
}

func (h *history) note(now core.Instant, s *core.Status) {
	if now >= h.next {
		h.older, h.newer, h.next = h.newer, s.Counters, now+historySpan
	}
}

func (h *history) since(c *core.Counters) recent {
	old := &h.older
	return recent{
		privateCallers: c.PrivateCallers - old.PrivateCallers,
		duplicateKey:   c.DuplicateKey - old.DuplicateKey,
		pingsAnswered:  c.PingsAnswered - old.PingsAnswered,
		pullsAnswered:  c.PullsAnswered - old.PullsAnswered,
		pullsLost:      c.PullsLost - old.PullsLost,
	}
}
