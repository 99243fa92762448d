package server

import (
	"cmp"
	"context"
	"crypto/sha256"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/host/missed"
)

// user is the part of a *peersample.Client that the API serves.
type user interface {
	SampleInto([]peersample.Peer, peersample.Request) (peersample.Round, error)
	StreamInto(context.Context, []peersample.Peer, peersample.StreamRequest) iter.Seq2[peersample.Event, error]
	Poll(context.Context, peersample.PollRequest) (peersample.PollResult, error)
	Votes(context.Context, peersample.PollRequest) iter.Seq2[peersample.PollEvent, error]
	Polls(context.Context, peersample.PollSchedule) iter.Seq2[peersample.PollEvent, error]
}

// Once maxNames are known, all but keptNames are forgotten. A name that is forgotten is a
// new user when it next calls, which costs draws and repeats no peer.
const maxNames, keptNames = 2560, 512

// users gives each name a user of its own. Callers without a name share one that is safe to share.
type users struct {
	create  func() user
	unnamed caller

	mu sync.Mutex
	// named goes by digests, since a name can be as long as a header.
	named map[[sha256.Size]byte]*caller
	calls uint64
}

func newUsers(create func() user, unnamed user) *users {
	return &users{create: create, unnamed: caller{user: unnamed, unnamed: unnamed}, named: map[[sha256.Size]byte]*caller{}}
}

// caller is a user, and what the server knows of its calls.
type caller struct {
	user
	// unnamed gets its first call for a round or a poll, after which known is set.
	unnamed user
	known   atomic.Bool
	// dropped counts the results of Poll that the server has not sent or the caller not used, until the node is told.
	dropped missed.Rounds
	// latest is the number of its latest call, and previous that of the one before, or zero.
	latest, previous uint64
}

// forCall returns whom a call is dealt to. Each user gets an equal part of the node's draws, so a
// client that makes up a name for every call must not become thousands of them.
func (c *caller) forCall() user {
	if c.known.Swap(true) {
		return c.user
	}
	return c.unnamed
}

func (c *caller) SampleInto(buffer []peersample.Peer, request peersample.Request) (peersample.Round, error) {
	return c.forCall().SampleInto(buffer, request)
}

func (c *caller) Poll(ctx context.Context, request peersample.PollRequest) (peersample.PollResult, error) {
	return c.forCall().Poll(ctx, request)
}

func (c *caller) Votes(ctx context.Context, request peersample.PollRequest) iter.Seq2[peersample.PollEvent, error] {
	return c.forCall().Votes(ctx, request)
}

// of returns the caller that has given a name, which may be empty.
func (u *users) of(name string) *caller {
	if name == "" {
		return &u.unnamed
	}
	key := sha256.Sum256([]byte(name))
	u.mu.Lock()
	defer u.mu.Unlock()
	found := u.named[key]
	if found == nil {
		if len(u.named) >= maxNames {
			u.forget()
		}
		found = &caller{user: u.create(), unnamed: u.unnamed.user}
		u.named[key] = found
	}
	u.calls++
	found.previous, found.latest = found.latest, u.calls
	return found
}

// forget goes by each name's last call but one, so that no crowd of names that come once displaces a steady caller.
func (u *users) forget() {
	keys := slices.SortedFunc(maps.Keys(u.named), func(a, b [sha256.Size]byte) int {
		first, second := u.named[a], u.named[b]
		return cmp.Or(cmp.Compare(second.previous, first.previous), cmp.Compare(second.latest, first.latest))
	})
	for _, key := range keys[keptNames:] {
		delete(u.named, key)
	}
}
