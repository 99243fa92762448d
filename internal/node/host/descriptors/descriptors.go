// Package descriptors shares out the process's limit on open files, so that nothing which
// clients or strangers can cause takes those that the node needs for its disk and its lookups.
package descriptors

// reserved is for the node itself: its socket, timers and listeners, a save, and lookups of names.
const reserved = 32

// Shares are the most that each use may have open.
type Shares struct {
	// API is for clients' connections, and Scrapers and ScrapersWaiting for those to the metrics port.
	API, Scrapers, ScrapersWaiting int
	// Queues is for the sockets that keep peers' replies from a flood, in all nodes of the process.
	Queues int
}

// Budget returns the shares of the present limit.
func Budget() Shares { return share(limit()) }

// share leaves an application that embeds a node three quarters, unless it serves the API too.
func share(limit int) Shares {
	s := Shares{API: limit / 2, Scrapers: limit / 16, ScrapersWaiting: limit / 32}
	s.Queues = max(min(limit/4, limit-s.API-s.Scrapers-s.ScrapersWaiting-reserved), 0)
	return s
}
