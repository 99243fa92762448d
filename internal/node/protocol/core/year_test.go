//go:build manual

package core

import (
	"runtime"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// trustingScheme takes any signature, since checking them would be most of the cost.
type trustingScheme struct{ hashScheme }

func (trustingScheme) Verify(claims []sign.Signed) {
	for i := range claims {
		claims[i].Valid = true
	}
}

// promptPeers answers every request by the node's next step, with no signature and no garbage.
type promptPeers struct {
	replies []datagram
	bytes   []byte
	list    wire.Tips
}

func (p *promptPeers) Send(_, to prefix.Host, packet []byte) {
	var request wire.Packet
	if testWire.Parse(packet, &request) != nil || request.Kind == wire.Push {
		return
	}
	// Each kind of request is followed by that of its reply.
	reply := wire.Packet{Kind: request.Kind + 1, Nonce: request.Nonce, Host: public(lastPrefix), Cookie: 1, Tips: p.list}
	if request.Kind == wire.Challenge {
		reply.Key = sign.Key{byte(indexOf(to)), 1}
	}
	start := len(p.bytes)
	p.bytes = testWire.AppendMarshal(p.bytes, &reply)
	p.replies = append(p.replies, datagram{from: to, data: p.bytes[start:]})
}

// It takes about an hour. The node draws all the time, and has a client for the last five minutes of each day.
func TestNodeServesAsWellAfterAYear(t *testing.T) {
	const step, used = 3 * Step, 5 * time.Minute
	s := newSiege(t, 200, 1)
	s.settle(Config{})
	s.victim.x.Scheme = trustingScheme{}
	list := wire.AppendTips(nil, s.holders(0, 8))
	sent, arrived := &promptPeers{list: list}, &promptPeers{list: list}
	var firstHeap, firstChallenges uint64
	for day := range 366 {
		before := s.victim.status().Counters.Challenges
		for range (24*time.Hour - used) / step {
			s.now, sent, arrived = s.now+step, arrived, sent
			sent.replies, sent.bytes = sent.replies[:0], sent.bytes[:0]
			for _, d := range arrived.replies {
				s.victim.Receive(s.now, d.from, s.victim.host, d.data, sent)
			}
			if s.victim.Advance(s.now, sent); !s.serving() {
				t.Fatalf("day %d: %s", day, s.describe())
			}
		}
		clear(s.held) // the siege would keep what fell due meanwhile for good
		got := s.pass(used)
		got.wantAtMost(t, 12)
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		challenges := s.victim.status().Counters.Challenges - before
		if day == 0 {
			firstHeap, firstChallenges = memory.HeapAlloc, challenges
		}
		t.Logf("day %d: %d samples, %d challenges, a heap of %d", day, got.all, challenges, memory.HeapAlloc)
		if got.all < 80*int(used.Seconds()) || challenges > firstChallenges*101/100 || memory.HeapAlloc > 2*firstHeap {
			t.Fatal("that is worse than on the first day")
		}
	}
}
