package driver

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/poll"
	"github.com/tessellate/peersample/internal/node/protocol/seal"
)

func TestNoPeerIsCalledSilentThatWasNotAskedInTimeWhereverTheNodeStoodStill(t *testing.T) {
	const timeout = 700 * time.Millisecond
	for _, stall := range []time.Duration{0, timeout / 10, timeout / 2, 2 * timeout} {
		for point := range 12 {
			s, passed, askedAt := newStage(t), 0, time.Duration(0)
			peers := []poll.Peer{{Host: stageHost(1), Session: new(seal.Session)}}
			p, err := s.openPolls(0).Start(0, poll.Request{Peers: peers, Places: 1, Timeout: timeout, Changed: func() {}})
			if err != nil {
				t.Fatal(err)
			}
			s.interrupt = func() {
				if passed++; passed == point+1 {
					s.time += stall
				}
				if len(s.sent) == 0 {
					askedAt = s.time
				}
			}
			for s.step(s.Now()); !p.Done() && s.time < time.Minute; s.step(s.Now()) {
				s.time += time.Millisecond
			}
			if had := s.time - askedAt; had < timeout*7/8 || s.time > timeout+stall+time.Millisecond || stall <= timeout/8 && s.time > timeout+time.Millisecond {
				t.Errorf("with a stall of %v at point %d, the poll ended after %v, of which its peer had %v", stall, point, s.time, had)
			}
		}
	}
}
