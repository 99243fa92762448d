//go:build linux

package main

import (
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tessellate/peersample/bench/internal/user"
	"github.com/tessellate/peersample/bench/internal/world"
	"github.com/tessellate/peersample/internal/node/host/udp"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	seatTime = 21 * time.Second
	// The pace of the daemon's seatings is taken over the last pacedSeats.
	pacedSeats = 256
)

// voters plays the other nodes' end of polls. Each packet leaves on a timer of its own.
type voters struct {
	others     *holdPool
	roundEvery time.Duration
	reply      []byte
	// queriesPerSecond are shared by the nodes that seat the daemon.
	queriesPerSecond float64

	// mu guards what follows, and writes to the queue. That is nil until run begins.
	mu sync.Mutex
	world.Polls
	counting bool
	// seatings are the latest, oldest first.
	seatings []time.Time
	// asked has the queries to the daemon that have had no reply. So many of the counted ones are unanswered, and holds says how long the others took.
	asked      map[wire.Nonce]sentQuery
	unanswered int
	holds      []time.Duration
	// queries counts those that the daemon has sent, and shares those of them that agree a key.
	queries, shares int
	// traffic has the packets of polls, which the world does not count.
	traffic world.Traffic
}

type sentQuery struct {
	*world.Question
	at      time.Time
	counted bool
}

// holdPool has how long a build's daemons have lately taken over queries. Their honest peers take
// as long, so a build that saves work by answering late pays for it in its own polls.
type holdPool struct {
	mu     sync.Mutex
	latest [1024]time.Duration
	added  int
}

func (p *holdPool) add(hold time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.latest[p.added%len(p.latest)] = hold
	p.added++
}

func (p *holdPool) pick() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.latest[rand.N(max(1, min(p.added, len(p.latest))))]
}

func (v *voters) count(on bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.counting = on
}

// run returns when the queue is closed.
func (v *voters) run(polls world.Polls) {
	v.mu.Lock()
	v.Polls, v.asked = polls, map[wire.Nonce]sentQuery{}
	v.mu.Unlock()
	var packets [32]udp.Packet
	for {
		count, err := polls.Queue.WaitBatch(packets[:])
		if err != nil {
			return
		}
		for _, p := range packets[:count] {
			v.receive(prefix.From(p.Local), p.Data)
		}
	}
}

func (v *voters) receive(at prefix.Host, packet []byte) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.traffic.PacketsOut++
	v.traffic.BytesOut += int64(len(packet))
	var p wire.PollPacket
	if v.Network.ParsePoll(packet, &p) != nil {
		return
	}
	if sent, ok := v.asked[p.Nonce]; ok && p.Kind.IsVote() && v.Gives(sent.Question, &p, v.reply) {
		if v.others.add(time.Since(sent.at)); sent.counted {
			v.holds = append(v.holds, time.Since(sent.at))
			v.unanswered--
		}
		delete(v.asked, p.Nonce)
	}
	if !p.Kind.IsQuery() {
		return
	}
	if v.counting {
		v.queries++
		if p.Kind == wire.ShareQuery {
			v.shares++
		}
	}
	roundTrip := world.RoundTrip(at)
	if !world.Hostile(at.Addr()) {
		if rand.Float64() < 2*world.Loss {
			return
		}
		roundTrip += v.others.pick()
	}
	vote := v.Vote(at, &p, v.reply)
	v.after(roundTrip, func() { v.send(at, vote) })
}

// seated has a node that has just verified the daemon poll it a few times, as callers do.
func (v *voters) seated(caller prefix.Host, cookie uint64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.Queue == nil {
		return
	}
	v.seatings = append(v.seatings[max(0, len(v.seatings)-pacedSeats):], time.Now())
	pollsPerSeat := v.queriesPerSecond * time.Since(v.seatings[0]).Seconds() / float64(max(1, len(v.seatings)-1))
	for range int(pollsPerSeat + rand.Float64()) {
		// The question changes with each round, and callers are up to three rounds behind.
		wait := rand.N(seatTime)
		round := time.Now().Add(wait).UnixNano()/int64(v.roundEvery) - rand.Int64N(4)
		text := make([]byte, len(user.Query))
		binary.LittleEndian.PutUint64(text, uint64(round))
		v.after(wait, func() {
			q := v.Ask(caller, cookie, text)
			if v.asked[q.Nonce] = (sentQuery{q, time.Now(), v.counting}); v.counting {
				v.unanswered++
			}
			v.send(caller, v.Network.AppendPoll(nil, &q.PollPacket))
		})
	}
}

func (v *voters) after(wait time.Duration, do func()) {
	time.AfterFunc(wait, func() {
		v.mu.Lock()
		defer v.mu.Unlock()
		do()
	})
}

func (v *voters) send(from prefix.Host, packet []byte) {
	v.traffic.PacketsIn++
	v.traffic.BytesIn += int64(len(packet))
	// A failure shows as a lost packet.
	_, _ = v.Queue.WriteBatch([]udp.Packet{{Remote: v.Daemon.AddrPort(), Local: from.AddrPort(), Data: packet}})
}
