package finality

import (
	"context"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/examples/chain/block"
)

// Time goes in ticks of one poll.
const (
	tick   = 250 * time.Millisecond
	second = 4
	minute = 60 * second
	// delay is what a poll takes, or a fetch over a new connection.
	delay = 3
	// blocksPerTick is how fast the rest of a run follows: blocks of 100 KB, at 13 Mbit/s.
	blocksPerTick = 4
)

// side is a set. Two hosts reach each other if they share a side.
type side int

const (
	left side = 1 << iota
	right
	both = left | right
)

var errPowerCut = errors.New("power cut")

// host runs a Ledger as the program does, on real messages, blocks and signatures.
type host struct {
	*Ledger
	number, prefix int
	key            ed25519.PrivateKey
	disk           *memory
	side           side
	up             bool
	// slowness is how many more ticks each block takes to reach it.
	slowness int
	// closed says that it takes calls for blocks only from other such hosts, and idle that it makes none.
	closed, idle bool
	// executed is the last height that its application has had.
	executed uint64

	polls     [delay]openPoll
	fetches   *Fetches
	transfers []transfer
}

type openPoll struct {
	query   []byte
	peers   [PollSize]*host // nil for a liar
	replies [PollSize][]byte
}

type transfer struct {
	want Want
	from *host
	// parcels are set once the first has come.
	parcels              [][]byte
	began, due, deadline int
	end                  func(time.Duration, error)
}

// network has a sampler that never refuses, which is the worst case for safety. It loses 3% of the votes.
type network struct {
	t       *testing.T
	random  *rand.Rand
	now     int
	genesis Genesis
	// hosts has the honest signers first.
	hosts    []*host
	prefixes int
	liars    *liars
	// bias is the share of all samples that go to liars, beyond that of their tenth of the prefixes.
	bias float64

	final map[uint64]block.ID
	// streaks has the blocks that would be final if a streak of 20 polls were as good as a certificate.
	streaks               map[uint64]block.ID
	forked, streaksForked bool
}

func newNetwork(t *testing.T, seed uint64, prefixes, hosts, lyingSigners int, tactic tactic) *network {
	const signers = 7
	n := &network{t: t, random: rand.New(rand.NewPCG(seed, 0)), prefixes: prefixes, final: map[uint64]block.ID{}, streaks: map[uint64]block.ID{}}
	n.liars = newLiars(n, tactic, lyingSigners)
	keys := slices.Clone(n.liars.keys)
	for number := range signers - lyingSigners {
		keys = append(keys, keyOf(number))
	}
	n.random.Shuffle(signers, func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	var err error
	n.genesis, err = ParseGenesis(signerLines(keys))
	must(t, err)
	for i := range hosts {
		n.add(i%prefixes, both)
	}
	return n
}

func (n *network) clock() time.Time { return time.Unix(0, 0).Add(time.Duration(n.now) * tick) }

func (n *network) add(prefix int, s side) *host {
	h := &host{number: len(n.hosts), prefix: prefix, key: keyOf(len(n.hosts)), disk: newMemory(), side: s}
	n.hosts = append(n.hosts, h)
	n.start(h)
	return h
}

// start begins with nothing but what is on the disks.
func (n *network) start(hosts ...*host) {
	for _, h := range hosts {
		var err error
		h.up, h.polls, h.fetches, h.transfers, h.disk.sync = true, [delay]openPoll{}, new(Fetches), nil, nil
		h.Ledger, err = Open(n.genesis, h.key, h.disk, Application{min(h.executed, h.disk.final), func(b *block.Block, _ uint32) error {
			if b.Height > h.executed+1 {
				n.t.Errorf("host %d is given block %d after %d", h.number, b.Height, h.executed)
			}
			h.executed = b.Height
			n.forked = differs(n.final, b.Ref) || n.forked
			n.streaksForked = differs(n.streaks, b.Ref) || n.streaksForked
			return nil
		}})
		must(n.t, err)
	}
}

// differs notes the first block of each height, and says whether this is another.
func differs(first map[uint64]block.ID, ref block.Ref) bool {
	if _, known := first[ref.Height]; !known {
		first[ref.Height] = ref.ID
	}
	return first[ref.Height] != ref.ID
}

func (n *network) running() []*host {
	return slices.DeleteFunc(slices.Clone(n.hosts), func(h *host) bool { return !h.up })
}

func (n *network) run(ticks int) {
	for range ticks {
		n.now++
		running := n.running()
		for _, h := range running {
			if err := n.work(h, len(running)); errors.Is(err, errPowerCut) {
				n.start(h)
			} else {
				must(n.t, err)
			}
			s := h.shown.Load()
			n.liars.overhear(s)
			if s.streak >= 20 && differs(n.streaks, block.Ref{Height: s.height, ID: s.candidate}) {
				n.streaksForked = true
			}
		}
		n.liars.survey(running)
		reached := map[side][][]*host{}
		for _, h := range running {
			if reached[h.side] == nil {
				reached[h.side] = byPrefix(running, h.side)
			}
			n.ask(h, reached[h.side])
		}
	}
}

// work is one tick of a host. All hosts together try to make one block a second.
func (n *network) work(h *host, hosts int) error {
	isOver := func(x transfer) bool { return n.now >= x.deadline || n.now >= x.due && n.sends(x.from, h) }
	for i := slices.IndexFunc(h.transfers, isOver); i >= 0; i = slices.IndexFunc(h.transfers, isOver) {
		x := h.transfers[i]
		h.transfers = slices.Delete(h.transfers, i, i+1)
		if err := n.deliver(h, x); err != nil {
			return err
		}
	}
	poll := &h.polls[n.now%delay]
	outcome, err := h.Count(n.clock(), poll.query, poll.replies[:])
	for _, want := range outcome.Wants {
		n.fetch(h, transfer{want: want, from: poll.peers[want.Peer], due: n.now + delay})
	}
	if err == nil && n.random.IntN(hosts*second) == 0 && !h.idle {
		_, err = h.Propose(n.clock(), nil)
	}
	return err
}

func (n *network) sends(from, to *host) bool {
	if from == nil {
		return !n.liars.withhold()
	}
	return from.up && (!from.closed || to.closed) && from.side&to.side != 0
}

func (n *network) fetch(h *host, x transfer) {
	var limit time.Duration
	if limit, x.end = h.fetches.Begin(n.clock(), x.want); x.end != nil {
		x.began, x.due, x.deadline = n.now, x.due+h.slowness, n.now+int(limit/tick)
		h.transfers = append(h.transfers, x)
	}
}

func (n *network) deliver(h *host, x transfer) error {
	took := time.Duration(n.now-x.began) * tick
	switch {
	case n.now < x.due || !n.sends(x.from, h):
		x.end(took, context.DeadlineExceeded)
		return nil
	case x.parcels != nil:
	case x.from == nil:
		x.parcels = [][]byte{n.liars.parcel(x.want.ID), nil}
	default:
		x.parcels = append(slices.Collect(x.from.Parcels(x.want.Ref)), nil)
	}
	arrival, err := x.want.Unpack(x.parcels[0])
	if x.end(took, err); err != nil {
		return nil
	}
	next, err := h.Take(arrival)
	if next != nil {
		x = transfer{want: *next, from: x.from, parcels: x.parcels[1:], due: n.now}
		if next.run%blocksPerTick == 0 {
			x.due++
		}
		n.fetch(h, x)
	}
	return err
}

// byPrefix groups the hosts that a side reaches. Liars reach every side, and their prefixes are empty.
func byPrefix(running []*host, s side) [][]*host {
	var groups [][]*host
	all, places := map[int]bool{}, map[int]int{}
	for _, h := range running {
		if all[h.prefix] = true; h.side&s == 0 {
			continue
		}
		if _, known := places[h.prefix]; !known {
			places[h.prefix], groups = len(groups), append(groups, nil)
		}
		groups[places[h.prefix]] = append(groups[places[h.prefix]], h)
	}
	return append(groups, make([][]*host, (len(all)+8)/9)...)
}

func (n *network) ask(h *host, prefixes [][]*host) {
	poll := &h.polls[n.now%delay]
	*poll = openPoll{query: h.Query()}
	for i := range PollSize {
		// A round repeats no prefix until it has had all.
		at := i % len(prefixes)
		drawn := at + n.random.IntN(len(prefixes)-at)
		prefixes[at], prefixes[drawn] = prefixes[drawn], prefixes[at]
		if hosts := prefixes[at]; hosts == nil || n.random.Float64() < n.bias {
			poll.replies[i] = n.liars.answer(h)
		} else if peer := hosts[n.random.IntN(len(hosts))]; peer != h && n.random.IntN(100) >= 3 {
			poll.peers[i] = peer
			poll.replies[i], _ = peer.Answer(poll.query)
		}
	}
}

// await returns how long it takes until something holds of every running host, or a little over the limit.
func (n *network) await(limit time.Duration, holds func(*host) bool) (took time.Duration) {
	for ; took <= limit && slices.ContainsFunc(n.running(), func(h *host) bool { return !holds(h) }); took += tick {
		n.run(1)
	}
	return took
}

// recover waits until every running host has finalised a block that is yet to be made.
func (n *network) recover(limit time.Duration) time.Duration {
	began := n.clock()
	return n.await(limit, func(h *host) bool { return h.disk.blocks[h.disk.final].Made.After(began) })
}
