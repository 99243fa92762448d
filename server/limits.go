package server

import (
	"context"

	"github.com/tessellate/peersample/internal/api/share"
)

const (
	maxStreams = 64
	// maxRequestBytes has room for the largest valid request: eight of the longest answers to queries, as JSON.
	maxRequestBytes = 16 << 10
	// bytesPerPeer is the memory that a peer takes in a reply: as a message, and as JSON.
	bytesPerPeer = 1500
	// censusBytes is the same for a census with all its sightings.
	censusBytes = 2 << 20
	// smallRound is the most peers that cost about as much as the call itself.
	smallRound = 32
)

// With every one of these reached in the dearest way, the daemon stays under
// 100 MiB. Each address has its own, since strangers may reach the metrics.
var (
	apiLimits        = share.Limits{Connections: 256, Calls: 256, Streams: maxStreams, ReplyBytes: 12 << 20}
	monitoringLimits = share.Limits{Connections: 32, Calls: 32}
)

// buildRound runs build, which makes a reply of so many peers. A large one waits its turn.
func buildRound(ctx context.Context, peers int, build func()) error {
	if peers <= smallRound {
		build()
		return nil
	}
	return share.CallOf(ctx).BuildLarge(ctx, peers*bytesPerPeer, build)
}
