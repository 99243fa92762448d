package gossip

import (
	"context"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/protocol"
)

const (
	// callersProtocol is the name under which the host's resource manager counts streams to callers. It is never sent.
	callersProtocol protocol.ID = "/meshsub/callers"
	// A stream opens at once, unless the peer allows none. Only callerTurns wait for that, each for turnTime.
	callerTurns = 32
	turnTime    = 100 * time.Millisecond
)

// callerStreams opens the streams that callers make a host open. A stream without a protocol takes one of a few
// places that every poll needs too, and one with gossipsub's takes a place that a neighbour needs.
// So these have a limit of their own, before the caller is asked anything.
type callerStreams chan struct{}

func newCallerStreams() callerStreams { return make(callerStreams, callerTurns) }

func (turns callerStreams) open(ctx context.Context, conn network.Conn) (network.Stream, error) {
	select {
	case turns <- struct{}{}:
		defer func() { <-turns }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, turnTime)
	defer cancel()
	out, err := conn.NewStream(ctx)
	if err != nil {
		return nil, err
	}
	if err := out.SetProtocol(callersProtocol); err != nil {
		_ = out.Reset()
		return nil, err
	}
	return &callerStream{Stream: out}, nil
}

// callerStream tells gossipsub the agreed protocol, and stays counted under callersProtocol.
type callerStream struct {
	network.Stream
	agreed protocol.ID
}

func (s *callerStream) Protocol() protocol.ID { return s.agreed }

func (s *callerStream) SetProtocol(agreed protocol.ID) error {
	s.agreed = agreed
	return nil
}
