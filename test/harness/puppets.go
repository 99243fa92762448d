package harness

import (
	"bytes"
	"cmp"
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

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/host/driver"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/poll"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/seal"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/internal/testnet"
)

// Puppets is the transport of one real node, and plays a whole network of voters to it in virtual time.
// They are 20 to 300 ms away, and let a challenge wait for their next step.
type Puppets struct {
	// StallAfterRead and StallBeforeWrite hold the node's loop up for so long, at its next packets.
	StallAfterRead, StallBeforeWrite atomic.Int64

	*peersample.Node
	T       *testing.T
	network *wire.Network
	Hosts   []prefix.Host
	Signers map[prefix.Host]sign.Signer
	// sealers make the puppets' votes. They all ask the node in one session.
	sealers map[prefix.Host]*seal.Responder
	opener  *seal.Caller
	session seal.Session
	// Stall is how long the node's loop next stands still.
	Stall atomic.Int64
	// PacketCost is how long the loop takes for each packet that it sends.
	PacketCost atomic.Int64
	// Date, if set, is the node's wall clock.
	Date atomic.Pointer[func() time.Time]

	mu     sync.Mutex
	Random *rand.Rand
	inbox  []peersample.Packet
	// agenda has what the puppets have yet to do, in order, and now is the time of what they are doing.
	agenda []deed
	Now    time.Time
	// Lag, if set, adds to the time that a puppet takes over a packet of the sampler's.
	// PingLag does so only for a ping.
	Lag, PingLag func(at prefix.Host) time.Duration
	// VoteLag, if set, is the time that a puppet takes over a query.
	VoteLag func(at prefix.Host, query wire.Nonce) time.Duration
	// VoteFlags are set in every vote.
	VoteFlags wire.Flags
	// Distance is added to each packet's way. While down is set, none arrives or leaves.
	Distance time.Duration
	Down     bool
	// Uplink says how long a packet of the node's waits to leave, or that it is lost.
	Uplink func(size int) (wait time.Duration, lost bool)
	// Detour is the longest that a packet takes to reach the uplink, by where it goes.
	Detour time.Duration
	// Regrouped is the share of the node's batches that reach it sorted by where they go, as through a queue for each flow.
	Regrouped float64
	// cookies are those that the node has given, and waiting has when each query that it has yet to answer was first sent.
	cookies map[prefix.Host]uint64
	waiting map[wire.Nonce]time.Time
	// awaited has what to do with the replies to the puppets' challenges.
	awaited map[wire.Nonce]func(*wire.Packet)
	// Timeout is that of the callers. Of the queries that they have asked from counted to countedUntil, inTime had a reply within it.
	Timeout               time.Duration
	counted, countedUntil time.Time
	Asked, inTime         int
	// LastRepeat is when they ask for the third time.
	LastRepeat time.Duration
	// Flooder is a caller whose queries are not counted, and so are the Flooders.
	Flooder  prefix.Host
	Flooders []prefix.Host
	// trace sums up when the node sent how much to whom. A test that its seed repeats logs the same in each run.
	trace hash.Hash32
}

type deed struct {
	at time.Time
	do func()
}

var PuppetSeed = flag.Uint64("seed", 1, "the seed of the nodes and the puppets")

var puppetMaster, masterSeed = prefix.V4(30<<24|1, 7946), [32]byte{31: 1}

// AmongPuppets runs a test on a node that has a full view of so many puppets.
func AmongPuppets(t *testing.T, count int, test func(t *testing.T, p *Puppets)) {
	if testing.Short() {
		t.Skip("signatures are slow under the race detector")
	}
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		p := &Puppets{
			T: t, network: wire.NewNetwork("test"), Signers: map[prefix.Host]sign.Signer{}, Random: rand.New(rand.NewPCG(*PuppetSeed, 2)),
			cookies: map[prefix.Host]uint64{}, waiting: map[wire.Nonce]time.Time{}, Timeout: peersample.DefaultPollTimeout, LastRepeat: 600 * time.Millisecond,
			Uplink: func(int) (time.Duration, bool) { return 0, false }, trace: fnv.New32a(), awaited: map[wire.Nonce]func(*wire.Packet){},
			sealers: map[prefix.Host]*seal.Responder{},
		}
		for i := range count {
			host := prefix.V4(uint32(20<<8+i)<<16|1, 7946)
			p.Hosts, p.Signers[host] = append(p.Hosts, host), sign.Ed25519{}.Signer(seedOf(host))
		}
		epoch := time.Now()
		var err error
		p.Node, err = peersample.Start(t.Context(), peersample.Config{
			Network: "test", ASMapSHA256: "none", MinPrefixes: count * 4 / 5, Seeds: []string{p.Hosts[0].String()}, Transport: puppetPort{p},
			Logger: slog.New(slog.DiscardHandler), Clock: func() time.Duration { return time.Since(epoch) },
			WallClock: func() time.Time { return (*cmp.Or(p.Date.Load(), new(time.Now)))() },
		})
		if err != nil {
			t.Fatal(err)
		}
		defer CloseNode(t, p.Node)
		p.agree()
		WaitReady(t, p.Node, time.Minute)
		time.Sleep(time.Minute + time.Microsecond) // not at the instant of a step, or they would race
		test(t, p)
		p.Locked(func() { t.Logf("trace of %s: %08x", t.Name(), p.trace.Sum32()) })
	})
}

func seedOf(puppet prefix.Host) [32]byte {
	nth := uint32(puppet.Lo)>>16 - 20<<8
	return [32]byte{byte(nth), byte(nth >> 8)}
}

// agree gives the puppets the session that a first query would. They make its reply themselves, from the node's key.
func (p *Puppets) agree() {
	share := seal.NewShare([32]byte{1})
	query := wire.PollPacket{Kind: wire.ShareQuery, Target: puppetMaster, Share: share.Public}
	reply, _ := seal.NewResponder(p.network, masterSeed).Seal(&query, 0, nil)
	p.opener = seal.NewCaller(p.network)
	session, _ := p.opener.Agree(&share, sign.Key(p.ID()), puppetMaster)
	vote, opens := p.opener.Open(session, &query, &reply)
	if p.session = vote.Next; !opens {
		p.T.Fatal("the node has another key")
	}
}

type puppetPort struct{ *Puppets }

func (puppetPort) LocalAddr() netip.AddrPort { return puppetMaster.AddrPort() }
func (puppetPort) Close() error              { return nil }

func (puppetPort) Replay() driver.Replay {
	r := replay(0)
	r.Secrets = func() [32]byte { return masterSeed }
	return r
}

// replay returns the randomness of a test's nth node.
func replay(nth uint64) driver.Replay {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], *PuppetSeed)
	binary.LittleEndian.PutUint64(seed[8:], nth)
	return driver.Replay{Entropy: testnet.Secrets(seed)}
}

func (p puppetPort) ReadBatch(packets []peersample.Packet) (count int, _ error) {
	defer func() {
		if count > 0 {
			time.Sleep(time.Duration(p.StallAfterRead.Swap(0)))
		}
	}()
	time.Sleep(time.Duration(p.Stall.Swap(0)))
	p.Locked(func() {
		count = copy(packets, p.inbox)
		p.inbox = p.inbox[count:]
	})
	return count, nil
}

func (p puppetPort) WriteBatch(packets []peersample.Packet) (int, error) {
	time.Sleep(time.Duration(p.StallBeforeWrite.Swap(0)))
	time.Sleep(time.Duration(p.PacketCost.Load() * int64(len(packets))))
	p.Locked(func() {
		if p.Regrouped > 0 && p.Random.Float64() < p.Regrouped {
			packets = slices.SortedStableFunc(slices.Values(packets), func(a, b peersample.Packet) int { return a.Remote.Compare(b.Remote) })
		}
		for _, packet := range packets {
			to, data := prefix.From(packet.Remote), bytes.Clone(packet.Data)
			_, _ = fmt.Fprintln(p.trace, p.Now.UnixNano(), to.Lo, len(data)) // it never fails
			if p.Detour == 0 {
				p.carry(to, data)
			} else {
				p.After(p.Detour*time.Duration(to.Lo>>16%8)/7, func() { p.carry(to, data) })
			}
		}
	})
	return len(packets), nil
}

func (p *Puppets) carry(to prefix.Host, data []byte) {
	if wait, lost := p.Uplink(len(data)); !lost && !p.Down && p.Signers[to] != nil {
		p.After(wait+p.Distance+OneWayTo(to), func() { p.receive(to, data) })
	}
}

func OneWayTo(h prefix.Host) time.Duration { return time.Duration(10+h.Lo>>16%141) * time.Millisecond }

// After is for a function that locked runs.
func (p *Puppets) After(wait time.Duration, do func()) {
	at := p.Now.Add(wait)
	p.agenda = slices.Insert(p.agenda, sort.Search(len(p.agenda), func(i int) bool { return p.agenda[i].at.After(at) }), deed{at, do})
}

// Locked first lets the puppets catch up. They have no timers, whose order would differ from run to run.
func (p *Puppets) Locked(do func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.agenda) > 0 && !p.agenda[0].at.After(time.Now()) {
		next := p.agenda[0]
		p.agenda, p.Now = p.agenda[1:], next.at
		next.do()
	}
	p.Now = time.Now()
	do()
}

func (p *Puppets) send(wait time.Duration, from prefix.Host, data []byte) {
	p.After(wait+p.Distance+OneWayTo(from), func() {
		if !p.Down {
			p.inbox = append(p.inbox, peersample.Packet{Remote: from.AddrPort(), Local: puppetMaster.AddrPort(), Data: data})
		}
	})
}

func (p *Puppets) receive(at prefix.Host, data []byte) {
	var request wire.Packet
	if wire.KindOf(data).IsPoll() {
		p.receivePoll(at, data)
		return
	} else if p.network.Parse(data, &request) != nil {
		return
	}
	reply := wire.Packet{Nonce: request.Nonce, Host: puppetMaster, Cookie: 1}
	wait := time.Duration(p.Random.Int64N(int64(core.Rest)))
	switch request.Kind {
	case wire.Ping:
		reply.Kind, wait = wire.Cookie, wait/(core.Rest/poll.GatherTime)
		if p.PingLag != nil {
			wait += p.PingLag(at)
		}
	case wire.Pull:
		tips := make([]prefix.Host, wire.MaxTips)
		for i := range tips {
			tips[i] = p.Hosts[p.Random.IntN(len(p.Hosts))]
		}
		reply.Kind, reply.Tips = wire.Peers, wire.AppendTips(nil, tips)
	case wire.Challenge:
		reply.Kind, reply.Flags, reply.Key = wire.Answer, wire.Seals, p.Signers[at].Key()
		reply.Signature = p.Signers[at].Sign(p.network.AppendTranscript(nil, &reply, at))
	default:
		if do := p.awaited[request.Nonce]; do != nil {
			do(&request)
		}
		return
	}
	if p.Lag != nil {
		wait += p.Lag(at)
	}
	p.send(wait, at, p.network.AppendMarshal(nil, &reply))
}

func (p *Puppets) receivePoll(at prefix.Host, data []byte) {
	var packet wire.PollPacket
	if err := p.network.ParsePoll(data, &packet); err != nil {
		p.T.Error(err)
	}
	switch began, waits := p.waiting[packet.Nonce]; {
	case packet.Kind.IsQuery():
		if p.sealers[at] == nil {
			p.sealers[at] = seal.NewResponder(p.network, seedOf(at))
		}
		reply, _ := p.sealers[at].Seal(&packet, p.VoteFlags, packet.Data) // the node's share is good
		var wait time.Duration
		if p.VoteLag != nil {
			wait = p.VoteLag(at, packet.Nonce)
		}
		p.send(wait, at, p.network.AppendPoll(nil, &reply))
	case packet.Kind == wire.Retry:
		p.cookies[at] = packet.Cookie
		p.query(at, packet.Nonce)
	case waits && p.Now.Sub(began) <= p.Timeout && p.isPlainVote(&packet):
		delete(p.waiting, packet.Nonce)
		if p.counts(at) && !began.Before(p.counted) && began.Before(p.countedUntil) {
			p.inTime++
		}
	}
}

func (p *Puppets) isPlainVote(reply *wire.PollPacket) bool {
	vote, opens := p.opener.Open(p.session, &wire.PollPacket{Kind: wire.TicketQuery, Nonce: reply.Nonce, Ticket: p.session.Ticket}, reply)
	return opens && vote.Flags == 0
}

func (p *Puppets) counts(caller prefix.Host) bool {
	return caller != p.Flooder && !slices.Contains(p.Flooders, caller)
}

func (p *Puppets) query(from prefix.Host, nonce wire.Nonce) {
	if _, waits := p.waiting[nonce]; waits {
		p.send(0, from, p.network.AppendPoll(nil, &wire.PollPacket{Kind: wire.TicketQuery, Cookie: p.cookies[from], Nonce: nonce, Ticket: p.session.Ticket}))
	}
}

// Ask has the first puppets put so many queries a second to the node until the test ends. They repeat them as callers do.
func (p *Puppets) Ask(callers int, rate float64) { p.AskFrom(p.Hosts[:callers], rate) }

func (p *Puppets) AskFrom(callers []prefix.Host, rate float64) {
	var ask func()
	ask = func() {
		p.AskOnce(callers[p.Random.IntN(len(callers))], 0, 300*time.Millisecond, p.LastRepeat)
		p.After(time.Duration(p.Random.ExpFloat64()/rate*float64(time.Second)), ask)
	}
	p.Locked(ask)
	time.Sleep(time.Nanosecond) // so that the test and the node's loop never wake at one instant
}

// AskOnce sends a new query at each of the times, until it is answered. It is for a function that locked runs.
func (p *Puppets) AskOnce(from prefix.Host, tries ...time.Duration) {
	var nonce wire.Nonce
	binary.LittleEndian.PutUint64(nonce[:], p.Random.Uint64())
	p.waiting[nonce] = p.Now
	if p.counts(from) && p.Now.Before(p.countedUntil) {
		p.Asked++
	}
	for _, at := range tries {
		p.After(at, func() { p.query(from, nonce) })
	}
}

// AskUnproven sends a query without a cookie, which draws a Retry. It is for a function that locked runs.
func (p *Puppets) AskUnproven(from prefix.Host) {
	p.send(0, from, p.network.AppendPoll(nil, &wire.PollPacket{Kind: wire.TicketQuery}))
}

// Forge sends a request of the sampler's without a cookie. It is for a function that locked runs.
func (p *Puppets) Forge(from prefix.Host, kind wire.Kind) wire.Nonce {
	request := wire.Packet{Kind: kind, Host: puppetMaster}
	binary.LittleEndian.PutUint64(request.Nonce[:], p.Random.Uint64())
	p.send(0, from, p.network.AppendMarshal(nil, &request))
	return request.Nonce
}

// ChallengeOnce sends a challenge, and sends it again only if it is given a cookie. It is for a function that locked runs.
func (p *Puppets) ChallengeOnce(from prefix.Host, answered func()) {
	challenge := wire.Packet{Kind: wire.Challenge, Nonce: p.Forge(from, wire.Challenge), Host: puppetMaster}
	p.awaited[challenge.Nonce] = func(*wire.Packet) { answered() }
	p.awaited[challenge.Echo()] = func(reply *wire.Packet) {
		challenge.Cookie = reply.Cookie
		p.send(0, from, p.network.AppendMarshal(nil, &challenge))
	}
}

// BetweenSteps is a schedule's NextQuery. A step wakes the schedule, whose poll brings about the next step, so
// they would race twice. This lets the first step end before the poll starts, and the second wait until the schedule rests.
func (p *Puppets) BetweenSteps() []byte {
	time.Sleep(7 * time.Nanosecond)
	p.Stall.Store(int64(time.Nanosecond))
	return nil
}

// Challenge has the puppets challenge the node so many times a second. Its answers then lead each of its bursts.
func (p *Puppets) Challenge(ctx context.Context, rate int) {
	for ; ctx.Err() == nil; time.Sleep(time.Second / time.Duration(rate)) {
		p.Locked(func() {
			p.send(0, p.Hosts[p.Random.IntN(len(p.Hosts))], p.network.AppendMarshal(nil, &wire.Packet{Kind: wire.Challenge, Host: puppetMaster}))
		})
	}
}

// Background runs work until the test ends.
func (p *Puppets) Background(work func(ctx context.Context)) {
	var running sync.WaitGroup
	running.Go(func() { work(p.T.Context()) })
	p.T.Cleanup(running.Wait)
}

// VotesIn waits for a time, and returns how many replies a second have come in time, and how many queries were asked.
func (p *Puppets) VotesIn(span time.Duration) (votes, asked float64) {
	p.Locked(func() { p.Asked, p.inTime, p.counted, p.countedUntil = 0, 0, time.Time{}, p.Now.Add(span) })
	time.Sleep(span)
	p.Locked(func() { votes, asked = float64(p.inTime)/span.Seconds(), float64(p.Asked)/span.Seconds() })
	return votes, asked
}

// ShareIn returns the share of the queries of the time to come that get a reply in time.
func (p *Puppets) ShareIn(span time.Duration) (share float64) {
	p.Locked(func() { p.Asked, p.inTime, p.counted, p.countedUntil = 0, 0, p.Now, p.Now.Add(span) })
	time.Sleep(span + p.Timeout)
	p.Locked(func() { share = float64(p.inTime) / float64(p.Asked) })
	return share
}
