package gossip

import (
	"maps"
	"sync"
	"time"
	"weak"

	pb "github.com/libp2p/go-libp2p-pubsub/pb"
)

// spread knows since when some other host has had a message, for as long as gossipsub holds that message.
type spread struct {
	mu    sync.Mutex
	first map[weak.Pointer[pb.Message]]crossing
	// swept is how many were left by the last sweep.
	swept int
}

// crossing is when a message came to the host, or when one of its own first left.
type crossing struct {
	at   time.Time
	came bool
}

func newSpread() *spread { return &spread{first: map[weak.Pointer[pb.Message]]crossing{}} }

func (s *spread) note(m *pb.Message, came bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if key := weak.Make(m); s.first[key].at.IsZero() {
		s.first[key] = crossing{time.Now(), came}
	}
	if len(s.first) > 2*s.swept {
		maps.DeleteFunc(s.first, func(key weak.Pointer[pb.Message], _ crossing) bool { return key.Value() == nil })
		s.swept = len(s.first)
	}
}

func (s *spread) of(m *pb.Message) crossing {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.first[weak.Make(m)]
}

func (s *spread) isOwn(m *pb.Message) bool { return !s.of(m).came }

func (s *spread) isUnsent(m *pb.Message) bool { return s.of(m).at.IsZero() }

// age is zero for a message that has not left its author.
func (s *spread) age(m *pb.Message) time.Duration {
	if at := s.of(m).at; !at.IsZero() {
		return time.Since(at)
	}
	return 0
}
