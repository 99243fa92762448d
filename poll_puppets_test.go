package peersample

import (
	"bytes"
	"context"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample/internal/protocol/core"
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
	// uplink says how long a packet of the node's waits to leave, or that it is lost.
	uplink func(size int) (wait time.Duration, lost bool)
	// cookies are those that the node has given, and waiting has when each query that it has yet to answer was first sent.
	cookies map[prefix.Host]uint64
	waiting map[wire.Nonce]time.Time
	// inTime counts the replies that came within the default timeout.
	inTime int
}

var puppetMaster = prefix.V4(30<<24|1, 7946)

// amongPuppets runs a test on a node that has a full view of so many puppets.
func amongPuppets(t *testing.T, count int, test func(t *testing.T, p *puppets)) {
	if testing.Short() {
		t.Skip("signatures are slow under the race detector")
	}
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		p := &puppets{
			t: t, network: wire.NewNetwork("test"), signers: map[prefix.Host]sign.Signer{}, random: rand.New(rand.NewPCG(1, 2)),
			cookies: map[prefix.Host]uint64{}, waiting: map[wire.Nonce]time.Time{},
			uplink: func(int) (time.Duration, bool) { return 0, false },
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
		time.Sleep(time.Minute)
		test(t, p)
	})
}

type puppetPort struct{ *puppets }

func (puppetPort) LocalAddr() netip.AddrPort { return puppetMaster.AddrPort() }
func (puppetPort) Close() error              { return nil }

func (p puppetPort) ReadBatch(packets []Packet) (int, error) {
	time.Sleep(time.Duration(p.stall.Swap(0)))
	p.mu.Lock()
	defer p.mu.Unlock()
	count := copy(packets, p.inbox)
	p.inbox = p.inbox[count:]
	return count, nil
}

func (p puppetPort) WriteBatch(packets []Packet) (int, error) {
	time.Sleep(time.Duration(p.packetCost.Load() * int64(len(packets))))
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, packet := range packets {
		to, data := prefix.From(packet.Remote), bytes.Clone(packet.Data)
		if wait, lost := p.uplink(len(data)); !lost && p.signers[to] != nil {
			p.after(wait+oneWayTo(to), func() { p.receive(to, data) })
		}
	}
	return len(packets), nil
}

func oneWayTo(h prefix.Host) time.Duration { return time.Duration(10+h.Lo>>16%141) * time.Millisecond }

func (p *puppets) after(wait time.Duration, do func()) {
	time.AfterFunc(wait, func() { p.locked(do) })
}

func (p *puppets) locked(do func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	do()
}

func (p *puppets) send(wait time.Duration, from prefix.Host, data []byte) {
	p.after(wait+oneWayTo(from), func() {
		p.inbox = append(p.inbox, Packet{Remote: from.AddrPort(), Local: puppetMaster.AddrPort(), Data: data})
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
	switch request.Kind {
	case wire.Ping:
		reply.Kind = wire.Cookie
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
	p.send(time.Duration(p.random.Int64N(int64(core.Rest))), at, p.network.AppendMarshal(nil, &reply))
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
		p.send(0, at, p.network.AppendPoll(nil, &reply))
	case packet.Kind == wire.Retry:
		p.cookies[at] = packet.Cookie
		p.query(at, packet.Nonce)
	case waits && packet.Flags == 0 && time.Since(began) <= DefaultPollTimeout:
		delete(p.waiting, packet.Nonce)
		p.inTime++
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
	p.background(func(ctx context.Context) {
		for wait := time.Duration(0); ctx.Err() == nil; time.Sleep(wait) {
			p.locked(func() {
				from, nonce := callers[p.random.IntN(len(callers))], wire.Nonce{}
				binary.LittleEndian.PutUint64(nonce[:], p.random.Uint64())
				p.waiting[nonce] = time.Now()
				for _, at := range []time.Duration{0, 300 * time.Millisecond, 600 * time.Millisecond} {
					p.after(at, func() { p.query(from, nonce) })
				}
				wait = time.Duration(p.random.ExpFloat64() / rate * float64(time.Second))
			})
		}
	})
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

// votesIn waits for a time, and returns how many replies a second have come in time.
func (p *puppets) votesIn(span time.Duration) (rate float64) {
	p.locked(func() { p.inTime = 0 })
	time.Sleep(span)
	p.locked(func() { rate = float64(p.inTime) / span.Seconds() })
	return rate
}
