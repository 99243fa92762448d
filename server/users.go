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
	"github.com/tessellate/peersample/internal/node/host/missed"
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
// new user when it next calls.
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
	return &users{create: create, unnamed: caller{user: unnamed}, named: map[[sha256.Size]byte]*caller{}}
}

// caller is a user, and what the server knows of its calls.
type caller struct {
	user
	// dropped counts the results of Poll that the server has not sent or the caller not used, until the node is told.
	dropped missed.Rounds
	// open counts its polls that the node has been asked for, and that the server may yet drop.
	open atomic.Int32
	// latest is the number of its latest call, and previous that of the one before, or zero.
	latest, previous uint64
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
		found = &caller{user: u.create()}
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
