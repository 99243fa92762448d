//go:build linux

// Package world runs the shipped daemon as one node of a full-size network. The other
// nodes and the flood are played on local addresses.
package world

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"math"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample/internal/node/host/udp"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/seal"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// NetworkName is that of every world.
	NetworkName = "fullsize"
	tick        = 10 * time.Millisecond
	// UsualDraws a second are as many challenges to the mean node.
	UsualDraws = 20
	// mostOpen requests are more than a daemon that works leaves unanswered.
	mostOpen = 1 << 15
)

// Options describe a network, and the daemon in it.
type Options struct {
	// Program is the daemon's executable, and Args and Environment are added to its own.
	Program           string
	Args, Environment []string
	// Votes tells the daemon that its network votes.
	Votes bool
	// Cores, if set, keeps the daemon on that list of cores, as taskset reads it.
	Cores string
	// Public is that of the Layout.
	Public          bool
	Nodes, Prefixes int
	// Challenges and Pulls are the honest ones that the daemon gets each second, and
	// FloodRatio is hostile gossip as a multiple of the honest.
	Challenges, Pulls, FloodRatio float64
	FloodKind                     FloodKind
	// FloodCrowd, if over 1, has the flood come from so many times as many addresses, which each fetch a cookie.
	FloodCrowd float64
	// Service, if set, gives the port and key that the node at an IP publishes.
	Service func(netip.Addr) (uint16, []byte)
	// Seated, if set, is told of each honest node that has verified the daemon, and of its cookie.
	Seated func(caller prefix.Host, cookie uint64)
	Seed   uint64
	// Far gives honest nodes a round trip, some loss and a rest between their steps. They call only a daemon that has announced itself.
	Far bool
	// Life is how long an honest node stays, on average. With one, prefixes are as uneven as Ethereum's, and attackers keep taking fresh keys.
	Life time.Duration
	// Mirror has the daemon get the challenges and pings that it sends, as the mean node of a steady network does.
	// Its callers then hold its key as often as it holds its peers'. Challenges says how many, where 20 is the mean node.
	Mirror bool
	// Age is how long the daemon first lives in virtual time, which needs a program that bench/build has made for it.
	Age time.Duration
	// Trace, if set, has the Hits of each such span logged.
	Trace time.Duration
}

// AddFlags offers the options, with the full-size network as their defaults.
func (o *Options) AddFlags(flags *flag.FlagSet) {
	flags.StringVar(&o.Program, "program", "peersample", "the daemon's executable")
	flags.StringVar(&o.Cores, "cores", "", "keep all daemons on this `list` of cores, as taskset reads it")
	flags.IntVar(&o.Nodes, "nodes", 50000, "honest nodes in the network")
	flags.IntVar(&o.Prefixes, "prefixes", 12000, "live prefixes, from 20 to 16000")
	flags.Float64Var(&o.Challenges, "challenges", UsualDraws, "honest challenges to a daemon each second")
	flags.Float64Var(&o.Pulls, "pulls", 1, "honest pulls each second, each followed by a push")
	flags.Float64Var(&o.FloodRatio, "flood", 100, "hostile gossip as a multiple of the honest")
	flags.Var(&o.FloodKind, "kind", "what the flood sends: mix, which is the lab's, ping, challenge or share")
	flags.Float64Var(&o.FloodCrowd, "crowd", 1, "the flood comes from so many times 512 addresses, and fetches as many times 10 cookies a second")
	flags.DurationVar(&o.Life, "life", o.Life, "how long an honest node stays, on average, in a network as uneven as Ethereum's; with 0, all stay in an even one")
	flags.DurationVar(&o.Trace, "trace", 0, "log how a daemon's peers have proved their keys, in each such `span` of its life")
	flags.Uint64Var(&o.Seed, "seed", 1, "seed of the network's choices")
}

// world stands in for all the other nodes around one daemon. One socket receives
// for every loopback address, and replies from the one that was contacted.
type world struct {
	*Options
	Layout
	population
	handshakes
	flooder
	socket  *udp.Socket
	polls   *Queue
	network *wire.Network
	random  *rand.Rand
	daemon  prefix.Host
	in      [64]udp.Packet
	out     []udp.Packet
	// now counts from born, and runs ahead of it by the time that was spent ageing.
	born    time.Time
	now     time.Duration
	ageing  bool
	errands []errand
	// open has the requests to the daemon, until they are answered.
	open map[wire.Nonce]request
	// given has when the daemon last had each whole list.
	given map[wholeList]time.Duration
	// holder has just seated the daemon, and so has the cookie that a pull needs. So many pulls are due.
	holder caller
	pulls  float64
	// announced is set once the daemon has told a peer its address.
	announced bool

	// Counting marks the honest requests whose answers are checked off.
	Counting atomic.Bool
	// extraChallenges is a share of Challenges, as the bits of a float64.
	extraChallenges atomic.Uint64
	// Cut silences half of the prefixes, all of them honest.
	Cut             atomic.Bool
	Asked, Answered atomic.Int64
	// The gossip sent to the daemon, and all its traffic.
	honest, hostile       atomic.Int64
	packetsIn, packetsOut atomic.Int64
	bytesIn, bytesOut     atomic.Int64
	// Sent counts the daemon's packets by kind, apart from those of polls.
	Sent [wire.Push + 1]atomic.Int64

	hitsMu            sync.Mutex
	counted, lifelong Hits
	// latest are those since traced.
	latest Hits
	traced time.Duration
}

// request is a challenge or a pull to the daemon, or a ping by which a fake gets its cookie.
type request struct {
	kind    wire.Kind
	offer   offer
	counted bool
}

func newWorld(o *Options, seed uint64) (*world, error) {
	if o.Prefixes < 20 || o.Prefixes > 16000 || o.Nodes/o.Prefixes > 1000 {
		return nil, errors.New("want 20 to 16000 prefixes of at most 1000 nodes")
	}
	if err := CheckIsolated(); o.Public && err != nil {
		return nil, err
	}
	socket, err := udp.Listen(netip.AddrPortFrom(netip.IPv4Unspecified(), 0), wire.MaxPacket)
	if err != nil {
		return nil, err
	}
	w := &world{
		Options: o, Layout: Layout{o.Public, socket.LocalAddr().Port()}, socket: socket, polls: newQueue(socket),
		network: wire.NewNetwork(NetworkName), random: rand.New(rand.NewPCG(o.Seed, seed)), born: time.Now(), open: map[wire.Nonce]request{},
	}
	w.daemon, w.opener, w.keys = w.ownAddress(), seal.NewCaller(w.network), map[prefix.Host]*nodeKeys{}
	w.chains, w.given = seal.NewChains(w.network, seal.Secret(w.nonce())), map[wholeList]time.Duration{}
	w.populate()
	return w, nil
}

func (w *world) run(ctx context.Context) {
	defer w.socket.Close()
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	if w.Seated != nil {
		ticker.Reset(pollTick)
	}
	for last := time.Now(); ctx.Err() == nil; <-ticker.C {
		w.read()
		elapsed := time.Since(last)
		last = last.Add(elapsed)
		w.pass(elapsed)
	}
}

// read handles all that the daemon has sent.
func (w *world) read() {
	for n := len(w.in); n == len(w.in); {
		n, _ = w.socket.ReadBatch(w.in[:]) // a lost packet shows as an unanswered request
		for _, p := range w.in[:n] {
			switch {
			case prefix.From(p.Remote) != w.daemon:
			case wire.KindOf(p.Data).IsPoll():
				w.polls.put(p)
			default:
				w.receive(prefix.From(p.Local), p.Data)
			}
		}
	}
}

// pass sends what is due in a span of time.
func (w *world) pass(elapsed time.Duration) {
	w.now += elapsed
	w.runErrands()
	if w.announced || !w.Far {
		w.call(elapsed)
	}
	w.flood(elapsed)
	_, _ = w.polls.WriteBatch(w.out)
	w.out = w.out[:0]
}

func (w *world) call(elapsed time.Duration) {
	if !w.Mirror {
		for range w.times(w.Challenges * (1 + math.Float64frombits(w.extraChallenges.Load())) * elapsed.Seconds()) {
			w.challengeAs(w.usualForm(), false)
		}
	}
	// Each pull buys hundreds of hostile packets, so a random number of them would blur any comparison.
	for w.pulls += w.Pulls * elapsed.Seconds(); w.pulls >= 1; w.pulls-- {
		from := w.holder
		if w.holder = (caller{}); from.cookie == 0 {
			from.host = w.honestHost()
		}
		w.ask(from, request{kind: wire.Pull, counted: w.count()})
	}
}

// challengeAs sends a challenge. An attacker always brings a fresh share and a fresh chain.
func (w *world) challengeAs(f form, hostile bool) {
	if hostile {
		offer := w.freshOffer(withShare)
		offer.chain = seal.NewChain(w.random.Uint64())
		w.ask(caller{host: w.fake()}, request{kind: wire.Challenge, offer: offer})
		return
	}
	from, offer := w.challenger(f)
	w.ask(caller{host: from}, request{wire.Challenge, offer, w.count()})
}

// mirror does within a second what the daemon has done, as often as its demand says.
func (w *world) mirror(do func()) {
	if w.Mirror {
		for range w.times(w.Challenges / UsualDraws) {
			w.after(1+time.Duration(w.random.Int64N(int64(time.Second))), do)
		}
	}
}

// count reports whether an honest request that is made now has to be answered.
func (w *world) count() bool {
	counting := w.Counting.Load()
	if counting {
		w.Asked.Add(1)
	}
	return counting
}

// ScaleChallenges has the honest nodes send a multiple of Challenges from now on. A mirror needs none.
func (w *world) ScaleChallenges(times float64) { w.extraChallenges.Store(math.Float64bits(times - 1)) }

// times rounds at random, so that small rates come out right.
func (w *world) times(mean float64) int { return int(mean + w.random.Float64()) }

func (w *world) nonce() (nonce wire.Nonce) {
	binary.LittleEndian.PutUint64(nonce[:], w.random.Uint64())
	return nonce
}

// ask sends a request, which is never repeated after silence, so that any loss is seen.
func (w *world) ask(from caller, r request) {
	if len(w.open) >= mostOpen {
		clear(w.open)
	}
	p := wire.Packet{Kind: r.kind, Cookie: from.cookie, Nonce: w.nonce()}
	switch r.kind {
	case wire.Challenge:
		var packet []byte
		packet, p.Nonce = w.challenge(from.cookie, &r.offer)
		w.open[r.offer.echo] = r
		w.post(from.host, packet)
	case wire.Pull:
		p.Flags, p.Brief = wire.Long, true
		w.sendHonest(from.host, &p)
	default:
		w.send(from.host, &p)
	}
	w.open[p.Nonce] = r
}

func (w *world) receive(at prefix.Host, packet []byte) {
	w.packetsOut.Add(1)
	w.bytesOut.Add(int64(len(packet)))
	var p wire.Packet
	if w.network.Parse(packet, &p) != nil || p.Kind > wire.Push {
		return
	}
	w.Sent[p.Kind].Add(1)
	if p.Kind.IsReply() {
		w.settle(at, &p)
	} else if w.answers(at) {
		w.serve(at, &p, packet)
	}
}

// serve answers a request of the daemon's.
func (w *world) serve(at prefix.Host, p *wire.Packet, packet []byte) {
	delay, arrives := w.delayOf(at, p.Kind)
	if !arrives {
		return
	}
	hostile, reply := isHostile(prefixOf(at)), wire.Packet{Nonce: p.Nonce, Cookie: at.Lo, Host: w.daemon}
	w.announced = w.announced || p.Flags&wire.Announce != 0
	switch {
	case p.Kind == wire.Ping:
		reply.Kind = wire.Cookie
		w.after(delay, func() { w.send(at, &reply) })
		ping := wire.Packet{Kind: wire.Ping, Flags: p.Flags & wire.Seat, Nonce: w.nonce(), Host: w.daemon}
		w.mirror(func() { w.send(w.honestHost(), &ping) })
	case p.Kind == wire.Challenge:
		answer, given := w.answer(at, p, packet)
		w.after(delay, func() { w.post(at, answer) })
		// Under a fresh key that Answer is of no use, and a long Challenge follows.
		if !p.Short || !hostile || !w.isRekeyed(at) {
			w.noteProof(given)
			w.mirror(func() { w.challengeAs(given, hostile) })
		}
	case p.Kind == wire.Pull && hostile:
		reply.Kind, reply.Tips = wire.Peers, list(w.fake)
		w.after(delay, func() { w.send(at, &reply) })
	case p.Kind == wire.Pull:
		reply.Kind, reply.Tips = wire.Peers, w.honestList(at, p)
		w.after(delay, func() { w.sendHonest(at, &reply) })
	}
}

// settle takes the daemon's reply to a request.
func (w *world) settle(at prefix.Host, p *wire.Packet) {
	r, open := w.open[p.Nonce]
	delete(w.open, p.Nonce)
	delete(w.open, r.offer.echo)
	switch {
	case !open:
		return
	case r.kind == wire.Ping:
		w.enlist(at, p.Cookie)
		return
	case p.Kind == wire.Cookie:
		w.ask(caller{at, p.Cookie}, r)
		return
	case r.kind == wire.Pull:
		w.sendHonest(at, &wire.Packet{Kind: wire.Push, Flags: wire.Announce, Cookie: p.Cookie, Host: at})
	case !w.verifies(at, p, r.offer):
		return
	default:
		if !p.Short {
			w.polls.id.Store(new(p.Key))
		}
		if !isHostile(prefixOf(at)) {
			w.holder = caller{at, p.Cookie}
		}
		if w.Seated != nil && !w.ageing {
			w.Seated(at, p.Cookie)
		}
	}
	if r.counted {
		w.Answered.Add(1)
	}
}

func (w *world) sendHonest(from prefix.Host, p *wire.Packet) {
	if p.Kind.IsGossip() {
		w.honest.Add(1)
		w.owed += w.FloodRatio
	}
	w.send(from, p)
}

func (w *world) send(from prefix.Host, p *wire.Packet) {
	w.post(from, w.network.AppendMarshal(nil, p))
}

func (w *world) post(from prefix.Host, packet []byte) {
	w.packetsIn.Add(1)
	w.bytesIn.Add(int64(len(packet)))
	w.out = append(w.out, udp.Packet{Remote: w.daemon.AddrPort(), Local: from.AddrPort(), Data: packet})
}
