package server

import (
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/api/endpoint"
	"github.com/tessellate/peersample/internal/node/host/descriptors"
)

const (
	maxConnections  = 448
	maxRequestBytes = endpoint.MaxRequestBytes
	maxScrapers     = 32
	// scraperHaste lets the metrics port's places turn over about as fast as its door takes connections.
	scraperHaste = 10 * time.Millisecond
	// maxStreams is for one process.
	maxStreams = 64
	// smallRound is the most peers that cost about as much as the call itself.
	smallRound = 32
	// leastLarge is how many peers a large reply counts for at least.
	leastLarge = peersample.MaxCount / 4
	// maxPolled is the node's limit on the peers of its open polls.
	maxPolled = 8192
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
	// refused are the calls over HTTP/2 that have found no place, until they have been told.
	refused *room
	// These calls wait for something other than their client. Together they leave connections for the rest.
	streams, polls, takes, watches *room
	// polled has a place for each peer of an open poll, so that one process leaves others some of the node's.
	polled *room
	// large are the replies of up to 2 MiB, from when they are built until they are sent. Each peer takes a place.
	large *room
}

func newRooms() rooms {
	open := min(maxConnections, descriptors.Budget().API*7/8)
	r := rooms{
		connections: newRoom(open, open, 500*time.Millisecond),
		multiplexed: newRoom(320, 288, 250*time.Millisecond),
		streams:     newRoom(maxStreams+8, maxStreams, time.Second),
		polls:       newRoom(endpoint.MaxOpenPolls+16, endpoint.MaxOpenPolls, time.Second),
		takes:       newRoom(48, 32, time.Second),
		large:       newRoom(6*peersample.MaxCount, 2*peersample.MaxCount, 200*time.Millisecond),
		refused:     newRoom(256, 192, 250*time.Millisecond),
		watches:     newRoom(32, 16, time.Second),
		polled:      newRoom(maxPolled, maxPolled-1024, time.Second),
	}
	r.polls.graded, r.polled.graded, r.streams.endless = true, true, true
	return r
}

// newScraperRoom is for the metrics port. Strangers may reach that, so it has a room of its own.
func newScraperRoom() *room {
	scrapers := min(maxScrapers, descriptors.Budget().Scrapers)
	r := newRoom(scrapers, scrapers, 250*time.Millisecond)
	r.haste = scraperHaste
	return r
}

func (r rooms) evictions() (sum uint64) {
	for _, each := range []*room{r.connections, r.multiplexed, r.refused, r.streams, r.polls, r.takes, r.large} {
		_, evictions := each.usage()
		sum += evictions
	}
	return sum
}
