package gossip

import (
	"context"
	"errors"
	"hash/maphash"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/multiformats/go-multistream"
)

const (
	// openTime is how long a session may take to get its outgoing stream.
	openTime = 10 * time.Second
	// One of so many starts by a peer is refused, or two hosts that were a session apart would end each
	// other's sessions for ever. More would use up the four retries of plain gossipsub.
	refuseEvery  = 8
	shortSession = 4 * time.Second
	// maxPromptGap is the longest that a neighbour stays out once a ban on it has run out.
	maxPromptGap = 10 * time.Minute
	// One neighbour in so many is left out of the mesh.
	outsideMesh = 4
)

// sessions decides with whom gossipsub talks, and on which connection. The swarm's own choice might
// pass through a liar who relays. So gossip goes to a neighbour on the connection to its verified
// address, to a caller on the connection that it chose, and else only to peers that the application has named.
type sessions struct {
	ctx context.Context
	// prompt asks gossipsub to open a stream to a peer, unless it has one.
	prompt   func(peer.ID)
	callers  callerStreams
	overflow *overflow
	order    maphash.Seed

	mu   sync.Mutex
	open map[peer.ID]*session
	// verified has a connection for each neighbour at whose address an ID has answered. Any node can publish any ID.
	verified map[peer.ID][]network.Conn
	// ranks has each of those IDs' place in the order, which goes by the prefix of the first such neighbour.
	ranks map[peer.ID]uint64
}

// session is gossipsub's two streams with one peer, which begin and end together. Gossipsub forgets
// a peer's topics when either ends, and the peer tells them only at the start of a stream.
type session struct {
	context.Context
	end context.CancelFunc
	// conn carries the outgoing stream, which openStream opens.
	conn       network.Conn
	openStream func(context.Context) (network.Stream, error)
	// ready ends once gossipsub uses that stream, and so is done with the last session.
	ready    context.Context
	setReady context.CancelFunc
	// nudged is the incoming stream's.
	nudged chan struct{}
	// These are under the lock of sessions.
	hasIn bool
	// out is nil until there is an outgoing stream.
	out *outgoing
	// starts counts the peer's, while each session is shorter than shortSession.
	starts int
	began  time.Time
	// asked says that gossipsub has tried to open a stream. Until then, prompts carry on from the last session.
	asked   bool
	prompts backoff
}

// backoff spaces prompts ever more widely. Gossipsub logs a warning at each if the peer is on its blacklist, which it shows nobody.
type backoff struct {
	next time.Time
	gap  time.Duration
}

func (b *backoff) isDue() bool {
	if time.Now().Before(b.next) {
		return false
	}
	b.next, b.gap = time.Now().Add(b.gap), min(2*b.gap+heartbeat, maxPromptGap)
	return true
}

func (s *sessions) isNeighbour(id peer.ID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.verified[id]) > 0
}

func (s *sessions) neighbours() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.verified)
}

// inMesh reports whether a peer is among the three neighbours in four that are sent each message unasked.
// Gossipsub announces nothing to a mesh, so it is the others who fetch what a full queue has dropped.
// A secret order of the prefixes chooses them. Or the quickest to connect would be in every mesh, or whoever tried enough IDs.
func (s *sessions) inMesh(id peer.ID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.verified[id]) == 0 {
		return false
	}
	before := 0
	for _, rank := range s.ranks {
		if rank < s.ranks[id] {
			before++
		}
	}
	return before >= len(s.verified)/outsideMesh
}

// trust makes a connection's peer a neighbour, until undo is called.
func (s *sessions) trust(conn network.Conn, prefix netip.Prefix) (undo func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	id := conn.RemotePeer()
	if s.verified[id] = append(s.verified[id], conn); len(s.verified[id]) == 1 {
		s.ranks[id] = maphash.Comparable(s.order, prefix)
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		i := slices.Index(s.verified[id], conn)
		if s.verified[id] = slices.Delete(s.verified[id], i, i+1); len(s.verified[id]) == 0 {
			delete(s.verified, id)
			delete(s.ranks, id)
		}
	}
}

// call begins a session on a trusted connection, unless its peer has one on such a connection.
func (s *sessions) call(conn network.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	id := conn.RemotePeer()
	if last := s.live(id); last == nil || !slices.Contains(s.verified[id], last.conn) {
		s.begin(conn)
	}
}

// callNamed begins a session with a peer that the application has named, unless it has one or is a neighbour.
func (s *sessions) callNamed(conn network.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if id := conn.RemotePeer(); s.live(id) == nil && len(s.verified[id]) == 0 {
		s.begin(conn)
	}
}

// live returns a peer's session, or nil. The caller holds mu.
func (s *sessions) live(id peer.ID) *session {
	if last := s.open[id]; last != nil && last.Err() == nil {
		return last
	}
	return nil
}

func (s *sessions) with(id peer.ID) *session {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.live(id)
}

// begin replaces a peer's session. The caller holds mu.
func (s *sessions) begin(conn network.Conn) *session {
	id, next := conn.RemotePeer(), &session{conn: conn, openStream: conn.NewStream, nudged: make(chan struct{}, 1), began: time.Now()}
	if last := s.open[id]; last != nil {
		last.end()
		if next.starts = last.starts; !last.asked {
			next.prompts = last.prompts
		}
	}
	next.Context, next.end = context.WithCancel(s.ctx)
	next.ready, next.setReady = context.WithCancel(next)
	s.open[id] = next
	go func() {
		limit := time.AfterFunc(openTime, next.end)
		for next.ready.Err() == nil { // gossipsub ignores a prompt until it has seen the last stream end
			s.mu.Lock()
			due := next.prompts.isDue()
			if s.mu.Unlock(); due {
				s.prompt(id)
			}
			wait(next.ready, heartbeat)
		}
		limit.Stop()
		<-next.Done()
		pause(s.ctx) // for the count of starts
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.open[id] == next {
			delete(s.open, id)
		}
	}()
	return next
}

// accept gives a peer's stream to gossipsub's handler, as one of a session's two.
func (s *sessions) accept(in network.Stream, handle network.StreamHandler) {
	id := in.Conn().RemotePeer()
	s.mu.Lock()
	current := s.live(id)
	if current == nil || current.hasIn {
		if last := s.open[id]; last != nil {
			if time.Since(last.began) >= shortSession {
				last.starts = 0
			}
			if last.starts++; last.starts%refuseEvery == 0 {
				s.mu.Unlock()
				_ = in.Reset()
				return
			}
		}
		if i := slices.IndexFunc(s.verified[id], func(c network.Conn) bool { return !c.IsClosed() }); i >= 0 {
			current = s.begin(s.verified[id][i])
		} else {
			current = s.begin(in.Conn())
			current.openStream = func(ctx context.Context) (network.Stream, error) { return s.callers.open(ctx, in.Conn()) }
		}
	}
	current.hasIn = true
	s.mu.Unlock()

	defer current.end()
	resetAtEnd(current, in)
	if <-current.ready.Done(); current.Err() == nil {
		handle(incomingStream{in, &incoming{Reader: in, nudged: current.nudged}})
		current.end()
		s.finish(in, handle)
	}
}

// finish shows gossipsub the messages of a peer that has gone, which still wait in the overflow. A later session would do so itself.
func (s *sessions) finish(ended network.Stream, handle network.StreamHandler) {
	id := ended.Conn().RemotePeer()
	_, some := s.overflow.holds(id)
	s.mu.Lock()
	next := s.live(id)
	replaced := next != nil && next.hasIn
	if s.mu.Unlock(); some && !replaced {
		ctx, end := context.WithCancel(s.ctx)
		defer end()
		handle(&afterword{Stream: ended, Context: ctx, end: end, overflow: s.overflow})
	}
}

// newStream opens a session's outgoing stream.
func (s *sessions) newStream(id peer.ID, protocols []protocol.ID) (network.Stream, error) {
	s.mu.Lock()
	if last := s.open[id]; last != nil {
		last.asked = true
	}
	current := s.live(id)
	if s.mu.Unlock(); current == nil {
		return nil, errors.New("the peer is neither a neighbour nor a caller")
	}
	out, err := current.negotiate(protocols)
	if err != nil {
		current.end()
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	current.out = &outgoing{Stream: out, end: current.end, writing: make(chan struct{}, 1)}
	return current.out, nil
}

// streamTo returns the stream that gossipsub has to a peer, or nil.
func (s *sessions) streamTo(id peer.ID) *outgoing {
	s.mu.Lock()
	defer s.mu.Unlock()
	if current := s.live(id); current != nil && current.ready.Err() != nil {
		return current.out
	}
	return nil
}

// nudge has gossipsub read a blank RPC from a peer. It does not wait.
func (s *sessions) nudge(id peer.ID) {
	if current := s.with(id); current != nil {
		select {
		case current.nudged <- struct{}{}:
		default:
		}
	}
}

// inUse notes that gossipsub has taken a peer's outgoing stream.
func (s *sessions) inUse(id peer.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if current := s.live(id); current != nil && current.out != nil {
		current.setReady()
	}
}

func (s *session) negotiate(protocols []protocol.ID) (network.Stream, error) {
	out, err := s.openStream(s)
	if err != nil {
		return nil, err
	}
	resetAtEnd(s, out)
	agreed, err := multistream.SelectOneOf(protocols, out)
	if err != nil {
		return nil, err
	}
	return out, out.SetProtocol(agreed)
}

func resetAtEnd(ctx context.Context, stream network.Stream) {
	context.AfterFunc(ctx, func() { _ = stream.Reset() })
}
