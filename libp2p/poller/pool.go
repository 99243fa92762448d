package poller

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/libp2p/internal/dial"
)

// Why a peer has no vote, besides the errors of libp2p.
var (
	// ErrNoHost: the peer publishes no service port, or a key that is no peer ID.
	ErrNoHost = dial.ErrNoHost
	// ErrNotConnected: the dial had failed, or not finished, when the round was due.
	ErrNotConnected = errors.New("not connected")
)

const (
	tendEvery = 20 * time.Millisecond
	// A round is announced just as another is polled, and a burst of handshakes would
	// delay its votes. So dials are spread over one part in so many of the look-ahead.
	spreadParts = 5
	// dialsPerPoll replaces a connection that is lost, and bounds what a peer that hangs up can cost.
	dialsPerPoll = 2
	// answerHold covers the gap between two polls of one peer.
	answerHold = 8 * time.Second
)

// pool holds connections to the peers of coming rounds, and while there is room, to
// those that will be dealt again. It has a link for each peer named in the last 30 s or so.
type pool struct {
	host   host.Host
	dialer dial.Swarm
	room   int
	wait   time.Duration
	dials  sync.WaitGroup

	mu    sync.Mutex
	links map[dial.Target]*link
	holds map[peer.ID]*hold
	// held counts the links that take room.
	held int
}

// link is the way to one target. It takes room from its dial until it is released.
type link struct {
	dial.Target
	// dues are the rounds that it has yet to be polled in, and polls those under way.
	dues      []time.Time
	polls     int
	lastUsed  time.Time
	keepUntil time.Time
	// unwelcome says that the peer has asked for the connection to be closed.
	unwelcome bool

	held      bool
	dialsLeft int
	dialAt    time.Time
	// cancel is set during a dial, after which conn or err is.
	cancel context.CancelFunc
	conn   network.Conn
	err    error
}

func (l *link) needed() bool { return len(l.dues) > 0 || l.polls > 0 }

// hold is what the links to one peer ID have taken from the host.
type hold struct {
	links int
	// stranger says that the host knew no address for the ID.
	stranger bool
	opened   []network.Conn
}

func newPool(h host.Host, room int, wait time.Duration) (*pool, error) {
	d, ok := h.Network().(dial.Swarm)
	if !ok {
		return nil, fmt.Errorf("the host's network is a %T: make the host with libp2p.New", h.Network())
	}
	return &pool{host: h, dialer: d, room: room, wait: wait, links: map[dial.Target]*link{}, holds: map[peer.ID]*hold{}}, nil
}

// tag is the pool's own, since pollers may share a host.
func (p *pool) tag() string { return fmt.Sprintf("peersample-%p", p) }

// expect notes a round that will be due.
func (p *pool) expect(round peersample.Round) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	gap := round.DueAt.Sub(now) / spreadParts / time.Duration(max(1, len(round.Peers)))
	for i := range round.Peers {
		t, err := dial.TargetOf(&round.Peers[i])
		if err != nil {
			continue
		}
		l := p.links[t]
		if l == nil {
			l = &link{Target: t}
			p.links[t] = l
		}
		if len(l.dues) == 0 {
			l.dialAt = now.Add(gap * time.Duration(i+1))
		}
		l.dues, l.dialsLeft = append(l.dues, round.DueAt), dialsPerPoll
		l.keep(round.Peers[i].KeepUntil)
	}
}

func (l *link) keep(until time.Time) {
	if until.After(l.keepUntil) {
		l.keepUntil = until
	}
}

// lookUp says which peers of a round are connected.
func (p *pool) lookUp(samples []peersample.Peer) []Peer {
	p.mu.Lock()
	defer p.mu.Unlock()
	peers := make([]Peer, len(samples))
	for i := range samples {
		t, err := dial.TargetOf(&samples[i])
		l := p.links[t]
		switch {
		case err != nil, l != nil && l.conn != nil && !l.conn.IsClosed():
		case l != nil && l.err != nil:
			err = fmt.Errorf("%w: %w", ErrNotConnected, l.err)
		default:
			err = ErrNotConnected
		}
		peers[i] = Peer{Sample: samples[i], ID: t.ID, Err: err, link: l}
		if err == nil {
			peers[i].Conn = l.conn
		}
	}
	return peers
}

// borrow returns a link's connection, if it has one, for the poll of the round due
// then. The connection stays open until giveBack.
func (p *pool) borrow(l *link, due time.Time) network.Conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	l.dues = slices.DeleteFunc(l.dues, func(d time.Time) bool { return !d.After(due) })
	l.polls++
	return l.conn
}

func (p *pool) giveBack(l *link, unwelcome bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	l.polls--
	l.lastUsed, l.unwelcome = time.Now(), unwelcome
}

// answered keeps open a connection of this pool that its other end polls over too.
func (p *pool) answered(conn network.Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.holds[conn.RemotePeer()] == nil {
		return
	}
	for _, l := range p.links {
		if l.conn == conn && conn.Stat().Direction == network.DirOutbound {
			l.lastUsed = time.Now()
			l.keep(l.lastUsed.Add(answerHold))
		}
	}
}

func (p *pool) run(ctx context.Context) {
	for tick := time.Tick(tendEvery); ctx.Err() == nil; <-tick {
		p.tend(ctx, time.Now())
	}
	p.dials.Wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range p.links {
		p.release(l)
	}
}

// tend closes what is no longer needed, and dials in the order of the rounds.
func (p *pool) tend(ctx context.Context, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var wanted, spare []*link
	for _, l := range p.links {
		l.dues = slices.DeleteFunc(l.dues, func(due time.Time) bool { return now.Sub(due) > p.wait })
		over := !l.needed() && now.After(l.keepUntil)
		if l.conn != nil && (l.conn.IsClosed() || over || l.unwelcome && !l.needed()) {
			p.release(l)
		}
		switch {
		case l.cancel != nil:
			if !l.needed() {
				l.cancel()
			}
		case over:
			delete(p.links, l.Target)
		case l.held && !l.needed():
			spare = append(spare, l)
		case !l.held && len(l.dues) > 0 && l.dialsLeft > 0 && !now.Before(l.dialAt):
			wanted = append(wanted, l)
		}
	}
	slices.SortFunc(wanted, func(a, b *link) int { return a.dues[0].Compare(b.dues[0]) })
	if p.held+len(wanted) > p.room {
		// A peer comes back after a fixed gap, so the one just polled is needed last.
		slices.SortFunc(spare, func(a, b *link) int { return b.lastUsed.Compare(a.lastUsed) })
		for _, l := range spare[:min(len(spare), p.held+len(wanted)-p.room)] {
			p.release(l)
		}
	}
	for _, l := range wanted[:min(len(wanted), p.room-p.held)] {
		p.dial(ctx, l)
	}
}

// dial takes room for a link, and connects it. The caller holds mu.
func (p *pool) dial(ctx context.Context, l *link) {
	h := p.holds[l.ID]
	if h == nil {
		h = &hold{stranger: len(p.host.Peerstore().Addrs(l.ID)) == 0}
		p.holds[l.ID] = h
		p.host.ConnManager().Protect(l.ID, p.tag())
	}
	h.links++
	p.held++
	l.dialsLeft--
	l.held, l.unwelcome = true, false
	ctx, l.cancel = context.WithCancel(ctx)
	p.dials.Go(func() {
		before := p.dialer.ConnsToPeer(l.ID)
		conn, dialled, err := dial.Connect(ctx, p.dialer, l.Target)
		p.mu.Lock()
		defer p.mu.Unlock()
		if dialled != nil && dialled.Stat().Direction == network.DirOutbound && !slices.Contains(before, dialled) {
			h.opened = append(slices.DeleteFunc(h.opened, network.Conn.IsClosed), dialled)
		}
		l.cancel()
		l.cancel, l.conn, l.err = nil, conn, err
		if err != nil {
			p.release(l)
		}
	})
}

// release gives back a link's room. With the last link to an ID it closes what the
// pool opened, unless the application or another poller protects that peer too. The caller holds mu.
func (p *pool) release(l *link) {
	if !l.held {
		return
	}
	dial.CloseSide(l.conn)
	l.held, l.conn = false, nil
	p.held--
	h := p.holds[l.ID]
	h.links--
	if h.links > 0 {
		return
	}
	delete(p.holds, l.ID)
	if p.host.ConnManager().Unprotect(l.ID, p.tag()) {
		return
	}
	if h.stranger && !slices.ContainsFunc(p.dialer.ConnsToPeer(l.ID), func(c network.Conn) bool { return !slices.Contains(h.opened, c) }) {
		p.host.Peerstore().ClearAddrs(l.ID)
	}
	for _, conn := range h.opened {
		_ = conn.Close() // QUIC sends one packet, and does not wait for the peer
	}
}
