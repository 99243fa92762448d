package server

import (
	"time"

	"github.com/tessellate/peersample/internal/api/endpoint"
)

const (
	maxConnections = 448
	maxScrapers    = 32
	// maxStreams is for one process.
	maxStreams = 64
	// maxRequestBytes has room for the largest valid request: the longest answers to a batch of queries, as JSON.
	maxRequestBytes = 16 << 10
	// smallRound is the most peers that cost about as much as the call itself.
	smallRound = 32
	// connectionTurn is long enough that opening connections takes a small part of an overloaded server.
	connectionTurn = 2 * time.Second
	// longWait at the door is twice what a stalled connection can cause.
	longWait = time.Second
	// largeWait is how long a large reply waits for its place.
	largeWait = 10 * time.Second
)

// rooms are all that clients can hold. With every one full, a daemon stays under 100 MiB.
type rooms struct {
	connections *room
	// multiplexed are the calls over HTTP/2, which their connections do not bound.
	multiplexed *room
	// These calls wait for something other than their client. Together they leave connections for the rest.
	streams, polls, takes *room
	// large are the replies of up to 2 MiB, from when they are built until they are sent.
	large *room
}

func newRooms() rooms {
	return rooms{
		connections: newRoom(maxConnections, maxConnections, 500*time.Millisecond),
		multiplexed: newRoom(320, 288, 250*time.Millisecond),
		streams:     newRoom(maxStreams+8, maxStreams, time.Second),
		polls:       newRoom(endpoint.MaxOpenPolls+16, endpoint.MaxOpenPolls, time.Second),
		takes:       newRoom(48, 32, time.Second),
		large:       newRoom(6, 2, 200*time.Millisecond),
	}
}

func (r rooms) evictions() (sum uint64) {
	for _, each := range []*room{r.connections, r.multiplexed, r.streams, r.polls, r.takes, r.large} {
		_, evictions := each.usage()
		sum += evictions
	}
	return sum
}
