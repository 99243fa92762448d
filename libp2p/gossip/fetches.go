package gossip

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/peer"
)

const (
	// A neighbour has shortTurn to send a message before another is asked too. So that is the most that it
	// can delay one by announcing it and sending nothing. If half of the neighbours have lately taken
	// longer, the host's own link is at fault and spare copies would fill it, so each has longTurn.
	shortTurn, longTurn = 750 * time.Millisecond, keepTime / 4
	// A message that finds maxFetches under way, or whose ID is longer than maxID, is asked of all who announce it.
	maxFetches, maxID = 16384, 256
)

// fetches has a host ask its neighbours for a message one at a time. They all announce every message,
// and gossipsub would ask each of them until a copy had come, which can be eight times what a link needs.
type fetches struct {
	mu   sync.Mutex
	open map[string]*fetch
	// late has when each neighbour last owed a message for shortTurn.
	late map[peer.ID]time.Time
}

// fetch is a message that has been asked for, and has not come.
type fetch struct {
	// announcers are the neighbours that have it. Those up to turn have been asked, the last of them at since.
	announcers []peer.ID
	turn       int
	since      time.Time
}

func newFetches() *fetches {
	return &fetches{open: map[string]*fetch{}, late: map[peer.ID]time.Time{}}
}

// begin notes gossipsub's requests to a neighbour.
func (f *fetches) begin(neighbour peer.ID, requests []*pb.ControlIWant) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, request := range requests {
		for _, id := range request.GetMessageIDs() {
			if len(f.open) < maxFetches && len(id) <= maxID {
				f.open[id] = &fetch{announcers: []peer.ID{neighbour}, since: time.Now()}
			}
		}
	}
}

// holdBack takes the messages that are being fetched out of a neighbour's announcements, and gives it a turn for each.
func (f *fetches) holdBack(neighbour peer.ID, announcements []*pb.ControlIHave) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, a := range announcements {
		a.MessageIDs = slices.DeleteFunc(a.GetMessageIDs(), func(id string) bool {
			open := f.open[id]
			if open != nil && !slices.Contains(open.announcers, neighbour) {
				open.announcers = append(open.announcers, neighbour)
			}
			return open != nil
		})
	}
}

func (f *fetches) end(id string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.open, id)
}

// due returns what to ask of each neighbour whose turn has come. After the last turn the first
// neighbour is asked again, since gossipsub's own request may have met a full queue, and the fetch ends.
func (f *fetches) due(neighbours int) map[peer.ID][]string {
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.late, func(_ peer.ID, at time.Time) bool { return time.Since(at) >= keepTime })
	limit := shortTurn
	if len(f.late) >= max(2, (neighbours+1)/2) {
		limit = longTurn
	}
	requests := map[peer.ID][]string{}
	for id, open := range f.open {
		waited := time.Since(open.since)
		if waited >= shortTurn {
			f.late[open.announcers[open.turn]] = time.Now()
		}
		if waited < limit {
			continue
		}
		open.turn, open.since = open.turn+1, time.Now()
		next := open.announcers[0]
		if rest := open.announcers[open.turn:]; len(rest) > 0 {
			i := rand.N(len(rest)) // or the quickest to announce would have all the first turns
			next, rest[0], rest[i] = rest[i], rest[i], rest[0]
		} else {
			delete(f.open, id)
		}
		requests[next] = append(requests[next], id)
	}
	return requests
}

// run makes the requests that come due, until ctx ends.
func (f *fetches) run(ctx context.Context, s *sessions) {
	for wait(ctx, heartbeat) {
		for neighbour, ids := range f.due(s.neighbours()) {
			if out := s.streamTo(neighbour); out != nil {
				go out.request(ids)
			}
		}
	}
}
