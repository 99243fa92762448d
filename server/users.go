package server

import (
	"context"
	"iter"
	"strconv"
	"sync"

	"github.com/tessellate/peersample"
)

// user is the part of a *peersample.Client that the API serves. Its rounds are independent
// of each other, so each caller needs one of its own, and the same one every time.
type user interface {
	SampleInto([]peersample.Peer, peersample.Request) (peersample.Round, error)
	Poll(context.Context, peersample.PollRequest) (peersample.PollResult, error)
	Polls(context.Context, peersample.PollSchedule) iter.Seq2[peersample.PollEvent, error]
}

// recentCallers is how many other callers must come, at least, before one is forgotten.
const recentCallers = 512

// users finds a caller's user. A caller goes by several names, from the most particular to the
// most general: its connection or the name that it gives, its process, and what started that.
//
// A name that comes for the first time may never come again, as when a script runs curl for each
// round. So it borrows the user of the next name, and takes that over if it does come again.
type users struct {
	create func() user

	mu            sync.Mutex
	recent, older map[userKey]*ownedUser
}

// userKey keeps methods apart, since a program may call one in every round and another only once.
type userKey struct {
	method string
	level  int
	name   string
}

type ownedUser struct {
	user
	owner userKey
	// last is the connection of its latest call.
	last *conn
}

// inUse reports whether the user's latest caller looks like one that stays, and is not the one on c.
// The calls of a script can overlap, but each has a process of its own and leaves when it is done.
func (u *ownedUser) inUse(c *conn) bool {
	return u.last != nil && !u.last.closed.Load() && (u.last.process == c.process || u.last.waitingSince.Load() != 0)
}

// of returns the user for a call. Calls that overlap take several connections
// unless they are multiplexed, so a connection is then no caller's name.
func (u *users) of(c *call, method string, overlaps bool) user {
	names := []string{c.name, c.conn.process}
	if c.name == "" && overlaps && !c.multiplexed {
		names[0] = "process " + c.conn.process
	} else if c.name == "" {
		names[0] = "connection " + strconv.FormatUint(c.conn.number, 10)
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	found := u.find(c.conn, method, names, 0)
	found.last = c.conn
	return found.user
}

func (u *users) find(c *conn, method string, names []string, level int) *ownedUser {
	key := userKey{method, level, names[level]}
	found := u.recent[key]
	if found == nil {
		found = u.older[key]
	}
	if found == nil && level == 1 { // only a new process is looked into
		names = append(append(names, c.ancestors()...), "anyone")
	}
	switch {
	case found != nil && found.owner == key:
	case found == nil && level+1 < len(names):
		found = u.find(c, method, names, level+1)
		if level == 0 && found.inUse(c) {
			found = &ownedUser{user: u.create(), owner: key}
		}
	case found != nil && found.owner.level > level:
		found.owner = key
	default:
		found = &ownedUser{user: u.create(), owner: key}
	}
	if u.recent == nil || len(u.recent) >= recentCallers {
		u.recent, u.older = map[userKey]*ownedUser{}, u.recent
	}
	u.recent[key] = found
	return found
}
