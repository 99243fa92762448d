// Package advice tells an operator what is wrong with a node and what to do, in its status and its log.
package advice

import (
	"time"

	"github.com/tessellate/peersample/internal/node/host/address"
	"github.com/tessellate/peersample/internal/node/host/seeds"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/poll"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/report/census"
)

// Facts are what advice rests on: the core's status, and what only the host knows.
type Facts struct {
	core.Status
	// Now is the time of the report, on the clock of the core's times.
	Now, Started core.Instant
	Closed       bool
	Network      string
	// Port is the bound one.
	Port        uint16
	Rules       *prefix.Rules
	Proposals   address.Proposals
	SeedResults []seeds.Result
	Signals     census.Signals
	Bottleneck  poll.Bottleneck
	// PingsOverdue says that the node's link seems full in spite of what it holds back.
	PingsOverdue bool
	// FileApart says that most peers have lastingly had another network file.
	FileApart bool
	// Lapsed says that the node follows publishers who have not confirmed their floor for two days.
	Lapsed bool
	// Lacks says what to install, if the network counts in another unit than the node, or will.
	Lacks     string
	BehindNAT bool
	// DiskError is why the memory was last not saved, or empty.
	DiskError string
	// Polling counts the node's polls, as Counters does the rest.
	Polling poll.Counters
	// TransportErrors counts the packets that could not be sent, and a few rarer errors.
	TransportErrors uint64
	// Earlier is from History.Earlier.
	Earlier Counts
}

// Counts are all of a node's counters at one time.
type Counts struct {
	core.Counters
	Polling         poll.Counters
	TransportErrors uint64
}

// recent counts the events since Earlier, so that advice ends once its cause has.
type recent struct {
	privateCallers, duplicateKey, pingsAnswered, pullsAnswered, pullsLost uint64
}

func (s *Facts) recent() recent {
	c, old := &s.Counters, &s.Earlier
	return recent{
		privateCallers: c.PrivateCallers - old.PrivateCallers,
		duplicateKey:   c.DuplicateKey - old.DuplicateKey,
		pingsAnswered:  c.PingsAnswered - old.PingsAnswered,
		pullsAnswered:  c.PullsAnswered - old.PullsAnswered,
		pullsLost:      c.PullsLost - old.PullsLost,
	}
}

const historySpan = 90 * time.Second

// History keeps a node's counters as they were.
type History struct {
	// Earlier is from one or two times historySpan ago.
	Earlier Counts
	newer   Counts
	next    core.Instant
}

// Note is to be called every few seconds.
func (h *History) Note(now core.Instant, c Counts) {
	if now >= h.next {
		h.Earlier, h.newer, h.next = h.newer, c, now+historySpan
	}
}
