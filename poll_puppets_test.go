package peersample

import (
	"bytes"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"hash"
	"hash/fnv"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample/internal/host/driver"
	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/poll"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/sign"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// puppets is the transport of one real node, and plays a whole network of voters to it in virtual time.
// They are 20 to 300 ms away, and let a challenge wait for their next step.
type puppets struct {
	*Node
	t       *testing.T
	network *wire.Network
	hosts   []prefix.Host
	signers map[prefix.Host]sign.Signer
	// stall is how long the node's loop next stands still.
	stall atomic.Int64
	// packetCost is how long the loop takes for each packet that it sends.
	packetCost atomic.Int64

	mu     sync.Mutex
	random *rand.Rand
	inbox  []Packet
	// agenda has what the puppets have yet to do, in order, and now is the time of what they are doing.
	agenda []deed
	now    time.Time
	// lag, if set, adds to the time that a puppet takes over a packet of the sampler's.
	// pingLag does so only for a ping.
	lag, pingLag func(at prefix.Host) time.Duration
	// voteLag, if set, is the time that a puppet takes over a query.
	voteLag func(at prefix.Host, query wire.Nonce) time.Duration
	// distance is added to each packet's way. While down is set, none arrives or leaves.
	distance time.Duration
	down     bool
	// uplink says how long a packet of the node's waits to leave, or that it is lost.
	uplink func(size int) (wait time.Duration, lost bool)
	// detour is the longest that a packet takes to reach the uplink, by where it goes.
	detour time.Duration
	// cookies are those that the node has given, and waiting has when each query that it has yet to answer was first sent.
	cookies map[prefix.Host]uint64
	waiting map[wire.Nonce]time.Time
	// timeout is that of the callers. Of the queries that they have asked from counted to countedUntil, inTime had a reply within it.
	timeout               time.Duration
	counted, countedUntil time.Time
	asked, inTime         int
	// lastRepeat is when they ask for the third time.
	lastRepeat time.Duration
	// flooder is a caller whose queries are not counted.
	flooder prefix.Host
	// trace sums up when the node sent how much to whom. A test that its seed repeats logs the same in each run.
	trace hash.Hash32
}

type deed struct {
	at time.Time
	do func()
}

var puppetSeed = flag.Uint64("seed", 1, "the seed of the tests among puppets, and of their node")

var puppetMaster = prefix.V4(30<<24|1, 7946)

// amongPuppets runs a test on a node that has a full view of so many puppets.
func amongPuppets(t *testing.T, count int, test func(t *testing.T, p *puppets)) {
	if testing.Short() {
		t.Skip("signatures are slow under the race detector")
	}
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		p := &puppets{
			t: t, network: wire.NewNetwork("test"), signers: map[prefix.Host]sign.Signer{}, random: rand.New(rand.NewPCG(*puppetSeed, 2)),
			cookies: map[prefix.Host]uint64{}, waiting: map[wire.Nonce]time.Time{}, timeout: DefaultPollTimeout, lastRepeat: 600 * time.Millisecond,
			uplink: func(int) (time.Duration, bool) { return 0, false }, trace: fnv.New32a(),
		}
		for i := range count {
			host := prefix.V4(uint32(20<<8+i)<<16|1, 7946)
			p.hosts, p.signers[host] = append(p.hosts, host), sign.Ed25519{}.Signer([32]byte{byte(i), byte(i >> 8)})
		}
		epoch := time.Now()
		var err error
		p.Node, err = Start(t.Context(), Config{
			Network: "test", MinPrefixes: count * 4 / 5, Seeds: []string{p.hosts[0].String()}, Transport: puppetPort{p},
			Logger: slog.New(slog.DiscardHandler), Clock: func() time.Duration { return time.Since(epoch) },
		})
		if err != nil {
			t.Fatal(err)
		}
		defer closeNode(t, p.Node)
		waitReady(t, p.Node, time.Minute)
		time.Sleep(time.Minute + time.Microsecond) // not at the instant of a step, or they would race
		test(t, p)
		p.locked(func() { t.Logf("trace of %s: %08x", t.Name(), p.trace.Sum32()) })
	})
}

type puppetPort struct{ *puppets }

func (puppetPort) LocalAddr() netip.AddrPort { return puppetMaster.AddrPort() }
func (puppetPort) Close() error              { return nil }

func (puppetPort) Replay() driver.Replay {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], *puppetSeed)
	source := rand.NewChaCha8(seed)
	return func() (entropy [32]byte) {
		_, _ = source.Read(entropy[:]) // it never fails
		return entropy
	}
}

func (p puppetPort) ReadBatch(packets []Packet) (count int, _ error) {
	time.Sleep(time.Duration(p.stall.Swap(0)))
	p.locked(func() {
		count = copy(packets, p.inbox)
		p.inbox = p.inbox[count:]
	})
	return count, nil
}

func (p puppetPort) WriteBatch(packets []Packet) (int, error) {
	time.Sleep(time.Duration(p.packetCost.Load() * int64(len(packets))))
	p.locked(func() {
		for _, packet := range packets {
			to, data := prefix.From(packet.Remote), bytes.Clone(packet.Data)
			_, _ = fmt.Fprintln(p.trace, p.now.UnixNano(), to.Lo, len(data)) // it never fails
			if p.detour == 0 {
				p.carry(to, data)
			} else {
				p.after(p.detour*time.Duration(to.Lo>>16%8)/7, func() { p.carry(to, data) })
			}
		}
	})
	return len(packets), nil
}

func (p *puppets) carry(to prefix.Host, data []byte) {
	if wait, lost := p.uplink(len(data)); !lost && !p.down && p.signers[to] != nil {
		p.after(wait+p.distance+oneWayTo(to), func() { p.receive(to, data) })
	}
}

func oneWayTo(h prefix.Host) time.Duration { return time.Duration(10+h.Lo>>16%141) * time.Millisecond }

// after is for a function that locked runs.
func (p *puppets) after(wait time.Duration, do func()) {
	at := p.now.Add(wait)
	p.agenda = slices.Insert(p.agenda, sort.Search(len(p.agenda), func(i int) bool { return p.agenda[i].at.After(at) }), deed{at, do})
}

// locked first lets the puppets catch up. They have no timers, whose order would differ from run to run.
func (p *puppets) locked(do func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.agenda) > 0 && !p.agenda[0].at.After(time.Now()) {
		next := p.agenda[0]
		p.agenda, p.now = p.agenda[1:], next.at
		next.do()
	}
	p.now = time.Now()
	do()
}

func (p *puppets) send(wait time.Duration, from prefix.Host, data []byte) {
	p.after(wait+p.distance+oneWayTo(from), func() {
		if !p.down {
			p.inbox = append(p.inbox, Packet{Remote: from.AddrPort(), Local: puppetMaster.AddrPort(), Data: data})
		}
	})
}

func (p *puppets) receive(at prefix.Host, data []byte) {
	var request wire.Packet
	if wire.KindOf(data).IsPoll() {
		p.receivePoll(at, data)
		return
	} else if p.network.Parse(data, &request) != nil {
		return
	}
	reply := wire.Packet{Nonce: request.Nonce, Host: puppetMaster, Cookie: 1}
	wait := time.Duration(p.random.Int64N(int64(core.Rest)))
	switch request.Kind {
	case wire.Ping:
		reply.Kind, wait = wire.Cookie, wait/(core.Rest/poll.GatherTime)
		if p.pingLag != nil {
			wait += p.pingLag(at)
		}
	case wire.Pull:
		tips := make([]prefix.Host, wire.MaxTips)
		for i := range tips {
			tips[i] = p.hosts[p.random.IntN(len(p.hosts))]
		}
		reply.Kind, reply.Tips = wire.Peers, wire.AppendTips(nil, tips)
	case wire.Challenge:
		reply.Kind, reply.Flags, reply.Key = wire.Answer, wire.Votes, p.signers[at].Key()
		reply.ReturnToken(&request)
		reply.Signature = p.signers[at].Sign(p.network.AppendTranscript(nil, &reply, at))
	default:
		return
	}
	if p.lag != nil {
		wait += p.lag(at)
	}
	p.send(wait, at, p.network.AppendMarshal(nil, &reply))
}

func (p *puppets) receivePoll(at prefix.Host, data []byte) {
	var packet wire.PollPacket
	if err := p.network.ParsePoll(data, &packet); err != nil {
		p.t.Error(err)
	}
	switch began, waits := p.waiting[packet.Nonce]; {
	case packet.Kind == wire.Query:
		reply := wire.PollPacket{Kind: wire.Reply, Nonce: packet.Nonce, Data: packet.Data}
		reply.Signature = p.signers[at].Sign(p.network.AppendReplyTranscript(nil, &packet, &reply))
		var wait time.Duration
		if p.voteLag != nil {
			wait = p.voteLag(at, packet.Nonce)
		}
		p.send(wait, at, p.network.AppendPoll(nil, &reply))
	case packet.Kind == wire.Retry:
		p.cookies[at] = packet.Cookie
		p.query(at, packet.Nonce)
	case waits && packet.Flags == 0 && p.now.Sub(began) <= p.timeout:
		delete(p.waiting, packet.Nonce)
		if at != p.flooder && !began.Before(p.counted) && began.Before(p.countedUntil) {
			p.inTime++
		}
	}
}

func (p *puppets) query(from prefix.Host, nonce wire.Nonce) {
	if _, waits := p.waiting[nonce]; waits {
		p.send(0, from, p.network.AppendPoll(nil, &wire.PollPacket{Kind: wire.Query, Cookie: p.cookies[from], Nonce: nonce, Target: puppetMaster}))
	}
}

// ask has the first puppets put so many queries a second to the node until the test ends. They repeat them as callers do.
func (p *puppets) ask(callers int, rate float64) { p.askFrom(p.hosts[:callers], rate) }

func (p *puppets) askFrom(callers []prefix.Host, rate float64) {
	var ask func()
	ask = func() {
		p.askOnce(callers[p.random.IntN(len(callers))], 0, 300*time.Millisecond, p.lastRepeat)
		p.after(time.Duration(p.random.ExpFloat64()/rate*float64(time.Second)), ask)
	}
	p.locked(ask)
	time.Sleep(time.Nanosecond) // so that the test and the node's loop never wake at one instant
}

// askOnce sends a new query at each of the times, until it is answered. It is for a function that locked runs.
func (p *puppets) askOnce(from prefix.Host, tries ...time.Duration) {
	var nonce wire.Nonce
	binary.LittleEndian.PutUint64(nonce[:], p.random.Uint64())
	p.waiting[nonce] = p.now
	if from != p.flooder && p.now.Before(p.countedUntil) {
		p.asked++
	}
	for _, at := range tries {
		p.after(at, func() { p.query(from, nonce) })
	}
}

// betweenSteps is a schedule's NextQuery. A step wakes the schedule, whose poll brings about the next step, so
// they would race twice. This lets the first step end before the poll starts, and the second wait until the schedule rests.
func (p *puppets) betweenSteps() []byte {
	time.Sleep(7 * time.Nanosecond)
	p.stall.Store(int64(time.Nanosecond))
	return nil
}

// challenge has the puppets challenge the node so many times a second. Its answers then lead each of its bursts.
func (p *puppets) challenge(ctx context.Context, rate int) {
	for ; ctx.Err() == nil; time.Sleep(time.Second / time.Duration(rate)) {
		p.locked(func() {
			p.send(0, p.hosts[p.random.IntN(len(p.hosts))], p.network.AppendMarshal(nil, &wire.Packet{Kind: wire.Challenge, Host: puppetMaster}))
		})
	}
}

// background runs work until the test ends.
func (p *puppets) background(work func(ctx context.Context)) {
	var running sync.WaitGroup
	running.Go(func() { work(p.t.Context()) })
	p.t.Cleanup(running.Wait)
}

// votesIn waits for a time, and returns how many replies a second have come in time, and how many queries were asked.
func (p *puppets) votesIn(span time.Duration) (votes, asked float64) {
	p.locked(func() { p.asked, p.inTime, p.counted, p.countedUntil = 0, 0, time.Time{}, p.now.Add(span) })
	time.Sleep(span)
	p.locked(func() { votes, asked = float64(p.inTime)/span.Seconds(), float64(p.asked)/span.Seconds() })
	return votes, asked
}

// shareIn returns the share of the queries of the time to come that get a reply in time.
func (p *puppets) shareIn(span time.Duration) (share float64) {
	p.locked(func() { p.asked, p.inTime, p.counted, p.countedUntil = 0, 0, p.now, p.now.Add(span) })
	time.Sleep(span + p.timeout)
	p.locked(func() { share = float64(p.inTime) / float64(p.asked) })
	return share
}
