package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// The far peers are so few that the node seldom draws two within 20 s.
func TestVeryFarPeersWithLongServiceKeysGetTheirShareOfALargeNetwork(t *testing.T) {
	t.Parallel()
	const prefixes, farPeers = 2000, 3
	isFar := func(i int) bool { return i/farPeers == 300 }
	s := newSiege(t, prefixes, 1)
	s.honest = func(i int, _, reply *wire.Packet) time.Duration {
		if !isFar(i) {
			return 0
		}
		reply.ServiceKey = make([]byte, wire.MaxServiceKey)
		return 2 * time.Second
	}
	s.settle(Config{})
	s.pass(10 * time.Minute)
	var far share
	for range time.Hour / Step {
		s.step()
		far.add(s.victim.sample(), func(h prefix.Host) bool { return isFar(indexOf(h)) })
	}
	if ofDue := far.percent() * prefixes / farPeers; ofDue < 70 {
		t.Errorf("they get %.0f%% of their share", ofDue)
	}
}
