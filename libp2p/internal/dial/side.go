package dial

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/connmgr"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/core/transport"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	ma "github.com/multiformats/go-multiaddr"
)

// sideConn is a connection beside the swarm, which makes no second one to a peer ID. Its other
// end can't tell, and may use it for any protocol, so its streams go to the host's handlers.
type sideConn struct {
	transport.CapableConn
	swarm  Swarm
	opened time.Time

	mu      sync.Mutex
	streams map[*sideStream]bool
}

// Side opens a connection beside the swarm.
func Side(ctx context.Context, d Swarm, t Target, addr ma.Multiaddr) (network.Conn, error) {
	if err := forbidden(d, t.ID); err != nil {
		return nil, err
	}
	if !d.CanDial(t.ID, addr) {
		return nil, errors.New("the host's transports or gater rule out the address")
	}
	conn, err := d.TransportForDialing(addr).Dial(ctx, addr, t.ID)
	if err != nil {
		return nil, fmt.Errorf("the peer ID is not at the verified address: %w", err)
	}
	c := &sideConn{CapableConn: conn, swarm: d, opened: time.Now(), streams: map[*sideStream]bool{}}
	go c.accept()
	return c, nil
}

// forbidden returns an error for an ID that the swarm would not dial: its own, or one that its gater bans.
func forbidden(d Swarm, id peer.ID) error {
	// A swarm does not export its gater, and DialPeer skips that while the ID has any connection.
	field := reflect.Indirect(reflect.ValueOf(d)).FieldByName("gater")
	if !field.CanAddr() || field.Type() != reflect.TypeFor[connmgr.ConnectionGater]() {
		return fmt.Errorf("cannot ask the gater of a %T", d)
	}
	switch gater := *(*connmgr.ConnectionGater)(field.Addr().UnsafePointer()); {
	case id == d.LocalPeer():
		return swarm.ErrDialToSelf
	case gater != nil && !gater.InterceptPeerDial(id):
		return swarm.ErrGaterDisallowedConnection
	}
	return nil
}

// Banned reports whether a connection is beside the swarm, where ClosePeer can't end it, and its peer has been banned.
func Banned(conn network.Conn) bool {
	side, ok := conn.(*sideConn)
	return ok && forbidden(side.swarm, side.RemotePeer()) != nil
}

// CloseSide closes a connection if it is beside the swarm, where nobody else would.
func CloseSide(conn network.Conn) {
	if side, ok := conn.(*sideConn); ok {
		_ = side.Close() // QUIC sends one packet, and does not wait for the peer
	}
}

func (c *sideConn) accept() {
	for {
		muxed, err := c.AcceptStream()
		if err != nil {
			break
		}
		if stream, err := c.adopt(muxed, network.DirInbound); err == nil {
			go c.swarm.StreamHandler()(stream)
		}
	}
	_ = c.Close() // this gives back its resources, whoever has hung up
	for _, stream := range c.GetStreams() {
		_ = stream.Reset()
	}
}

func (c *sideConn) NewStream(ctx context.Context) (network.Stream, error) {
	muxed, err := c.OpenStream(ctx)
	if err != nil {
		return nil, err
	}
	return c.adopt(muxed, network.DirOutbound)
}

// adopt counts a stream toward the host's limits. It hangs up on a peer that has been banned
// since the dial, because the swarm's ClosePeer can't.
func (c *sideConn) adopt(muxed network.MuxedStream, direction network.Direction) (network.Stream, error) {
	if err := forbidden(c.swarm, c.RemotePeer()); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	scope, err := c.swarm.ResourceManager().OpenStream(c.RemotePeer(), direction)
	if err != nil {
		_ = muxed.ResetWithError(network.StreamResourceLimitExceeded)
		return nil, err
	}
	s := &sideStream{MuxedStream: muxed, conn: c, scope: scope, stats: network.Stats{Direction: direction, Opened: time.Now()}}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.streams[s] = true
	return s, nil
}

func (c *sideConn) ID() string { return fmt.Sprintf("side-%p", c) }

func (c *sideConn) GetStreams() (streams []network.Stream) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for s := range c.streams {
		streams = append(streams, s)
	}
	return streams
}

func (c *sideConn) Stat() network.ConnStats {
	return network.ConnStats{Stats: network.Stats{Direction: network.DirOutbound, Opened: c.opened}, NumStreams: len(c.GetStreams())}
}

type sideStream struct {
	network.MuxedStream
	conn  *sideConn
	scope network.StreamManagementScope
	stats network.Stats
	// protocol is under conn.mu.
	protocol protocol.ID
}

func (s *sideStream) ID() string                 { return fmt.Sprintf("side-%p", s) }
func (s *sideStream) Conn() network.Conn         { return s.conn }
func (s *sideStream) Scope() network.StreamScope { return s.scope }
func (s *sideStream) Stat() network.Stats        { return s.stats }
func (s *sideStream) Close() error               { return s.ended(s.MuxedStream.Close()) }
func (s *sideStream) Reset() error               { return s.ended(s.MuxedStream.Reset()) }

func (s *sideStream) ResetWithError(code network.StreamErrorCode) error {
	return s.ended(s.MuxedStream.ResetWithError(code))
}

func (s *sideStream) ended(err error) error {
	s.scope.Done()
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	delete(s.conn.streams, s)
	return err
}

func (s *sideStream) Protocol() protocol.ID {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	return s.protocol
}

func (s *sideStream) SetProtocol(id protocol.ID) error {
	if err := s.scope.SetProtocol(id); err != nil {
		return err
	}
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.protocol = id
	return nil
}
