package server

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/api/lineage"
)

// user is the part of a *peersample.Client that the API serves. Its rounds are independent
// of each other, so each caller needs one of its own, and the same one every time.
type user interface {
	SampleInto([]peersample.Peer, peersample.Request) (peersample.Round, error)
	StreamInto(context.Context, []peersample.Peer, peersample.StreamRequest) iter.Seq2[peersample.Event, error]
	Poll(context.Context, peersample.PollRequest) (peersample.PollResult, error)
	Polls(context.Context, peersample.PollSchedule) iter.Seq2[peersample.PollEvent, error]
}

const (
	// Once twice recentCallers names are known, so many are kept.
	recentCallers = 512
	// An open connection holds its latest namesOfConn, and a process comes before a crowd with its latest namesOfProcess.
	namesOfConn    = 4
	namesOfProcess = 32
)

// users finds a caller's user. A caller goes by several names, from the most particular to the
// most general: its connection or the name that it gives, its process, and what started that.
//
// A name that comes for the first time may never come again, as when a script runs curl for each
// round. So it borrows the user of the next name, and takes that over if it does come again.
type users struct {
	create func() user

	mu    sync.Mutex
	known map[userKey]naming
	// namings counts them, which puts them in order.
	namings uint64
}

// naming is the latest use of a name.
type naming struct {
	*ownedUser
	by     *conn
	number uint64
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
	// last is the connection of its latest call, and streams says that the call was a stream.
	last    *conn
	streams bool
}

// inUse reports whether the user's latest caller looks like one that stays, and is not the one on c.
// The calls of a script can overlap, but each has a process of its own and leaves when it is done.
func (u *ownedUser) inUse(c *conn) bool {
	if u.last == nil || u.last.closed.Load() {
		return false
	}
	return u.last.process == c.process || u.last.waitingSince.Load() != 0 || u.streams && !u.last.HungUp()
}

// of returns the user for a call. Calls that overlap take several connections
// unless they are multiplexed, so a connection is then no caller's name.
func (u *users) of(c *call, method string, overlaps bool) user {
	process, ancestors := c.origin()
	names := []string{c.name, process}
	if c.name == "" && overlaps && !c.multiplexed {
		names[0] = "process " + process
	} else if c.name == "" {
		names[0] = "connection " + strconv.FormatUint(c.conn.number, 10)
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	found := u.find(c.conn, method, names, ancestors)
	found.last, found.streams = c.conn, c.streams
	if len(u.known) >= 2*recentCallers {
		u.forget()
	}
	return found.user
}

// origin names a caller's process and what started it. The caller is believed only where the server cannot see for itself.
func (c *call) origin() (process string, ancestors func() []string) {
	if c.conn.ancestors != nil {
		return c.conn.process, c.conn.ancestors
	}
	said := strings.SplitN(c.lineage, " ", lineage.MaxNames)
	return c.conn.process + " " + said[0], func() []string { return said[1:] }
}

// find goes through a caller's names until one is known, and gives them all that name's user.
func (u *users) find(c *conn, method string, names []string, ancestors func() []string) *ownedUser {
	var keys []userKey
	var found *ownedUser
	for level := 0; found == nil && level < len(names); level++ {
		keys = append(keys, userKey{method, level, names[level]})
		found = u.known[keys[level]].ownedUser
		if found == nil && level == 1 { // only a new process is looked into
			names = append(append(names, ancestors()...), "anyone")
		}
	}
	key := keys[len(keys)-1]
	switch {
	case found == nil, found.owner != key && found.owner.level <= key.level:
		found = &ownedUser{user: u.create(), owner: key}
	case key.level > 0 && found.inUse(c):
		// Whoever borrowed it last has stayed, and keeps it under its own name.
		found = &ownedUser{user: u.create(), owner: key}
	default:
		found.owner = key
	}
	if u.known == nil {
		u.known = map[userKey]naming{}
	}
	for _, key := range keys {
		u.namings++
		u.known[key] = naming{found, c, u.namings}
	}
	return found
}

// forget keeps the latest names, but no caller's new names displace another's few.
func (u *users) forget() {
	keys := slices.SortedFunc(maps.Keys(u.known), func(a, b userKey) int { return cmp.Compare(u.known[b].number, u.known[a].number) })
	ofConn, ofProcess := map[*conn]int{}, map[string]int{}
	var held, few, crowd []userKey
	for _, key := range keys {
		by := u.known[key].by
		if key.level == 0 {
			ofConn[by]++
		}
		ofProcess[by.process]++
		switch {
		case key.level == 0 && !by.closed.Load() && ofConn[by] <= namesOfConn:
			held = append(held, key)
		case ofProcess[by.process] <= namesOfProcess:
			few = append(few, key)
		default:
			crowd = append(crowd, key)
		}
	}
	for _, key := range slices.Concat(held, few, crowd)[recentCallers:] {
		delete(u.known, key)
	}
}
