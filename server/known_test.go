package server

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

// The kernel passes a silent connection on once its own queue of those is full.
func TestManyAddressesHaveASlowScraperHungUpOn(t *testing.T) {
	r := newScraperRoom()
	for i := range r.size {
		r.enter(occupantOf(t, string(rune('A'+i)), 0))
	}
	var scraper *occupant
	for scraper = range r.occupants {
		break
	}
	next := occupantOf(t, "next", 0)
	r.jam = jam{waiting: 1, lasted: 2 * r.patience, at: time.Now()}
	scraper.waitingSince.Store(int64(time.Since(epoch) - 2*scraperHaste))
	r.enter(next)
	knownbug.Shows(t, "k34-many-scrapers", scraper.conn.closed.Load(), "it had been silent for %v", 2*scraperHaste)
}
